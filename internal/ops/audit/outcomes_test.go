package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestBatchWithAnotherOutcomeChainIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		modifyEvents func(*event.Block)
		expected     []string
	}{
		"correct": {},
		"other reason": {
			func(events *event.Block) { events.Rejections[0].Reason = protocol.ReasonCustodyCap },
			[]string{"P4 does not publish the outcome chain"},
		},
		"refund without a failure": {
			func(events *event.Block) { events.Rejections = nil },
			[]string{"P3 lack 1 refunded deposits", "P4 does not publish the outcome chain"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.modifyEvents = test.modifyEvents
			f.produceBlock(f.NewDeposit(alice, replaytest.USD, 10_000, "unreadable"))
			for range ledger.FinalityDepth + 1 {
				f.produceBlock(f.signBatches()...)
			}
			f.expectViolations(Conditions{}, test.expected...)
		})
	}
}

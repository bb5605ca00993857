package audit

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRotationToAWrongAuthorityIsReported(t *testing.T) {
	for expected, modify := range map[string]func(*ledger.Authority){
		"P4 has threshold 1,": func(authority *ledger.Authority) { authority.Threshold = 1 },
		"P4 gives key": func(authority *ledger.Authority) {
			authority.Keys[0].Weight++
			authority.Keys[1].Weight--
		},
		"P4 the owner": func(authority *ledger.Authority) { authority.Keys[0].Owner = alice },
		"P4 has no bond": func(authority *ledger.Authority) {
			authority.Keys = slices.Insert(authority.Keys, 0, ledger.WeightedKey{})
		},
	} {
		f := newFixture(t)
		f.produceBlock(f.NewOperations(replaytest.OwnerKey(0).Address(), protocol.Unbond{}))
		f.modifyEvents = func(events *event.Block) {
			batch, authority := *events.Sealed[0], *events.Sealed[0].Transaction.Operations[0].Authority
			authority.Keys = slices.Clone(authority.Keys)
			modify(&authority)
			batch.Transaction.Operations = []ledger.Operation{{Authority: &authority}}
			events.Sealed = []*payout.Batch{&batch}
		}
		f.produceBlock()
		f.expectViolations(Conditions{}, expected)
	}
}

func TestSignerWithLessThanItsElectedBondIsReported(t *testing.T) {
	f := newFixture(t)
	f.Custody.getActiveSet().Members[operatorCount-1].Bond++
	f.produceBlock()
	f.expectViolations(Conditions{}, "P1 no longer has the bond of 5000.001 KAL")
}

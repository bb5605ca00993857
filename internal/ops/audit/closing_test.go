package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestBrokenClosingRuleIsReported(t *testing.T) {
	for expected, plantFault := range map[string]func(*fixture){
		"": func(f *fixture) { f.produceBlock(f.NewDeposit(bob, replaytest.USD, 5, "")) },
		"P6 precedes the end of the deposits": func(f *fixture) {
			f.modifyEvents = func(*event.Block) { f.Closing.HaveRefundsEnded = false }
		},
		"P1 no longer has the bond": func(f *fixture) {
			f.afterBlock = func(f *fixture) { f.Closing.OwingHeight = f.Height() }
		},
	} {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.ClosingNoticeBlocks] = 3
		f := newFixtureAt(t, genesis)
		f.sendAsOwners(operatorCount, protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: 4})
		f.produceBlock(f.NewDeposit(alice, replaytest.USD, 3_000, "buy 1 KAL @ 1"))
		settleUntil := func(stage registry.ClosingStage) {
			for f.getRegistry().Closing().Stage < stage && f.Height() < 20 {
				f.produceBlock(f.signBatches()...)
			}
		}
		settleUntil(registry.StagePaying)
		plantFault(f)
		if settleUntil(registry.StageClosed); !f.mayReleaseBonds() && expected == "" {
			t.Fatalf("the closing is at %+v, expected its end", f.getRegistry().Closing())
		}
		if expected == "" {
			f.expectViolations(Conditions{})
		} else {
			f.expectViolations(Conditions{}, expected)
		}
	}
}

package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestBrokenClosingRuleIsReported(t *testing.T) {
	for expected, plantFault := range map[string]func(*fixture){
		"": func(f *fixture) { f.produceBlock(f.NewDeposit(bob, replaytest.USD, 5, "")) },
		"P6 precedes the end of the deposits": func(f *fixture) {
			f.modifyEvents = func(*event.Block) { f.Closing.HaveRefundsEnded = false }
		},
		"P3 was not refunded": func(f *fixture) {
			f.bookLostDeposit(bob, replaytest.USD, &ledger.Transfer{})
		},
		"P6 ahead of the closing's other payouts": func(f *fixture) {
			f.Closing.LateCount++
			f.bookLateRefundPayment(&PayoutRecord{})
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

// LAST-721
func TestLostLateDepositIsExcusedOnlyByAFullQueueForItsAmount(t *testing.T) {
	const withdrawalMin = 10
	for _, scenario := range []struct {
		lateCount, amount uint64
		isExcused         bool
	}{{199_999, withdrawalMin - 1, false}, {200_000, withdrawalMin - 1, true}, {399_999, withdrawalMin, false}, {400_000, withdrawalMin, true}} {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.PayoutQueueMax], genesis.Assets[replaytest.USD].WithdrawalMin = 1_000, withdrawalMin
		f := newFixtureAt(t, genesis)
		f.produceBlock()
		f.Closing.LateCount = scenario.lateCount
		if f.bookLostDeposit(bob, replaytest.USD, &ledger.Transfer{Amount: scenario.amount}); scenario.isExcused {
			f.expectViolations(Conditions{})
		} else {
			f.expectViolations(Conditions{}, "P3 was not refunded")
		}
	}
}

func TestListingThatLapsesAfterTheClosingIsNoViolation(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.ClosingNoticeBlocks], genesis.Parameters[protocol.NoticeBlocks] = 3, 1
	f := newFixtureAt(t, genesis)
	vote := protocol.ListingVote{Symbol: "GEM", Token: protocol.TokenTerms{Decimals: 3, Issuer: bob, SupplyMax: 9_000, InitialSupply: 5_000}, ActivationHeight: 25}
	vote.Markets[replaytest.USD] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 1_000, LimitBasisPoints: 25}
	f.sendAsOwners(operatorCount, protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: 4})
	f.sendAsOwners(operatorCount, vote)
	for f.Height() < vote.ActivationHeight-1 {
		f.produceBlock(f.signBatches()...)
	}
	if signers := f.getRegistry(); signers.Closing().Stage != registry.StageClosed || len(signers.ScheduledListings()) != 1 {
		t.Fatalf("the closing is at %+v with the listings %v, expected its end and one listing", signers.Closing(), signers.ScheduledListings())
	}
	f.produceBlock()
	f.expectViolations(Conditions{})
}

package audit

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestDelayIsAttributedToDeliveryOnlyRightAfterALargeBlock(t *testing.T) {
	for fillerCount, expected := range map[int]DelayCause{2: CauseBlockDelivery, 1: CauseUnexplained} {
		f := newFixture(t)
		var filler []ledger.IncludedTransaction
		for range fillerCount {
			transaction := f.NewOperations(bob)
			transaction.Operations = slices.Repeat([]ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}, 32)
			filler = append(filler, transaction)
		}
		f.requestWithdrawal(filler...)
		f.produceBlock()
		f.settleBlocks(20)
		require.Equal(t, map[DelayCause]int{expected: ledger.TransfersPerBlockMax}, f.expectViolations(Conditions{}).Evidence.P6.UnusedSlotsByCause)
	}
}

func TestHeadersShowAForkThatTheLedgerDoesNotList(t *testing.T) {
	f := newFixture(t)
	f.evictTraders(1)
	f.produceEmptyBlocks(5)
	forkHeight := f.Height() + 1
	f.Fork(0) // The audit reads only the branch that has won.
	f.produceEmptyBlocks(refundDeadlineBlocks - 4)
	f.drainBatches()
	f.expectViolations(Conditions{}, lateViolation)
	f.expectLateBlocks(Conditions{MayOmitForks: true}, 42, map[DelayCause]int{CauseFork: 2})
	// A listed fork keeps its own depth.
	f.expectViolations(Conditions{MayOmitForks: true, Forks: []ledgerapi.Fork{{FirstHeight: forkHeight, TipHeight: forkHeight}}}, lateViolation)
}

func TestDelayIsAttributedToAHandoverOnlyWhileTheKeyIsRetired(t *testing.T) {
	for age, expected := range map[uint64]DelayCause{2: CauseUnexplained, 3: CauseProducerHandover, 4: CauseProducerHandover, 5: CauseUnexplained} {
		f := newFixture(t)
		f.produceEmptyBlocks(5)
		f.requestWithdrawal()
		f.modifyEvents = func(events *event.Block) {
			source := *events.Source
			handover := ledger.Header{Height: source.Height - age}
			handover.HandOver(f.genesis.ChainID, replaytest.ProducerKey(), replaytest.SigningKey(0).PublicKey())
			source.Handovers, events.Source = handover.Handovers, &source
		}
		f.produceBlock()
		f.settleBlocks(20)
		require.Equal(t, map[DelayCause]int{expected: ledger.TransfersPerBlockMax}, f.expectViolations(Conditions{}).Evidence.P6.UnusedSlotsByCause)
	}
}

package forwarder

import (
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestBatchesOverlapAndKeepEachLaneOfTransfersInOrder(t *testing.T) {
	const accountCount, transactionCount = 200, 800
	runWithFixture(t, accountCount, func(f *fixture) {
		var receipts []Receipt
		sequences := make([]uint64, accountCount)
		for index := range transactionCount {
			keyIndex := index / 2 % accountCount * (index % 2) // Half are of one account.
			receipts = append(receipts, f.submitOne(f.signOperations(keyIndex, sequences[keyIndex], ledgertest.NewTransfers(1, ledger.Address{1}, 1))))
			sequences[keyIndex]++
			time.Sleep(time.Millisecond)
			// A lane that is idle waits for no earlier batch.
			if earlier := index - int((roundTrip+2*standard.batchInterval)/time.Millisecond); earlier > 1 && earlier < accountCount && earlier%2 == 1 {
				f.expectStage(api.StageMempool, receipts[earlier])
			}
		}
		time.Sleep(2 * (roundTrip + standard.batchInterval))
		f.expectStage(api.StageMempool, receipts...)
		nextSequences := map[ledger.Address]uint64{}
		for _, arrived := range f.arrivals {
			require.Equal(f.t, nextSequences[arrived.Transaction.Sender], arrived.Transaction.Sequence)
			nextSequences[arrived.Transaction.Sender]++
		}
		require.Equal(f.t, transactionCount, len(f.arrivals))
		require.Equal(f.t, true, f.batchCount < transactionCount/10)

		account := ledger.Account{Address: f.keys[0].Address()}
		f.AdvancePendingSequences(&account)
		require.Equal(f.t, sequences[0], account.PendingSequences[0])
	})
}

func TestOrderDoesNotWaitForTheAnswerToItsPredecessor(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		var receipts []Receipt
		for sequence := range uint64(10) {
			receipts = append(receipts, f.submitOne(f.signOperations(0, sequence, order)))
			time.Sleep(standard.batchInterval)
		}
		time.Sleep(roundTrip)
		f.expectStage(api.StageMempool, receipts...)
		f.produceBlocks(1)
		f.expectStage(api.StageIncluded, receipts...)
	})
}

func TestEveryTransactionBecomesFinalDespiteForksAndLostMessages(t *testing.T) {
	const accountCount, blockCount = 8, 40
	runWithFixture(t, accountCount, func(f *fixture) {
		var receipts []Receipt
		droppedCount := 0
		for sequence := range uint64(blockCount) {
			f.setFault(linkFault(sequence % 7 % 4))
			for keyIndex := range accountCount {
				receipts = append(receipts, f.submitOne(f.signOperations(keyIndex, sequence, cancel)))
			}
			f.produceBlocks(1)
			if sequence%3 == 2 {
				droppedCount += f.produceDropFork(1 + int(sequence%2))
			}
		}
		f.setFault(noFault)
		f.produceBlocks(standard.retryBlocksMax + 1 + ledger.FinalityDepth)
		for _, receipt := range receipts {
			status, _ := f.GetTransactionStatus(t.Context(), receipt.entry.ID)
			require.Equal(f.t, true, status.Height > 0 && status.Height == receipt.GetState().IncludedHeight)
		}
		require.Equal(f.t, true, droppedCount > 0)
		f.updatePool(func(time.Time) {
			p := f.pool
			require.Equal(f.t, 0, len(p.entries)+len(p.entriesByID)+len(p.admittedSlots)+len(p.clientBytes)+len(p.queue.lanes)+p.memoryBytes)
		})
	})
}

func TestForkAndFailoverCostNoFurtherBlock(t *testing.T) {
	runWithFixture(t, 20, func(f *fixture) {
		f.produceBlocks(1)
		f.setFault(losesMempool)
		var receipts []Receipt
		for keyIndex := range f.keys {
			receipts = append(receipts, f.submitOne(f.signOperations(keyIndex, 0, order)))
			time.Sleep(standard.batchInterval) // Some are answered before the failover, and others after it.
		}
		f.setFault(noFault)
		f.HandleLedgerConnect()
		f.produceBlocks(1)
		f.expectStage(api.StageIncluded, receipts...)

		droppedCount := f.produceDropFork(1)
		queued := slices.DeleteFunc(slices.Clone(receipts), func(receipt Receipt) bool { return receipt.GetState().Stage != api.StageQueued })
		require.Equal(f.t, true, droppedCount > 0 && droppedCount == len(queued))
		f.produceBlocks(1)
		f.expectStage(api.StageIncluded, receipts...)
	})
}

func TestOmittedTransactionIsResubmittedWithBackoffUntilItExpires(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		require.NoError(f.t, f.ledger.SetHold(f.keys[0].Address(), true))
		receipt := f.submitOne(f.signOperations(0, 0, order))
		var resubmissionHeights []int
		for height := 1; height <= 50; height++ {
			f.produceBlocks(1)
			if int(f.GetStats().ResubmissionCount) > len(resubmissionHeights) {
				resubmissionHeights = append(resubmissionHeights, height)
			}
		}
		require.Equal(f.t, []int{2, 4, 8, 16, 32, 48}, resubmissionHeights)
		time.Sleep(holdTimeout)
		f.expectStage(api.StageUnknown, receipt)
		require.Equal(f.t, 0, f.GetStats().MemoryBytes)
	})
}

func TestConsumedSequenceIsRefusalOnlyForAnotherTransaction(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		included := f.signOperations(0, 0, order)
		f.useLedger(func() { // The node does not receive this block.
			f.ledger.Submit(included)
			f.ledger.ProduceBlock(0)
		})
		resumed, other := f.submitOne(included), f.submitOne(f.signOperations(0, 0, cancel))
		time.Sleep(time.Second)
		f.expectStage(api.StageIncluded, resumed)
		f.expectStage(api.StageRefused, other)
		require.Equal(f.t, ledger.SubmitSequenceConsumed, other.GetResult().Code)
	})
}

func TestForgeryNeitherDisplacesNorFailsTheRealTransaction(t *testing.T) {
	runWithFixture(t, 2, func(f *fixture) {
		authentic := f.signOperations(0, 0, order)
		invalidSignature := *authentic
		invalidSignature.Signatures = []ledger.KeySignature{{Key: f.keys[0].PublicKey()}}
		sameID := ledger.SignTransaction(ledgertest.ChainID, authentic.Transaction, f.keys[1])
		sameSlot := ledger.SignTransaction(ledgertest.ChainID, f.signOperations(0, 0, cancel).Transaction, f.keys[1])
		submitForgeries := func() []Receipt { return require.Value(f.submitRequest("other", &invalidSignature, sameID, sameSlot)) }

		forgeries := submitForgeries()
		time.Sleep(time.Second)
		f.expectStage(api.StageRefused, forgeries...)
		require.Equal(f.t, 2, len(f.arrivals))
		require.Equal(f.t, api.StageUnknown, f.FindState(authentic.ComputeID()).Stage)

		submitForgeries()
		time.Sleep(time.Millisecond)
		account := ledger.Account{Address: f.keys[0].Address()}
		f.AdvancePendingSequences(&account)
		require.Equal(f.t, 0, account.PendingSequences[0])
		receipt := f.submitOne(authentic)
		time.Sleep(roundTrip + 2*standard.batchInterval)
		f.expectStage(api.StageMempool, receipt)
		require.Equal(f.t, api.StageMempool, f.FindState(authentic.ComputeID()).Stage)
		submitForgeries()
		f.produceBlocks(1)
		f.expectStage(api.StageIncluded, receipt)
	})
}

func TestOrdersThatCrashedClientLeftBehindGapNeverExecute(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		abandoned := require.Value(f.submitRequest("crashed", f.signOperations(0, 1, order), f.signOperations(0, 2, order)))
		f.produceBlocks(standard.gapBlocksMax)
		restarted := require.Value(f.submitRequest("restarted", f.signOperations(0, 0, cancel), f.signOperations(0, 1, cancel)))
		f.produceBlocks(standard.retryBlocksMax)
		f.expectStage(api.StageIncluded, restarted...)
		f.expectStage(api.StageUnknown, abandoned...)
		require.Equal(f.t, len(restarted), len(f.heights))
	})
}

package forwarder

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestFailedBatchCountsAsSilenceAndIsRetriedWithoutBlock(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.setFault(losesRequests)
		receipt := f.submitOne(f.signOperations(0, 0, order))
		time.Sleep(blockInterval)
		require.Equal(f.t, blockInterval, f.GetLedgerSilence())
		f.setFault(noFault)
		time.Sleep(time.Second)
		f.expectStage(api.StageMempool, receipt)
		f.updatePool(func(time.Time) { require.Equal(f.t, 0, f.pool.queue.encodedBytes) })
	})
}

func TestTransactionInNodesBlocksIsNotForwarded(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		signed := f.signOperations(0, 0, order)
		f.useLedger(func() { f.ledger.Submit(signed) })
		f.produceBlocks(1)
		f.expectStage(api.StageIncluded, f.submitOne(signed))
		require.Equal(f.t, 0, f.GetStats().QueuedCount)
	})
}

func TestNodeWithoutCurrentBlocksForwardsEachRepetition(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transaction := require.Value(DecodeTransaction(f.signOperations(0, 0, order).Encode()))
		for range 2 {
			require.Value(f.Submit(Request{Transactions: []*Transaction{transaction, transaction}, ReplacesHeld: true}))
			time.Sleep(time.Second)
			require.Equal(f.t, true, f.IsHeld(transaction))
		}
		require.Equal(f.t, 2, len(f.arrivals))
	})
}

func TestLaneOfWaitingTransfersIsNeitherClosedNorAbandoned(t *testing.T) {
	for _, isAccountKnown := range []bool{true, false} {
		runWithFixture(t, 1, func(f *fixture) {
			transfer := ledgertest.NewTransfers(1, ledger.Address{1}, 1)
			f.submitOne(f.signOperations(0, 0, transfer))
			f.produceBlocks(1)
			if !isAccountKnown {
				f.pool.getSequence = func(ledger.Address, uint8) (uint64, bool) { return 0, false }
			}
			f.useLedger(func() { require.NoError(f.t, f.ledger.SetHold(f.keys[0].Address(), true)) })
			receipts := require.Value(f.submitRequest("", f.signOperations(0, 1, transfer), f.signOperations(0, 2, transfer)))
			f.produceBlocks(standard.gapBlocksMax + 1)
			f.expectStage(api.StageMempool, receipts...)
			f.expectRefusal(nil, "", f.signOperations(0, 3, transfer))
		})
	}
}

func TestManyClientsCannotFillThePool(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		transaction := require.Value(DecodeTransaction(f.signOperations(0, 0, make([]ledger.Operation, ledger.OperationsMax)).Encode()))
		require.Equal(f.t, true, transaction.GetMemoryBytes() > ledger.OperationsMax*operationOverheadBytes)
		p := newPool(f.options)
		for _, clientKey := range "abcdefghijklmnopqrst" {
			for p.checkOrders(string(clientKey), []*Transaction{transaction}) == nil {
				p.memoryBytes += transaction.GetMemoryBytes()
				p.clientBytes[string(clientKey)] += transaction.GetMemoryBytes()
			}
		}
		require.Equal(f.t, true, p.memoryBytes < memoryBytesMax)
		require.NoError(f.t, p.checkOrders("other", []*Transaction{transaction}))
	})
}

func TestBlocksOfAForkAreNoOmissions(t *testing.T) {
	for depth := 1; depth <= ledger.FinalityDepth; depth++ {
		runWithFixture(t, 1, func(f *fixture) {
			require.NoError(f.t, f.ledger.SetHold(f.keys[0].Address(), true))
			f.produceBlocks(depth)
			receipt := f.submitOne(f.signOperations(0, 0, order))
			expectOmissions := func(expected int) {
				f.t.Helper()
				var actual int
				f.updatePool(func(time.Time) { actual = receipt.entry.waitedBlocks })
				require.Equal(f.t, expected, actual)
			}
			time.Sleep(time.Second)
			f.expectStage(api.StageMempool, receipt)
			f.produceDropFork(depth)
			expectOmissions(0)
			f.produceBlocks(1)
			expectOmissions(1)
		})
	}
}

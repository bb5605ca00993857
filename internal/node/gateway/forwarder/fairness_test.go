package forwarder

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestForgeryBeyondSequenceWindowIsNotRetried(t *testing.T) {
	runWithFixture(t, 2, func(f *fixture) {
		unsigned := f.signOperations(0, ledgersim.SequenceWindow, cancel).Transaction
		forgery := f.submitOne(ledger.SignTransaction(ledgertest.ChainID, unsigned, f.keys[1]))
		f.produceBlocks(3)
		f.expectStage(api.StageRefused, forgery)
		require.Equal(f.t, Stats{}, f.GetStats())
	})
}

func TestOverdueTransactionsOfOneClientDelayNoOtherClient(t *testing.T) {
	const laneCount, transactionsPerLane, fillerBytes = 20, 5, 64 << 10
	runWithFixture(t, laneCount+1, func(f *fixture) {
		for keyIndex := range laneCount {
			f.useLedger(func() { require.NoError(f.t, f.ledger.SetHold(f.keys[keyIndex].Address(), true)) })
			for sequence := range uint64(transactionsPerLane) {
				require.Value(f.submitRequest("filler", f.signOperations(keyIndex, sequence, newFiller(fillerBytes))))
			}
			time.Sleep(time.Second)
		}
		f.produceBlocks(standard.retryBlocksMax - 1)
		nextSequence := uint64(0)
		expectPromptAdmission := func() {
			for range 4 {
				receipt := f.submitOne(f.signOperations(laneCount, nextSequence, order))
				nextSequence++
				time.Sleep(2*roundTrip + 2*standard.batchInterval)
				f.expectStage(api.StageMempool, receipt)
			}
		}
		f.produceBlocks(1)
		expectPromptAdmission()
		f.produceDropFork(1)
		expectPromptAdmission()
		f.HandleLedgerConnect()
		expectPromptAdmission()

		f.produceBlocks(1)
		f.useLedger(func() { f.arrivals = nil })
		time.Sleep(blockInterval)
		f.useLedger(func() { require.Equal(f.t, standard.overdueBytesPerBlockMax/fillerBytes, len(f.arrivals)) })
	})
}

func TestStatusQueriesOfOneClientDelayNoOtherClient(t *testing.T) {
	runWithFixture(t, 2, func(f *fixture) {
		f.submitOne(f.signOperations(0, 0, order))
		f.produceBlocks(1)
		f.useLedger(func() { f.statusDelay = roundTrip })
		for expiryHeight := range uint64(20 * statusQueriesMax) {
			unsigned := f.signOperations(0, 0, cancel).Transaction
			unsigned.ExpiryHeight = 100 + expiryHeight
			require.Value(f.submitRequest("forger", ledger.SignTransaction(ledgertest.ChainID, unsigned, f.keys[1])))
		}
		time.Sleep(2 * roundTrip)
		receipt := f.submitOne(f.signOperations(0, 0, cancel))
		time.Sleep(8 * roundTrip)
		f.expectStage(api.StageRefused, receipt)
	})
}

func TestOverdueTransactionsThatLedgerLostNeedNoFurtherBlock(t *testing.T) {
	accountCount := 3 * standard.overdueBytesPerBlockMax / batchBytesMax
	runWithFixture(t, accountCount, func(f *fixture) {
		f.setFault(losesMempool)
		var receipts []Receipt
		for keyIndex := range accountCount {
			receipts = append(receipts, f.submitOne(f.signOperations(keyIndex, 0, newFiller(batchBytesMax))))
		}
		f.produceBlocks(standard.omissionBlocks + 1)
		f.setFault(noFault)
		f.HandleLedgerConnect()
		time.Sleep(blockInterval)
		f.expectStage(api.StageMempool, receipts...)
	})
}

func TestUrgentBacklogHasItsOwnDelay(t *testing.T) {
	const laneCount, otherClientCount = 40, 3
	withdrawal := protocol.WrapOperations(protocol.Withdraw{Memo: strings.Repeat("m", protocol.WithdrawalMemoBytesMax)})
	runWithFixture(t, laneCount+otherClientCount, func(f *fixture) {
		for keyIndex := range laneCount {
			require.Value(f.submitRequest("filler", f.signOperations(keyIndex, 0, slices.Repeat(withdrawal, ledger.OperationsMax/2))))
		}
		for index := range otherClientCount {
			f.submitOne(f.signOperations(laneCount+index, 0, order))
		}
		time.Sleep(3 * roundTrip)
		_, _, urgentDelay := f.GetDelays()
		require.Equal(f.t, 2*roundTrip, urgentDelay.Truncate(2*roundTrip))
	})
}

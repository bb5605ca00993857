package ledgersim_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// isIncludedAgainstFiller reports whether the next block holds the request of a trader with 1 coin. The filler has
// the strongest shape: one older account holds its coins, and so takes the space that goes by balance. Each of
// smallAccountCount other older accounts gets none of that, and so takes a whole small share. The rotation has just passed the
// trader, and newer accounts take its shares.
func isIncludedAgainstFiller(request []ledger.Operation, fillerCoins uint64, smallAccountCount int) bool {
	const richIndex, newerAccountCount = 1, 600
	balances := slices.Concat([]uint64{0, fillerCoins * coinUnits}, slices.Repeat([]uint64{1}, smallAccountCount), []uint64{coinUnits})
	f, traderIndex := newUnsignedFixture(append(balances, make([]uint64, newerAccountCount)...), ledgersim.Options{}), len(balances)-1
	f.SetRotationIndex(traderIndex + 1)
	for index := range newerAccountCount {
		for range 10 {
			f.submitNext(traderIndex+1+index, newFiller(1))
		}
	}
	// Transactions of the minimum size leave no gap. Nine of them and one of 80 bytes make a small share.
	smallest, richCount := newFiller(1), ledgersim.SequenceWindow
	smallShare := append([][]ledger.Operation{newFiller(35)}, slices.Repeat([][]ledger.Operation{smallest}, 9)...)
	if request[0].Transfer != nil {
		smallest, richCount = newTransfers(1, f.addresses[richIndex], 1), ledger.TransfersPerBlockMax
		smallShare = [][]ledger.Operation{smallest}
	}
	for range richCount {
		f.submitNext(richIndex, smallest)
	}
	for index := richIndex + 1; index < traderIndex; index++ {
		for _, operations := range smallShare {
			f.submitNext(index, operations)
		}
	}
	for range richCount / 4 { // These take the last eighth, which goes by age alone.
		f.submitNext(traderIndex-1, smallest)
	}
	f.submitNext(traderIndex, request)
	f.ProduceBlock(0)
	return f.countExecuted(traderIndex) == 1
}

func TestFillerNeedsBothCoinsAndOlderAccountsToExcludeATrader(t *testing.T) {
	for name, test := range map[string]struct {
		request []ledger.Operation
		// Each pair holds a value that is too small and one that suffices.
		fillerCoins   [2]uint64
		accountCounts [2]int
	}{
		"cancel":     {protocol.WrapOperations(protocol.CancelOrder{ID: 1 << 63}), [2]uint64{55_000, 56_000}, [2]int{1_023, 1_025}},
		"withdrawal": {protocol.WrapOperations(protocol.Withdraw{Amount: 1 << 40, To: recipient}), [2]uint64{41_000, 42_000}, [2]int{1_023, 1_025}},
		"deposit":    {newTransfers(1, recipient, coinUnits), [2]uint64{375, 376}, [2]int{124, 125}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, true, isIncludedAgainstFiller(test.request, test.fillerCoins[0], 2_400))
			require.Equal(t, true, isIncludedAgainstFiller(test.request, 500_000, test.accountCounts[0]))
			require.Equal(t, false, isIncludedAgainstFiller(test.request, test.fillerCoins[1], test.accountCounts[1]))
		})
	}
}

func TestPayoutPrecedesAFillerThatExcludesTraders(t *testing.T) {
	f := newUnsignedFixture([]uint64{ledger.TransfersPerBlockMax, 500_000 * coinUnits}, ledgersim.Options{})
	for range ledger.TransfersPerBlockMax {
		f.submitNext(1, newTransfers(1, recipient, 1))
	}
	f.submitNext(0, newTransfers(ledger.TransfersPerBlockMax, recipient, 1))
	f.ProduceBlock(0)
	require.Equal(t, []uint64{1, 0}, []uint64{f.countExecuted(0), f.countExecuted(1)})
}

// produceCongestedBlocks calls prepareBlock before each of blockCount blocks, in which the trader's share by balance is about
// shareBytes. The filler's older accounts take the rest, also of the rotation in up to 4 blocks.
func produceCongestedBlocks(shareBytes uint64, blockCount int, prepareBlock func(blockIndex int, submit func(uint8, []ledger.Operation))) ledger.Account {
	const richIndex, smallAccountCount, blockBytes = 1, 500, 512 << 10
	balances := slices.Concat([]uint64{0, blockBytes * 3 / 4 * coinUnits / shareBytes}, make([]uint64, smallAccountCount), []uint64{coinUnits})
	f, traderIndex := newUnsignedFixture(balances, ledgersim.Options{BlockBytesMax: blockBytes}), len(balances)-1
	for blockIndex := range blockCount {
		for index := richIndex; index < traderIndex; index++ {
			pendingCount := uint64(12)
			if index == richIndex {
				pendingCount = blockBytes / ledger.OperationBytesMin
			}
			account := f.GetAccount(f.addresses[index])
			for sequence := account.PendingSequences[0]; sequence < account.Sequences[0]+pendingCount; sequence++ {
				f.SubmitTrusted(f.newTransaction(index, sequence, newFiller(1)))
			}
		}
		prepareBlock(blockIndex, func(lane uint8, operations []ledger.Operation) {
			transaction := f.newTransaction(traderIndex, f.GetAccount(f.addresses[traderIndex]).PendingSequences[lane], operations)
			transaction.Transaction.Lane = lane
			f.SubmitTrusted(transaction)
		})
		f.ProduceBlock(0)
	}
	return f.GetAccount(f.addresses[traderIndex])
}

func TestSkippedTransactionDoesNotUseTheShareOfAnotherLane(t *testing.T) {
	t.Parallel()
	trader := produceCongestedBlocks(1_000, 4, func(_ int, submit func(uint8, []ledger.Operation)) {
		submit(0, newTransfers(1, recipient, 1))
		submit(1, newFiller(30))
		submit(1, newFiller(30))
	})
	require.Equal(t, []uint64{0, 8}, trader.Sequences[:2])
}

func TestBusyLaneDoesNotExcludeALargerTransactionOfItsSender(t *testing.T) {
	t.Parallel()
	trader := produceCongestedBlocks(1_800, 4, func(blockIndex int, submit func(uint8, []ledger.Operation)) {
		if blockIndex == 0 {
			submit(0, newTransfers(1, recipient, 1))
		}
		for range 40 {
			submit(1, newFiller(30))
		}
	})
	require.Equal(t, 1, trader.Sequences[0])
}

// LEDGER-210: the bounds for a deposit also hold for a trader that sends orders in its other lanes.
func TestOrdersOfItsSenderDoNotLowerWhatAFillerNeedsToExcludeADeposit(t *testing.T) {
	t.Parallel()
	const smallAccountCount, orderCount = 125, 60
	for _, test := range []struct {
		fillerCoins                           uint64
		olderAccountCount, expectedBlockCount int
	}{{500_000, 124, 1}, {374, 125, 1}, {376, 125, 0}} {
		traderIndex := test.olderAccountCount + 1
		balances := slices.Concat([]uint64{0}, slices.Repeat([]uint64{1}, smallAccountCount), []uint64{test.fillerCoins * coinUnits})
		f, richIndex := newUnsignedFixture(slices.Insert(balances, traderIndex, coinUnits), ledgersim.Options{}), len(balances)
		f.submitNext(traderIndex, newTransfers(1, recipient, 1))
		blockCount := 0
		for blockIndex := 0; blockIndex < 4 && blockCount == 0; blockIndex++ {
			for index := range uint64(orderCount * (ledger.LaneCount - 1)) {
				order := f.newTransaction(traderIndex, uint64(blockIndex)*orderCount+index%orderCount, newFiller(30))
				order.Transaction.Lane = uint8(1 + index/orderCount)
				f.SubmitTrusted(order)
			}
			for index := 1; index < richIndex; index++ {
				if index != traderIndex {
					f.submitNext(index, newTransfers(1, f.addresses[index], 1))
				}
			}
			for range 375 {
				f.submitNext(richIndex, newTransfers(1, f.addresses[richIndex], 1))
			}
			if f.ProduceBlock(0); f.GetAccount(f.addresses[traderIndex]).Sequences[0] == 1 {
				blockCount = blockIndex + 1
			}
		}
		require.Equal(t, test.expectedBlockCount, blockCount)
	}
}

// isDepositIncludedBesideOrders reports whether 8 blocks include the deposit of a trader with 1 coin and busyLaneCount lanes
// of orders, beside 250 payouts a block and a filler with fillerCoins. The congestion starts after emptyBlockCount blocks.
func isDepositIncludedBesideOrders(busyLaneCount, fillerCoins uint64, emptyBlockCount int) bool {
	const smallAccountCount, richIndex, traderIndex, orderCount = 125, 126, 127, 10
	balances := slices.Concat([]uint64{coinUnits}, slices.Repeat([]uint64{1}, smallAccountCount), []uint64{fillerCoins * coinUnits, coinUnits})
	f := newUnsignedFixture(balances, ledgersim.Options{})
	for range emptyBlockCount {
		f.ProduceBlock(0)
	}
	f.submitNext(traderIndex, newTransfers(1, recipient, 1))
	for blockIndex := range uint64(8) {
		for index := range orderCount * busyLaneCount {
			order := f.newTransaction(traderIndex, blockIndex*orderCount+index%orderCount, newPayloads(18, 40))
			order.Transaction.Lane = uint8(1 + index/orderCount)
			f.SubmitTrusted(order)
		}
		f.submitNext(0, newTransfers(250, f.addresses[0], 1))
		for range 188 {
			f.submitNext(richIndex, newTransfers(1, f.addresses[richIndex], 1))
		}
		for index := 1; index <= smallAccountCount; index++ {
			f.submitNext(index, newTransfers(1, f.addresses[index], 1))
		}
		f.ProduceBlock(0)
	}
	return f.countExecuted(traderIndex) == 1
}

// LEDGER-164: the bound holds for any number of busy lanes, and wherever the fourth block falls in a slot round.
func TestBusyLanesBesidePayoutsDoNotLowerWhatAFillerNeedsToExcludeADeposit(t *testing.T) {
	t.Parallel()
	for busyLaneCount := range uint64(ledger.LaneCount) {
		for emptyBlockCount := range 4 {
			if !isDepositIncludedBesideOrders(busyLaneCount, 374, emptyBlockCount) {
				t.Errorf("the deposit was excluded with %d busy lanes after %d empty blocks", busyLaneCount, emptyBlockCount)
			}
		}
	}
	require.Equal(t, false, isDepositIncludedBesideOrders(2, 377, 3))
}

// countBlocksUntilDeposit returns the blocks that the deposit of a trader with 1 coin takes while payouts leave 100 slots in
// each, or 0 if it is excluded. With movesCoins, the filler's coins pass to another account in each block.
func countBlocksUntilDeposit(fillerCoins uint64, smallAccountCount int, movesCoins bool) int {
	const blockCount = 10
	balances := slices.Concat([]uint64{coinUnits * coinUnits}, slices.Repeat([]uint64{1}, smallAccountCount),
		[]uint64{coinUnits, fillerCoins * coinUnits}, make([]uint64, blockCount))
	f, traderIndex := newUnsignedFixture(balances, ledgersim.Options{}), smallAccountCount+1
	f.submitNext(traderIndex, newTransfers(1, recipient, coinUnits))
	for blockIndex, richIndex := 0, traderIndex+1; blockIndex < blockCount; blockIndex++ {
		f.submitNext(0, newTransfers(400, recipient, 1))
		for index := 1; index < traderIndex; index++ {
			f.submitNext(index, newTransfers(1, f.addresses[index], 1))
		}
		senderIndex := richIndex
		if movesCoins {
			richIndex++
			f.submitNext(senderIndex, newTransfers(1, f.addresses[richIndex], f.GetAccount(f.addresses[senderIndex]).Balances[ledgertest.Coin]-74))
		} else {
			f.submitNext(senderIndex, newTransfers(1, f.addresses[senderIndex], 1))
		}
		for range 74 {
			f.submitNext(senderIndex, newTransfers(1, f.addresses[senderIndex], 1))
		}
		if f.ProduceBlock(0); f.countExecuted(traderIndex) == 1 {
			return blockIndex + 1
		}
	}
	return 0
}

func TestPayoutsDoNotLowerWhatAFillerNeedsToExcludeADeposit(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		fillerCoins                           uint64
		smallAccountCount, expectedBlockCount int
	}{{80, 200, 2}, {374, 200, 5}, {500_000, 124, 5}, {376, 125, 0}} {
		require.Equal(t, test.expectedBlockCount, countBlocksUntilDeposit(test.fillerCoins, test.smallAccountCount, false))
		require.Equal(t, 2, countBlocksUntilDeposit(test.fillerCoins, test.smallAccountCount, true))
	}
}

func TestRefundsDoNotLowerWhatAFillerNeeds(t *testing.T) {
	t.Parallel()
	const depositUnits, traderIndex = 80 * coinUnits, 128
	f := newUnsignedFixture(slices.Concat([]uint64{coinUnits * coinUnits, depositUnits + 74, 74}, slices.Repeat([]uint64{1}, 125), []uint64{coinUnits}), ledgersim.Options{})
	f.submitNext(traderIndex, newTransfers(1, recipient, coinUnits))
	for blockIndex := range 5 {
		richIndex := 1 + blockIndex%2
		f.submitNext(0, slices.Concat(newTransfers(399, recipient, 1), newTransfers(1, f.addresses[3-richIndex], depositUnits)))
		for index := 3; index < traderIndex; index++ {
			f.submitNext(index, newTransfers(1, f.addresses[index], 1))
		}
		f.submitNext(richIndex, slices.Concat(newTransfers(74, f.addresses[richIndex], 1), newTransfers(1, f.addresses[0], depositUnits)))
		f.ProduceBlock(0)
	}
	require.Equal(t, 0, f.countPendingOf(traderIndex))
}

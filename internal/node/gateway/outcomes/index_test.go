package outcomes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// computeHeights returns for each transaction of a chain its height, and then the height of the payment of each of its
// payouts, or 0.
func computeHeights(chain []*event.Block) map[ledger.Hash][]uint64 {
	paymentHeights, heights := map[protocol.PayoutID]uint64{}, map[ledger.Hash][]uint64{}
	for _, block := range slices.Backward(chain) {
		for _, batch := range block.Executed {
			for _, paid := range batch.Payouts {
				paymentHeights[paid.ID] = block.Height
			}
		}
		for _, transaction := range block.Source.Transactions {
			heights[transaction.ComputeID(replaytest.ChainID)] = []uint64{block.Height}
		}
		for _, queued := range block.Queued {
			id := block.Source.Transactions[queued.Cause.TransactionIndex].ComputeID(replaytest.ChainID)
			heights[id] = append(heights[id], paymentHeights[queued.ID])
		}
	}
	return heights
}

// findHeights is computeHeights from index.
func findHeights(index *testIndex, id ledger.Hash) (heights []uint64) {
	outcome, found := index.Find(id)
	if found {
		heights = append(heights, outcome.Height)
	}
	for _, effect := range outcome.Effects {
		if effect.Payment != nil {
			heights = append(heights, effect.Payment.Height)
		} else if effect.Queued != nil {
			heights = append(heights, 0)
		}
	}
	return heights
}

func TestIndexFollowsForksAndReportsEveryChange(t *testing.T) {
	network, random := historytest.NewNetwork(t), rand.New(rand.NewPCG(1, 0))
	index, descriptions := newTestIndex(network.Genesis), map[ledger.Hash]string{}
	network.ApplyBlock()
	index.addEvents(network.ApplyBlock())
	for range ledger.FinalityDepth {
		index.addEvents(network.ApplyBlock())
	}
	finalHeight := index.GetFinalHeight()
	for range blocksMax - blocksMin {
		for _, block := range network.ApplyRandomBlocks(random) {
			changedIDs, isContinuous := index.addEvents(block)
			require.Equal(t, true, isContinuous)
			finalHeight = max(finalHeight, ledger.ComputeFinalHeight(block.Height))
			require.Equal(t, finalHeight, index.GetFinalHeight())
			for _, transaction := range block.Source.Transactions {
				descriptions[transaction.ComputeID(replaytest.ChainID)] = ""
			}
			for id, previous := range descriptions {
				descriptions[id] = ""
				for _, height := range findHeights(index, id) {
					descriptions[id] += fmt.Sprintln(height, height <= index.GetFinalHeight())
				}
				if descriptions[id] != previous && !slices.Contains(changedIDs, id) {
					t.Fatalf("block %d changed %s from %q to %q without reporting it", block.Height, id, previous, descriptions[id])
				}
			}
		}
		expected := computeHeights(network.Events)
		for id := range descriptions {
			if actual := findHeights(index, id); !slices.Equal(expected[id], actual) {
				t.Fatalf("%s has the heights %v, expected %v", id, actual, expected[id])
			}
		}
	}
	if replacedCount := len(descriptions) - len(computeHeights(network.Events)); replacedCount == 0 || len(index.retained) == 0 {
		t.Errorf("the run replaced %d transactions and retained %d", replacedCount, len(index.retained))
	}
}

func TestWithdrawalOutlivesItsBlockUntilItsPaymentIsOld(t *testing.T) {
	network, trader := historytest.NewNetwork(t), replaytest.TraderAddress(0)
	index := newTestIndex(network.Genesis)
	addBlocks := func(count int, transactions ...ledger.IncludedTransaction) {
		for range count {
			index.addEvents(network.ApplyBlock(transactions...))
		}
	}
	deposit := network.NewDeposit(trader, replaytest.Coin, 9000, "")
	withdrawal := network.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader})
	id := withdrawal.ComputeID(replaytest.ChainID)
	addBlocks(1, deposit, withdrawal)
	addBlocks(blocksMax)
	require.Equal(t, 0, index.FindHeight(deposit.ComputeID(replaytest.ChainID)))
	require.Equal(t, []uint64{1, 0}, findHeights(index, id))
	require.Equal(t, 1, index.FindHeight(id))
	addBlocks(1, network.GetOutstandingBatches()...)
	require.Equal(t, []uint64{1, blocksMax + 2}, findHeights(index, id))
	addBlocks(blocksMax)
	require.Equal(t, 0, len(index.retained)+len(index.causes)+index.retainedOperationCount)
}

func TestGapDiscardsPayoutsThatItMayHavePaid(t *testing.T) {
	network, trader := historytest.NewNetwork(t), replaytest.TraderAddress(0)
	index, refunded := newTestIndex(network.Genesis), network.NewDeposit(trader, replaytest.Coin, 9000, "unreadable")
	index.addEvents(network.ApplyBlock(refunded))
	require.Equal(t, []uint64{1, 0}, findHeights(index, refunded.ComputeID(replaytest.ChainID)))
	network.ApplyBlock(network.GetOutstandingBatches()...)
	_, isContinuous := index.addEvents(network.ApplyBlock())
	require.Equal(t, false, isContinuous)
	require.Equal(t, 0, len(index.causes)+index.retainedOperationCount)
	require.Equal(t, nil, findHeights(index, refunded.ComputeID(replaytest.ChainID)))
}

func TestPaddedWithdrawalsLeaveRoomForOthers(t *testing.T) {
	network, trader := historytest.NewNetwork(t), replaytest.TraderAddress(0)
	withdrawal := protocol.Withdraw{Asset: replaytest.Coin, Amount: 1000, To: trader}
	padded := append(slices.Repeat([]protocol.Operation{protocol.CancelOrder{ID: 1}}, ledger.OperationsMax-1), withdrawal)
	transactions := []ledger.IncludedTransaction{network.NewDeposit(trader, replaytest.Coin, 100_000, "")}
	for range retainedOperationsMax / ledger.OperationsMax {
		transactions = append(transactions, network.NewOperations(trader, padded...))
	}
	lastPaddedID, ordinary := transactions[len(transactions)-1].ComputeID(replaytest.ChainID), network.NewOperations(trader, withdrawal)
	index := newTestIndex(network.Genesis)
	index.addEvents(network.ApplyBlock(append(transactions, ordinary)...))
	require.Equal(t, []uint64{1, 0}, findHeights(index, ordinary.ComputeID(replaytest.ChainID)))
	// An outcome whose payment is not tracked would stay unpaid, so the history has to answer.
	require.Equal(t, nil, findHeights(index, lastPaddedID))
	require.Equal(t, 1, index.FindHeight(lastPaddedID))
}

func TestForkRevokesUnpaidWithdrawal(t *testing.T) {
	network, trader := historytest.NewNetwork(t), replaytest.TraderAddress(0)
	index := newTestIndex(network.Genesis)
	index.addEvents(network.ApplyBlock(network.NewDeposit(trader, replaytest.Coin, 9000, "")))
	withdrawal := network.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader})
	index.addEvents(network.ApplyBlock(withdrawal))
	require.Equal(t, []uint64{2, 0}, findHeights(index, withdrawal.ComputeID(replaytest.ChainID)))
	network.Fork(1)
	index.addEvents(network.ApplyBlock())
	require.Equal(t, nil, findHeights(index, withdrawal.ComputeID(replaytest.ChainID)))
}

func TestLargeBlocksLeaveIndexOnlyAfterTheyAreFinal(t *testing.T) {
	network := historytest.NewNetwork(t)
	index := newTestIndex(network.Genesis)
	for range 2 * blocksMin {
		index.addEvents(network.ApplyBlock())
		index.blocks[len(index.blocks)-1].recordCount = recordsMax
	}
	require.Equal(t, blocksMin, len(index.blocks))
}

// testIndex is an Index with its own chain feed.
type testIndex struct {
	*Index
	branch chainfeed.Branch
}

func newTestIndex(genesis *protocol.Genesis) *testIndex { return &testIndex{Index: NewIndex(genesis)} }

func (x *testIndex) addEvents(block *event.Block) (changedIDs []ledger.Hash, isContinuous bool) {
	return x.AddBlock(x.branch.Advance(chainfeed.NewBlock(x.genesis, block)))
}

func TestForkAsOneChangeEqualsAnIndexOfTheWinningChain(t *testing.T) {
	network, random := historytest.NewNetwork(t), rand.New(rand.NewPCG(2, 0))
	index, forkCount := newTestIndex(network.Genesis), 0
	for range ledger.FinalityDepth + 1 {
		index.addEvents(network.ApplyBlock())
	}
	var ids []ledger.Hash
	for range blocksMax - blocksMin {
		var updates []chainfeed.Update
		for _, block := range network.ApplyRandomBlocks(random) {
			updates = append(updates, index.branch.Advance(chainfeed.NewBlock(network.Genesis, block)))
			ids = append(ids, updates[len(updates)-1].Extract().GetTransactionIDs()...)
		}
		index.PrepareBlock(updates[0].Block)
		forkCount += min(1, len(updates)-1)
		previousHeights := map[ledger.Hash][]uint64{}
		for _, id := range ids {
			previousHeights[id] = findHeights(index, id)
		}
		changedIDs, isContinuous := index.AddBlock(updates...)
		require.Equal(t, true, isContinuous)
		straight := newTestIndex(network.Genesis)
		for _, block := range network.Events {
			straight.addEvents(block)
		}
		for _, id := range ids {
			expected, _ := straight.Find(id)
			actual, _ := index.Find(id)
			require.Equal(t, expected, actual)
			require.Equal(t, true, slices.Equal(previousHeights[id], findHeights(index, id)) || slices.Contains(changedIDs, id))
		}
	}
	require.Equal(t, true, forkCount >= 3)
}

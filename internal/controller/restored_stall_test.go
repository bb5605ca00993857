package controller_test

import (
	"math/bits"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Each of the first six blocks that miss a batch may start a branch. The other node continues from the missedCount-th of them.
func TestRestoredNodeNeverContradictsOthersAboutAStall(t *testing.T) {
	const forkableCount = 6
	unknownCount := 0
	for forkMask := range 1 << forkableCount {
		for _, missedCount := range []int{0, 1, 2, 3, 4, 8} {
			lastUncertainCount := max(missedCount+1, bits.Len(uint(forkMask)))
			compareAfterRestore(t, replaytest.NewGenesis(4, 1), true, forkMask, missedCount, func(blockCount int, continuous, restored *scriptedNode) {
				expected, state := continuous.GetChainSettlement(), restored.GetSettlement().State
				if chainSettlement := restored.GetChainSettlement(); chainSettlement.State != "" {
					require.Equal(t, expected, chainSettlement)
				}
				if state == "" && blockCount < lastUncertainCount+ledger.FinalityDepth+2 {
					unknownCount++
				} else if state != expected.State {
					t.Fatalf("with forks %06b and a restore at block %d, the state at block %d is %q, expected %q", forkMask, missedCount, blockCount, state, expected.State)
				}
			})
		}
	}
	require.Equal(t, true, unknownCount > 0)
}

// The earlier branches arrive before the first block after the restore, or after the second.
func TestRestoredNodeWithTheEarlierBranchesKnowsTheSettlement(t *testing.T) {
	for forkMask := range 1 << 6 {
		for _, missedCount := range []int{0, 1, 2, 3, 4, 8} {
			for _, delayBlocks := range []int{0, 2} {
				compareAfterRestore(t, replaytest.NewGenesis(4, 1), true, forkMask, missedCount, func(blockCount int, continuous, restored *scriptedNode) {
					if blockCount < missedCount+delayBlocks {
						return
					}
					if blockCount == missedCount+delayBlocks {
						setEarlierBranches(restored, forkMask, blockCount)
					}
					require.Equal(t, controller.HeaderRange{}, restored.GetStatus().MissingHeaders)
					// A fork at the first missed block excuses it only if no older batch was late, which the state does not show.
					mayBeUnknown := missedCount > 0 && forkMask&1 == 1
					if settlement := restored.GetChainSettlement(); settlement.State != "" || !mayBeUnknown {
						require.Equal(t, continuous.GetChainSettlement(), settlement)
					}
				})
			}
		}
	}
}

func TestExpectedFailureRestoredNodeKnowsTheSettlementAfterAForkAtTheFirstMissedBlock(t *testing.T) {
	const forkMask, missedCount = 1, 2
	compareAfterRestore(t, replaytest.NewGenesis(4, 1), true, forkMask, missedCount, func(blockCount int, _, restored *scriptedNode) {
		if blockCount == missedCount {
			setEarlierBranches(restored, forkMask, blockCount)
			require.ExpectedFailure(t, "NODE-820", restored.GetSettlement().State == "")
		}
	})
}

// setEarlierBranches takes the arguments of a call of compareAfterRestore with hasEarlierFork, and of its compare.
func setEarlierBranches(restored *scriptedNode, forkMask, blockCount int) {
	status := restored.GetStatus()
	var branches []uint64
	for height := status.MissingHeaders.FirstHeight; height <= status.MissingHeaders.Last.Height; height++ {
		missedCount := max(0, blockCount-int(status.Head.Height-height))
		branches = append(branches, 1+uint64(bits.OnesCount(uint(forkMask&(1<<missedCount-1)))))
	}
	restored.SetEarlierBranches(status.MissingHeaders, branches)
}

func TestRestoredNodeHasTheSameSettlementOnAChainWithoutBranches(t *testing.T) {
	for _, isEVM := range []bool{false, true} {
		for missedCount := range 9 {
			genesis := replaytest.NewGenesis(4, 1)
			if isEVM {
				replaytest.ConvertToEVM(genesis)
			}
			compareAfterRestore(t, genesis, isEVM, 0, missedCount, func(_ int, continuous, restored *scriptedNode) {
				require.Equal(t, continuous.GetChainSettlement(), restored.GetChainSettlement())
			})
		}
	}
}

func TestRestoredNodeKnowsTheSettlementWhileNoBatchIsLate(t *testing.T) {
	genesis := replaytest.NewGenesis(4, 1)
	n := startNodeAfterFork(t, genesis, true)
	restored := startNodeWithChain(t, genesis, require.Value(replay.Restore(genesis, n.Chain().State().EncodeSnapshot())))
	for range 6 {
		require.NoError(t, restored.applyEncoded(n.applyEmptyBlocks(1)[0]))
		require.Equal(t, api.SettlementPaying, restored.GetSettlement().State)
		require.Equal(t, n.GetChainSettlement(), restored.GetChainSettlement())
	}
}

func startNodeWithChain(t *testing.T, genesis *protocol.Genesis, chain *replay.Chain) *scriptedNode {
	n := &scriptedNode{Controller: controller.New(controller.Config{Genesis: genesis}, chain), t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}
	n.ObserveLedgerHeight(chain.Head().Height)
	n.runAt(0)
	return n
}

// startNodeAfterFork returns a node at block 9. With hasFork, no later header of the simulated ledger has branch 0.
func startNodeAfterFork(t *testing.T, genesis *protocol.Genesis, hasFork bool) *scriptedNode {
	n := startNodeWithChain(t, genesis, require.Value(replay.New(genesis)))
	if hasFork {
		n.producer.Produce()
		n.producer.Fork(1)
	}
	n.applyEmptyBlocks(9)
	return n
}

// compareAfterRestore applies 14 blocks that miss a batch, of which those with a bit in forkMask start a branch. After each from the
// missedCount-th on, it calls compare with a controller that has applied all, and one that continued from that block's state.
func compareAfterRestore(
	t *testing.T, genesis *protocol.Genesis, hasEarlierFork bool, forkMask, missedCount int, compare func(blockCount int, continuous, restored *scriptedNode),
) {
	n, trader := startNodeAfterFork(t, genesis, hasEarlierFork), replaytest.TraderAddress(0)
	// These heartbeats lag by two blocks, which only an EVM chain excuses.
	lagging, _ := n.GetCheckpoint(n.Chain().Final().Height - 2)
	n.mempool = n.producer.NewHeartbeats(lagging)
	n.applyBlock(n.producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
		n.producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader}))
	var restored *scriptedNode
	for index := range 14 {
		if index == missedCount {
			restored = startNodeWithChain(t, genesis, require.Value(replay.Restore(genesis, n.Chain().State().EncodeSnapshot())))
			if hasEarlierFork {
				compare(index, n, restored)
			}
		}
		if forkMask>>index&1 == 1 {
			n.producer.Produce()
			n.producer.Fork(1)
		}
		if encoded := n.applyEmptyBlocks(1)[0]; restored != nil {
			require.NoError(t, restored.applyEncoded(encoded))
			compare(index+1, n, restored)
		}
	}
	require.Equal(t, api.SettlementStalled, restored.GetSettlement().State)
}

package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Every node must give one answer for a block, whenever it has arrived and whatever orphans have preceded it.
func TestTwoMissedBlocksAreAStallOnEveryNode(t *testing.T) {
	expected := []api.SettlementState{api.SettlementPaying, api.SettlementStalled, api.SettlementStalled, api.SettlementStalled, api.SettlementStalled}
	for _, hasPost := range []bool{false, true} {
		for _, appliesOrphans := range []bool{false, true} {
			for _, intervalMs := range []uint64{0, ledger.DefaultIntervalMs} {
				require.Equal(t, expected, listStatesAfterReorg((*controller.Controller).GetChainSettlement, hasPost, appliesOrphans, intervalMs))
			}
		}
	}
}

// EVM-20: the blocks of a reorg appear at once, so no signer could have added the batch to them.
func TestReorgThatTheNodeHasSeenIsNoStallInItsStatus(t *testing.T) {
	require.Equal(t, []api.SettlementState{api.SettlementPaying, api.SettlementPaying, api.SettlementPaying, api.SettlementPaying, api.SettlementStalled},
		listStatesAfterReorg((*controller.Controller).GetSettlement, false, true, 0))
}

func TestExpectedFailureUnseenReorgIsNoStall(t *testing.T) {
	require.ExpectedFailure(t, "EVM-20", listStatesAfterReorg((*controller.Controller).GetSettlement, false, false, 0)[1] == api.SettlementStalled)
}

// listStatesAfterReorg returns the state after each of five blocks that miss a batch. The first replaces an orphan.
func listStatesAfterReorg(getSettlement func(*controller.Controller) api.Settlement, hasPost, appliesOrphans bool, intervalMs uint64) (states []api.SettlementState) {
	var nowMs uint64
	genesis, signingKey := replaytest.NewGenesis(4, 1), ledger.NewEVMPrivateKey(ledger.Seed{1})
	replaytest.ConvertToEVM(genesis)
	genesis.Operators[0].SigningKey = signingKey.PublicKey()
	node, producer := controller.New(controller.Config{Genesis: genesis}, require.Value(replay.New(genesis))), replaytest.NewProducer(genesis)
	node.ObserveLedgerHeight(genesis.Start.Height)
	applyBlock := func(encoded []byte) {
		nowMs += intervalMs
		node.AdvanceTime(nowMs)
		require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(encoded))))
		node.TakeOutput()
	}
	trader := replaytest.TraderAddress(0)
	applyBlock(producer.Produce(producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
		producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader})))
	if orphan := producer.Produce(); appliesOrphans {
		applyBlock(orphan)
	}
	producer.Fork(1)
	batchID := node.Chain().State().Payouts().Outstanding()[0].ID
	for index := range 5 {
		var transactions []ledger.IncludedTransaction
		if hasPost && index == 1 {
			post := protocol.PostSignatures{Signatures: []protocol.PostedSignature{{BatchID: batchID, Signature: signingKey.Sign(batchID)}}}
			transactions = append(transactions, producer.NewOperations(signingKey.Address(), post))
		}
		applyBlock(producer.Produce(transactions...))
		states = append(states, getSettlement(node).State)
	}
	return states
}

// While finality lags, each node asks its own endpoint whether the contract has accepted the batch, and one can ask a moment earlier.
func TestNodesAgreeAboutTheChainsStallWhileFinalityLags(t *testing.T) {
	getStateAfterTwoMissedBlocks := func(acceptedSequence uint64) [2]api.SettlementState {
		genesis, signingKey := replaytest.NewGenesis(4, 1), ledger.NewEVMPrivateKey(ledger.Seed{1})
		replaytest.ConvertToEVM(genesis)
		genesis.Operators[0].SigningKey = signingKey.PublicKey()
		node := controller.New(controller.Config{Genesis: genesis, Keys: []*ledger.PrivateKey{signingKey}}, require.Value(replay.New(genesis)))
		node.ObserveLedgerHeight(genesis.Start.Height)
		producer, trader := replaytest.NewProducer(genesis), replaytest.TraderAddress(0)
		withdrawalBlock := producer.Produce(producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
			producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader}))
		for index, encoded := range [][]byte{withdrawalBlock, producer.Produce(), producer.Produce()} {
			require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(encoded))))
			for _, elapsedMs := range []uint64{0, ledger.DefaultIntervalMs} {
				node.AdvanceTime(uint64(index)*ledger.DefaultIntervalMs + elapsedMs)
				for _, address := range node.TakeOutput().AccountQueries {
					node.HandleAccount(address, &ledger.Account{AcceptedSequence: acceptedSequence})
				}
			}
		}
		return [2]api.SettlementState{node.GetChainSettlement().State, node.GetSettlement().State}
	}
	require.Equal(t, [2]api.SettlementState{api.SettlementStalled, api.SettlementStalled}, getStateAfterTwoMissedBlocks(0))
	require.Equal(t, [2]api.SettlementState{api.SettlementStalled, api.SettlementPaying}, getStateAfterTwoMissedBlocks(1))
}

// STALL-700: with a finality of four heights, the chain has two more heights when a block is derived, and every heartbeat lags by two.
func TestHeightsThatPrecedeTheDerivationOfABatchAreNoStall(t *testing.T) {
	countBlocksUntilStall := func(lagBlocks ...uint64) (blockCount int) {
		genesis := replaytest.NewGenesis(len(lagBlocks), 1)
		replaytest.ConvertToEVM(genesis)
		node := controller.New(controller.Config{Genesis: genesis}, require.Value(replay.New(genesis)))
		n := &scriptedNode{Controller: node, t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}
		n.ObserveLedgerHeight(genesis.Start.Height)
		n.runAt(0)
		n.applyEmptyBlocks(8)
		for index, lag := range lagBlocks {
			final, _ := n.GetCheckpoint(n.Chain().Final().Height - lag)
			n.mempool = append(n.mempool, n.producer.NewHeartbeats(final)[index])
		}
		trader := replaytest.TraderAddress(0)
		n.applyBlock(n.producer.NewDeposit(trader, replaytest.Coin, 5000, ""),
			n.producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: trader}))
		for ; n.GetChainSettlement().State == api.SettlementPaying; blockCount++ {
			n.applyBlock()
		}
		return blockCount
	}
	require.Equal(t, 4, countBlocksUntilStall(2, 2, 2, 3))
	require.Equal(t, 2, countBlocksUntilStall(2, 2, 2, 0))
}

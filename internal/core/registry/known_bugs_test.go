package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A heartbeat names the node's final height, which trails an EVM chain by its finality delay. So every signer lags equally.
func TestExpectedFailureSignersAreHealthyOnAChainWithSlowFinality(t *testing.T) {
	n := newEVMNetwork(t, parameterValues{protocol.RulesVersion: 5})
	setLag(n.nodes, 5)
	n.advanceBlocks(2 * feeIntervalBlocks)
	n.fees[0] = 1_000
	n.advanceBlocks(feeIntervalBlocks)
	require.ExpectedFailure(t, "CHAIN-2", n.PooledFees().Get(0) == 1_000)
}

func TestExpectedFailureSignerThatSignsNoBatchEarnsNoFees(t *testing.T) {
	n := newNetwork(t, 10)
	n.advanceBlocks(2 * feeIntervalBlocks)
	n.fees[0] = 1_000
	for sequence := range uint64(feeIntervalBlocks) {
		batch := n.sealUnpaidBatch(1)
		batch.Transaction.Sequence = sequence
		n.postSignatures(n.nodes[1:], batch)
		n.executeBatches()
	}
	require.ExpectedFailure(t, "CORE-166", n.getOperator(n.nodes[0]).EarnedFees.Get(0) == 100)
}

func TestExpectedFailureSignersThatDelayEveryBatchAreSuspended(t *testing.T) {
	const blockCount = 400
	countBlocksUntilSuspension := func(delayBlocks uint64) uint64 {
		n := newProfileNetwork(t, ledger.ProfileFast, repeatBond(10, testBond), nil)
		return n.runDelayedBatches(blockCount, 1, func(uint64) uint64 { return delayBlocks })
	}
	require.Equal(t, true, countBlocksUntilSuspension(5) < blockCount)
	require.ExpectedFailure(t, "CORE-402", countBlocksUntilSuspension(3) == blockCount)
}

func TestExpectedFailureVoidedBallotIsListedAfterASnapshot(t *testing.T) {
	n := newNetwork(t, 4)
	n.newApproval(n.addCandidate(testBond, 2), testBond)
	n.advanceBlocks(1)
	n.addCandidate(testBond, 3).isDown = true
	n.advanceBlocks(1)
	require.Equal(t, 2, len(n.ListProposals()[0].VoidedVoters))
	n.restoreSnapshot()
	require.ExpectedFailure(t, "CORE-801", len(n.ListProposals()) == 0)
}

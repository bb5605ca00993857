package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *network) newRelayHeartbeat(node *testNode, lagBlocks uint64) protocol.RelayHeartbeat {
	height := n.height - heartbeatDelayBlocks - lagBlocks
	return signRelayHeartbeat(node, protocol.Checkpoint{Height: height, StateHash: computeTestHash(height)})
}

func signRelayHeartbeat(node *testNode, checkpoint protocol.Checkpoint) protocol.RelayHeartbeat {
	return protocol.RelayHeartbeat{Attestation: protocol.SignCheckpoint(testChainID, checkpoint, node.key)}
}

// addExcludedCandidate returns an approved candidate whose own heartbeats no block includes.
func (n *network) addExcludedCandidate() *testNode {
	candidate := n.addCandidate(testBond, len(n.Elected().Members))
	candidate.isDown = true
	n.advanceBlocks(20)
	n.expectStanding(candidate, StandingAwaitingHeartbeat)
	return candidate
}

func TestOnlyVersion4AcceptsARelayedHeartbeat(t *testing.T) {
	for version := uint64(1); version <= 4; version++ {
		n := newNetworkWith(t, repeatBond(5, testBond), parameterValues{protocol.RulesVersion: version})
		candidate := n.addExcludedCandidate()
		require.Equal(t, version == 4, n.NeedsRelayedHeartbeat(candidate.key.PublicKey()))
		expectedReason, expectedCount := protocol.ReasonMalformedOperation, 5
		if version == 4 {
			expectedReason, expectedCount = protocol.ReasonNone, 6
		}
		n.expectReason(n.nodes[0].key.Address(), n.newRelayHeartbeat(candidate, 0), expectedReason)
		require.Equal(t, false, n.NeedsRelayedHeartbeat(candidate.key.PublicKey()))
		n.advanceBlocks(3)
		n.expectSignerCount(expectedCount)
	}
}

func TestInvalidRelayedHeartbeatSeatsNobody(t *testing.T) {
	n := newNetwork(t, 5)
	unapproved := n.addCandidate(testBond, 0)
	candidate := n.addExcludedCandidate()
	relayer := n.nodes[0].key.Address()
	for _, newOperation := range []func() protocol.RelayHeartbeat{
		func() protocol.RelayHeartbeat {
			return n.newRelayHeartbeat(candidate, n.parameters[protocol.LagBlocksMax]+1)
		},
		func() protocol.RelayHeartbeat { return n.newRelayHeartbeat(unapproved, 0) },
		func() protocol.RelayHeartbeat { return n.newRelayHeartbeat(n.nodes[1], 0) },
		func() protocol.RelayHeartbeat {
			return signRelayHeartbeat(candidate, protocol.Checkpoint{Height: n.height - heartbeatDelayBlocks, StateHash: ledger.Hash{9}})
		},
		func() protocol.RelayHeartbeat {
			return signRelayHeartbeat(candidate, protocol.Checkpoint{Height: n.height, StateHash: n.recentHashes[n.height%recentHashCount]})
		},
		func() protocol.RelayHeartbeat {
			forged := n.newRelayHeartbeat(n.nodes[0], 0)
			forged.Attestation.Key = candidate.key.PublicKey()
			return forged
		},
	} {
		n.expectReason(relayer, newOperation(), protocol.ReasonInvalidHeartbeat)
		n.expectReason(relayer, n.newRelayHeartbeat(candidate, 0), protocol.ReasonRateLimited)
		n.advanceBlocks(1)
	}
	n.expectReason(unapproved.key.Address(), n.newRelayHeartbeat(candidate, 0), protocol.ReasonNotSigner)
	n.expectReason(n.nodes[0].owner, n.newRelayHeartbeat(candidate, 0), protocol.ReasonNotOperator)
	n.expectStanding(candidate, StandingAwaitingHeartbeat)
}

func TestRelayedHeartbeatReplacesNoNewerOneAndBlocksNoKeyReplacement(t *testing.T) {
	n := newNetwork(t, 5)
	candidate := n.addExcludedCandidate()
	candidate.hasWrongHash = true
	n.sendHeartbeat(candidate)
	n.mustApply(n.nodes[0].key.Address(), n.newRelayHeartbeat(candidate, 1))
	require.Equal(t, Diverged, n.GetHealth(n.getOperator(candidate)))
	n.nameNewKey(n.nodes[0])
}

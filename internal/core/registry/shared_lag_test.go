package registry

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newEVMNetwork(t *testing.T, parameters parameterValues) *network {
	return newEVMNetworkOf(t, 5, parameters)
}

func newEVMNetworkOf(t *testing.T, nodeCount int, parameters parameterValues) *network {
	n := newNetworkWith(t, repeatBond(nodeCount, testBond), parameters)
	n.chainID = ledger.FormatEVMChainID(1337, ledger.Address{1})
	n.genesis.ChainID = n.chainID
	return n
}

// CHAIN-2: a heartbeat names the node's final height, which trails an EVM chain by its finality delay.
func TestLagThatEverySignerSharesIsHealthyOnAnEVMChain(t *testing.T) {
	listHealths := func(n *network, lagBlocks ...uint64) (healths []Health) {
		n.advanceBlocks(20)
		for index, lag := range lagBlocks {
			setLag(n.nodes[index:], lag)
		}
		n.advanceBlocks(30)
		for _, node := range n.nodes {
			healths = append(healths, n.GetHealth(n.getOperator(node)))
		}
		return healths
	}
	require.Equal(t, []Health{Healthy, Healthy, Healthy, Healthy, Lagging}, listHealths(newEVMNetwork(t, nil), 5, 5, 5, 8, 9))
	require.Equal(t, []Health{Healthy, Healthy, Lagging, Lagging, Lagging}, listHealths(newEVMNetwork(t, nil), 0, 3, 4, 5, 5))
	require.Equal(t, []Health{Healthy, Healthy, Lagging, Lagging, Lagging}, listHealths(newEVMNetwork(t, nil), 8, 8, 9))
	// The registry retains no state hash for a lag above 12.
	require.Equal(t, []Health{Healthy, Healthy, Lagging, Lagging, Lagging}, listHealths(newEVMNetwork(t, parameterValues{protocol.LagBlocksMax: 10}), 5, 12, 13))
	require.Equal(t, []Health{Lagging, Lagging, Lagging, Lagging, Lagging}, listHealths(newNetwork(t, 5), 5))
}

// The reference keeps each node's last heartbeat. A second registry restarts from its snapshot in every block, and must get the same hashes.
func TestSharedLagMatchesAReferenceAndSurvivesSnapshots(t *testing.T) {
	const silenceBlocks, lagBlocksMax, excusedBlocksMax = 25, 3, 5
	type heartbeat struct{ height, lagBlocks uint64 }
	excusedCount, laggingCount := 0, 0
	for seed := range uint64(20) {
		random, n, restored := rand.New(rand.NewPCG(seed, 0)), newEVMNetwork(t, nil), newEVMNetwork(t, nil)
		setDown(n.nodes, true)
		setDown(restored.nodes, true)
		lastHeartbeats, finalityLagBlocks := map[ledger.Address]heartbeat{}, uint64(0)
		for range 400 {
			if random.IntN(40) == 0 {
				finalityLagBlocks = random.Uint64N(8)
			}
			if index := random.IntN(2 * len(n.nodes)); n.height > silenceBlocks && index < len(n.nodes) {
				node, sharedLagBlocks := n.nodes[index], uint64(excusedBlocksMax)
				for owner, last := range lastHeartbeats {
					if n.height-last.height <= silenceBlocks && n.Active().GetKeyWeight(owner) > 0 {
						sharedLagBlocks = min(sharedLagBlocks, last.lagBlocks)
					}
				}
				node.lagBlocks = finalityLagBlocks + random.Uint64N(1+random.Uint64N(6))
				restored.nodes[index].lagBlocks, lastHeartbeats[node.owner] = node.lagBlocks, heartbeat{n.height, node.lagBlocks}
				n.sendHeartbeat(node)
				restored.sendHeartbeat(restored.nodes[index])
				expected := Healthy
				if node.lagBlocks > lagBlocksMax+sharedLagBlocks {
					expected, laggingCount = Lagging, laggingCount+1
				} else if node.lagBlocks > lagBlocksMax {
					excusedCount++
				}
				require.Equal(t, expected, n.GetHealth(n.getOperator(node)))
			}
			n.closeBlock()
			expectedHash := n.ComputeHash()
			n.openBlock()
			restored.closeBlock()
			require.Equal(t, expectedHash, restored.ComputeHash())
			restored.Registry = ReadRegistry(codec.NewReader(restored.AppendTo(nil)), restored.genesis)
			restored.openBlock()
		}
	}
	if min(excusedCount, laggingCount) < 100 {
		t.Errorf("excusedCount is %d and laggingCount is %d, expected at least 100 of each", excusedCount, laggingCount)
	}
}

// LAG-702: once the least lag has risen, the signers become healthy one heartbeat at a time.
func TestSlowFinalitySuspendsNoSignerWithTheSharedLag(t *testing.T) {
	for name, controlSeat := range map[string]func(n *network, seat *testNode){
		"a seat stops with a lag of 0": func(_ *network, seat *testNode) { seat.isDown = true },
		"a seat reports a lag of 0 whenever most others are healthy": func(n *network, seat *testNode) {
			seat.lagBlocks = 0
			if _, healthyWeight := n.SumWeights(n.active); n.height%60 >= 30 && healthyWeight < n.active.Authority.Threshold {
				seat.lagBlocks = 5
			}
			n.sendHeartbeat(seat)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newEVMNetworkOf(t, 25, nil)
			n.advanceBlocks(40)
			setLag(n.nodes, 5)
			for range 200 {
				controlSeat(n, n.nodes[0])
				n.advanceBlocks(1)
				require.Equal(t, 0, len(slices.DeleteFunc(slices.Clone(n.Sealing().Suspended), func(owner ledger.Address) bool { return owner == n.nodes[0].owner })))
			}
		})
	}
}

func TestSignersBeyondTheSharedLagAreSuspended(t *testing.T) {
	n := newEVMNetworkOf(t, 25, nil)
	n.advanceBlocks(40)
	setLag(n.nodes, 5)
	setLag(n.nodes[:7], 9)
	n.advanceBlocks(60)
	require.Equal(t, true, len(n.Sealing().Suspended) > 0)
	for _, owner := range n.Sealing().Suspended {
		require.Equal(t, true, slices.Contains(listOwners(n.nodes[:7]), owner))
	}
}

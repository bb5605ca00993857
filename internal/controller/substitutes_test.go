package controller_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// nameSubstitute makes key the substitute of a node's owner. The signing key stays.
func (n *testNetwork) nameSubstitute(index int, key *ledger.PrivateKey) {
	n.submitOperations(n.OwnerKey(index), []ledger.Operation{
		{Substitute: ledger.NewSetSubstituteKey(n.ChainID, n.Custody, n.OwnerKey(index).Address(), key)},
	})
}

func (n *testNetwork) deriveNewKey(index int) *ledger.PrivateKey {
	return n.DeriveReplacementKey(&workload.Line{Block: n.ledger.Head().Height + 1, Node: index})
}

// restartWithKey restarts a node with an empty disk and only key.
func (n *testNetwork) restartWithKey(index int, key *ledger.PrivateKey) {
	n.stopNodes(n.nodes[index])
	n.nodes[index].config.Keys = []*ledger.PrivateKey{key}
	n.restartNodes(n.nodes[index])
}

// replaceLostKeys restarts the nodes from firstIndex on with new keys, which their owners name in the next block.
func (n *testNetwork) replaceLostKeys(firstIndex int) {
	for index := firstIndex; index < len(n.nodes); index++ {
		n.restartWithKey(index, n.deriveNewKey(index))
		n.submitLine(workload.Line{Block: n.ledger.Head().Height + 1, Op: workload.OpReplaceKey, Node: index})
	}
}

func (n *testNetwork) requireSeatedNodeKeys() {
	n.t.Helper()
	custody := n.ledger.GetAccount(n.Custody)
	require.Equal(n.t, 0, len(custody.Substitutes))
	for _, seat := range custody.Authority.Keys {
		if !slices.ContainsFunc(n.nodes, func(node *testNode) bool { return node.key == seat.Key }) {
			n.t.Errorf("no node has the key %s of custody's authority", seat.Key)
		}
	}
}

func TestSubstitutesPayTheOutstandingBatchesAfterAllKeysAreLost(t *testing.T) {
	for name, isCut := range map[string]bool{"through peers": false, "through posts": true} {
		t.Run(name, func(t *testing.T) {
			n := newWarmNetwork(t, 25)
			n.stopNodes(n.nodes...)
			firstHeight := n.ledger.Head().Height
			for range 3 {
				n.sealWithdrawals(2)
			}
			n.replaceLostKeys(0)
			n.cutLinks(linkRefusing, func(int, int) bool { return isCut })
			if isCut {
				n.requirePayouts(0)
			}
			n.requirePayouts(0, 6)
			n.produceBlocks(6)
			n.requireSeatedNodeKeys()
			require.Equal(t, 6, n.countPayouts(firstHeight))
			n.requireSettlementState(api.SettlementPaying)
		})
	}
}

// KNOWN-25: the rotation executes with the signatures of 8 of 11 keys, but the 7 that stay are no threshold of the new set.
func TestSubstitutesPayAfterKeysAreLostBetweenAnElectionAndItsRotation(t *testing.T) {
	t.Parallel()
	genesis := workload.NewGenesis(2, 1_000*workload.Unit, 11, 5_000*workload.Unit)
	n := startTestNetwork(t, genesis)
	n.produceBlocks(4)
	require.NoError(t, n.ledger.SetHold(n.Custody, true))
	n.submitLine(workload.Line{Op: workload.OpUnbond, Node: 0})
	n.produceBlocks(2)
	require.Equal(t, 10, len(n.getLastState().Signers().Sealing().Members))
	n.stopNodes(n.nodes[8:]...)
	require.NoError(t, n.ledger.SetHold(n.Custody, false))
	n.sealWithdrawals(1)
	require.Equal(t, 10, len(n.ledger.GetAccount(n.Custody).Authority.Keys))
	n.requirePayouts(0)

	n.replaceLostKeys(8)
	n.requirePayouts(0, 1)
	n.produceBlocks(6)
	n.requireSeatedNodeKeys()
}

func TestOwnerThatChangesItsSubstituteInEveryBlockDelaysNoPayout(t *testing.T) {
	n := newWarmNetwork(t, 10)
	// The others are exactly the threshold.
	n.stopNodes(n.nodes[8])
	n.sealWithdrawals(1)
	for range 12 {
		key := n.deriveNewKey(0)
		n.nameSubstitute(0, key)
		n.restartWithKey(0, key)
		n.submitLine(workload.Line{Op: workload.OpWithdraw, Amount: 1})
		n.requirePayouts(1)
	}
}

// The owner also submits each batch first, with a bare threshold that includes its substitute. While the batch waits
// for transfer slots, the owner's next change removes that signature.
func TestOwnerThatChangesItsSubstituteDelaysNoBacklogThatNeedsSubstitutes(t *testing.T) {
	const batchCount = 5
	n := newWarmNetwork(t, 10)
	n.stopNodes(n.nodes...)
	n.sealWithdrawals(batchCount * ledger.TransfersPerBlockMax)
	keys := make([]*ledger.PrivateKey, len(n.nodes))
	for index := range n.nodes {
		keys[index] = n.deriveNewKey(index)
		n.nameSubstitute(index, keys[index])
	}
	n.produceBlocks(1)
	chain := require.Value(replay.New(n.Exchange))
	for _, block := range n.blocks[1:] {
		require.Value(chain.Apply(block.Encoded))
	}
	batches := chain.State().Payouts().Outstanding()
	for _, batch := range batches {
		require.Equal(t, ledger.SubmitAccepted, n.ledger.Submit(ledger.SignTransaction(n.ChainID, batch.Transaction, keys[:8]...))[0].Code)
	}
	for index := 1; index < len(n.nodes); index++ {
		n.restartWithKey(index, keys[index])
	}
	for index, batch := range batches {
		n.nameSubstitute(0, n.deriveNewKey(0))
		n.requirePayouts(len(batch.Payouts))
		// No mempool check has run yet, which would submit a dropped batch again.
		if index+1 < len(batches) && !n.ledger.IsPending(batches[index+1].ID) {
			t.Fatalf("the owner's change has removed batch %d from the mempool", index+1)
		}
	}
}

func TestTheftEvidenceNamesTheSeatsOfSubstitutes(t *testing.T) {
	n := newWarmNetwork(t, 4)
	thieves := []*ledger.PrivateKey{n.SigningKey(1), n.deriveNewKey(2), n.deriveNewKey(3)}
	n.nameSubstitute(2, thieves[1])
	n.nameSubstitute(3, thieves[2])
	n.produceBlocks(1)
	custody := n.ledger.GetAccount(n.Custody)
	n.ledger.Submit(ledger.SignTransaction(n.ChainID, ledger.Transaction{
		Sender: n.Custody, Sequence: custody.PendingSequences[protocol.LaneTransfer], AuthorityVersion: custody.AuthorityVersion,
		Operations: []ledger.Operation{{Transfer: &ledger.Transfer{To: n.Traders[1], Coin: "COIN", Amount: 1}}},
	}, thieves...))
	// The thieves change their substitutes in the same block.
	n.nameSubstitute(2, n.SigningKey(20))
	n.produceBlocks(1 + ledger.FinalityDepth)
	expected := []ledger.Address{n.OwnerKey(1).Address(), n.OwnerKey(2).Address(), n.OwnerKey(3).Address()}
	require.Equal(t, slices.SortedFunc(slices.Values(expected), ledger.Address.Compare),
		slices.SortedFunc(slices.Values(requireHalt(t, n.nodes[0], controller.HaltTheft).Theft.Signers), ledger.Address.Compare))
}

// Six seats sign. The seat at index first posts with its own key, and the seat at second with a substitute that first's owner then names too.
func TestSharedSubstituteCannotStallABatchWhosePostsReachTheThreshold(t *testing.T) {
	for name, seats := range map[string][2]int{"ascending": {0, 1}, "descending": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			n := newWarmNetwork(t, 10)
			first, second, shared := seats[0], seats[1], n.deriveNewKey(0)
			n.stopNodes(n.nodes[:4]...)
			n.submitOperations(n.OwnerKey(second), []ledger.Operation{{Transfer: &ledger.Transfer{To: shared.Address(), Coin: "COIN", Amount: 1}}})
			n.nameSubstitute(second, shared)
			n.sealWithdrawals(1)
			n.postOutsideLane(n.SigningKey(first))
			n.postOutsideLane(shared)
			n.nameSubstitute(first, shared)
			n.requirePayouts(0, 1)
		})
	}
}

package node

import (
	"net/http"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestWithdrawalIsPaidInTheNextBlockAlsoAfterAFork(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 4)
	network.nodes[3].setFaults(fault.Settings{WrongSignatures: true, WrongHashes: true})
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()

	network.requestWithdrawal()
	waittest.WaitUntil(t, "the batch of the orphaned block is in the mempool", network.hasPendingBatch)
	_, err := network.ledger.Fork(1, ledgerapi.ForkReorder)
	require.NoError(t, err)
	network.expectPaymentInNextBlock()
	network.waitForAgreement(network.nodes...)
	network.nodes[0].waitForMetric("kaldera_forks_total", 1)
	network.nodes[0].waitForMetric("kaldera_hash_mismatch_weight_ratio", 0.25)
}

func TestNodeThatRestartsFromASnapshotInAStallIsLiveWithoutAnotherBlock(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	network.produceBlocks(1)
	require.Value(network.ledger.Fork(1, ledgerapi.ForkReorder)) // A header with branch 0 would rule out every fork.
	network.produceBlocks(snapshotIntervalBlocks - 10)
	require.NoError(t, network.ledger.Client.SetHold(t.Context(), network.genesis.Custody.Address, true))
	network.requestWithdrawal()
	network.produceBlocks(int(snapshotIntervalBlocks + ledger.FinalityDepth - network.getAccount(network.genesis.Custody.Address).Height))
	node.waitForMetric("kaldera_snapshots_saved_total", 1)
	node.start()
	network.waitForAgreement(node)
	require.Equal(t, api.SettlementStalled, node.getStatus().Settlement.State)
}

func TestPartitionCostsAPayoutOneBlock(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	network.nodes[0].waitForMetric("kaldera_connected_weight_ratio", 1)
	network.nodes[1].setFaults(fault.Settings{BlockedPeers: []ledger.PublicKey{replaytest.SigningKey(0).PublicKey()}})
	network.nodes[0].waitForMetric("kaldera_connected_weight_ratio", 0.5)
	network.requestWithdrawal()
	for index := range network.nodes {
		waittest.WaitUntil(t, "the node's signature is in the mempool", func() bool {
			return network.getAccount(replaytest.SigningKey(index).Address()).PendingSequences[protocol.LaneSignatures] == 1
		})
	}
	network.produceBlocks(1)
	network.expectPaymentInNextBlock()
}

func TestNodeWithBothKeysSignsThroughAKeyReplacement(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 2) // Every batch needs both nodes.
	settings, owner, newKey := network.nodes[0].config, replaytest.OwnerKey(0), replaytest.SigningKey(2)
	settings.PreviousKeyFiles, settings.KeyFile = []string{settings.KeyFile}, settings.KeyFile+".new"
	require.NoError(t, keyfile.Save(settings.KeyFile, newKey))
	network.startNodes()
	network.includeOperations(owner, protocol.NewSetSigningKey(network.genesis.ChainID, owner.Address(), newKey))
	waittest.WaitUntil(t, "the new key is in the custody authority", func() bool {
		network.waitForAgreement(network.nodes...)
		network.produceBlocks(1)
		_, found := network.getAccount(network.genesis.Custody.Address).Authority.FindKey(newKey.PublicKey())
		return found
	})
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}

func TestTheftHaltsWithEvidenceThatSurvivesARestart(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 4)
	network.submitTransaction(ledger.Transaction{Sender: network.genesis.Custody.Address, Operations: []ledger.Operation{
		{Transfer: &ledger.Transfer{To: replaytest.OwnerKey(1).Address(), Coin: "COIN", Amount: 1}},
	}}, replaytest.SigningKey(1), replaytest.SigningKey(2), replaytest.SigningKey(3))
	network.produceBlocks(1 + ledger.FinalityDepth)
	honest := network.nodes[0]
	expected := honest.waitForHalt()
	if expected.Cause != "theft" || expected.Height != 1 || len(expected.Signers) != 3 ||
		slices.Contains(expected.Signers, replaytest.OwnerKey(0).Address()) {
		t.Fatalf("the evidence is %+v", expected)
	}
	network.produceBlocks(5)
	honest.start()
	if difference := cmp.Diff(expected, honest.waitForHalt()); difference != "" {
		t.Error(difference)
	}
}

func TestHaltForAForkedFinalBlockLastsUntilItsFileIsRemoved(t *testing.T) {
	t.Parallel()
	network, otherBranch := startNetwork(t, 1), newNetwork(t, 1)
	otherBranch.requestWithdrawal()
	otherBranch.produceBlocks(snapshotIntervalBlocks + 5)
	network.produceSnapshot(network.nodes...)
	node := network.nodes[0]
	for _, ledgerURL := range []string{otherBranch.ledger.URL, network.ledger.URL} {
		node.stop()
		// The saved heads would stop the other ledger, possibly before it has served its branch.
		require.NoError(t, os.RemoveAll(node.config.DataDirectory+"/ledger-heads.json"))
		require.NoError(t, os.RemoveAll(node.config.DataDirectory+"/ledger-heads.slots"))
		node.config.Ledger.URLs = []string{ledgerURL}
		node.start()
		if node.waitForHalt().Cause != "final_fork" {
			t.Fatalf("the status is %+v", node.getStatus())
		}
	}
	node.stop()
	require.NoError(t, os.Remove(node.config.DataDirectory+"/halt.snapshot"))
	node.start()
	require.Equal(t, "final_fork", node.waitForHalt().Cause)
	statusCode, _ := node.getResponse("/v1/limit")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	node.stop()
	require.NoError(t, os.Remove(node.config.DataDirectory+"/halt.json"))
	node.start()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}

func TestNodeThatAMajorityContradictsReplaysAndThenHaltsAcrossARestart(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 4)
	for _, peer := range network.nodes[1:] {
		peer.setFaults(fault.Settings{WrongHashes: true})
	}
	network.startNodes()
	node := network.nodes[0]
	node.waitForMetric("kaldera_connected_weight_ratio", 1)
	network.produceBlocks(ledger.FinalityDepth + 1)
	halt := node.waitForHalt()
	if replayCount := node.getMetric("kaldera_mismatch_replays_total"); halt.Cause != "divergence" || replayCount != 1 {
		t.Fatalf("the halt is %+v after %g replays", halt, replayCount)
	}
	authority := network.getAccount(network.genesis.Custody.Address).Authority
	evidence := halt.Attestations
	require.Equal(t, true, replaytest.IsMajority(network.genesis.ChainID, authority, evidence))
	for _, peer := range network.nodes[1:] {
		peer.stop()
	}
	node.start()
	if !reflect.DeepEqual(node.waitForHalt(), halt) {
		t.Errorf("the halt after a restart is %+v, expected %+v", node.getStatus().Halt, halt)
	}
}

func (n *testNode) waitForHalt() *api.Halt {
	n.t.Helper()
	waittest.WaitUntil(n.t, "the node halts", func() bool { return n.getStatus().State == api.StateHalted })
	return n.getStatus().Halt
}

func FuzzDecodeHalt(f *testing.F) {
	f.Add([]byte(`{"version":1,"head_height":3,"halt":{"cause":"theft","attestations":[{"height":1}]}}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if halt, err := decodeHalt(encoded); err == nil && halt.Version != haltFormatVersion {
			t.Fatalf("accepted version %d", halt.Version)
		}
	})
}

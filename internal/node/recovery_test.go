package node

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// neverApplyBlocks leaves a snapshot as the only way for a node to advance.
var neverApplyBlocks = fault.Settings{BlockDelayMs: 3_600_000}

// produceSnapshot produces blocks until the first snapshot's block is final, and waits until nodes have saved it.
func (n *testNetwork) produceSnapshot(nodes ...*testNode) {
	n.t.Helper()
	n.produceBlocks(snapshotIntervalBlocks + 2)
	for _, node := range nodes {
		node.waitForMetric("kaldera_snapshots_saved_total", 1)
	}
}

func (n *testNode) wipeData() {
	n.stop()
	require.NoError(n.t, os.RemoveAll(n.config.DataDirectory))
}

func TestRestartedNodeNeitherSignsNorServesStateUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	node.setFaults(fault.Settings{Silent: true})
	network.requestWithdrawal()
	network.produceSnapshot(node) // The snapshot holds the unpaid batch.
	for _, faults := range []fault.Settings{{LedgerDisconnected: true}, neverApplyBlocks} {
		node.stop()
		node.setFaults(faults)
		node.start()
		node.waitForMetric("kaldera_height", snapshotIntervalBlocks)
		if !faults.LedgerDisconnected {
			node.waitForMetric("kaldera_lag_blocks", 3)
		}
		statusCode, _ := node.getResponse("/v1/limit")
		if state := node.getStatus().State; state != api.StateSyncing || statusCode != http.StatusServiceUnavailable {
			t.Fatalf("the node is %s and answers %d", state, statusCode)
		}
	}
	node.stop()
	if network.hasPendingBatch() {
		t.Fatal("the syncing node submitted a batch")
	}
	node.setFaults(fault.Settings{})
	node.start()
	network.expectPaymentInNextBlock()
}

func TestWithdrawalIsPaidOnceWhenEveryNodeLosesItsDiskAfterSubmitting(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	network.requestWithdrawal()
	waittest.WaitUntil(t, "a batch is in the mempool", network.hasPendingBatch)
	network.nodes[0].wipeData()
	network.startNodes()
	network.expectPaymentInNextBlock()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}

func TestEmptyNodeRejectsBadSnapshotsUntilAPeerServesAValidOne(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 3)
	empty := network.nodes[2]
	for _, peer := range network.nodes[:2] {
		peer.setFaults(fault.Settings{BadSnapshots: true})
	}
	network.produceCertifiedSnapshot(network.nodes...)
	empty.wipeData()
	empty.setFaults(neverApplyBlocks)
	empty.start()
	waittest.WaitUntil(t, "both snapshots are rejected", func() bool {
		return empty.getMetric("kaldera_snapshot_fetch_failures_total") >= 2
	})
	if height := empty.getStatus().Height; height != 0 {
		t.Fatalf("the node advanced to height %d", height)
	}
	network.nodes[1].setFaults(fault.Settings{})
	empty.waitForMetric("kaldera_height", snapshotIntervalBlocks)
	empty.setFaults(fault.Settings{})
	network.waitForAgreement(network.nodes...)
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
}

func TestEmptyNodeFindsASnapshotThroughASeedAfterAllEndpointsMoved(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	network.produceCertifiedSnapshot(network.nodes...)
	moved, empty := network.nodes[0], network.nodes[1]
	moved.start()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
	empty.wipeData()
	empty.config.Peer.Seeds = []string{moved.config.Peer.Listen}
	empty.setFaults(neverApplyBlocks)
	empty.start()
	empty.waitForMetric("kaldera_height", snapshotIntervalBlocks)
}

func TestNodeSignsWithoutADataDirectoryAndUsesItOnceItCanBeCreated(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 1)
	node := network.nodes[0]
	// As on a full disk, nothing exists below a dangling link and nothing can be created there.
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Symlink(target, link))
	node.config.DataDirectory = filepath.Join(link, "data")
	network.startNodes()
	network.produceBlocks(snapshotIntervalBlocks + 2)
	node.waitForMetric("kaldera_snapshot_save_failures_total", 1)
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
	require.NoError(t, os.Mkdir(target, 0o700))
	network.produceSnapshot(node)
}

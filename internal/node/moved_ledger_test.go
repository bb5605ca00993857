package node

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func TestNodeReadsTheArchiveAtADiscoveredURLAfterAllReplicasMoved(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 1)
	network.produceBlocks(snapshotIntervalBlocks)
	var hasReadArchive atomic.Bool
	movedURL := network.startProxy(map[string]http.HandlerFunc{archive.LedgerPath: func(writer http.ResponseWriter, request *http.Request) {
		hasReadArchive.Store(true)
		http.NotFound(writer, request)
	}})
	node := network.nodes[0]
	node.config.Ledger.URLs = []string{network.startProxy(map[string]http.HandlerFunc{"/v1/": func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}})}
	listed := ledgerapi.Replicas{Version: ledgerapi.ReplicasVersion{Index: 1 << 20}, Replicas: []ledgerapi.Replica{{URL: movedURL}}}
	listed.Sign(network.genesis.ChainID, replaytest.ProducerKey())
	require.NoError(t, os.MkdirAll(node.config.DataDirectory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(node.config.DataDirectory, ledgerhttp.DiscoveryFileName), require.Value(json.Marshal(listed)), 0o600))
	node.setFaults(neverApplyBlocks)
	node.start()
	waittest.WaitUntil(t, "the node asks the moved replica for an archived snapshot", hasReadArchive.Load)
}

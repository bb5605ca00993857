package archiver_test

import (
	"context"
	"encoding/json"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/ops/archiver"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// startArchiver returns an archiver that saves almost every block of the ledger at url. Its states fail, because no exchange runs there.
func startArchiver(t *testing.T, store archive.Store, url string) (_ *archiver.Archiver, stop func()) {
	genesis := replaytest.NewGenesis(4, 0)
	genesis.ChainID, genesis.ProducerKey = ledgertest.ChainID, ledgertest.NewProducerKey().PublicKey()
	running := require.Value(archiver.New(t.Context(), archiver.Config{
		Ledger: require.Value(ledgerhttp.NewFailoverClient(url)), Store: store, Genesis: genesis, SegmentDuration: time.Nanosecond,
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { running.Run(ctx) })
	stop = func() {
		cancel()
		tasks.Wait()
	}
	t.Cleanup(stop)
	return running, stop
}

func loadArchivedHeight(t *testing.T, store archive.Store) uint64 {
	latest, _ := archive.OpenBlocks(store).LoadLatest(t.Context()) // An empty archive has height 0.
	return latest.LastHeight
}

func isSeriesFailing(running *archiver.Archiver, series string) bool {
	for _, family := range require.Value(running.Metrics.Gather()) {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "kaldera_archive_failing" && metric.GetLabel()[0].GetValue() == series {
				return metric.GetGauge().GetValue() == 1
			}
		}
	}
	return false
}

func TestRestartedArchiverRefusesTheBlocksOfARetiredKey(t *testing.T) {
	t.Parallel()
	f, store, nextKey := servicetest.NewFixture(t, 3, service.Config{}), archive.Directory(t.TempDir()), ledgertest.NewKey(-2)
	require.NoError(t, keyfile.Save(filepath.Join(f.Directory, datadir.NextKeyFileName), nextKey))
	approvals := []ledger.KeySignature{ledgerapi.ApproveHandover(ledgertest.ChainID, f.Keys[0], nextKey.PublicKey())}
	require.Value(f.Client.HandOverKey(t.Context(), ledgerapi.SignHandoverRequest(ledgertest.ChainID, ledgertest.NewProducerKey(), nextKey.PublicKey(), approvals)))
	finalHeight := ledger.ComputeFinalHeight(f.ProduceBlocks(6).Height)
	_, stop := startArchiver(t, store, f.URL)
	waittest.WaitUntil(t, "the final blocks are archived", func() bool { return loadArchivedHeight(t, store) == finalHeight })
	stop()

	final := require.Value(ledger.DecodeHeader(require.Value(f.Client.GetBlock(t.Context(), finalHeight))))
	forgingURL := f.StartFaultyUpstream(map[string]http.HandlerFunc{"/v1/blocks": func(writer http.ResponseWriter, _ *http.Request) {
		block := ledger.Block{Header: final}
		for range ledger.FinalityDepth + 1 {
			block.Parent, block.Height, block.Handovers = block.ComputeHash(ledgertest.ChainID), block.Height+1, ""
			encoded := block.Sign(ledgertest.ChainID, ledgertest.NewProducerKey())
			_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: block.Height, Encoded: encoded})
		}
	}})
	running, _ := startArchiver(t, store, forgingURL)
	waittest.WaitUntil(t, "the archiver has read the stream", func() bool {
		return isSeriesFailing(running, "blocks") || loadArchivedHeight(t, store) > finalHeight
	})
	require.Equal(t, finalHeight, loadArchivedHeight(t, store))
}

func TestArchiverFollowsMovedReplicas(t *testing.T) {
	t.Parallel()
	f, store := servicetest.NewFixture(t, 3, service.Config{}), archive.Directory(t.TempDir())
	finalHeight := ledger.ComputeFinalHeight(f.ProduceBlocks(4).Height)
	listed := ledgerapi.Replicas{Version: ledgerapi.ReplicasVersion{Index: 1}, Replicas: []ledgerapi.Replica{{URL: f.URL}}}
	listed.Sign(ledgertest.ChainID, ledgertest.NewProducerKey())
	startArchiver(t, store, f.StartFaultyUpstream(map[string]http.HandlerFunc{
		ledgerapi.ReplicasPath: func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(listed) },
		"/v1/blocks":           func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
	}))
	waittest.WaitUntil(t, "the final blocks are archived", func() bool { return loadArchivedHeight(t, store) == finalHeight })
}

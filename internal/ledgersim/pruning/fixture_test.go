package pruning_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/fileio/fileiotest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// snapshotBlocks makes a replica save the snapshot without which it prunes nothing.
	snapshotBlocks = 1030
	segmentBlocks  = 100
	// archivedEnd follows the last archived block.
	archivedEnd = 1000
)

// fixture is a ledger with a payment in each of its first three blocks. Its blocks are a second apart.
type fixture struct {
	*servicetest.Fixture
	store    archive.Directory
	payments []*ledger.SignedTransaction
	// blocks holds the final blocks, as the ledger served them before any pruning.
	blocks [][]byte
}

func newFixture(t *testing.T) *fixture {
	config := service.Config{IsManual: true, WatermarkDirectory: fileiotest.NewMemoryDirectory(t)}
	f := &fixture{Fixture: servicetest.NewFixture(t, 3, config), store: archive.Directory(t.TempDir())}
	f.payments = f.SignPayments(4)
	for _, payment := range f.payments[:3] {
		f.SubmitTransactions(f.Client, payment)
		produceBlocks(t, f.Producer, f.Client, 1)
	}
	produceBlocks(t, f.Producer, f.Client, snapshotBlocks)
	f.blocks = archiveBlocks(t, f.Client, f.store)
	return f
}

func produceBlocks(t *testing.T, producer *service.Producer, client *ledgerhttp.Client, count uint64) {
	head := require.Value(ledger.DecodeHeader(require.Value(client.GetInfo(t.Context())).SignedHead))
	for index := range count {
		require.Value(producer.StepAtTime(max(head.TimestampMs, uint64(time.Now().UnixMilli())) + (index+1)*ledger.SecondMs))
	}
}

func readBlocks(t *testing.T, client *ledgerhttp.Client, lastHeight uint64) (blocks [][]byte) {
	t.Helper()
	require.NoError(t, client.FollowBlockRange(t.Context(), 0, lastHeight, func(_ *ledger.Header, encoded []byte) error {
		blocks = append(blocks, encoded)
		return nil
	}))
	return blocks
}

// archiveBlocks writes and returns the blocks below archivedEnd.
func archiveBlocks(t *testing.T, client *ledgerhttp.Client, store archive.Store) [][]byte {
	info := require.Value(client.GetInfo(t.Context()))
	require.NoError(t, archive.SaveConstantFiles(t.Context(), store, info, require.Value(client.GetGenesisState(t.Context())), []byte("attached")))
	writer := require.Value(archive.OpenSegmentWriter(t.Context(), store, info.ChainID, 100*365*24*time.Hour))
	blocks := readBlocks(t, client, archivedEnd-1)
	for height, encoded := range blocks {
		if require.NoError(t, writer.AddBlock(t.Context(), encoded)); (height+1)%segmentBlocks == 0 {
			require.NoError(t, writer.Flush(t.Context()))
		}
	}
	return blocks
}

func newConfig(stores ...archive.Store) pruning.Config {
	return pruning.Config{Archives: stores, Retention: time.Second}
}

// pruneLedger restarts the ledger with its archive, and returns once the archived blocks are pruned.
func (f *fixture) pruneLedger() {
	f.Config.Pruning = newConfig(f.store)
	f.RestartServer()
	waitForFirstHeight(f.T, f.Handler(), archivedEnd)
}

func waitForFirstHeight(t testing.TB, handler http.Handler, expected uint64) {
	t.Helper()
	waittest.WaitUntil(t, fmt.Sprint("the first whole block is ", expected), func() bool {
		metrics := servicetest.RecordResponse(handler, servicetest.NewLocalRequest("GET /metrics", "")).Body.String()
		return strings.Contains(metrics, fmt.Sprintf("\nkaldera_pruning_first_height %d\n", expected))
	})
}

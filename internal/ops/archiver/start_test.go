package archiver_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ops/archiver"
	"github.com/kaldera-market/kaldera/internal/ops/archiver/archivertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func startThroughHandler(ctx context.Context, t *testing.T, handler http.HandlerFunc) (*archiver.Archiver, error) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return archiver.NewAfterOutage(ctx, archiver.Config{Ledger: require.Value(ledgerhttp.NewClient(server.URL)), Store: archive.Directory(t.TempDir())})
}

func TestStartWaitsWhileTheLedgerIsDown(t *testing.T) {
	t.Parallel()
	network := archivertest.NewNetwork(t, service.Config{})
	ledgerHandler, requestCount := network.Handler(), new(atomic.Int64)
	started, err := startThroughHandler(t.Context(), t, func(writer http.ResponseWriter, request *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2, 4: // Request 4 fetches the genesis.
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			ledgerHandler.ServeHTTP(writer, request)
		}
	})
	require.NoError(t, err)
	require.Equal(t, network.Genesis.ComputeHash(), started.Genesis.ComputeHash())
}

func TestStartDoesNotWaitForAServerThatIsNoLedger(t *testing.T) {
	t.Parallel()
	_, err := startThroughHandler(t.Context(), t, http.NotFound)
	require.ErrorContains(t, err, "404")
}

func TestWaitForTheLedgerEndsWithItsContext(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := startThroughHandler(ctx, t, func(writer http.ResponseWriter, _ *http.Request) {
		cancel()
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	require.Equal(t, true, errors.Is(err, context.Canceled))
}

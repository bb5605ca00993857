package ledgerload

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

const testAccountCount = 300

func startLedger(t *testing.T) (*workload.Network, *ledgertest.Server) {
	genesis := workload.NewGenesis(1, workload.Unit, 4, 5_000*workload.Unit)
	genesis.FillerAccounts = testAccountCount
	network := require.Value(workload.NewNetwork(genesis, 1))
	return network, ledgertest.Start(t, network.Ledger, service.InitOptions{ProducerKey: network.Producer})
}

// produceFillerBlock runs a new filler until a transaction is pending, and returns the next block.
func produceFillerBlock(t *testing.T, server *ledgertest.Server, accountCount int, content Content) []byte {
	ctx, cancel := context.WithCancel(t.Context())
	filler := require.Value(NewFiller(ctx, FillerConfig{
		LedgerURLs: []string{server.URL}, Seed: 1, AccountCount: accountCount, Content: content, ConnectionCount: 1, BytesPerSecond: 1,
	}))
	results := make(chan FillerResult)
	go func() { results <- filler.Run(ctx) }()
	waittest.WaitUntil(t, "the filler's first request is pending", func() bool {
		return require.Value(server.Client.GetStats(ctx)).PendingCount > 0
	})
	cancel()
	require.Equal(t, RequestFailures{}, (<-results).RequestFailures)
	return require.Value(server.Client.GetBlock(t.Context(), require.Value(server.Step()).Height))
}

func TestRandomFillerIsIncompressibleAndEveryFillerOrderRests(t *testing.T) {
	network, server := startLedger(t)
	chain := require.Value(replay.New(network.Exchange))
	for _, accountCount := range []int{1, testAccountCount} {
		encoded := produceFillerBlock(t, server, accountCount, ContentRandom)
		if compressedBytes := len(compression.Compress(encoded)); compressedBytes < max(len(encoded)*99/100, requestBytes/2) {
			t.Errorf("a block of %d bytes compresses to %d", len(encoded), compressedBytes)
		}
		require.Value(chain.Apply(encoded))
		orderCount := chain.State().CountOrders()
		events := require.Value(chain.Apply(produceFillerBlock(t, server, accountCount, ContentOrders)))
		require.Equal(t, orderCount+events.Source.CountOperations(), chain.State().CountOrders())
	}
}

func TestFillerNamesMissingAccounts(t *testing.T) {
	_, server := startLedger(t)
	_, err := NewFiller(t.Context(), FillerConfig{
		LedgerURLs: []string{server.URL}, Seed: 1, AccountCount: testAccountCount + 1, Content: ContentRandom, ConnectionCount: 1,
	})
	require.ErrorContains(t, err, fmt.Sprintf("has %d of the filler's", testAccountCount))
}

func TestFillerStartsWhileItsFirstReplicaIsUnavailable(t *testing.T) {
	_, server := startLedger(t)
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer unavailable.Close()
	_, err := NewFiller(t.Context(), FillerConfig{
		LedgerURLs: []string{unavailable.URL, server.URL}, Seed: 1, AccountCount: 1, Content: ContentRandom, ConnectionCount: 1,
	})
	require.NoError(t, err)
}

package mirror_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestMirrorFollowsForksAndForwardsRequests(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true})
	directory := t.TempDir()
	running := f.StartMirror(directory, f.URL)
	f.SubmitTransactions(running.Client, f.SignPayments(3)...)
	running.WaitForBlock(f.ProduceBlocks(4).Height)
	stream := servicetest.SubscribeToBlocks(t, running.Client, 1)
	stream.ExpectBlocks(0, 4, 1, 2, 3, 4)
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	stream.ExpectBlocks(1, 5, 3, 4, 5)
	if account := require.Value(running.Client.GetAccount(t.Context(), servicetest.Recipient)); account.Balances[ledgertest.Coin] != 3 {
		t.Errorf("forwarded account is %+v, expected a balance of 3", account)
	}
	_, err := running.Client.Step(t.Context())
	servicetest.ExpectStatusCode(t, err, http.StatusNotFound)

	running.Stop()
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	running = f.StartMirror(directory, f.URL)
	running.WaitForBlock(f.ProduceBlocks(3).Height)
	servicetest.SubscribeToBlocks(t, running.Client, 4).ExpectBlocks(2, 9, 4, 5, 6, 7, 8, 9)
}

func TestMirrorWithoutUpstreamEndsItsStreams(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	running := f.StartMirror(t.TempDir(), f.URL)
	running.WaitForBlock(0)
	closeUpstream := func(ledger.BlockUpdate) error { return f.Close() }
	if err := running.Client.FollowBlocks(t.Context(), 0, closeUpstream); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v, expected EOF", err)
	}
	servicetest.ExpectStatusCode(t, running.Client.FollowBlocks(t.Context(), 0, closeUpstream), http.StatusServiceUnavailable)
}

func TestMirrorStoresNoInvalidBlock(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	genesisHash := require.Value(f.Client.GetInfo(t.Context())).Head.Hash
	signBlock := func(height uint64, parent ledger.Hash, key *ledger.PrivateKey) []byte {
		return (&ledger.Block{Header: ledger.Header{Height: height, Parent: parent}}).Sign(ledgertest.ChainID, key)
	}
	valid := signBlock(1, genesisHash, ledgertest.NewProducerKey())
	blocks := make(chan []byte)
	routes := http.NewServeMux()
	routes.Handle("/", f.Handler())
	routes.HandleFunc("/v1/blocks", func(writer http.ResponseWriter, request *http.Request) {
		select {
		case encoded := <-blocks:
			_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: 1, Encoded: encoded})
		case <-request.Context().Done():
		}
	})
	upstream := httptest.NewServer(routes)
	t.Cleanup(upstream.Close)
	running := f.StartMirror(t.TempDir(), upstream.URL)
	isStored := func(encoded []byte) bool {
		blocks <- encoded
		blocks <- nil // The mirror reconnects only after it has handled the block.
		_, err := running.Client.GetBlock(t.Context(), 1)
		return err == nil
	}
	for name, encoded := range map[string][]byte{
		"another signer": signBlock(1, genesisHash, f.Keys[0]),
		"another parent": signBlock(1, ledger.Hash{1}, ledgertest.NewProducerKey()),
		"a height gap":   signBlock(2, genesisHash, ledgertest.NewProducerKey()),
		"another body":   append(slices.Clone(valid[:len(valid)-1]), 1),
	} {
		if isStored(encoded) {
			t.Fatalf("the mirror stored a block with %s", name)
		}
	}
	if !isStored(valid) {
		t.Error("the mirror did not store a valid block")
	}
}

func TestMirrorRefusesAnotherProducerKey(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	_, err := mirror.Open(t.Context(), t.TempDir(),
		mirror.Config{UpstreamURLs: []string{f.URL}, ProducerKey: f.Keys[0].PublicKey()})
	if err == nil || !strings.Contains(err.Error(), "producer key") {
		t.Errorf("error is %v, expected one about the producer key", err)
	}
}

func TestMirrorReturnsToItsFirstUpstreamOnceThatIsCurrent(t *testing.T) {
	f, lagging := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{})
	var handler atomic.Pointer[http.Handler]
	first := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if current := handler.Load(); current != nil {
			(*current).ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(first.Close)
	running := f.StartMirror(t.TempDir(), first.URL, f.URL)
	running.WaitForBlock(f.ProduceBlocks(2).Height)

	// Without Run it stays at block 0, and forwards /v1/info to f.
	laggingMirror := require.Value(mirror.Open(t.Context(), t.TempDir(), mirror.Config{UpstreamURLs: []string{f.URL}}))
	t.Cleanup(func() { require.NoError(t, laggingMirror.Close()) })
	genesis, _ := ledgertest.NewGenesis(1)
	genesis.ChainID += "-other"
	other := &servicetest.Fixture{Server: ledgertest.Start(t, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}), T: t}
	other.ProduceBlocks(5)
	checkUpstream, failureTime := running.Mirror.NewFailbackCheck(), time.Now()
	for _, step := range []struct {
		handler     *http.Handler
		elapsed     time.Duration
		expectedURL string
	}{
		{nil, 0, f.URL},
		{nil, 2 * wait.FailbackDelayInitial, f.URL},
		{new(lagging.Handler()), 2 * wait.FailbackDelayInitial, f.URL},
		{new(laggingMirror.Handler()), 2 * wait.FailbackDelayInitial, f.URL},
		{new(other.Handler()), 2 * wait.FailbackDelayInitial, f.URL},
		{new(f.Handler()), wait.FailbackDelayInitial, f.URL},
		{new(f.Handler()), 2 * wait.FailbackDelayInitial, first.URL},
	} {
		handler.Store(step.handler)
		checkUpstream(t.Context(), failureTime.Add(step.elapsed))
		require.Equal(t, step.expectedURL, running.Mirror.GetUpstreamURL())
	}
	running.WaitForBlock(f.ProduceBlocks(1).Height)
}

package service_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

type runningMirror struct {
	t      testing.TB
	mirror *service.Mirror
	client *ledgerhttp.Client
	stop   func()
}

func (f *fixture) startMirror(directory string, upstreamURLs ...string) *runningMirror {
	ctx, cancel := context.WithCancel(f.t.Context())
	mirror := require.Value(service.OpenMirror(ctx, directory, service.MirrorConfig{UpstreamURLs: upstreamURLs}.WithSilenceTimeout(hangTimeout)))
	server, runErrors := httptest.NewServer(mirror.Handler()), make(chan error, 1)
	go func() { runErrors <- mirror.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, errors.Join(<-runErrors, mirror.Close()))
		server.Close()
	})
	f.t.Cleanup(stop)
	return &runningMirror{f.t, mirror, require.Value(ledgerhttp.NewClient(server.URL)), stop}
}

// waitForBlock returns once the mirror is connected and streams the block at height.
func (m *runningMirror) waitForBlock(height uint64) {
	ctx, cancel := context.WithTimeout(m.t.Context(), hangTimeout)
	defer cancel()
	errReceived := errors.New("received")
	for ctx.Err() == nil {
		err := m.client.FollowBlocks(ctx, height, func(ledger.BlockUpdate) error { return errReceived })
		if errors.Is(err, errReceived) {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
	m.t.Fatalf("the mirror did not stream block %d", height)
}

func TestMirrorFollowsForksAndForwardsRequests(t *testing.T) {
	f := newFixture(t, 2, service.Config{EnableAdmin: true})
	directory := t.TempDir()
	mirror := f.startMirror(directory, f.URL)
	f.submitTransactions(mirror.client, f.signPayments(3)...)
	mirror.waitForBlock(f.produceBlocks(4).Height)
	stream := subscribeToBlocks(t, mirror.client, 1)
	stream.expectBlocks(0, 4, 1, 2, 3, 4)
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	stream.expectBlocks(1, 5, 3, 4, 5)
	if account := require.Value(mirror.client.GetAccount(t.Context(), recipient)); account.Balances[ledgertest.Coin] != 3 {
		t.Errorf("forwarded account is %+v, expected a balance of 3", account)
	}
	_, err := mirror.client.Step(t.Context())
	expectStatusCode(t, err, http.StatusNotFound)

	mirror.stop()
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	mirror = f.startMirror(directory, f.URL)
	mirror.waitForBlock(f.produceBlocks(3).Height)
	subscribeToBlocks(t, mirror.client, 4).expectBlocks(2, 9, 4, 5, 6, 7, 8, 9)
}

func TestMirrorWithoutUpstreamEndsItsStreams(t *testing.T) {
	f := newFixture(t, 2, service.Config{})
	mirror := f.startMirror(t.TempDir(), f.URL)
	mirror.waitForBlock(0)
	closeUpstream := func(ledger.BlockUpdate) error { return f.Close() }
	if err := mirror.client.FollowBlocks(t.Context(), 0, closeUpstream); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v, expected EOF", err)
	}
	expectStatusCode(t, mirror.client.FollowBlocks(t.Context(), 0, closeUpstream), http.StatusServiceUnavailable)
}

func TestMirrorStoresNoInvalidBlock(t *testing.T) {
	f := newFixture(t, 2, service.Config{})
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
	mirror := f.startMirror(t.TempDir(), upstream.URL)
	isStored := func(encoded []byte) bool {
		blocks <- encoded
		blocks <- nil // The mirror reconnects only after it has handled the block.
		_, err := mirror.client.GetBlock(t.Context(), 1)
		return err == nil
	}
	for name, encoded := range map[string][]byte{
		"another signer": signBlock(1, genesisHash, f.keys[0]),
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
	f := newFixture(t, 2, service.Config{})
	_, err := service.OpenMirror(t.Context(), t.TempDir(),
		service.MirrorConfig{UpstreamURLs: []string{f.URL}, ProducerKey: f.keys[0].PublicKey()})
	if err == nil || !strings.Contains(err.Error(), "producer key") {
		t.Errorf("error is %v, expected one about the producer key", err)
	}
}

func TestMirrorKeepsItsSubscribersThroughAnElection(t *testing.T) {
	f := startReplicasSerially(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	mirror := f.startMirror(t.TempDir(), f.Servers[followers[0]].URL)
	mirror.waitForBlock(0)
	err := mirror.client.FollowBlocks(t.Context(), 0, func(ledger.BlockUpdate) error {
		f.Stop(leader)
		return nil
	})
	require.Equal(t, true, errors.Is(err, ledgerhttp.ErrLeaderChanged))
	require.NoError(t, mirror.client.FollowBlockRange(t.Context(), 0, 0, func(*ledger.Header, []byte) error { return nil }))
}

func TestMirrorReturnsToItsFirstUpstreamOnceThatIsCurrent(t *testing.T) {
	f, lagging := newFixture(t, 2, service.Config{}), newFixture(t, 2, service.Config{})
	var handler atomic.Pointer[http.Handler]
	first := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if current := handler.Load(); current != nil {
			(*current).ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(first.Close)
	running := f.startMirror(t.TempDir(), first.URL, f.URL)
	running.waitForBlock(f.produceBlocks(2).Height)

	// Without Run it stays at block 0, and forwards /v1/info to f.
	laggingMirror := require.Value(service.OpenMirror(t.Context(), t.TempDir(), service.MirrorConfig{UpstreamURLs: []string{f.URL}}))
	t.Cleanup(func() { require.NoError(t, laggingMirror.Close()) })
	checkUpstream, failureTime := running.mirror.NewFailbackCheck(), time.Now()
	for _, step := range []struct {
		handler     *http.Handler
		elapsed     time.Duration
		expectedURL string
	}{
		{nil, 0, f.URL},
		{nil, 2 * wait.FailbackDelayInitial, f.URL},
		{new(lagging.Handler()), 2 * wait.FailbackDelayInitial, f.URL},
		{new(laggingMirror.Handler()), 2 * wait.FailbackDelayInitial, f.URL},
		{new(f.Handler()), wait.FailbackDelayInitial, f.URL},
		{new(f.Handler()), 2 * wait.FailbackDelayInitial, first.URL},
	} {
		handler.Store(step.handler)
		checkUpstream(t.Context(), failureTime.Add(step.elapsed))
		require.Equal(t, step.expectedURL, running.mirror.GetUpstreamURL())
	}
	running.waitForBlock(f.produceBlocks(1).Height)
}

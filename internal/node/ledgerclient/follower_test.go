package ledgerclient

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
	"github.com/kaldera-market/kaldera/protocol"
)

const testChainID = "failover-test"

var producerKey, senderKey = ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})

func startLedger(t *testing.T, producer *ledger.PrivateKey, blockCount int) *ledgertest.Server {
	t.Helper()
	server := ledgertest.Start(t, &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion, ChainID: testChainID, ProducerKey: producer.PublicKey(),
		Coins: []ledger.Coin{{Symbol: "COIN"}}, Accounts: []ledgersim.GenesisAccount{{Address: senderKey.Address()}},
	}, service.InitOptions{ProducerKey: producer})
	stepLedger(t, server, blockCount)
	return server
}

func stepLedger(t *testing.T, server *ledgertest.Server, blockCount int) {
	t.Helper()
	for range blockCount {
		if _, err := server.Step(); err != nil {
			t.Fatal(err)
		}
	}
}

// startMirror serves origin, except that handler answers the requests that match pattern.
func startMirror(t *testing.T, origin *ledgertest.Server, pattern string, handler http.HandlerFunc) string {
	mux := http.NewServeMux()
	mux.Handle("/", origin.Handler())
	mux.Handle(pattern, handler)
	mirror := httptest.NewServer(mux)
	t.Cleanup(mirror.Close)
	return mirror.URL
}

// consumer checks that the blocks of a Follower form a chain.
type consumer struct {
	headHeight, connectCount atomic.Uint64
	isDisconnected           atomic.Bool
	// loggedURL is the last value of the attribute ledger in the log.
	loggedURL atomic.Value
	// mutex guards hashes. A test holds it to make the consumer lag.
	mutex  sync.Mutex
	hashes []ledger.Hash
}

func startConsumer(t *testing.T, urls ...string) (*consumer, *Follower) {
	t.Helper()
	c := new(consumer)
	client, err := NewClient(urls, func(url string) (ledgerapi.Client, error) {
		endpoint, err := newHTTPEndpoint(url)
		return interruptedEndpoint{endpoint, &c.isDisconnected}, err
	})
	if err != nil {
		t.Fatal(err)
	}
	verifier, err := replay.NewVerifier(&protocol.Genesis{ChainID: testChainID, ProducerKey: producerKey.PublicKey()})
	if err != nil {
		t.Fatal(err)
	}
	genesisHeader := require.Value(ledger.DecodeHeader(require.Value(startLedger(t, producerKey, 0).Client.GetBlock(t.Context(), 0))))
	follower := NewFollower(client, FollowerConfig{
		Verifier: verifier, ProbeInterval: 20 * time.Millisecond,
		Logger:  slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: c.recordURL})),
		ChainID: testChainID, Keys: []*ledger.PrivateKey{senderKey},
		GetView: func() delivery.View {
			return delivery.View{Final: ledger.BlockRef{Hash: genesisHeader.ComputeHash(testChainID)}, TimeoutMs: 100}
		},
		HandleReport:  func(delivery.Report) {},
		HandleBlock:   c.applyBlock,
		HandleHead:    func(height uint64) { c.headHeight.Store(max(height, c.headHeight.Load())) },
		HandleConnect: func() { c.connectCount.Add(1) },
	})
	var running sync.WaitGroup
	running.Go(func() { follower.Run(t.Context()) })
	running.Go(func() { follower.MonitorEndpoints(t.Context()) })
	t.Cleanup(running.Wait)
	return c, follower
}

func (c *consumer) applyBlock(_ context.Context, verified *replay.VerifiedBlock, _ uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	block := verified.Source()
	if block.Height > 1 && block.Parent != c.hashes[block.Height-2] {
		return fmt.Errorf("block %d has an unknown parent", block.Height)
	}
	c.hashes = append(c.hashes[:block.Height-1], block.ComputeHash(testChainID))
	return nil
}

func (c *consumer) recordURL(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == "ledger" {
		c.loggedURL.Store(attribute.Value.String())
	}
	return attribute
}

func (c *consumer) getHead() ledger.BlockRef {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.hashes) == 0 {
		return ledger.BlockRef{}
	}
	return ledger.BlockRef{Height: uint64(len(c.hashes)), Hash: c.hashes[len(c.hashes)-1]}
}

func (c *consumer) waitForHead(t *testing.T, origin *ledgertest.Server) {
	t.Helper()
	info, err := origin.Client.GetInfo(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	waittest.WaitUntil(t, "the consumer has the origin's head", func() bool { return c.getHead() == info.Head })
	if actual := c.headHeight.Load(); actual > info.Head.Height {
		t.Errorf("the follower reported height %d, but the origin has %d", actual, info.Head.Height)
	}
}

func failRequest(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusBadGateway)
}

func TestFollowerReachesTheHeadDespiteABadPreferredEndpoint(t *testing.T) {
	t.Parallel()
	origin := startLedger(t, producerKey, 5)
	corrupted, err := origin.Client.GetBlock(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	corrupted[len(corrupted)-1] ^= 1
	for name, badURL := range map[string]string{
		"failing":        startMirror(t, origin, "/v1/", failRequest),
		"behind":         startLedger(t, producerKey, 0).URL,
		"forging blocks": startLedger(t, senderKey, 50).URL,
		"withholding blocks": startMirror(t, origin, "/v1/blocks", func(_ http.ResponseWriter, request *http.Request) {
			<-request.Context().Done()
		}),
		"inflating its height": startMirror(t, origin, "/v1/info", func(writer http.ResponseWriter, _ *http.Request) {
			httpserve.WriteJSON(writer, http.StatusOK, ledger.Info{Head: ledger.BlockRef{Height: 1 << 40}})
		}),
		"corrupting bodies": startMirror(t, origin, "/v1/blocks", func(writer http.ResponseWriter, request *http.Request) {
			_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: 1 << 40, Encoded: corrupted})
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		}),
	} {
		t.Run(name, func(t *testing.T) {
			consumer, _ := startConsumer(t, badURL, origin.URL)
			consumer.waitForHead(t, origin)
			stepLedger(t, origin, 1)
			consumer.waitForHead(t, origin)
		})
	}
}

func TestProbeVerifiesTheHeadWithoutDownloadingItsBlock(t *testing.T) {
	t.Parallel()
	origin := startLedger(t, producerKey, 5)
	consumer, _ := startConsumer(t, startMirror(t, origin, "/v1/blocks/{height}", failRequest))
	consumer.waitForHead(t, origin)
}

func TestFollowerResumesAcrossAForkThatItMissed(t *testing.T) {
	t.Parallel()
	origin := startLedger(t, producerKey, 5)
	consumer, follower := startConsumer(t, origin.URL)
	consumer.waitForHead(t, origin)
	consumer.isDisconnected.Store(true)
	if _, err := origin.Fork(2, ledgerapi.ForkReorder); err != nil {
		t.Fatal(err)
	}
	waittest.WaitUntil(t, "the stream fails", func() bool { return follower.client.StreamFailures.Load() > 0 })
	consumer.isDisconnected.Store(false)
	consumer.waitForHead(t, origin)
	if consumer.connectCount.Load() < 2 {
		t.Error("the new stream was not reported")
	}
}

func TestLaggingConsumerLearnsTheHeadWithABoundedQueue(t *testing.T) {
	t.Parallel()
	const queuedBlocksMax, blockCount = 272, 292
	origin := startLedger(t, producerKey, 1)
	consumer, follower := startConsumer(t, origin.URL)
	consumer.waitForHead(t, origin)
	consumer.mutex.Lock()
	stepLedger(t, origin, blockCount)
	waittest.WaitUntil(t, "the head is reported", func() bool { return consumer.headHeight.Load() == 1+blockCount })
	if count := follower.GetHeights().Received - 1; count > queuedBlocksMax {
		t.Errorf("%d blocks are queued, the maximum is %d", count, queuedBlocksMax)
	}
	consumer.mutex.Unlock()
	consumer.waitForHead(t, origin)
}

func TestFollowerReturnsToThePreferredEndpoint(t *testing.T) {
	t.Parallel()
	origin := startLedger(t, producerKey, 1)
	var isRepaired atomic.Bool
	mirrorURL := startMirror(t, origin, "/v1/", func(writer http.ResponseWriter, request *http.Request) {
		if isRepaired.Load() {
			origin.Handler().ServeHTTP(writer, request)
		} else {
			failRequest(writer, request)
		}
	})
	consumer, follower := startConsumer(t, mirrorURL, origin.URL)
	consumer.waitForHead(t, origin)
	isRepaired.Store(true)
	follower.mutex.Lock()
	follower.failbacks[0].RecordFailure(time.Now().Add(-wait.FailbackDelayInitial))
	follower.mutex.Unlock()
	waittest.WaitUntil(t, "the mirror is active", func() bool { return follower.client.activeIndex.Load() == 0 })
	stepLedger(t, origin, 1)
	consumer.waitForHead(t, origin)
}

func TestBroadcastReachesTheOriginWhenThePreferredEndpointKeepsTheTransaction(t *testing.T) {
	t.Parallel()
	origin := startLedger(t, producerKey, 0)
	broadcastDone := make(chan struct{})
	slowURL := startMirror(t, origin, "POST /", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		<-broadcastDone
		if wait.Sleep(request.Context(), 100*time.Millisecond) { // An aborted request is dropped.
			origin.Handler().ServeHTTP(writer, request)
		}
	})
	client, err := NewClient([]string{startLedger(t, producerKey, 0).URL, slowURL}, newHTTPEndpoint)
	if err != nil {
		t.Fatal(err)
	}
	transaction := ledger.Transaction{Sender: senderKey.Address(), Operations: []ledger.Operation{{Data: []byte{1}}}}
	signed := ledger.SignTransaction(testChainID, transaction, senderKey)
	results, err := client.BroadcastTransactions(t.Context(), []*ledger.SignedTransaction{signed})
	close(broadcastDone)
	if err != nil || !results[0].IsPending() {
		t.Fatalf("BroadcastTransactions returned %+v, %v", results, err)
	}
	waittest.WaitUntil(t, "the origin has the transaction", func() bool {
		status, err := origin.Client.GetTransactionStatus(t.Context(), results[0].ID)
		return err == nil && status.State == ledgerapi.StatePending
	})
}

func TestSampleAccountGetsPastALyingEndpoint(t *testing.T) {
	t.Parallel()
	origin := startLedger(t, producerKey, 0)
	mirrorURL := startMirror(t, origin, "/v1/accounts/", func(writer http.ResponseWriter, _ *http.Request) {
		httpserve.WriteJSON(writer, http.StatusOK, ledger.Account{})
	})
	client, err := NewClient([]string{mirrorURL, origin.URL}, newHTTPEndpoint)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []bool{false, true} {
		waittest.WaitUntil(t, "each endpoint has answered", func() bool {
			account, err := client.SampleAccount(t.Context(), senderKey.Address())
			return err == nil && account.Exists == expected
		})
	}
}

func newHTTPEndpoint(url string) (ledgerapi.Client, error) { return ledgerhttp.NewClient(url) }

// interruptedEndpoint ends its block streams while isDisconnected is set.
type interruptedEndpoint struct {
	ledgerapi.Client
	isDisconnected *atomic.Bool
}

func (e interruptedEndpoint) FollowShards(ctx context.Context, fromHeight uint64, keys []*ledger.PrivateKey, handle func(shard.Update) error) error {
	return e.Client.FollowShards(ctx, fromHeight, keys, func(update shard.Update) error {
		if e.isDisconnected.Load() {
			return http.ErrServerClosed
		}
		return handle(update)
	})
}

func TestReconnectionIsReportedWithoutDownloadingABlockAgain(t *testing.T) {
	t.Parallel()
	origin := startLedger(t, producerKey, 5)
	consumer, follower := startConsumer(t, origin.URL)
	consumer.waitForHead(t, origin)
	waittest.WaitUntil(t, "the stream has the head", func() bool { return follower.GetHeights().Stream == 5 })
	expectedBytes, connectCount := follower.GetCounters().StreamBytes, consumer.connectCount.Load()
	follower.runStep(func() { follower.endStream(ledgerhttp.ErrLeaderChanged) })
	waittest.WaitUntil(t, "the follower reports the new stream", func() bool { return consumer.connectCount.Load() > connectCount })
	require.Equal(t, expectedBytes, follower.GetCounters().StreamBytes)
	stepLedger(t, origin, 1)
	consumer.waitForHead(t, origin)
}

func TestLogNamesTheDiscoveredURLInUse(t *testing.T) {
	origin, removed := startLedger(t, producerKey, 3), httptest.NewServer(http.HandlerFunc(failRequest))
	t.Cleanup(removed.Close)
	c, follower := startConsumer(t, removed.URL)
	follower.client.SetDiscoveredURLs([]string{origin.URL})
	c.waitForHead(t, origin)
	waittest.WaitUntil(t, "the log names the discovered URL", func() bool { return c.loggedURL.Load() == origin.URL })
}

package client

import (
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

// delayingNodes delays each handshake by handshakeDelay and each other request by requestDelay.
type delayingNodes struct {
	*memoryNodes
	handshakeDelay, requestDelay atomic.Int64
	// frozenHost, unless nil, answers nothing.
	frozenHost atomic.Pointer[string]
	// abandonedCount counts the requests that ended during their delay, each of which closes a connection.
	abandonedCount, submissionCount atomic.Int64
}

func (d *delayingNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	delay := d.requestDelay.Load()
	switch request.URL.Path {
	case traderstream.Path:
		delay = d.handshakeDelay.Load()
	case api.SubmissionsPath:
		d.submissionCount.Add(1)
	}
	if frozenHost := d.frozenHost.Load(); frozenHost != nil && *frozenHost == request.URL.Host {
		delay = int64(time.Hour)
	}
	if !wait.Sleep(request.Context(), time.Duration(delay)) {
		d.abandonedCount.Add(1)
		return nil, request.Context().Err()
	}
	return d.memoryNodes.RoundTrip(request)
}

func runWithDelayingNodes(t *testing.T, nodeCount int, test func(*testing.T, *delayingNodes, *traderFixture)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &delayingNodes{memoryNodes: newMemoryNodes(newMemoryLedger(t), make([]nodeBehavior, nodeCount)...)}
		nodes.hasStreams = true
		client := nodes.newClient().WithHTTPClient(&http.Client{Transport: nodes})
		trader := require.Value(client.NewTrader(t.Context(), newTestKey(0), TraderOptions{Confirmation: ConfirmSubmitted}))
		test(t, nodes, &traderFixture{nodes.memoryNodes, trader, t})
		trader.Close()
		time.Sleep(2 * nodepool.RequestTimeout) // The handshakes and probes end.
	})
}

func TestProbesOfBusyNodesAbandonNoRequest(t *testing.T) {
	runWithDelayingNodes(t, 3, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
		const delay = nodepool.RequestTimeout - time.Second
		nodes.requestDelay.Store(int64(delay))
		f.countRequests()
		require.Value(f.Client().GetStatus(t.Context()))
		time.Sleep(delay)
		require.Equal(t, 0, nodes.abandonedCount.Load())
		require.Equal(t, 1+3, f.countRequests())

		require.Value(f.Client().GetStatus(t.Context()))
		time.Sleep(delay)
		require.Equal(t, 1, f.countRequests()) // Since all were silent, none is probed.
	})
}

func TestQuickAnswerResumesTheProbes(t *testing.T) {
	runWithDelayingNodes(t, 2, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
		for _, delay := range []time.Duration{4 * time.Second, 0} {
			nodes.requestDelay.Store(int64(delay))
			require.Value(f.Client().GetStatus(t.Context()))
			time.Sleep(delay)
		}
		nodes.frozenHost.Store(new(require.Value(url.Parse(f.Client().caller.GetURL(f.Client().caller.GetSelected()))).Host))
		startTime := time.Now()
		require.Value(f.Client().GetStatus(t.Context()))
		require.Equal(t, 3*nodepool.RequestProbeDelay+nodepool.ProbeTimeout, time.Since(startTime)) // The clock is simulated.
	})
}

func TestOrderDoesNotWaitForTheHandshakeOfAFrozenNode(t *testing.T) {
	runWithDelayingNodes(t, 2, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
		require.Value(f.readPreflight(t.Context(), preflightRequest{}))
		nodes.frozenHost.Store(new(require.Value(url.Parse(f.Client().caller.GetURL(0))).Host))
		require.NoError(t, f.sender.connectStream())
		startTime := time.Now()
		require.Value(f.PlaceOrder(t.Context(), Order{Market: "KAL/COIN", Side: protocol.Sell, Price: "4", Quantity: "1"}))
		if elapsed := time.Since(startTime); elapsed > 3*time.Second { // The clock is simulated.
			t.Errorf("the order took %s, expected at most 3s", elapsed)
		}
	})
}

func TestSlowHandshakeOfBusyNodesIsNotAbandoned(t *testing.T) {
	runWithDelayingNodes(t, 2, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
		nodes.requestDelay.Store(int64(4 * time.Second))
		nodes.handshakeDelay.Store(int64(7 * time.Second))
		getError := f.startCancel()
		time.Sleep(20 * time.Second)
		require.NoError(t, getError())
		require.Equal(t, [2]int64{0, 0}, [2]int64{nodes.abandonedCount.Load(), nodes.submissionCount.Load()})
	})
}

func TestHandshakeTimeoutSelectsHTTPOnlyIfRequestsAreQuick(t *testing.T) {
	for requestDelay, usesHTTP := range map[time.Duration]bool{0: true, 4 * time.Second: false} {
		runWithDelayingNodes(t, 1, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
			nodes.requestDelay.Store(int64(requestDelay))
			nodes.handshakeDelay.Store(int64(time.Hour))
			getError := f.startCancel()
			time.Sleep(requestDelay + 6*time.Second)
			nodes.handshakeDelay.Store(0)
			time.Sleep(20 * time.Second)
			require.NoError(t, getError())
			require.Equal(t, usesHTTP, nodes.submissionCount.Load() > 0)
		})
	}
}

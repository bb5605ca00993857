package service_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// startFaultyUpstream returns the URL of a server that answers pattern with handler, and all else as the ledger does.
func (f *fixture) startFaultyUpstream(handlers map[string]http.HandlerFunc) string {
	routes := http.NewServeMux()
	routes.Handle("/", f.Handler())
	for pattern, handler := range handlers {
		routes.Handle(pattern, handler)
	}
	upstream := httptest.NewServer(routes)
	f.t.Cleanup(upstream.Close)
	return upstream.URL
}

func TestMirrorLeavesAnUpstreamThatSuppliesNoValidBlock(t *testing.T) {
	t.Parallel()
	f, lagging := newFixture(t, 2, service.Config{}), newFixture(t, 2, service.Config{})
	corrupting := f.startFaultyUpstream(map[string]http.HandlerFunc{"/v1/blocks": func(writer http.ResponseWriter, _ *http.Request) {
		_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: 1, Encoded: []byte("invalid")})
	}})
	f.startMirror(t.TempDir(), corrupting, f.URL).waitForBlock(0)
	f.startMirror(t.TempDir(), lagging.URL, f.URL).waitForBlock(f.produceBlocks(1).Height)
}

func TestMirrorRepeatsTheRequestsThatWaitAtAnUpstreamThatItLeaves(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, service.Config{})
	var requestCount atomic.Int32
	hang := func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		<-t.Context().Done()
	}
	mirror := f.startMirror(t.TempDir(), f.startFaultyUpstream(map[string]http.HandlerFunc{
		"/v1/transactions": hang, "/v1/accounts/{address}": hang,
		"/v1/blocks": func(http.ResponseWriter, *http.Request) {
			waittest.WaitUntil(t, "both requests hang", func() bool { return requestCount.Load() == 2 || t.Context().Err() != nil })
		},
	}), f.URL)
	queryErrors := make(chan error, 1)
	go func() {
		_, err := mirror.client.GetAccount(t.Context(), recipient)
		queryErrors <- err
	}()
	f.submitTransactions(mirror.client, f.signPayments(1)...)
	require.NoError(t, <-queryErrors)
}

func TestMirrorLearnsTheSignersKeys(t *testing.T) {
	f := newFixture(t, 2, service.Config{})
	mirror := f.startMirror(t.TempDir(), f.URL).mirror
	waittest.WaitUntil(t, "the mirror knows a signer", func() bool { return len(mirror.ListSignerKeys()) > 0 })
	require.Equal(t, []ledger.PublicKey{f.keys[0].PublicKey()}, mirror.ListSignerKeys())
}

func TestElectionIsReportedThroughAProxyThatRemovesTrailers(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	handler := f.Servers[followers[0]].Handler()
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request)
		delete(writer.Header(), http.TrailerPrefix+ledgerapi.LeaderChangedTrailer)
	}))
	t.Cleanup(proxy.Close)
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	err := require.Value(ledgerhttp.NewClient(proxy.URL)).FollowBlocks(ctx, 0, func(ledger.BlockUpdate) error {
		f.Stop(leader)
		return nil
	})
	require.Equal(t, true, errors.Is(err, ledgerhttp.ErrLeaderChanged))
}

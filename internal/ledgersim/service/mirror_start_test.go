package service_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// LEDGER-231: one upstream refuses queries, as in a head check, and the other serves no ledger.
func TestNewMirrorForwardsHeadsWhileItsUpstreamWithholdsTheGenesis(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, service.Config{})
	f.produceBlocks(3)
	heads := f.fetchHeads(1, 2, 3)
	var isPublished atomic.Bool
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && !isPublished.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		f.Handler().ServeHTTP(writer, request)
	}))
	defer upstream.Close()
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()

	directory, config := t.TempDir(), service.MirrorConfig{UpstreamURLs: []string{upstream.URL, other.URL}}.WithSilenceTimeout(hangTimeout)
	var headsStatusCode, queryStatusCode int
	require.NoError(t, service.WaitForUpstream(t.Context(), directory, config, func(ctx context.Context, handler http.Handler) error {
		headsStatusCode = recordResponse(handler, newHeadsRequest(heads, f.keys[0])).Code
		queryStatusCode = recordResponse(handler, newLocalRequest("GET /v1/info", "")).Code
		isPublished.Store(true)
		<-ctx.Done()
		return nil
	}))
	require.Equal(t, http.StatusOK, headsStatusCode)
	require.Equal(t, http.StatusServiceUnavailable, queryStatusCode)
	require.NoError(t, require.Value(service.OpenMirror(t.Context(), directory, config)).Close())

	refuseToServe := func(context.Context, http.Handler) error { return errors.ErrUnsupported }
	require.NoError(t, service.WaitForUpstream(t.Context(), t.TempDir(), config, refuseToServe))
	isPublished.Store(false)
	require.NoError(t, service.WaitForUpstream(t.Context(), directory, config, refuseToServe))
	require.NoError(t, service.WaitForUpstream(t.Context(), t.TempDir(), service.MirrorConfig{UpstreamURLs: []string{other.URL}}.WithSilenceTimeout(hangTimeout), refuseToServe))

	aborting := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer aborting.Close()
	err := service.WaitForUpstream(t.Context(), t.TempDir(), service.MirrorConfig{UpstreamURLs: []string{aborting.URL}}, refuseToServe)
	require.Equal(t, true, errors.Is(err, errors.ErrUnsupported))
}

// LEDGER-240: a negative timeout has expired before any answer.
func TestNewMirrorForwardsHeadsAfterTheSilenceTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, service.Config{})
	f.produceBlocks(3)
	config := service.MirrorConfig{UpstreamURLs: []string{startSilentUpstream(t), f.URL}}.WithSilenceTimeout(-1)
	var statusCode int
	require.NoError(t, service.WaitForUpstream(t.Context(), t.TempDir(), config, func(_ context.Context, handler http.Handler) error {
		statusCode = recordResponse(handler, newHeadsRequest(f.fetchHeads(1, 2, 3), f.keys[0])).Code
		return nil
	}))
	require.Equal(t, http.StatusOK, statusCode)
}

// LEDGER-241
func TestNewMirrorSkipsASilentUpstream(t *testing.T) {
	t.Parallel()
	config := service.MirrorConfig{UpstreamURLs: []string{startSilentUpstream(t), newFixture(t, 2, service.Config{}).URL}}
	require.NoError(t, require.Value(service.OpenMirror(t.Context(), t.TempDir(), config)).Close())
}

// startSilentUpstream returns the URL of a port that completes connections and never answers, like that of a paused process.
func startSilentUpstream(t *testing.T) string {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return "http://" + listener.Addr().String()
}

package mirror_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// LEDGER-231: one upstream refuses queries, as without a leader, and the other serves no ledger.
func TestNewMirrorForwardsHeadsWhileItsUpstreamWithholdsTheGenesis(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixture(t, 2, service.Config{})
	f.ProduceBlocks(3)
	heads := f.FetchHeads(1, 2, 3)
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

	directory, config := t.TempDir(), mirror.Config{UpstreamURLs: []string{upstream.URL, other.URL}, SilenceTimeout: servicetest.HangTimeout}
	var headsStatusCode, queryStatusCode int
	require.NoError(t, mirror.WaitForUpstream(t.Context(), directory, config, func(ctx context.Context, handler http.Handler) error {
		headsStatusCode = servicetest.RecordResponse(handler, servicetest.NewLocalRequest("POST /v1/heads", string(require.Value(json.Marshal(heads))))).Code
		queryStatusCode = servicetest.RecordResponse(handler, servicetest.NewLocalRequest("GET /v1/info", "")).Code
		isPublished.Store(true)
		<-ctx.Done()
		return nil
	}))
	require.Equal(t, http.StatusOK, headsStatusCode)
	require.Equal(t, http.StatusServiceUnavailable, queryStatusCode)
	require.NoError(t, require.Value(mirror.Open(t.Context(), directory, config)).Close())

	refuseToServe := func(context.Context, http.Handler) error { return errors.ErrUnsupported }
	require.NoError(t, mirror.WaitForUpstream(t.Context(), t.TempDir(), config, refuseToServe))
	isPublished.Store(false)
	require.NoError(t, mirror.WaitForUpstream(t.Context(), directory, config, refuseToServe))
	require.NoError(t, mirror.WaitForUpstream(t.Context(), t.TempDir(), mirror.Config{UpstreamURLs: []string{other.URL}, SilenceTimeout: servicetest.HangTimeout}, refuseToServe))

	aborting := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer aborting.Close()
	err := mirror.WaitForUpstream(t.Context(), t.TempDir(), mirror.Config{UpstreamURLs: []string{aborting.URL}}, refuseToServe)
	require.Equal(t, true, errors.Is(err, errors.ErrUnsupported))
}

// LEDGER-240: a negative timeout has expired before any answer.
func TestNewMirrorForwardsHeadsAfterTheSilenceTimeout(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixture(t, 2, service.Config{})
	f.ProduceBlocks(3)
	config := mirror.Config{UpstreamURLs: []string{startSilentUpstream(t), f.URL}, SilenceTimeout: -1}
	var statusCode int
	require.NoError(t, mirror.WaitForUpstream(t.Context(), t.TempDir(), config, func(_ context.Context, handler http.Handler) error {
		statusCode = servicetest.RecordResponse(handler, servicetest.NewLocalRequest("POST /v1/heads", string(require.Value(json.Marshal(f.FetchHeads(1, 2, 3)))))).Code
		return nil
	}))
	require.Equal(t, http.StatusOK, statusCode)
}

// LEDGER-241
func TestNewMirrorSkipsASilentUpstream(t *testing.T) {
	t.Parallel()
	config := mirror.Config{UpstreamURLs: []string{startSilentUpstream(t), servicetest.NewFixture(t, 2, service.Config{}).URL}}
	require.NoError(t, require.Value(mirror.Open(t.Context(), t.TempDir(), config)).Close())
}

// startSilentUpstream returns the URL of a port that completes connections and never answers, like that of a paused process.
func startSilentUpstream(t *testing.T) string {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return "http://" + listener.Addr().String()
}

package servicetest

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// RequestFirstBlock returns the status of a request for block 1.
func (m *RunningMirror) RequestFirstBlock() (statusCode int) {
	return RecordResponse(m.Mirror.Handler(), NewLocalRequest("GET /v1/blocks/1", "")).Code
}

// WaitForRefusal returns once the mirror refuses its blocks.
func (m *RunningMirror) WaitForRefusal() {
	waittest.WaitUntil(m.t, "the mirror refuses block 1", func() bool { return m.RequestFirstBlock() == http.StatusServiceUnavailable })
}

// StartFaultyUpstream returns the URL of a server that answers pattern with handler, and all else as the ledger does.
func (f *Fixture) StartFaultyUpstream(handlers map[string]http.HandlerFunc) string {
	routes := http.NewServeMux()
	routes.Handle("/", f.Handler())
	for pattern, handler := range handlers {
		routes.Handle(pattern, handler)
	}
	upstream := httptest.NewServer(routes)
	f.T.Cleanup(upstream.Close)
	return upstream.URL
}

// RunningMirror is a mirror that follows its upstream and listens on loopback.
type RunningMirror struct {
	t      testing.TB
	Mirror *mirror.Mirror
	Client *ledgerhttp.Client
	Stop   func()
}

// StartMirror runs a mirror in directory until the test ends.
func (f *Fixture) StartMirror(directory string, upstreamURLs ...string) *RunningMirror {
	return f.StartMirrorWithConfig(directory, mirror.Config{UpstreamURLs: upstreamURLs, SilenceTimeout: HangTimeout})
}

// StartMirrorWithConfig is StartMirror with all settings.
func (f *Fixture) StartMirrorWithConfig(directory string, config mirror.Config) *RunningMirror {
	ctx, cancel := context.WithCancel(f.T.Context())
	running := require.Value(mirror.Open(ctx, directory, config))
	server, runErrors := httptest.NewServer(running.Handler()), make(chan error, 1)
	go func() { runErrors <- running.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		require.NoError(f.T, errors.Join(<-runErrors, running.Close()))
		server.Close()
	})
	f.T.Cleanup(stop)
	return &RunningMirror{f.T, running, require.Value(ledgerhttp.NewClient(server.URL)), stop}
}

// WaitForBlock returns once the mirror is connected and streams the block at height.
func (m *RunningMirror) WaitForBlock(height uint64) {
	ctx, cancel := context.WithTimeout(m.t.Context(), HangTimeout)
	defer cancel()
	errReceived := errors.New("received")
	for ctx.Err() == nil {
		err := m.Client.FollowBlocks(ctx, height, func(ledger.BlockUpdate) error { return errReceived })
		if errors.Is(err, errReceived) {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
	m.t.Fatalf("the mirror did not stream block %d", height)
}

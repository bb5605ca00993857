package mirror

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// upstreamProbeTimeout exceeds the time for which a replica without a leader holds a request.
	upstreamProbeTimeout  = 10 * time.Second
	upstreamProbeInterval = 500 * time.Millisecond
	// defaultSilenceTimeout bounds the time for which a silent upstream keeps a new mirror's port closed. It is a small part of a headCheck.
	defaultSilenceTimeout = time.Second
)

// WaitForUpstream precedes Open. If directory is new, it waits while the upstreams are down, silent or without a leader.
// Meanwhile it calls serve, until that call's context ends, with a handler that forwards only the proposal and the answers to it.
func WaitForUpstream(ctx context.Context, directory string, config Config, serve func(context.Context, http.Handler) error) error {
	mirror, err := newMirror(config)
	if err != nil || datadir.IsInitialized(directory) {
		return err
	}
	var upstreams []*ledgerhttp.Client
	for _, url := range config.UpstreamURLs {
		upstream, _ := ledgerhttp.NewClient(url) // newMirror has validated it.
		upstreams = append(upstreams, upstream)
	}
	outage := probeUpstreams(ctx, upstreams, mirror.config.SilenceTimeout)
	if outage == nil {
		return nil
	}
	mirror.config.Logger.Warn("this new mirror waits for its upstream, and forwards only the nodes' reports", "error", outage)
	defer mirror.requests.Close()
	routes := http.NewServeMux()
	mirror.addEvidenceRoutes(routes, httpapi.NewLeaderSlots(), mirror.newUpstreamProxy())
	routes.Handle("/", httpapi.NewRefusalHandler(http.StatusServiceUnavailable, errUpstreamUnreachable.Error()))
	waitContext, cancel := context.WithCancel(ctx)
	var serving errgroup.Group
	serving.Go(func() error {
		defer cancel()
		return serve(waitContext, mirror.guardRoutes(routes, egress.NewScheduler(false)))
	})
	for outage != nil && wait.Sleep(waitContext, upstreamProbeInterval) {
		outage = probeUpstreams(waitContext, upstreams, upstreamProbeTimeout)
	}
	cancel()
	return serving.Wait()
}

// probeUpstreams returns the errors of the upstreams that are unreachable or unavailable, unless another serves the ledger's details.
// Open reports any other error.
func probeUpstreams(ctx context.Context, upstreams []*ledgerhttp.Client, timeout time.Duration) (outage error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(upstreams))
	for _, upstream := range upstreams {
		go func() {
			_, err := upstream.GetDetails(ctx)
			results <- err
		}()
	}
	for range upstreams {
		err := <-results
		if err == nil {
			return nil
		}
		if ledgerhttp.IsOutage(err) {
			outage = errors.Join(outage, err)
		}
	}
	return outage
}

// activateResponsiveUpstream selects the first upstream that serves block 0, if there is one. A request to a silent upstream
// uses up its whole timeout, and tries no other. The second pass is for slow links.
func (m *Mirror) activateResponsiveUpstream(ctx context.Context) {
	if len(m.config.UpstreamURLs) == 1 {
		return
	}
	for _, timeout := range []time.Duration{m.config.SilenceTimeout, upstreamProbeTimeout} {
		for index := range m.config.UpstreamURLs {
			probeCtx, cancel := context.WithTimeout(ctx, timeout)
			isActive := m.upstream.ActivateURL(probeCtx, index, 0, func(ledger.Info) bool { return true })
			cancel()
			if isActive {
				return
			}
		}
	}
}

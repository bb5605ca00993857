package service

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// upstreamProbeTimeout exceeds the time for which a replica without a leader holds a request.
	upstreamProbeTimeout  = 10 * time.Second
	upstreamProbeInterval = 500 * time.Millisecond
)

// WaitForUpstream precedes OpenMirror. If directory is new, it waits while the upstreams are down or in a headCheck.
// Meanwhile it calls serve, until that call's context ends, with a handler that forwards only the heads that the check awaits.
func WaitForUpstream(ctx context.Context, directory string, config MirrorConfig, serve func(context.Context, http.Handler) error) error {
	mirror, err := newMirror(config)
	if err != nil || IsInitialized(directory) {
		return err
	}
	var upstreams []*ledgerhttp.Client
	for _, url := range config.UpstreamURLs {
		upstream, _ := ledgerhttp.NewClient(url) // newMirror has validated it.
		upstreams = append(upstreams, upstream)
	}
	outage := probeUpstreams(ctx, upstreams)
	if outage == nil {
		return nil
	}
	mirror.config.Logger.Warn("this new mirror waits for its upstream, and forwards only the nodes' heads", "error", outage)
	defer mirror.requests.Close()
	routes := http.NewServeMux()
	routes.Handle(headsPattern, newLeaderSlots().limitProxy(mirror.newHeadsProxy(mirror.newUpstreamProxy())))
	routes.Handle("/", newRefusalHandler(http.StatusServiceUnavailable, errUpstreamUnreachable.Error()))
	waitContext, cancel := context.WithCancel(ctx)
	var serving errgroup.Group
	serving.Go(func() error {
		defer cancel()
		return serve(waitContext, mirror.guardRoutes(routes, egress.NewScheduler(false)))
	})
	for outage != nil && wait.Sleep(waitContext, upstreamProbeInterval) {
		outage = probeUpstreams(waitContext, upstreams)
	}
	cancel()
	return serving.Wait()
}

// probeUpstreams returns the errors of the upstreams that are unreachable or unavailable, unless another serves the ledger's details.
// OpenMirror reports any other error.
func probeUpstreams(ctx context.Context, upstreams []*ledgerhttp.Client) (outage error) {
	ctx, cancel := context.WithTimeout(ctx, upstreamProbeTimeout)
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
		_, isUnreachable := errors.AsType[net.Error](err)
		if refusal, isRefused := errors.AsType[*ledgerhttp.StatusError](err); isUnreachable || (isRefused && refusal.StatusCode >= http.StatusInternalServerError) {
			outage = errors.Join(outage, err)
		}
	}
	return outage
}

package mirror

import (
	"context"
	"sync"

	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// updateUpstreams gives each URL of m.upstream a client of its own, at the same index.
func (m *Mirror) updateUpstreams() {
	var upstreams []*ledgerhttp.Client
	for _, url := range m.upstream.ListURLs() {
		upstream, _ := ledgerhttp.NewClient(url) // m.upstream has validated it.
		upstreams = append(upstreams, upstream)
	}
	m.upstreams.Store(&upstreams)
}

// watchUpstreams watches the configured upstreams, and the replicas that the ledger announces, until ctx ends.
func (m *Mirror) watchUpstreams(ctx context.Context) {
	stopWatching := m.startWatching(ctx)
	defer func() { stopWatching() }()
	discovery := ledgerhttp.Discovery{
		ChainID: m.genesis.ChainID, Producer: m.producer, URLs: m.config.UpstreamURLs,
		Path: m.directory.JoinPath(ledgerhttp.DiscoveryFileName), Logger: m.config.Logger,
		HandleURLs: func(urls []string) {
			stopWatching() // The watchers refer to upstreams by index.
			m.upstream.SetDiscoveredURLs(urls)
			m.updateUpstreams()
			stopWatching = m.startWatching(ctx)
		},
	}
	discovery.Load()
	discovery.Run(ctx)
}

func (m *Mirror) startWatching(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	urls := m.upstream.ListURLs()
	for index, url := range urls {
		tasks.Go(func() { m.pollHeads(ctx, url) })
		if len(urls) > 1 {
			tasks.Go(func() { m.detectStalls(ctx, index) })
		}
	}
	if len(urls) > 1 {
		tasks.Go(func() { m.detectSilence(ctx) })
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}

package ledgerclient

import (
	"context"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const configuredURLRetryInterval = 30 * time.Second

// SetDiscoveredURLs gives each endpoint urls as substitutes for its own. Each starts at another one, so that the endpoints stay independent.
func (c *Client) SetDiscoveredURLs(urls []string) {
	c.hasDiscoveredURLs.Store(len(urls) > 0)
	for index, endpoint := range c.endpoints {
		offset := index % max(1, len(urls))
		endpoint.SetDiscoveredURLs(slices.Concat(urls[offset:], urls[:offset]))
	}
}

// GetEndpointURL returns the URL in use at the endpoint that follows the active one by offset. It may be a discovered one.
func (c *Client) GetEndpointURL(offset int) string {
	return c.endpoints[(int(c.activeIndex.Load())+offset)%len(c.endpoints)].GetActiveURL()
}

// describeEndpoint names the URL in use at the endpoint at index, without its credentials.
func (c *Client) describeEndpoint(index int) string {
	if !c.hasDiscoveredURLs.Load() {
		return c.hosts[index]
	}
	return httpclient.RedactURL(c.endpoints[index].GetActiveURL())
}

// RetryConfiguredURLs returns each endpoint that uses a substitute to its own URL, if that has caught up. It runs until ctx ends.
func (c *Client) RetryConfiguredURLs(ctx context.Context) {
	for wait.Sleep(ctx, configuredURLRetryInterval) {
		for _, endpoint := range c.endpoints {
			if c.hasDiscoveredURLs.Load() && !endpoint.IsFirstURLActive() {
				probeContext, cancel := context.WithTimeout(ctx, callTimeout)
				endpoint.ReturnToFirstURL(probeContext, c.headHeight.Load())
				cancel()
			}
		}
	}
}

package tcpsocket

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout lets the resolver try three name servers twice, for 5 s each.
	lookupTimeout = 30 * time.Second
	// cachedAddressesMax exceeds the number of a node's peers.
	cachedAddressesMax = 4096
)

// Dialer resolves names in the background, and dials the last result. A lookup can outlast every timeout of
// a dial, as it does while the first name server is down. It is safe for concurrent use.
type Dialer struct {
	connectTimeout time.Duration
	lookupHost     func(ctx context.Context, host string) ([]string, error)
	lookups        singleflight.Group
	// resolved holds the ip:port values of each host:port, and connected the one that last accepted a connection.
	resolved  *lru.Cache[string, []string]
	connected *lru.Cache[string, string]
}

// NewDialer returns a Dialer that gives each IP address connectTimeout.
func NewDialer(connectTimeout time.Duration) *Dialer {
	d := &Dialer{connectTimeout: connectTimeout, lookupHost: net.DefaultResolver.LookupHost}
	d.resolved, _ = lru.New[string, []string](cachedAddressesMax) // It fails only for a size below 1.
	d.connected, _ = lru.New[string, string](cachedAddressesMax)
	return d
}

// DialContext is like net.Dialer.DialContext.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	targets, err := d.resolveAddress(ctx, address)
	if connected := d.GetConnectedAddress(address); len(targets) > 1 && slices.Contains(targets[1:], connected) {
		targets = append([]string{connected}, targets...)
	}
	for _, target := range targets {
		socket, dialErr := (&net.Dialer{Timeout: d.connectTimeout}).DialContext(ctx, network, target)
		if dialErr == nil {
			d.connected.Add(address, target)
			return socket, nil
		}
		err = errors.Join(err, dialErr)
	}
	return nil, err
}

// resolveAddress starts a lookup, and waits for it only if none has succeeded yet.
func (d *Dialer) resolveAddress(ctx context.Context, address string) ([]string, error) {
	results := d.lookups.DoChan(address, func() (any, error) { return d.runLookup(address) })
	if targets, found := d.resolved.Get(address); found {
		return targets, nil
	}
	select {
	case result := <-results:
		return result.Val.([]string), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (d *Dialer) runLookup(address string) (targets []string, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := d.lookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	for _, ip := range ips {
		targets = append(targets, net.JoinHostPort(ip, port))
	}
	d.resolved.Add(address, targets)
	return targets, nil
}

// GetConnectedAddress returns the ip:port of the last connection to address, or address if there was none.
func (d *Dialer) GetConnectedAddress(address string) string {
	connected, _ := d.connected.Get(address)
	return cmp.Or(connected, address)
}

package replication

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kaldera-market/kaldera/internal/util/tcpsocket"
)

// lookupTimeout lets the resolver try three name servers twice, for 5 s each.
const lookupTimeout = 30 * time.Second

// replicaDialer resolves names in the background, and dials the last result. A lookup can outlast every timeout of
// a dial, as it does while the first name server is down. It is safe for concurrent use.
type replicaDialer struct {
	lookupHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group

	mutex sync.Mutex
	// resolved holds the ip:port values of each host:port, and connected the one that last accepted a connection.
	resolved  map[string][]string
	connected map[string]string
}

func newReplicaDialer() *replicaDialer {
	return &replicaDialer{lookupHost: net.DefaultResolver.LookupHost, resolved: map[string][]string{}, connected: map[string]string{}}
}

func (d *replicaDialer) dialReplica(ctx context.Context, network, address string) (net.Conn, error) {
	targets, err := d.resolveAddress(ctx, address)
	if connected := d.getConnectedAddress(address); len(targets) > 1 && slices.Contains(targets[1:], connected) {
		targets = append([]string{connected}, targets...)
	}
	for _, target := range targets {
		socket, dialErr := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, target)
		if dialErr != nil {
			err = errors.Join(err, dialErr)
			continue
		}
		// The options affect only speed, and the process warns at its start if the kernel refuses BBR.
		_ = errors.Join(tcpsocket.LimitUnsentBytes(socket), tcpsocket.SelectCongestionControl(socket))
		d.mutex.Lock()
		d.connected[address] = target
		d.mutex.Unlock()
		return socket, nil
	}
	return nil, err
}

// resolveAddress starts a lookup, and waits for it only if none has succeeded yet.
func (d *replicaDialer) resolveAddress(ctx context.Context, address string) ([]string, error) {
	results := d.lookups.DoChan(address, func() (any, error) { return nil, d.runLookup(address) })
	if targets := d.getResolved(address); len(targets) > 0 {
		return targets, nil
	}
	select {
	case result := <-results:
		return d.getResolved(address), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (d *replicaDialer) runLookup(address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(address) // Membership.Validate has checked it.
	ips, err := d.lookupHost(ctx, host)
	if err != nil {
		return err
	}
	var targets []string
	for _, ip := range ips {
		targets = append(targets, net.JoinHostPort(ip, port))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.resolved[address] = targets
	return nil
}

func (d *replicaDialer) getResolved(address string) []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.resolved[address]
}

// getConnectedAddress returns the ip:port of the last connection to address, or address if there was none.
func (d *replicaDialer) getConnectedAddress(address string) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return cmp.Or(d.connected[address], address)
}

package server

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
)

// clientCounter bounds what each client holds at once.
type clientCounter struct {
	countMax int
	mutex    sync.Mutex
	counts   map[client]int
}

func (c *clientCounter) tryIncrement(holder client) bool {
	countMax := c.countMax
	if holder.isLoopback {
		countMax *= loopbackFactor
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[holder] == countMax {
		return false
	}
	c.counts[holder]++
	return true
}

func (c *clientCounter) decrement(holder client) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[holder]--; c.counts[holder] == 0 {
		delete(c.counts, holder)
	}
}

// limitListener closes a client's connections beyond its limit, so that one client cannot take all
// that httpserve allows. Trusted proxies are exempt.
func (l *clientLimits) limitListener(listener net.Listener) net.Listener {
	return limitedListener{Listener: listener, limits: l}
}

type limitedListener struct {
	net.Listener
	limits *clientLimits
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		remote, _ := netip.ParseAddrPort(connection.RemoteAddr().String()) // No prefix contains the zero address.
		hasRemote := func(proxy netip.Prefix) bool { return proxy.Contains(remote.Addr().Unmap()) }
		if slices.ContainsFunc(l.limits.trustedProxies, hasRemote) {
			return connection, nil
		}
		sender := l.limits.identifyClient(&http.Request{RemoteAddr: remote.String()})
		if l.limits.connections.tryIncrement(sender) {
			return &countedConnection{
				Conn:    connection,
				release: sync.OnceFunc(func() { l.limits.connections.decrement(sender) }),
			}, nil
		}
		_ = connection.Close() // Nothing was written.
	}
}

type countedConnection struct {
	net.Conn
	release func()
}

func (c *countedConnection) Close() error {
	c.release()
	return c.Conn.Close()
}

package devnet

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// proxy forwards TCP connections to one of several addresses. It keeps to one until that refuses a
// connection, so that a client's consecutive requests see the same replica.
type proxy struct {
	listener    net.Listener
	addresses   []string
	link        link
	activeIndex atomic.Int64
}

func startProxy(listenAddress string, addresses []string, shared link) (*proxy, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener, addresses: addresses, link: shared}
	go p.acceptConnections()
	return p, nil
}

// closeProxies stops accepting connections.
func closeProxies(proxies []*proxy) (err error) {
	for _, closed := range proxies {
		err = errors.Join(err, closed.listener.Close())
	}
	return err
}

func (p *proxy) acceptConnections() {
	for {
		switch client, err := p.listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(pollInterval) // The process may be out of file descriptors.
		default:
			go p.forwardConnection(client)
		}
	}
}

func (p *proxy) forwardConnection(client net.Conn) {
	defer client.Close()
	server, err := p.dialServer()
	if err != nil {
		return
	}
	// The end of either direction closes the connection that the other reads.
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, limitedReader{client, p.link.inbound})
	}()
	_, _ = io.Copy(client, limitedReader{server, p.link.outbound})
}

func (p *proxy) dialServer() (server net.Conn, err error) {
	firstIndex := int(p.activeIndex.Load())
	for offset := range p.addresses {
		index := (firstIndex + offset) % len(p.addresses)
		server, err = net.Dial("tcp", p.addresses[index])
		if err == nil {
			p.activeIndex.Store(int64(index))
			break
		}
	}
	return server, err
}

package main

import (
	"context"
	"io"
	"net"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	proxyChunkBytes      = 32 << 10
	delayedChunkCountMax = 1024
)

// delayProxy forwards TCP connections to target. Like a congested link, it delivers delayed bytes in order,
// also after their sender has closed the connection. It never delays the other direction.
type delayProxy struct {
	target string
	// delay is the time.Duration that applies to the bytes that arrive now.
	delay atomic.Int64
}

// runDelayProxy starts the delay at SIGUSR1 and ends it at SIGUSR2.
func runDelayProxy(ctx context.Context, address, target string, delay time.Duration) error {
	proxy, signals := &delayProxy{target: target}, make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for received := range signals {
			if received == syscall.SIGUSR1 {
				proxy.delay.Store(int64(delay))
			} else {
				proxy.delay.Store(0)
			}
		}
	}()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return proxy.serve(ctx, listener)
}

func (p *delayProxy) serve(ctx context.Context, listener net.Listener) error {
	for {
		incoming, err := listener.Accept()
		if err != nil {
			return err
		}
		go p.forwardConnection(ctx, incoming)
	}
}

func (p *delayProxy) forwardConnection(ctx context.Context, incoming net.Conn) {
	defer incoming.Close()
	outgoing, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		return
	}
	defer outgoing.Close()
	go func() {
		_, _ = io.Copy(incoming, outgoing)
		_ = incoming.Close()
	}()
	type chunk struct {
		content []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, delayedChunkCountMax)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, proxyChunkBytes); ; {
			byteCount, err := incoming.Read(buffer)
			chunks <- chunk{append([]byte(nil), buffer[:byteCount]...), time.Now().Add(time.Duration(p.delay.Load()))}
			if err != nil {
				return
			}
		}
	}()
	for delayed := range chunks {
		time.Sleep(time.Until(delayed.dueTime))
		// After a failed write, the copy of the other direction fails too, which closes incoming and ends chunks.
		_, _ = outgoing.Write(delayed.content)
	}
}

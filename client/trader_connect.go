package client

import (
	"context"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/transport"
)

// Connect reads the account and starts to open the trader stream, which the first call otherwise does. That call then needs no
// read, so a program that starts many Traders can spread their cost. As after a call, the Trader then keeps the sequence numbers.
func (t *Trader) Connect(ctx context.Context) error {
	if _, err := t.readPreflight(ctx, preflightRequest{}); err != nil {
		return err
	}
	return t.sender.connectStream()
}

// waitForFirstOrder delays an order while an earlier one makes the Trader's first read and handshake, after which it needs no read.
// Otherwise each order would add a request and a connection to a node that is slow. finishRead must follow the order's own read.
func (t *Trader) waitForFirstOrder(ctx context.Context) (finishRead func(), err error) {
	t.mutex.Lock()
	firstRead, isFirst := t.firstOrderRead, t.firstOrderRead == nil && t.lastPreflight.Preflight == nil
	if isFirst {
		t.firstOrderRead = make(chan struct{})
	}
	t.mutex.Unlock()
	if isFirst {
		return t.finishFirstRead, nil
	}
	if err := waitUnlessNil(ctx, firstRead); err != nil {
		return nil, err
	}
	return func() {}, t.waitForFirstHandshake(ctx)
}

// waitForFirstHandshake leaves a silent node as soon as a read would.
func (t *Trader) waitForFirstHandshake(ctx context.Context) error {
	node := t.sender.client.caller.GetSelected()
	handshake := t.sender.getFirstHandshake(node)
	if handshake == nil {
		return nil
	}
	watchedCtx, stopWatching := t.sender.client.caller.WatchRequest(ctx, node, 0)
	defer stopWatching()
	if err := waitUnlessNil(watchedCtx, handshake); ctx.Err() != nil {
		return err
	}
	return nil
}

func (t *Trader) finishFirstRead() {
	if t.combinePreflights("").Preflight != nil {
		_ = t.sender.connectStream() // The order's own delivery reports that the Sender is closed.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(t.firstOrderRead)
	t.firstOrderRead = nil
}

func waitUnlessNil(ctx context.Context, done <-chan struct{}) error {
	if done == nil {
		return nil
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return nodepool.GetContextError(ctx)
	}
}

// getFirstHandshake is GetFirstHandshake of the stream to node.
func (s *Sender) getFirstHandshake(node int) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	if stream, isStream := s.getLink(node).(interface{ GetFirstHandshake() <-chan struct{} }); isStream {
		return stream.GetFirstHandshake()
	}
	return nil
}

func (s *Sender) connectStream() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if stream, isStream := s.getLink(s.client.caller.GetSelected()).(transport.Stream); isStream {
		stream.Connect()
	}
	return nil
}

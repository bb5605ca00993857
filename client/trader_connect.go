package client

import (
	"context"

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

package stream

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// TransactionWatcher calls send with each state of the transaction with that id, until it is final or refused,
// or ctx ends.
type TransactionWatcher func(ctx context.Context, id ledger.Hash, send func(api.TransactionProgress, api.AsOf)) error

// subscribeToTransaction starts a subscription that ends by itself after the last state.
func (h *Hub) subscribeToTransaction(ctx context.Context, s *subscriber, t topic) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.prepareSubscription(s, t); err != nil {
		return err
	}
	ctx, s.watches[t.name] = context.WithCancel(ctx)
	h.queueMessage(s, encodeMessage(api.StreamMessage{
		Type: api.MessageSubscribed, Topic: t.name, Height: h.window.getHead().Height, FinalHeight: h.renderer.FinalHeight,
	}))
	sendMessage := func(message api.StreamMessage, isLast bool) {
		message.Topic = t.name
		encoded := t.formatAccounts(encodeMessage(message))
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if ctx.Err() != nil {
			return
		}
		h.queueMessage(s, encoded)
		if isLast {
			h.removeSubscription(s, t.name)
		}
	}
	go func() {
		err := s.watchTransaction(ctx, t.transactionID, func(progress api.TransactionProgress, asOf api.AsOf) {
			update := api.StreamMessage{Type: api.MessageUpdate, Height: asOf.Height, FinalHeight: asOf.FinalHeight, Transaction: &progress}
			sendMessage(update, progress.Done)
		})
		if err != nil {
			sendMessage(api.StreamMessage{Type: api.MessageError, Error: convertError(err)}, true)
		}
	}()
	return nil
}

package stream

import (
	"bytes"
	"context"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// valueCheckInterval bounds the delay of a change that no block causes, such as a node that becomes stale.
	valueCheckInterval = time.Second
	// valueRetryDelay follows a failed read, as when the state is one block ahead of the history.
	valueRetryDelay = 50 * time.Millisecond
)

// ValueReader returns the current content of the value topic with that prefix, and the block that it reflects.
// market applies only to api.TopicOverviewPrefix.
type ValueReader func(ctx context.Context, prefix string, market protocol.MarketID) (api.StreamMessage, api.AsOf, error)

// value is what the subscribers of a value topic know. Such a topic sends its whole content, whose size has a
// bound, whenever that changes. So it needs neither a cursor nor a rollback.
type value struct {
	// content is the encoded message without its position, and snapshot the whole message.
	content, snapshot []byte
}

// PublishValues keeps the value topics that have subscribers current, until ctx ends. It reads each topic once for
// all its subscribers, and without the hub's mutex, so that it delays no block's updates.
func (h *Hub) PublishValues(ctx context.Context, readValue ValueReader) {
	for ctx.Err() == nil {
		delay := valueCheckInterval
		for _, c := range h.listValueChannels() {
			if message, asOf, err := readValue(ctx, c.prefix, c.market); err != nil {
				delay = valueRetryDelay
			} else {
				h.broadcastValue(c, message, asOf)
			}
		}
		select {
		case <-h.valuesOutdated:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func (h *Hub) listValueChannels() (channels []*channel) {
	names := []string{api.TopicRules, api.TopicStatus}
	for market := range protocol.MarketID(len(h.catalog.Markets)) {
		names = append(names, api.TopicOverviewPrefix+h.catalog.FormatMarket(market))
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, name := range names {
		if c := h.channels[name]; c != nil {
			channels = append(channels, c)
		}
	}
	return channels
}

func (h *Hub) broadcastValue(c *channel, message api.StreamMessage, asOf api.AsOf) {
	content := encodeMessage(message)
	if bytes.Equal(content, c.value.content) { // Only this goroutine writes c.value.
		return
	}
	message.Type, message.Topic, message.Height, message.FinalHeight = api.MessageSnapshot, c.name, asOf.Height, asOf.FinalHeight
	message.Cursor = api.FormatStreamCursor(ledger.BlockRef{Height: asOf.Height, Hash: asOf.BlockHash})
	current := value{content: content, snapshot: encodeMessage(message)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c.value = current
	h.broadcastMessage(c, current.snapshot)
}

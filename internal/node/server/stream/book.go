package stream

import (
	"cmp"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// book is the best levels of a market as the topic's subscribers know them. An update is the
// difference between two books, so its size has a bound however many levels a block changes, and a
// level that moves into the best api.StreamBookDepth is sent although no order touched it.
type book struct {
	asOf  api.AsOf
	depth render.Depth
	// snapshot has no text until a subscriber needs it.
	snapshot outgoingMessage
}

func (b *book) encodeLevels(renderer render.Renderer, t topic, messageType string, depth render.Depth) []byte {
	message := t.newMessage(messageType, ledger.BlockRef{Height: b.asOf.Height, Hash: b.asOf.BlockHash}, b.asOf.FinalHeight)
	message.Book = new(renderer.RenderLevels(t.Market, depth))
	return encodeMessage(message)
}

func (b *book) getSnapshot(renderer render.Renderer, t topic) outgoingMessage {
	if b.snapshot.text == nil {
		b.snapshot = newSharedMessage(t.name, b.encodeLevels(renderer, t, api.MessageSnapshot, b.depth), outgoingMessage{})
		b.snapshot.shared.isState = true
	}
	return b.snapshot
}

// encodeChange returns the message that turns previous, which may be nil, into b, or nil if they are equal.
func (b *book) encodeChange(renderer render.Renderer, t topic, previous *book) []byte {
	if previous == nil {
		return b.getSnapshot(renderer, t).text
	}
	var changes render.Depth
	for side := range changes {
		changes[side] = diffLevels(protocol.Side(side), previous.depth[side], b.depth[side])
	}
	if len(changes[protocol.Buy])+len(changes[protocol.Sell]) == 0 {
		return nil
	}
	return b.encodeLevels(renderer, t, api.MessageUpdate, changes)
}

// diffLevels returns the levels that differ, best first. A removed level has quantity 0.
func diffLevels(side protocol.Side, before, after []exchange.Level) (changes []exchange.Level) {
	better := -1
	if side == protocol.Buy {
		better = 1
	}
	for len(before)+len(after) > 0 {
		switch {
		case len(after) == 0 || (len(before) > 0 && cmp.Compare(before[0].Price, after[0].Price) == better):
			changes, before = append(changes, exchange.Level{Price: before[0].Price}), before[1:]
		case len(before) == 0 || before[0].Price != after[0].Price:
			changes, after = append(changes, after[0]), after[1:]
		default:
			if before[0].Quantity != after[0].Quantity {
				changes = append(changes, after[0])
			}
			before, after = before[1:], after[1:]
		}
	}
	return changes
}

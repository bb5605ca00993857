package stream

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// cursor is the position of a subscription. It carries the final height that its client knows, so that no node rolls
// that client back further. That height is ledger.FinalityDepth below the block, except after a rollback.
type cursor = api.StreamCursor

// computeFinalHeight returns the height that is final on every branch once a block at height exists.
func (h *Hub) computeFinalHeight(height uint64) uint64 {
	return max(ledger.ComputeFinalHeight(height), h.startHeight)
}

func (h *Hub) parseCursor(text string) (cursor, error) {
	parsed, err := api.DecodeStreamCursor(text)
	parsed.FinalHeight = max(parsed.FinalHeight, h.computeFinalHeight(parsed.Height))
	return parsed, err
}

// encodePosition returns a message without content at block, with the hub's final height.
func (h *Hub) encodePosition(t topic, messageType string, block ledger.BlockRef) []byte {
	return encodeMessage(t.newMessage(messageType, block, h.renderer.FinalHeight))
}

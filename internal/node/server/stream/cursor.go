package stream

import (
	"maps"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// A cursor carries the final height that its client knows, so that no node rolls that client back further. It is
// ledger.FinalityDepth below the cursor's block, except after a rollback. The height then has one leading zero for each
// block by which the final height is higher. Earlier releases parse such a height, and would refuse any further field.

// cursor is the position of a subscription.
type cursor struct {
	ledger.BlockRef
	finalHeight uint64
}

// computeFinalHeight returns the height that is final on every branch once a block at height exists.
func (h *Hub) computeFinalHeight(height uint64) uint64 {
	return max(ledger.ComputeFinalHeight(height), h.startHeight)
}

// recordFinalHeight keeps the final height at head for a cursor that a client makes from an HTTP response, which has no leading zeros.
func (h *Hub) recordFinalHeight(head ledger.BlockRef) {
	maps.DeleteFunc(h.finalHeights, func(block ledger.BlockRef, _ uint64) bool { return block.Height+windowBlocksMax < head.Height })
	if h.renderer.FinalHeight > h.computeFinalHeight(head.Height) {
		h.finalHeights[head] = h.renderer.FinalHeight
	}
}

func (h *Hub) parseCursor(text string) (cursor, error) {
	block, err := api.ParseStreamCursor(text)
	zeroCount := uint64(len(text) - len(strings.TrimLeft(text, "0")))
	finalHeight := min(ledger.ComputeFinalHeight(block.Height)+zeroCount, block.Height)
	return cursor{block, max(finalHeight, h.startHeight)}, err
}

// newResumableMessage returns a message of t whose cursor is position. startHeight is that of the genesis.
func (t topic) newResumableMessage(messageType string, position cursor, startHeight uint64) api.StreamMessage {
	message := t.newMessage(messageType, position.BlockRef, position.finalHeight)
	if impliedHeight := ledger.ComputeFinalHeight(position.Height); position.finalHeight > max(impliedHeight, startHeight) {
		message.Cursor = strings.Repeat("0", int(position.finalHeight-impliedHeight)) + message.Cursor
	}
	return message
}

// encodePosition returns a message without content at block, with the hub's final height.
func (h *Hub) encodePosition(t topic, messageType string, block ledger.BlockRef) []byte {
	return encodeMessage(t.newResumableMessage(messageType, cursor{block, h.renderer.FinalHeight}, h.startHeight))
}

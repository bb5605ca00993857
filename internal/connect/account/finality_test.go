package account

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func newMessage(messageType string, height uint64, branch byte) *api.StreamMessage {
	cursor := api.StreamCursor{BlockRef: ledger.BlockRef{Height: height, Hash: ledger.Hash{branch}}, FinalHeight: ledger.ComputeFinalHeight(height)}
	return &api.StreamMessage{Type: messageType, Height: height, FinalHeight: cursor.FinalHeight, Cursor: cursor.String()}
}

// After a reconnection, a node can send all of the blocks topic before the other topic's rollback.
func TestOrphanedUpdateIsNotFinalAlthoughItsHeightIs(t *testing.T) {
	var chain Chain
	var buffer Buffer
	buffer.Observe(newMessage(api.MessageUpdate, 10, 'a'))
	for height := uint64(10); height <= 13; height++ {
		chain.Observe(newMessage(api.MessageUpdate, height, 'b'))
	}
	require.Equal(t, 0, len(buffer.TakeFinal(&chain)))

	final, recent := newMessage(api.MessageUpdate, 11, 'b'), newMessage(api.MessageUpdate, 12, 'b')
	rollback := newMessage(api.MessageRollback, 9, 'b')
	for _, message := range []*api.StreamMessage{rollback, final, recent} {
		buffer.Observe(message)
	}
	require.Equal(t, []*api.StreamMessage{rollback, final}, buffer.TakeFinal(&chain))
	require.Equal(t, 0, len(buffer.TakeFinal(&chain)))
}

package account

import (
	"maps"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// chainLengthMax exceeds the blocks from which a node resumes a topic, and so the lead of one topic over another.
const chainLengthMax = 8192

// getMessageBlock returns the block that message reflects, or false if its topic has no cursor.
func getMessageBlock(message *api.StreamMessage) (ledger.BlockRef, bool) {
	cursor, err := api.DecodeStreamCursor(message.Cursor)
	return cursor.BlockRef, err == nil
}

// Chain follows the blocks topic, and tells by its hash whether a block is final. The zero value knows no block.
type Chain struct {
	hashes      map[uint64]ledger.Hash
	finalHeight uint64
}

// Observe takes the next message of api.TopicBlocks.
func (c *Chain) Observe(message *api.StreamMessage) {
	block, found := getMessageBlock(message)
	if !found {
		return
	}
	if c.hashes == nil {
		c.hashes = map[uint64]ledger.Hash{}
	}
	if message.Type == api.MessageRollback {
		maps.DeleteFunc(c.hashes, func(height uint64, _ ledger.Hash) bool { return height > block.Height })
	}
	c.hashes[block.Height], c.finalHeight = block.Hash, max(c.finalHeight, message.FinalHeight)
	delete(c.hashes, block.Height-chainLengthMax)
}

func (c *Chain) isFinal(block ledger.BlockRef) bool {
	hash, found := c.hashes[block.Height]
	return found && block.Height <= c.finalHeight && hash == block.Hash
}

// Buffer holds the messages of one topic until they are final.
//
// A quiet topic reports finality only every fourth block, so a Chain reports it sooner. Heights alone would not do, because the
// Chain can be ahead of the topic's rollback. A message whose block has the final hash implies that the earlier ones are final too.
type Buffer struct {
	messages []*api.StreamMessage
	// finalHeight is the topic's own. Every update up to it has arrived.
	finalHeight uint64
}

// Observe takes the topic's next message.
func (b *Buffer) Observe(message *api.StreamMessage) {
	if _, found := getMessageBlock(message); !found {
		return
	}
	for message.Type == api.MessageRollback && len(b.messages) > 0 && b.messages[len(b.messages)-1].Height > message.Height {
		b.messages = b.messages[:len(b.messages)-1]
	}
	if len(b.messages) == 0 || b.messages[len(b.messages)-1].Height < message.Height {
		b.messages = append(b.messages, message)
	}
	b.finalHeight = max(b.finalHeight, min(message.FinalHeight, message.Height))
}

// TakeFinal removes and returns the messages that have become final, oldest first.
func (b *Buffer) TakeFinal(chain *Chain) []*api.StreamMessage {
	count := 0
	for index, message := range b.messages {
		if block, _ := getMessageBlock(message); block.Height <= b.finalHeight || chain.isFinal(block) {
			count = index + 1
		}
	}
	final := b.messages[:count:count]
	b.messages = b.messages[count:]
	return final
}

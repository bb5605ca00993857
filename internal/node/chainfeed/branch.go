package chainfeed

import (
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Block is a block that the node has applied. It is immutable.
type Block struct {
	*event.Block
	// Extract returns the block's records without its orders and trades, which all consumers share.
	Extract func() history.Extraction
}

// NewBlock returns the Block of applied.
func NewBlock(genesis *protocol.Genesis, applied *event.Block) *Block {
	return &Block{applied, sync.OnceValue(func() history.Extraction { return history.ExtractWithoutTrading(genesis, applied) })}
}

// Update makes Block a consumer's head.
type Update struct {
	*Block
	// RevertedCount is the number of the consumer's newest blocks that a fork has replaced.
	RevertedCount int
	// IsReset is set if the consumer has not seen the parent: at the start, after lost blocks, or when the node replays
	// old ones. Nothing that it knows of the earlier blocks then holds.
	IsReset bool
	// FinalHeight never falls, except with IsReset.
	FinalHeight uint64
}

// Branch converts blocks, in the order in which a node applies them, to updates. Its zero value has seen no block.
type Branch struct {
	// hashes ends with the head, and starts with the last block that a fork can keep.
	hashes      []ledger.Hash
	finalHeight uint64
}

// Advance makes block the head. Forks, gaps and repeats are all allowed.
func (b *Branch) Advance(block *Block) Update {
	update := Update{Block: block, FinalHeight: ledger.ComputeFinalHeight(block.Height)}
	keptCount := 1 + slices.Index(b.hashes, block.Source.Parent)
	if update.IsReset = keptCount == 0; !update.IsReset {
		update.RevertedCount, update.FinalHeight = len(b.hashes)-keptCount, max(update.FinalHeight, b.finalHeight)
	}
	b.hashes = append(b.hashes[max(0, keptCount-ledger.FinalityDepth):keptCount], block.BlockHash)
	b.finalHeight = update.FinalHeight
	return update
}

package outcomes

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Branch is the blocks of an Index at one head. It is immutable, so its readers take no lock. Its zero value has no block.
type Branch struct {
	Head        protocol.Checkpoint
	FinalHeight uint64

	genesis *protocol.Genesis
	blocks  []*block
}

// CopyBranch returns the current blocks.
func (x *Index) CopyBranch() *Branch {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	branch := &Branch{FinalHeight: x.finalHeight, genesis: x.genesis, blocks: slices.Clone(x.blocks)}
	if len(x.blocks) > 0 {
		branch.Head = x.blocks[len(x.blocks)-1].Block.Checkpoint
	}
	return branch
}

func (b *Branch) findBlock(height uint64) *block {
	if height > b.Head.Height || b.Head.Height-height >= uint64(len(b.blocks)) {
		return nil
	}
	return b.blocks[len(b.blocks)-1-int(b.Head.Height-height)]
}

// CountMarkets requires a block.
func (b *Branch) CountMarkets() int { return len(b.blocks[len(b.blocks)-1].Catalog.Markets) }

// GetBlockHash returns the hash of the block at height, or zero if b lacks it.
func (b *Branch) GetBlockHash(height uint64) ledger.Hash {
	if found := b.findBlock(height); found != nil {
		return found.Block.BlockHash
	}
	return ledger.Hash{}
}

// Find returns the outcome, without payments, of the transaction with that id if the block at height includes it.
func (b *Branch) Find(id ledger.Hash, height uint64) (outcome Outcome, found bool) {
	including := b.findBlock(height)
	if including == nil {
		return Outcome{}, false
	}
	index, found := including.indexes[id]
	if !found {
		return Outcome{}, false
	}
	outcome = including.buildOutcome(b.genesis, &including.transactions[index])
	outcome.Head, outcome.FinalHeight = b.Head, b.FinalHeight
	return outcome, true
}

package transport

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// followedBlocksMax is the number of recent blocks that are indexed. An older inclusion costs a read of its status.
const followedBlocksMax = 12

// followedChain is the recent blocks of the ledger.
type followedChain struct {
	// headHeight is the highest head that the ledger has reported, which the last of blocks may not have reached.
	headHeight uint64
	blocks     []followedBlock
	// heights indexes the transactions of blocks, and the older ones of watchCounts.
	heights map[ledger.Hash]uint64
	// watchCounts counts the open requests of each transaction. A request reads heights only between its calls to the ledger,
	// which may take any number of blocks.
	watchCounts map[ledger.Hash]int
	// causes holds, for a refused transaction, a block whose descendants cannot include it.
	causes map[ledger.Hash]*refusalCause
	// resetCount counts the forks and reconnections, after which the mempool may lack transactions.
	resetCount int
}

// refusalCause is a block of the ledger, which the followed chain may not have reached.
type refusalCause struct {
	ledger.BlockRef
	isFinal  bool
	readTime time.Time
}

// causeLifetime exceeds the longest delay between two attempts of a refused transaction.
const causeLifetime = time.Minute

type followedBlock struct {
	ledger.BlockRef
	transactionIDs []ledger.Hash
}

func (c *followedChain) getLastBlock() (last ledger.BlockRef) {
	if len(c.blocks) > 0 {
		last = c.blocks[len(c.blocks)-1].BlockRef
	}
	return last
}

func (c *followedChain) getFinalHeight() uint64 {
	return ledger.ComputeFinalHeight(c.getLastBlock().Height)
}

func (c *followedChain) addBlock(added followedBlock) {
	if added.Height <= c.getLastBlock().Height {
		c.resetCount++
	}
	c.blocks = slices.DeleteFunc(c.blocks, func(block followedBlock) bool {
		isKept := block.Height < added.Height && block.Height+followedBlocksMax > added.Height
		for index := 0; !isKept && index < len(block.transactionIDs); index++ {
			if id := block.transactionIDs[index]; block.Height >= added.Height || c.watchCounts[id] == 0 {
				delete(c.heights, id)
			}
		}
		return !isKept
	})
	c.blocks = append(c.blocks, added)
	for _, id := range added.transactionIDs {
		c.heights[id] = added.Height
	}
	maps.DeleteFunc(c.causes, func(_ ledger.Hash, cause *refusalCause) bool {
		if !cause.isFinal && cause.Height <= c.getFinalHeight() {
			cause.isFinal = slices.ContainsFunc(c.blocks, func(block followedBlock) bool { return block.BlockRef == cause.BlockRef })
			return !cause.isFinal // A fork has replaced it.
		}
		return time.Since(cause.readTime) > causeLifetime
	})
}

// addWatches adds change, which is 1 or -1, to the number of open requests of each of transactions.
func (c *followedChain) addWatches(transactions []*Transaction, change int) {
	for _, transaction := range transactions {
		id := transaction.ID
		if c.watchCounts[id] += change; c.watchCounts[id] == 0 {
			delete(c.watchCounts, id)
			if c.heights[id]+followedBlocksMax <= c.getLastBlock().Height {
				delete(c.heights, id)
			}
		}
	}
}

// checkCause reports whether the transaction with id has a cause, and whether that is final.
func (c *followedChain) checkCause(id ledger.Hash) (hasCause, isFinal bool) {
	cause := c.causes[id]
	if cause == nil {
		return false, false
	}
	cause.readTime = time.Now()
	return true, cause.isFinal
}

// FollowBlocks reads the ledger's blocks until ctx ends, and reconnects after retryDelay.
func (d *Direct) FollowBlocks(ctx context.Context, retryDelay time.Duration) {
	for {
		// Every error is handled alike: resume after the last block or, if a fork has replaced that, after the last final one.
		streamCtx := ledgerhttp.WithKnownBlock(ctx, d.chain.getLastBlock(), nil)
		fromHeight := ledger.ComputeFinalHeight(cmp.Or(d.chain.getLastBlock().Height, d.chain.headHeight)) + 1
		_ = d.ledger.FollowBlocks(streamCtx, fromHeight, d.observeBlock)
		if !wait.Sleep(ctx, retryDelay) {
			return
		}
		d.updateChain(func() { d.chain.resetCount++ })
	}
}

func (d *Direct) observeBlock(update ledger.BlockUpdate) error {
	block, err := ledger.DecodeBlock(update.Encoded)
	if err != nil {
		return err
	}
	observed := followedBlock{ledger.BlockRef{Height: block.Height, Hash: block.ComputeHash(d.chainID)}, make([]ledger.Hash, len(block.Transactions))}
	for index := range block.Transactions {
		observed.transactionIDs[index] = block.Transactions[index].ComputeID(d.chainID)
	}
	d.updateChain(func() {
		d.chain.headHeight = max(d.chain.headHeight, update.HeadHeight, block.Height)
		d.chain.addBlock(observed)
	})
	return nil
}

// updateChain is called only by the goroutine of FollowBlocks, which therefore reads the blocks and the head without the mutex.
func (d *Direct) updateChain(update func()) {
	d.mutex.Lock()
	update()
	d.mutex.Unlock()
	d.changed.Store(struct{}{})
}

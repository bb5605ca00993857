package service

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// chainTip is the last final block and its descendants, oldest first. It is immutable. Every block
// below it is final, so a tip and the stored blocks below it always form one chain.
type chainTip []*ledgersim.Block

func (t chainTip) getHead() *ledgersim.Block { return t[len(t)-1] }

// findBlock returns the block at height, or nil if it is outside the tip.
func (t chainTip) findBlock(height uint64) *ledgersim.Block {
	if height < t[0].Height || height > t.getHead().Height {
		return nil
	}
	return t[height-t[0].Height]
}

// attachBranch returns the tip whose head is the end of branch, which starts at a child of a block of t.
func (t chainTip) attachBranch(branch []*ledgersim.Block) chainTip {
	if len(branch) == 0 {
		return t
	}
	kept := t[:branch[0].Height-t[0].Height]
	return slices.Concat(kept[max(0, len(kept)+len(branch)-ledger.FinalityDepth-1):], branch)
}

// feed publishes a stored chain. A subscriber is a cursor and not a queue: it costs the writer
// nothing and holds no more memory when it falls behind.
type feed struct {
	chainID ledger.ChainID
	chain   *store.Chain
	// tip ends with the stored head.
	tip wait.Value[chainTip]
	// streamTips holds what each half of the clients' streams sees. It has a block from its commit on, which is
	// before tip has it. The two differ only during a split, and the first is the branch that is stored.
	streamTips  wait.Value[[2]chainTip]
	streamCount atomic.Uint64
	// commitMutex is read-locked by a reader of stored data that is not final, because Pebble shows
	// a write to readers before its sync completes.
	commitMutex sync.RWMutex
	// upstreamHeight is the head of the ledger that a mirror follows, which may be above the tip.
	upstreamHeight atomic.Uint64
}

func loadFeed(chain *store.Chain, chainID ledger.ChainID) (*feed, error) {
	if err := chain.VerifyHeaders(chainID); err != nil {
		return nil, err
	}
	loaded := &feed{chainID: chainID, chain: chain}
	return loaded, loaded.reloadTip()
}

// reloadTip shows the stored head.
func (f *feed) reloadTip() error {
	headHeight, err := f.chain.LoadHeadHeight()
	if err != nil {
		return err
	}
	var tip chainTip
	for height := ledger.ComputeFinalHeight(headHeight); height <= headHeight; height++ {
		encoded, err := f.chain.LoadBlock(height)
		if err != nil {
			return err
		}
		block, err := ledgersim.WrapBlock(f.chainID, encoded)
		if err != nil {
			return err
		}
		tip = append(tip, block)
	}
	f.streamTips.Store([...]chainTip{tip, tip})
	f.tip.Store(tip)
	return nil
}

// tipView returns a tip, and a channel that closes when it is replaced.
type tipView func() (chainTip, <-chan struct{})

// assignView returns the two sides of a split in turn.
func (f *feed) assignView() tipView {
	side := (f.streamCount.Add(1) - 1) % 2
	return func() (chainTip, <-chan struct{}) {
		tips, replaced := f.streamTips.Load()
		return tips[side], replaced
	}
}

func (f *feed) getStreamTips() [2]chainTip {
	tips, _ := f.streamTips.Load()
	return tips
}

func (f *feed) getTip() chainTip {
	tip, _ := f.tip.Load()
	return tip
}

// publishExtension calls save, which must call saveUpdate, and shows all blocks of a committed extension to the
// streams at once. A majority has synced them, so a child of the head does not wait for save. A fork does, because
// the owners of its shards come from the store.
func (f *feed) publishExtension(extension ledgersim.Extension, timings *blockTimings, save func() error) error {
	previous := f.getTip()
	showToStreams := sync.OnceFunc(func() {
		timings.recordBranch(extension.Branch, ledgerapi.StagePublished)
		tip := previous.attachBranch(extension.Branch)
		f.streamTips.Store([...]chainTip{tip, tip.attachBranch(extension.CompetingBranch)})
	})
	if len(extension.Branch) == 1 && extension.Branch[0].Parent == previous.getHead().Hash {
		showToStreams()
	}
	if err := save(); err != nil || len(extension.Branch) == 0 {
		return err
	}
	timings.recordBranch(extension.Branch, ledgerapi.StageStored)
	showToStreams()
	return nil
}

// saveUpdate syncs an update and then shows it to the queries.
func (f *feed) saveUpdate(update store.Update) error {
	f.commitMutex.Lock()
	defer f.commitMutex.Unlock()
	err := f.chain.SaveUpdate(update)
	if err == nil {
		f.tip.Store(f.getTip().attachBranch(update.Branch))
	}
	return err
}

// waitUntilStored returns once the queries see every block that a stream may have received before the call.
func (f *feed) waitUntilStored(ctx context.Context) error {
	for streamedHeight := f.getStreamTips()[0].getHead().Height; ; {
		tip, replaced := f.tip.Load()
		if tip.getHead().Height >= streamedHeight {
			return nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// listRecentBlocks returns the block at height of each tip that has one.
func (f *feed) listRecentBlocks(height uint64) (blocks []*ledgersim.Block) {
	for _, tip := range f.getStreamTips() {
		if block := tip.findBlock(height); block != nil {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// loadBlock returns the encoded block at height on the chain that ends with tip.
func (f *feed) loadBlock(tip chainTip, height uint64) ([]byte, error) {
	if height > tip.getHead().Height {
		return nil, fmt.Errorf("block %d is above the head at %d: %w", height, tip.getHead().Height, store.ErrNotFound)
	}
	if block := tip.findBlock(height); block != nil {
		return block.Encoded, nil
	}
	return f.chain.LoadBlock(height)
}

func (f *feed) loadHeader(tip chainTip, height uint64) (ledger.Header, error) {
	if block := tip.findBlock(height); block != nil {
		return block.Header, nil
	}
	return f.chain.LoadHeader(height)
}

// findCommonHeight returns the height of the newest block of older that is an ancestor of newer's head.
func (f *feed) findCommonHeight(older, newer chainTip) (uint64, error) {
	for _, block := range older[1:] {
		if current, err := f.loadHeader(newer, block.Height); err != nil || current != block.Header {
			return block.Height - 1, err
		}
	}
	return older.getHead().Height, nil
}

// followBlocks is ledger.Client's FollowBlocks on the chain that ends at view. While no block arrives it also
// calls handle once every ledgerapi.KeepaliveInterval with an update that has no block. If the tip has a block
// with afterHash, it omits that block and its ancestors.
func (f *feed) followBlocks(
	ctx context.Context, view tipView, loadBlock func(chainTip, uint64) ([]byte, error), nextHeight uint64,
	afterHash ledger.Hash, handle func(ledger.BlockUpdate) error,
) error {
	keepaliveTimer := time.NewTimer(0)
	defer keepaliveTimer.Stop()
	previous, _ := view()
	for _, block := range previous {
		if block.Hash == afterHash {
			nextHeight = max(nextHeight, block.Height+1)
		}
	}
	for ctx.Err() == nil {
		tip, replaced := view()
		commonHeight, err := f.findCommonHeight(previous, tip)
		if err != nil {
			return err
		}
		// A subscriber that waits for a future height has seen nothing that a fork could replace.
		if nextHeight <= previous.getHead().Height+1 {
			nextHeight = min(nextHeight, commonHeight+1)
		}
		previous = tip
		update := ledger.BlockUpdate{HeadHeight: tip.getHead().Height}
		if nextHeight <= tip.getHead().Height {
			// In a keepalive, upstreamHeight would confirm a subscriber's block that this chain has not reached.
			update.HeadHeight = max(update.HeadHeight, f.upstreamHeight.Load())
			update.Encoded, err = loadBlock(tip, nextHeight)
			if err != nil {
				return err
			}
			nextHeight++
		} else if !waitForKeepalive(ctx, keepaliveTimer, replaced) {
			continue
		}
		if err := handle(update); err != nil {
			return err
		}
		keepaliveTimer.Reset(ledgerapi.KeepaliveInterval)
	}
	return ctx.Err()
}

// waitForKeepalive reports whether the timer fired before the tip was replaced and before ctx ended.
func waitForKeepalive(ctx context.Context, keepaliveTimer *time.Timer, replaced <-chan struct{}) bool {
	select {
	case <-keepaliveTimer.C:
		return true
	case <-replaced:
	case <-ctx.Done():
	}
	return false
}

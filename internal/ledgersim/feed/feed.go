package feed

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
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// Tip is the last final block and its descendants, oldest first. It is immutable. Every block
// below it is final, so a tip and the stored blocks below it always form one chain.
type Tip []*ledgersim.Block

// GetHead returns the newest block.
func (t Tip) GetHead() *ledgersim.Block { return t[len(t)-1] }

// FindBlock returns the block at height, or nil if it is outside the tip.
func (t Tip) FindBlock(height uint64) *ledgersim.Block {
	if height < t[0].Height || height > t.GetHead().Height {
		return nil
	}
	return t[height-t[0].Height]
}

// attachBranch returns the tip whose head is the end of branch, which starts at a child of a block of t.
func (t Tip) attachBranch(branch []*ledgersim.Block) Tip {
	if len(branch) == 0 {
		return t
	}
	kept := t[:branch[0].Height-t[0].Height]
	return slices.Concat(kept[max(0, len(kept)+len(branch)-ledger.FinalityDepth-1):], branch)
}

// NeedsStore reports whether branch, which is not empty, must be stored before it is sent. The owners of a block's shards come from
// the stored parent, so that is true of a fork with a block that is large enough for shards. It is also true of a branch that does not extend t.
func (t Tip) NeedsStore(branch []*ledgersim.Block, profile ledger.Profile) bool {
	if parent := t.FindBlock(branch[0].Height - 1); parent == nil || parent.Hash != branch[0].Parent || Tip(branch).GetHead().Height != t.GetHead().Height+1 {
		return true
	}
	hasShards := func(block *ledgersim.Block) bool { return len(block.Encoded) >= shard.GetBlockBytesMin(profile) }
	return len(branch) > 1 && slices.ContainsFunc(branch, hasShards)
}

// Feed publishes a stored chain. A subscriber is a cursor and not a queue: it costs the writer
// nothing and holds no more memory when it falls behind.
type Feed struct {
	ChainID ledger.ChainID
	Chain   *store.Chain
	// Archives is set before the feed is served, or stays nil.
	Archives *Archives
	// StoredTip ends with the stored head.
	StoredTip wait.Value[Tip]
	// streamTips holds what each half of the clients' streams sees. It has a block from its commit on, which is
	// before StoredTip has it. The two differ only during a split, and the first is the branch that is stored.
	streamTips  wait.Value[[2]Tip]
	streamCount atomic.Uint64
	// CommitMutex is read-locked by a reader of stored data that is not final, because Pebble shows
	// a write to readers before its sync completes.
	CommitMutex sync.RWMutex
	// UpstreamHeight is the head of the ledger that a mirror follows, which may be above the tip.
	UpstreamHeight atomic.Uint64
}

// Load verifies the newest stored headers and returns the feed of chain.
func Load(chain *store.Chain, chainID ledger.ChainID) (*Feed, error) {
	if err := chain.VerifyHeaders(chainID); err != nil {
		return nil, err
	}
	loaded := &Feed{ChainID: chainID, Chain: chain}
	return loaded, loaded.ReloadTip()
}

// ReloadTip shows the stored head.
func (f *Feed) ReloadTip() error {
	headHeight, err := f.Chain.LoadHeadHeight()
	if err != nil {
		return err
	}
	var tip Tip
	for height := ledger.ComputeFinalHeight(headHeight); height <= headHeight; height++ {
		encoded, err := f.Chain.LoadBlock(height)
		if err != nil {
			return err
		}
		block, err := ledgersim.WrapBlock(f.ChainID, encoded)
		if err != nil {
			return err
		}
		tip = append(tip, block)
	}
	f.streamTips.Store([...]Tip{tip, tip})
	f.StoredTip.Store(tip)
	return nil
}

// View returns a tip, and a channel that closes when it is replaced.
type View func() (Tip, <-chan struct{})

// AssignView returns the two sides of a split in turn.
func (f *Feed) AssignView() View {
	side := (f.streamCount.Add(1) - 1) % 2
	return func() (Tip, <-chan struct{}) {
		tips, replaced := f.streamTips.Load()
		return tips[side], replaced
	}
}

// GetStreamTips returns what each half of the streams sees. The two differ only during a split.
func (f *Feed) GetStreamTips() [2]Tip {
	tips, _ := f.streamTips.Load()
	return tips
}

// GetTip returns the tip that ends with the stored head.
func (f *Feed) GetTip() Tip {
	tip, _ := f.StoredTip.Load()
	return tip
}

// PublishExtension calls save, which must call SaveUpdate, and shows all blocks of a committed extension to the
// streams at once. A majority has synced them, so they do not wait for save, unless NeedsStore says so.
func (f *Feed) PublishExtension(extension ledgersim.Extension, profile ledger.Profile, timings *Timings, save func() error) error {
	previous := f.GetTip()
	showToStreams := sync.OnceFunc(func() {
		timings.RecordBranch(extension.Branch, ledgerapi.StagePublished)
		tip := previous.attachBranch(extension.Branch)
		f.streamTips.Store([...]Tip{tip, tip.attachBranch(extension.CompetingBranch)})
	})
	if len(extension.Branch) > 0 && !previous.NeedsStore(extension.Branch, profile) {
		showToStreams()
	}
	if err := save(); err != nil || len(extension.Branch) == 0 {
		return err
	}
	timings.RecordBranch(extension.Branch, ledgerapi.StageStored)
	showToStreams()
	return nil
}

// SaveUpdate syncs an update and then shows it to the queries.
func (f *Feed) SaveUpdate(update store.Update) error {
	f.CommitMutex.Lock()
	defer f.CommitMutex.Unlock()
	err := f.Chain.SaveUpdate(update)
	if err == nil {
		f.StoredTip.Store(f.GetTip().attachBranch(update.Branch))
	}
	return err
}

// WaitUntilStored returns once the queries see every block that a stream may have received before the call.
func (f *Feed) WaitUntilStored(ctx context.Context) error {
	for streamedHeight := f.GetStreamTips()[0].GetHead().Height; ; {
		tip, replaced := f.StoredTip.Load()
		if tip.GetHead().Height >= streamedHeight {
			return nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// ListRecentBlocks returns the block at height of each tip that has one.
func (f *Feed) ListRecentBlocks(height uint64) (blocks []*ledgersim.Block) {
	for _, tip := range f.GetStreamTips() {
		if block := tip.FindBlock(height); block != nil {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// LoadBlock returns the encoded block at height on the chain that ends with tip.
func (f *Feed) LoadBlock(tip Tip, height uint64) ([]byte, error) {
	if height > tip.GetHead().Height {
		return nil, fmt.Errorf("block %d is above the head at %d: %w", height, tip.GetHead().Height, store.ErrNotFound)
	}
	if block := tip.FindBlock(height); block != nil {
		return block.Encoded, nil
	}
	return f.Chain.LoadBlock(height)
}

// LoadHeader returns the header at height on the chain that ends with tip.
func (f *Feed) LoadHeader(tip Tip, height uint64) (ledger.Header, error) {
	if block := tip.FindBlock(height); block != nil {
		return block.Header, nil
	}
	return f.Chain.LoadHeader(height)
}

// findCommonHeight returns the height of the newest block of older that is an ancestor of newer's head.
func (f *Feed) findCommonHeight(older, newer Tip) (uint64, error) {
	for _, block := range older[1:] {
		if current, err := f.LoadHeader(newer, block.Height); err != nil || current != block.Header {
			return block.Height - 1, err
		}
	}
	return older.GetHead().Height, nil
}

// FollowBlocks is ledger.Client's FollowBlocks on the chain that ends at view. While no block arrives it also
// calls handle once every ledgerapi.KeepaliveInterval with an update that has no block. If the tip has a block
// with afterHash, it omits that block and its ancestors.
func (f *Feed) FollowBlocks(
	ctx context.Context, view View, loadBlock func(Tip, uint64) ([]byte, error), nextHeight uint64,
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
		if nextHeight <= previous.GetHead().Height+1 {
			nextHeight = min(nextHeight, commonHeight+1)
		}
		previous = tip
		update := ledger.BlockUpdate{HeadHeight: tip.GetHead().Height}
		if nextHeight <= tip.GetHead().Height {
			// In a keepalive, UpstreamHeight would confirm a subscriber's block that this chain has not reached.
			update.HeadHeight = max(update.HeadHeight, f.UpstreamHeight.Load())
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

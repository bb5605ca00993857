package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	headerCopyDelayInitial = 250 * time.Millisecond
	headerCopyDelayMax     = time.Minute
)

// skipArchivedBlocks starts a new mirror at the last block that all its archives list, so that its start does not depend on the
// chain's age. The blocks come from the upstream, so a false index can only move the start.
func (m *Mirror) skipArchivedBlocks(ctx context.Context) error {
	details, err := m.upstream.GetDetails(ctx)
	if err != nil {
		return err
	}
	lastHeight := ledger.ComputeFinalHeight(details.Head.Height)
	for _, source := range m.config.Pruning.Archives {
		latest, err := archive.OpenBlocks(source).LoadLatest(ctx)
		if err != nil {
			return err
		}
		lastHeight = min(lastHeight, latest.LastHeight)
	}
	if lastHeight <= ledger.FinalityDepth+1 {
		return nil
	}
	var tip []*ledgersim.Block
	for height := lastHeight - ledger.FinalityDepth; height <= lastHeight; height++ {
		encoded, err := m.upstream.GetBlock(ctx, height)
		if err != nil {
			return err
		}
		block, err := m.verifyBlock(encoded)
		if err != nil {
			return err
		}
		if block.Height != height || (len(tip) > 0 && block.Parent != tip[len(tip)-1].Hash) {
			return fmt.Errorf("the upstream's block %d is not a child of the block before it", height)
		}
		tip = append(tip, block)
	}
	m.config.Logger.Info("starting after the archived blocks", "height", lastHeight)
	return m.directory.Chain.SkipTo(tip)
}

// copyEarlierHeaders fetches the headers of the skipped blocks, newest first, until it has all or ctx ends. The mirror verifies
// archived blocks against them.
func (m *Mirror) copyEarlierHeaders(ctx context.Context) {
	var delay time.Duration
	for failureCount := 0; m.feed.Chain.GetFirstHeaderHeight() > 0 && wait.Sleep(ctx, delay); failureCount++ {
		// A failed query of m.upstream would interrupt its stream.
		upstreams := *m.upstreams.Load()
		if err := m.copyHeaderPages(ctx, upstreams[failureCount%len(upstreams)]); err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("copying the headers of the archived blocks failed, and will be repeated", "error", err)
		}
		delay = backoff.ComputeNext(delay, headerCopyDelayInitial, headerCopyDelayMax)
	}
}

func (m *Mirror) copyHeaderPages(ctx context.Context, upstream *ledgerhttp.Client) error {
	for endHeight := m.feed.Chain.GetFirstHeaderHeight(); endHeight > 0; endHeight = m.feed.Chain.GetFirstHeaderHeight() {
		count := min(endHeight, ledgerapi.HeaderPageLengthMax)
		headers, err := upstream.ListHeaders(ctx, endHeight-count, int(count))
		if err != nil {
			return err
		}
		if err := m.feed.Chain.SaveEarlierHeaders(m.genesis.ChainID, headers); err != nil {
			return err
		}
	}
	m.config.Logger.Info("copied the headers of the archived blocks")
	return nil
}

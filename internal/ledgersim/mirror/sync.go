package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	reconnectDelay       = 200 * time.Millisecond
	manifestTimeout      = 2 * time.Second
	reconnectLogInterval = 10 * time.Second
	// confirmationTimeout bounds the time for which subscribers wait during a failover. It exceeds a replica's wait for a leader.
	confirmationTimeout = 5 * time.Second
)

// Run copies the upstream's blocks until ctx ends, and then returns nil. It reconnects after any error.
func (m *Mirror) Run(ctx context.Context) error {
	logSampler := rate.Sometimes{Interval: reconnectLogInterval}
	defer m.markUnreachable()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { (&upstreamFailback{mirror: m}).run(ctx) })
	tasks.Go(func() { m.refreshSignerKeys(ctx) })
	tasks.Go(func() { m.maintainRestoreFiles(ctx) })
	tasks.Go(func() { m.copyEarlierHeaders(ctx) })
	tasks.Go(func() { m.pruner.Run(ctx) })
	tasks.Go(func() { m.watchUpstreams(ctx) })
	for {
		startHeight := m.feed.GetTip().GetHead().Height
		hasConnected, err := m.followUpstream(ctx)
		if !hasConnected {
			m.markUnreachable()
		}
		// The replica holds the next request until it has a leader again.
		if errors.Is(err, ledgerhttp.ErrLeaderChanged) && m.feed.GetTip().GetHead().Height > startHeight {
			continue
		}
		if !wait.Sleep(ctx, reconnectDelay) {
			return nil
		}
		logSampler.Do(func() { m.config.Logger.Warn("reconnecting to the upstream ledger", "error", err) })
	}
}

func (m *Mirror) markUnreachable() {
	ended, cancel := context.WithCancelCause(context.Background())
	cancel(errUpstreamUnreachable)
	m.connection.Store(ended)
}

// endFailoverWait refuses the waiting subscribers unless the mirror is connected. An upstream below the mirror's head
// sends only keepalives, so its stream neither confirms the chain nor ends.
func (m *Mirror) endFailoverWait() {
	m.contradictionMutex.Lock() // It excludes confirmChain.
	defer m.contradictionMutex.Unlock()
	if connection, _ := m.connection.Load(); connection.Err() != nil {
		m.markUnreachable()
	}
}

// followUpstream starts after the mirror's head if the upstream has it, and otherwise at the last final block.
// Either shows that the upstream has this chain.
func (m *Mirror) followUpstream(ctx context.Context) (hasConnected bool, err error) {
	connection, disconnect := context.WithCancelCause(ctx)
	defer disconnect(errUpstreamUnreachable)
	defer time.AfterFunc(confirmationTimeout, m.endFailoverWait).Stop()
	var branch []*ledgersim.Block
	var blockErr error
	markConnected := sync.OnceFunc(func() {
		hasConnected = true
		m.confirmChain(connection)
		m.headSignal.Send()
	})
	tip := m.feed.GetTip()
	head := ledger.BlockRef{Height: tip.GetHead().Height, Hash: tip.GetHead().Hash}
	ctx = ledgerhttp.WithFrameProgress(ctx, &m.frameProgress)
	err = m.upstream.FollowBlocks(ledgerhttp.WithKnownBlock(ctx, head, markConnected), tip[0].Height, func(update ledger.BlockUpdate) error {
		var block *ledgersim.Block
		if block, blockErr = m.verifyBlock(update.Encoded); blockErr == nil {
			m.feed.UpstreamHeight.Store(update.HeadHeight)
			stopWatching := m.watchFullDisk(disconnect)
			branch, blockErr = m.extendBranch(branch, block)
			stopWatching()
		}
		if cause := context.Cause(connection); errors.Is(cause, errDiskFull) {
			return cause // Subscribers are served again on the next connection.
		}
		if blockErr != nil {
			return fmt.Errorf("%w: %w", ledgerhttp.ErrInvalidBlock, blockErr)
		}
		markConnected()
		m.headSignal.Send()
		return nil
	})
	// After silence or a bad block, the next attempt will probably fail too.
	if blockErr == nil && !errors.Is(err, ledgerhttp.ErrStreamIdle) {
		disconnect(httpapi.ErrLeaderLost)
	}
	return hasConnected, err
}

// verifyBlock checks a block's encoding, body hash and signature.
func (m *Mirror) verifyBlock(encoded []byte) (*ledgersim.Block, error) {
	block, _, err := ledgersim.VerifyBlock(m.genesis.ChainID, m.producer, encoded)
	return block, err
}

// extendBranch adds block to the replacement blocks received so far and returns those that still
// wait. They are committed together once they end above the head, so a fork stays atomic.
func (m *Mirror) extendBranch(branch []*ledgersim.Block, block *ledgersim.Block) ([]*ledgersim.Block, error) {
	tip := m.feed.GetTip()
	known := tip.FindBlock(block.Height)
	if known != nil && known.Hash == block.Hash {
		return nil, nil
	}
	for len(branch) > 0 && feed.Tip(branch).GetHead().Height >= block.Height {
		branch = branch[:len(branch)-1]
	}
	parent := tip.FindBlock(block.Height - 1)
	if len(branch) > 0 {
		parent = feed.Tip(branch).GetHead()
	}
	if parent == nil || parent.Hash != block.Parent || parent.Height+1 != block.Height {
		err := fmt.Errorf("block %d with hash %s does not descend from final block %d", block.Height, block.Hash, tip[0].Height)
		if m.contradictsChain(block.Header) {
			m.recordContradiction(m.confirmationCount.Load())
			err = fmt.Errorf("%w: %w", err, errOtherChain)
		}
		return nil, err
	}
	branch = append(branch, block)
	if block.Height <= tip.GetHead().Height {
		return branch, nil
	}
	update := store.Update{Extension: ledgersim.Extension{Branch: branch}}
	return nil, m.feed.PublishExtension(update.Extension, m.genesis.Profile, m.timings, func() error { return m.feed.SaveUpdate(update) })
}

// rebuildShards returns the shards of block under the upstream's manifest, since a mirror cannot sign one. It
// returns nil if the upstream has no shards.
func (m *Mirror) rebuildShards(block *ledgersim.Block) (set *shard.Set, _ error) {
	ctx, cancel := context.WithTimeout(m.requests.Lifetime, manifestTimeout)
	defer cancel()
	err := m.upstream.FetchShards(ctx, shard.Request{Block: block.Ref(), Indexes: []int{0}}, nil, func(update shard.Update) (err error) {
		if update.Manifest == nil {
			return nil
		}
		if _, err = update.Manifest.Verify(m.genesis.ChainID, m.producer); err == nil {
			set, err = update.Manifest.RecomputeSet(block.Encoded)
		}
		return err
	})
	return set, err
}

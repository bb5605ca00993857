package server

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// The bounds on the blocks that wait for each consumer. A lost block costs the history one backfill, but makes
	// the gateway download the ledger's accounts and ask the ledger about each transaction that it holds.
	gatewayBacklogWeightMax = 1 << 22
	historyBacklogWeightMax = 1 << 19
	// gatewayHistoryBacklogWeightMax replaces the history's bound on a gateway, where a lost block also ends every event topic.
	// It holds 2.5 s of 400,000 quotes a second, for the page faults of a growing heap (journal/bugs/LIMIT-3-makers-topics-grow-the-heap.md).
	gatewayHistoryBacklogWeightMax = 1 << 21
	// starvedBacklogWeightMax replaces the history's bound on a signer that is starved and behind. Blocks that wait make it take
	// new memory for each further one, whose page faults can cost as much as the replay (journal/backpressure.md).
	starvedBacklogWeightMax = 1 << 16
	// A mass refund is costly to index, and its first batch has no block to spare. A signer's indexing waits for
	// the next block or massRefundDelay, which leaves every core to the signature exchange.
	massRefundBatchCount = 8
	massRefundDelay      = time.Second
	// feedWaitTimeout bounds one call of waitForFeed.
	feedWaitTimeout = time.Second
)

// PublishBlock must follow each block that the node applies, in order. It never blocks.
func (s *Server) PublishBlock(block *event.Block) {
	s.hub.Catalog.Observe(block.Catalog)
	s.reportedHeight.raise(block.Height)
	if len(block.Executed) > 0 || s.publishedHeight == 0 || block.Height > s.publishedHeight+1 { // A skipped block may have had a batch.
		s.batchHeight.raise(block.Height)
	}
	s.publishedHeight = block.Height
	s.hub.SetNodeHeight(block.Height)
	s.recentBlocks.AddBlock(block.Source, block.BlockHash)
	if s.options.Gate.IsStarvedAndBehind() {
		s.historyBlocks.TrimBacklog(starvedBacklogWeightMax)
	}
	s.feed.Publish(chainfeed.NewBlock(s.options.Genesis, block))
}

// followChain runs the consumers of the feed until ctx ends.
func (s *Server) followChain(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, run := range []func(context.Context){s.trackTransactions, s.gateway.Run, s.policy.Run, s.traders.hub.Run, s.refreshMarketQuotes, s.indexBlocks, s.history.Run} {
		group.Go(func() { run(ctx) })
	}
}

// trackTransactions passes each block to the gateway until ctx ends. Only on a signer does it wait for settlement.
func (s *Server) trackTransactions(ctx context.Context) {
	silenceTimer := time.AfterFunc(s.getSilenceMax(), s.traders.hub.WakeSessions)
	defer silenceTimer.Stop()
	for {
		updates := s.gatewayBlocks.NextBranch(ctx, func() uint64 { return s.options.Backend.GetStatus().LedgerHeight }, s.prepareBlock)
		// An inactive gateway has no work to defer, and the blocks in its backlog would keep a starved signer from reusing their memory.
		if updates == nil || (!s.options.IsGateway && s.gateway.IsActive() && s.options.Gate.Wait(ctx) != nil) {
			return
		}
		if s.options.IsGateway && s.options.Backend.GetStatus().State == api.StateLive {
			s.gateway.Activate()
		}
		for _, update := range updates {
			s.policy.ObserveBlock(update.Block.Block)
		}
		if s.options.IsGateway || s.traders.openCount.Load() > 0 {
			fill, weight := admission.MeasureFill(updates[len(updates)-1].Source, s.options.Genesis.Profile())
			s.traders.headLoad.Store(&blockLoad{fill, weight})
		}
		panics.CatchAndLog(s.options.Logger, "track transactions", func() { s.gateway.AddBlock(updates...) })
		s.traders.hub.WakeSessions()
		s.observeBlockDelay(updates)
		silenceTimer.Reset(s.getSilenceMax() + viewLifetime) // The sessions then report that the node is stale.
	}
}

func (s *Server) prepareBlock(block *chainfeed.Block) {
	if s.options.IsGateway { // A signer's cores are for the rest of the fork.
		panics.CatchAndLog(s.options.Logger, "prepare a block's outcomes", func() { s.gateway.PrepareBlock(block) })
	}
}

// indexesBesideReplay reports whether the history need not wait for the replay of later blocks. A gateway that stays a few blocks
// behind would otherwise serve no history and no stream, with an idle core, and then replay the dropped blocks again.
func (s *Server) indexesBesideReplay() bool {
	return s.options.IsGateway && runtime.GOMAXPROCS(0) > 1 && s.options.Backend.GetStatus().State == api.StateLive
}

// indexBlocks passes each block to the topics' subscribers and to the history, until ctx ends.
func (s *Server) indexBlocks(ctx context.Context) {
	for {
		update, isOpen := s.historyBlocks.Next(ctx)
		if !isOpen || (!s.indexesBesideReplay() && s.options.Gate.Wait(ctx) != nil) {
			return
		}
		if len(update.Sealed) >= massRefundBatchCount && !s.options.IsGateway {
			s.historyBlocks.WaitForBlock(ctx, massRefundDelay)
		}
		extract := sync.OnceValue(func() history.Extraction { return s.history.CompleteExtraction(update.Extract()) })
		panics.CatchAndLog(s.options.Logger, "publish stream updates", func() {
			extraction := extract()
			_, indexed := s.history.GetHead()
			s.hub.PublishRecords(extraction.Records, func(visit func(ledger.Address)) { visitParties(extraction, visit) }, indexed)
		})
		s.history.IndexBlock(extract)
	}
}

// isFeedCurrent reports whether no call in the last feedRecoveryMs has found the history over feedLagBlocksMax behind the ledger.
// Without that delay, the streams' backlog would take the processor again as soon as the history has caught up.
func (s *Server) isFeedCurrent() bool {
	const feedLagBlocksMax, feedRecoveryMs = 2, 10 * ledger.SecondMs
	ledgerHeight, historyHeight := s.options.Backend.GetStatus().LedgerHeight, s.getHistoryHeight()
	if ledgerHeight > historyHeight+feedLagBlocksMax {
		s.feedRecoveryHeight.Store(ledgerHeight + s.options.Genesis.Profile().CountBlocks(feedRecoveryMs))
	}
	return historyHeight >= s.feedRecoveryHeight.Load()
}

// waitForFeed implements stream.Hub.WaitForFeed. Otherwise large updates could take the processor time that keeps the replay and the
// history current. Beside a gateway's replay and history, they may use a core while each of those has only one block to do.
func (s *Server) waitForFeed() {
	ctx, cancel := context.WithTimeout(s.lifetime, feedWaitTimeout)
	defer cancel()
	for ctx.Err() == nil {
		var toleratedBlocks uint64
		if s.indexesBesideReplay() {
			toleratedBlocks = 1
		}
		if status := s.options.Backend.GetStatus(); toleratedBlocks == 0 || status.LedgerHeight > status.Head.Height+toleratedBlocks {
			_ = s.options.Gate.Wait(ctx) // The loop checks ctx.
		}
		head, replaced := s.history.GetHead()
		if head.Height+toleratedBlocks >= s.hub.GetNodeHeight() {
			return
		}
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

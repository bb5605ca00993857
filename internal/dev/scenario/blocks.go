package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// drainMsMax bounds the blocks after the trace that wait for its payouts to be final.
const drainMsMax = 10 * ledger.MinuteMs

var forkModes = map[string]ledgerapi.ForkMode{
	"": ledgerapi.ForkReorder, "reorder": ledgerapi.ForkReorder, "drop": ledgerapi.ForkDrop, "split": ledgerapi.ForkSplit,
}

func (r *runner) playTrace(ctx context.Context, trace *workload.Trace) error {
	r.load = newBackgroundLoad(r.base.ListLedgerURLs(), r.options.Seed)
	defer r.load.stopAll()
	for block, err := range trace.Blocks {
		if err != nil {
			return err
		}
		if err := r.playBlock(ctx, block); err != nil {
			return fmt.Errorf("block %d: %w", block.Height, err)
		}
	}
	for count := trace.Genesis.Profile.CountBlocks(drainMsMax); count > 0 && !r.isSettled(); count-- {
		height, cursor := r.getHeadHeight()+1, r.observer.getClosing().SweptAccountCount
		if err := r.playBlock(ctx, workload.Block{Height: height}); err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		if r.observer.getClosing().SweptAccountCount > cursor { // The number of accounts bounds these blocks.
			count++
		}
	}
	return nil
}

// isSettled reports whether every line and all its effects are final.
func (r *runner) isSettled() bool {
	if r.observer.chain.Final().Height < r.plan.lastHeight || r.submitter.sender.GetStats().PendingCount > 0 {
		return false
	}
	// A candidate is elected after its first heartbeat, unless its node is down or the set is full.
	electionBlocks := 3 * r.cluster.Network.Exchange.Parameters[protocol.HeartbeatIntervalBlocks]
	isElecting := r.getHeadHeight() < r.plan.lastBondHeight+electionBlocks && r.observer.hasCandidate()
	drainHeight := r.plan.lastHeight + r.cluster.Network.Exchange.Profile().CountBlocks(drainMsMax)
	closingHeight, isScheduled := r.observer.chain.State().Signers().FindScheduledClosing()
	return !isElecting && (!isScheduled || closingHeight >= drainHeight) && r.observer.isIdleAndFinal()
}

// playBlock submits the traders' lines while the nodes handle the previous block. Faults and the
// operators' lines follow at the end of the interval: a node killed in block N still had its whole
// interval for block N-1, and no earlier feed of a node can override an owner's price.
func (r *runner) playBlock(ctx context.Context, block workload.Block) error {
	trading, others := splitLines(block.Lines)
	if err := r.submitter.submitLines(ctx, trading); err != nil {
		return err
	}
	if err := r.waitForNextBlock(ctx); err != nil {
		return err
	}
	if err := r.probeExpectations(ctx); err != nil {
		return err
	}
	record := blockRecord{isOutage: !r.availability.hasThreshold(r.observer.listAuthorities()...)}
	r.pollReturningNodes(ctx)

	for index := range others {
		if err := r.applyLine(ctx, &others[index], &record); err != nil {
			return fmt.Errorf("%s: %w", others[index].Op, err)
		}
	}
	r.availability.markUnhealthyNodes()
	if err := r.waitForStartedNodes(ctx); err != nil {
		return err
	}
	if err := r.submitter.submitLines(ctx, others); err != nil {
		return err
	}
	// What a node sends after this block lands in the next one.
	if err := r.setPrices(block.Height + 1); err != nil {
		return err
	}
	return r.produceBlock(ctx, others, record)
}

func splitLines(lines []workload.Line) (trading, others []workload.Line) {
	trading = make([]workload.Line, 0, len(lines))
	for _, line := range lines {
		if line.Op.IsTrading() {
			trading = append(trading, line)
		} else {
			others = append(others, line)
		}
	}
	return trading, others
}

func (r *runner) setPrices(height uint64) error {
	if prices := r.plan.pricesByHeight[height]; len(prices) > 0 {
		symbols := workload.NewSymbols(&r.cluster.Network.Exchange.Catalog)
		for _, listing := range r.plan.listings {
			symbols.AddListing(listing)
		}
		return r.cluster.SetTracePrices(symbols, prices)
	}
	return nil
}

// produceBlock extends the chain by one height, with a fork if lines has one, and replays the result.
func (r *runner) produceBlock(ctx context.Context, lines []workload.Line, record blockRecord) error {
	depth, mode := r.selectFork(lines)
	if err := r.base.ExtendChain(ctx, depth, mode); err != nil {
		return err
	}
	r.report.Timing.addInterval(time.Since(r.producedAt))
	r.producedAt = time.Now()
	r.blocks = append(r.blocks, record)
	for height := r.getHeadHeight() - depth; height <= r.getHeadHeight(); height++ {
		executed, err := r.observer.applyBlock(ctx, height)
		if err != nil {
			return err
		}
		r.blocks[height].deadSignerTransferCount = r.countDeadSignerTransfers(executed)
		r.blocks[height].rulesVersion = r.observer.chain.State().Signers().Parameters()[protocol.RulesVersion]
	}
	if r.options.OnProgress != nil {
		r.options.OnProgress(r.getHeadHeight(), r.plan.lastHeight)
	}
	return nil
}

// selectFork returns the first fork of lines, or depth 0. It never replaces block 0.
func (r *runner) selectFork(lines []workload.Line) (depth uint64, mode ledgerapi.ForkMode) {
	for index, line := range lines {
		switch {
		case line.Op != workload.OpFork:
		case r.getHeadHeight() == 0:
			r.submitter.skipLine(&lines[index], "there is no block to replace")
		case depth > 0:
			r.submitter.skipLine(&lines[index], "the block already has a fork")
		default:
			depth, mode = min(uint64(line.Depth), r.getHeadHeight()), forkModes[line.Mode]
		}
	}
	return depth, mode
}

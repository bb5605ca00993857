package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// PlayOptions configures Play.
type PlayOptions struct {
	LedgerURLs []string
	Seed       uint64
	// FirstHeight is the ledger block for the trace's first block. 0 selects the block after the next.
	FirstHeight uint64
	// A player submits the lines of the traders whose index modulo ShardCount is ShardIndex.
	ShardIndex, ShardCount int
	// OnProgress, if set, is called after each trace block has been submitted.
	OnProgress func(height, lastHeight uint64)
}

// PlayReport describes what Play submitted.
type PlayReport struct {
	// FirstHeight and LastHeight are the ledger blocks for which the first and the last lines were submitted.
	FirstHeight      uint64 `json:"first_height"`
	LastHeight       uint64 `json:"last_height"`
	FinalCount       int    `json:"final_count"`
	SkippedLineCount int    `json:"skipped_line_count"`
	ResubmittedCount int    `json:"resubmitted_count"`
	// LateBlockCount counts the trace blocks that were still being submitted when their ledger block was produced.
	LateBlockCount int `json:"late_block_count"`
	// SubmitMsMax is the longest time to sign and submit one trace block.
	SubmitMsMax int64 `json:"submit_ms_max"`
	// Expectations holds those of the trace that the final chain decides. Only shard 0 evaluates them.
	Expectations []*Expectation `json:"expectations"`
}

// Play submits the transactions of a trace to a running ledger that produces its own blocks, one
// trace block for each, and waits until they are final. It skips faults. The ledger must have the
// genesis of this trace and seed, and no trader may have used it yet.
func Play(ctx context.Context, trace *workload.Trace, options PlayOptions) (*PlayReport, error) {
	ledgerClient, err := ledgerhttp.NewFailoverClient(options.LedgerURLs...)
	if err != nil {
		return nil, err
	}
	if options.ShardIndex < 0 || options.ShardIndex >= options.ShardCount {
		return nil, fmt.Errorf("shard index is %d, expected 0 to %d", options.ShardIndex, options.ShardCount-1)
	}
	tracePlan, err := buildPlan(trace.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	network, err := workload.NewNetwork(trace.Genesis, options.Seed)
	if err != nil {
		return nil, err
	}
	height, err := checkUnusedLedger(ctx, ledgerClient, network)
	if err != nil {
		return nil, err
	}
	p := &player{options: options, ledger: ledgerClient, height: height}
	p.report.FirstHeight = cmp.Or(options.FirstHeight, height+2)
	if p.report.FirstHeight <= height {
		return nil, fmt.Errorf("first height is %d, but the ledger is already at %d", p.report.FirstHeight, height)
	}
	sender, err := client.NewSender(ctx, ledgerClient, senderOptions)
	if err != nil {
		return nil, err
	}
	defer sender.Close()
	p.submitter = newSubmitter(sender, network)
	p.load = newBackgroundLoad(options.LedgerURLs, options.Seed)
	defer p.load.stopAll()
	for block, err := range trace.WithLines(network.CandidateBonds).Blocks {
		if err == nil {
			err = p.playBlock(ctx, block)
		}
		if err != nil {
			return nil, err
		}
		if options.OnProgress != nil {
			options.OnProgress(block.Height, tracePlan.lastHeight)
		}
	}
	if err := sender.WaitAllFinal(ctx); err != nil {
		return nil, err
	}
	p.load.stopAll()
	stats := p.sender.GetStats()
	p.report.FinalCount, p.report.ResubmittedCount = stats.FinalCount, stats.ResubmittedCount
	p.report.SkippedLineCount = p.countSkippedLines()
	return &p.report, p.evaluateExpectations(ctx, trace.Genesis.Profile.CountBlocks(drainMsMax))
}

// checkUnusedLedger returns the height of a ledger that belongs to network and has had no deposit.
func checkUnusedLedger(ctx context.Context, ledgerClient *ledgerhttp.Client, network *workload.Network) (uint64, error) {
	info, err := ledgerClient.GetInfo(ctx)
	if err != nil {
		return 0, err
	}
	if info.ChainID != network.ChainID {
		return 0, fmt.Errorf("the ledger has chain id %q, expected %q; pass the --seed of scenario prepare",
			info.ChainID, network.ChainID)
	}
	custody, err := ledgerClient.GetAccount(ctx, network.Custody)
	if err != nil {
		return 0, err
	}
	for coin, balance := range custody.Balances {
		if balance > 0 {
			return 0, fmt.Errorf("custody already holds %q; a trace needs a ledger that scenario prepare has just written",
				coin)
		}
	}
	return custody.Height, nil
}

type player struct {
	*submitter
	options PlayOptions
	load    *backgroundLoad
	ledger  *ledgerhttp.Client
	// height is the last known height of the ledger.
	height uint64
	report PlayReport
}

// playBlock waits for the parent of its ledger block, so that the submission has a whole interval.
func (p *player) playBlock(ctx context.Context, block workload.Block) error {
	p.report.LastHeight = p.report.FirstHeight + block.Height - 1
	if err := p.waitForHeight(ctx, p.report.LastHeight-1); err != nil {
		return err
	}
	var loadErr error
	lines := slices.DeleteFunc(block.Lines, func(line workload.Line) bool {
		switch {
		case max(line.Trader, 0)%p.options.ShardCount != p.options.ShardIndex:
			return true
		case line.Op == workload.OpExpect:
			if metrics[line.Metric].measure != nil {
				p.report.Expectations = append(p.report.Expectations, newExpectation(&line))
			}
		case line.Op == workload.OpFiller, line.Op == workload.OpDownload:
			loadErr = cmp.Or(loadErr, p.load.applyLine(ctx, &line))
		case line.Op.IsControl():
			p.skipLine(&line, "play injects no faults")
		}
		return line.Op.IsControl()
	})
	start := time.Now()
	if err := cmp.Or(loadErr, p.submitLines(ctx, lines)); err != nil {
		return err
	}
	p.report.SubmitMsMax = max(p.report.SubmitMsMax, time.Since(start).Milliseconds())
	if p.readHeight(ctx) >= p.report.LastHeight {
		p.report.LateBlockCount++
	}
	return nil
}

func (p *player) waitForHeight(ctx context.Context, height uint64) error {
	for p.height < height {
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
		p.height = p.readHeight(ctx)
	}
	return nil
}

// readHeight returns the last known height while the ledger is unreachable, since it may be restarting.
func (p *player) readHeight(ctx context.Context) uint64 {
	info, err := p.ledger.GetInfo(ctx)
	if err != nil {
		return p.height
	}
	return max(p.height, info.Head.Height)
}

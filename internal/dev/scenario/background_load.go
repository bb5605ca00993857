package scenario

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/kaldera-market/kaldera/internal/dev/bench/ledgerload"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
)

// backgroundLoad runs the filler and the downloads that a trace's lines start and stop.
type backgroundLoad struct {
	ledgerURLs []string
	seed       uint64
	// stops holds, for each op with a running load, the function that ends it and waits for it.
	stops map[workload.Op]func()
}

func newBackgroundLoad(ledgerURLs []string, seed uint64) *backgroundLoad {
	return &backgroundLoad{ledgerURLs: ledgerURLs, seed: seed, stops: map[workload.Op]func(){}}
}

func getFillerContent(line *workload.Line) ledgerload.Content {
	return cmp.Or(ledgerload.Content(line.Mode), ledgerload.ContentRandom)
}

// validateLoadLine checks a filler or download line against the genesis field filler_accounts.
func validateLoadLine(line *workload.Line, fillerAccountCount int) error {
	switch {
	case line.Op == workload.OpDownload && line.Count > ledgerload.ConnectionCountMax:
		return fmt.Errorf("count is %d, the maximum is %d", line.Count, ledgerload.ConnectionCountMax)
	case line.Op == workload.OpFiller && line.Count > fillerAccountCount:
		return fmt.Errorf(`count is %d, but the genesis has "filler_accounts":%d`, line.Count, fillerAccountCount)
	}
	return getFillerContent(line).Validate()
}

// applyLine replaces the load of line's op. A count of 0 only ends it.
func (b *backgroundLoad) applyLine(ctx context.Context, line *workload.Line) error {
	if stop := b.stops[line.Op]; stop != nil {
		stop()
	}
	if line.Count == 0 {
		return nil
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	b.stops[line.Op] = func() {
		cancel()
		running.Wait()
	}
	if count := line.Count; line.Op == workload.OpDownload {
		running.Go(func() { _, _ = ledgerload.RunDownloads(ctx, b.ledgerURLs, count, false) }) // The arguments are valid.
		return nil
	}
	filler, err := ledgerload.NewFiller(ctx, ledgerload.FillerConfig{
		LedgerURLs: b.ledgerURLs, Seed: b.seed, AccountCount: line.Count, Content: getFillerContent(line),
		ConnectionCount: ledgerload.DefaultConnectionCount,
	})
	if err == nil {
		running.Go(func() { filler.Run(ctx) })
	}
	return err
}

func (b *backgroundLoad) stopAll() {
	for _, stop := range b.stops {
		stop()
	}
}

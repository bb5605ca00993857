package audit

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"sort"
	"sync"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// blockCostBytes is the size of a body whose audit takes as long as that of an empty block.
	blockCostBytes = 1500
	// A worker audits up to rangesPerWorkerMax ranges, so that an interruption loses little, if each spans statesPerRangeMin states.
	rangesPerWorkerMax = 16
	statesPerRangeMin  = 32
	// By default the workers share workersMemoryBytesMax. Each takes about memoryBytesPerStateByte for each byte of its saved state.
	workersMemoryBytesMax   = 8 << 30
	memoryBytesPerStateByte = 16
)

var (
	errUnreachedState = errors.New("the replay of the earlier blocks gives another state")
)

// auditRange is the audit of the blocks after an archived state. It counts only once the blocks before it have led to the same state.
type auditRange struct {
	start      archive.Entry
	lastHeight uint64
	cancel     context.CancelFunc
	// loaded is closed once startDigest or loadErr is set, and finished once the other fields are.
	loaded, finished       chan struct{}
	startDigest, endDigest ledger.Hash
	auditor                *Auditor
	loadErr, err           error
}

// auditRanges advances n.auditor to the final height on several cores, if the archive has states from which to start.
// By induction from n.auditor, every state that it adopts is the one that a sequential audit would have.
func (n *networkAudit) auditRanges(ctx context.Context) error {
	series, workerCount := OpenStates(n.Archive, n.Genesis), n.WorkerCount
	if workerCount == 0 {
		workerCount = n.selectWorkerCount(ctx, series)
	}
	ranges := n.planRanges(ctx, series, workerCount)
	if len(ranges) == 0 {
		return nil
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pins := maps.Clone(n.auditor.pinnedCheckpoints)
	startRange := func(index int) {
		if index < len(ranges) {
			rangeCtx, cancel := context.WithCancel(ctx)
			started := ranges[index]
			started.cancel, started.loaded, started.finished = cancel, make(chan struct{}), make(chan struct{})
			workers.Go(func() { n.runRange(rangeCtx, series, started, pins) })
		}
	}
	for index := range workerCount - 1 {
		startRange(index)
	}
	if err := n.auditBlocks(ctx, n.auditor, ranges[0].start.Height); err != nil {
		return err
	}
	digest := n.auditor.computeDigest()
	for index, next := range ranges {
		startRange(index + workerCount - 1)
		var err error
		if digest, err = n.adoptRange(ctx, series, next, digest); err != nil {
			return err
		}
		if err := n.saveState(ctx); err != nil {
			return err
		}
	}
	return nil
}

// selectWorkerCount returns the number of cores, or fewer if the archive's newest state is large.
func (n *networkAudit) selectWorkerCount(ctx context.Context, series archive.Series) int {
	latest, err := series.LoadLatest(ctx)
	if runtime.GOMAXPROCS(0) == 1 || err != nil || latest.Height <= n.auditor.getHead().Height {
		return runtime.GOMAXPROCS(0)
	}
	encoded, _ := series.LoadFile(ctx, latest.Height, archive.FileBytesMax) // A range that needs the file reports its failure.
	return min(runtime.GOMAXPROCS(0), max(1, workersMemoryBytesMax/(1+memoryBytesPerStateByte*len(encoded))))
}

// adoptRange advances n.auditor, which has digest, to the end of next, and returns its new digest.
func (n *networkAudit) adoptRange(ctx context.Context, series archive.Series, next *auditRange, digest ledger.Hash) (ledger.Hash, error) {
	defer next.cancel()
	<-next.loaded
	if next.loadErr == nil && next.startDigest == digest {
		if <-next.finished; next.err == nil {
			n.auditor, next.auditor = next.auditor, nil
		}
		return next.endDigest, next.err
	}
	next.cancel()
	if ctx.Err() == nil {
		n.reportRefusal(cmp.Or(next.loadErr, series.NewFileError(next.start.Height, errUnreachedState)))
	}
	if err := n.auditBlocks(ctx, n.auditor, next.lastHeight); err != nil {
		return digest, err
	}
	return n.auditor.computeDigest(), nil
}

// runRange catches panics, because the state may be hostile.
func (n *networkAudit) runRange(ctx context.Context, series archive.Series, r *auditRange, pins map[uint64]*protocol.Checkpoint) {
	defer close(r.finished)
	var auditor *Auditor
	r.loadErr = panics.Catch(func() (err error) {
		if auditor, _, err = loadArchivedState(ctx, series, n.Genesis, r.start); err == nil {
			r.startDigest, auditor.pinnedCheckpoints = auditor.computeDigest(), maps.Clone(pins)
		}
		return err
	})
	if close(r.loaded); r.loadErr != nil {
		return
	}
	r.err = panics.Catch(func() error {
		if err := n.auditBlocks(ctx, auditor, r.lastHeight); err != nil {
			return err
		}
		r.auditor, r.endDigest = auditor, auditor.computeDigest()
		return nil
	})
}

// planRanges divides the blocks after n.auditor's into ranges of about equal cost, and returns all but the first.
func (n *networkAudit) planRanges(ctx context.Context, series archive.Series, workerCount int) (ranges []*auditRange) {
	firstHeight, finalHeight := n.auditor.getHead().Height, n.finalHeight
	// The archived states have judged their blocks without declarations, and have only the recent records.
	if workerCount < 2 || finalHeight <= firstHeight || n.KeepsAllRecords || n.Conditions.WaitsForFinality || len(n.Conditions.Outages) > 0 {
		return nil
	}
	startHeightMax := finalHeight - 1
	for height := range n.auditor.pinnedCheckpoints {
		if height >= n.Genesis.Start.Height {
			startHeightMax = min(startHeightMax, height) // Only the last range can keep the hashes that the nodes are compared with.
		}
	}
	entries, err := series.ListEntries(ctx, firstHeight+1, startHeightMax)
	if n.reportRefusal(err); len(entries) == 0 {
		return nil
	}
	// The blocks before the first entry and after the last count at the average cost.
	first, last := entries[0], entries[len(entries)-1]
	costPerBlock := blockCostBytes + (last.ChainBytes-first.ChainBytes)/max(1, last.Height-first.Height)
	computeCost := func(entry archive.Entry) uint64 {
		return (first.Height-firstHeight)*costPerBlock + (entry.Height-first.Height)*blockCostBytes + entry.ChainBytes - first.ChainBytes
	}
	rangeCount := uint64(workerCount * min(max(1, len(entries)/workerCount/statesPerRangeMin), rangesPerWorkerMax))
	rangeCost := (computeCost(last) + (finalHeight-last.Height)*costPerBlock) / rangeCount
	for target := rangeCost; uint64(len(ranges)+1) < rangeCount && len(entries) > 0; target += rangeCost {
		index := min(sort.Search(len(entries), func(index int) bool { return computeCost(entries[index]) >= target }), len(entries)-1)
		if index > 0 && computeCost(entries[index])+computeCost(entries[index-1]) > 2*target {
			index--
		}
		if len(ranges) > 0 {
			ranges[len(ranges)-1].lastHeight = entries[index].Height
		}
		ranges, entries = append(ranges, &auditRange{start: entries[index], lastHeight: finalHeight}), entries[index+1:]
	}
	return ranges
}

// auditBlocks advances auditor to lastHeight on the calling goroutine.
func (n *networkAudit) auditBlocks(ctx context.Context, auditor *Auditor, lastHeight uint64) error {
	return n.readBlocks(ctx, auditor.chain.Verifier(), auditor.getHead().Height+1, lastHeight, func(verified *replay.VerifiedBlock) error {
		if err := auditor.applyVerifiedBlock(verified); err != nil {
			return err
		}
		auditor.compactHistory(n.Conditions)
		n.reportProgress()
		return nil
	})
}

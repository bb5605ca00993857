package history

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
)

// View is the history as of one block. After a read fails, reads find nothing and Store.Read returns
// the error, so a caller checks once. A View is not safe for concurrent use.
type View struct {
	// ChargeSearch, unless nil, is called for each SkippedOrdersPerCharge orders that searches by id skip. If it returns
	// false, the view fails.
	ChargeSearch func() bool

	options  *Options
	recent   *recentBlocks
	manifest *manifest
	err      error
	entries  entryReader
	files    [classCount]*segmentFiles
	// orderCursors and skippedOrderCount belong to the searches for a closed order.
	orderCursors      map[orderSearch]orderCursor
	skippedOrderCount int
	// skippedOrderLimit, unless 0, is the skippedOrderCount at which the running search ends without an error.
	skippedOrderLimit int
	// readBytes is the work of the reads so far, in which an entry counts for at least recordBytes.
	readBytes int
}

// recordBytes of a large entry, or candlesPerRecord candles, take as long to read and decode as one small entry.
const recordBytes, candlesPerRecord = 128, 8

// CountReadRecords returns the work of the view's reads so far, in small records.
func (v *View) CountReadRecords() int { return v.readBytes / recordBytes }

// Read calls read with a view that is valid until it returns. If Read fails, whatever read found
// must be discarded.
func (s *Store) Read(read func(view *View)) error {
	s.filesMutex.RLock()
	defer s.filesMutex.RUnlock()
	view := s.newView()
	defer view.closeFiles()
	read(view)
	if view.err != nil && !errors.Is(view.err, errSkippedOrdersMax) && !errors.Is(view.err, errSearchRefused) && !isEnvironmentError(view.err) {
		s.reportFailure(view.err)
	}
	return view.err
}

// newView loads the manifest last, so that it has every block that has left recent for being saved.
func (s *Store) newView() *View {
	return &View{options: &s.options, recent: s.recent.Load(), manifest: s.manifest.Load()}
}

// GetCoverage returns the coverage of all classes together. Unlike Read it never waits.
func (s *Store) GetCoverage() api.Coverage {
	return s.newView().GetCoverage(ClassBlocks, ClassFunds, ClassTrades, ClassOrders)
}

// CountUnsavedBlocks returns the number of blocks that remain to be backfilled.
func (s *Store) CountUnsavedBlocks() (blockCount uint64) {
	for _, gap := range s.findGaps(s.recent.Load()) {
		blockCount += gap.To - gap.From + 1
	}
	return blockCount
}

// Head returns the last block of the view.
func (v *View) Head() Block { return v.recent.head }

// FinalHeight returns the height of the view's last final block.
func (v *View) FinalHeight() uint64 { return v.recent.finalHeight }

func (v *View) getRetainedFrom(class Class) uint64 {
	if pruned := v.manifest.classes[class].pruned; len(pruned) > 0 {
		return pruned[len(pruned)-1].To + 1
	}
	return 0
}

// GetCoverage says for which blocks the view has the records of all of classes. Missing has the gaps of any of
// them, so it may reach below RetainedFrom. No class stands for the candles, which outlast the trades that they summarize.
func (v *View) GetCoverage(classes ...Class) api.Coverage {
	coverage := api.Coverage{RetainedFrom: v.options.Genesis.Start.Height + 1}
	lowestRetained := uint64(math.MaxUint64)
	for _, class := range classes {
		lowestRetained = min(lowestRetained, max(v.getRetainedFrom(class), v.options.Genesis.Start.Height+1))
		if retainedFrom := v.getRetainedFrom(class); retainedFrom > coverage.RetainedFrom {
			prunedUntilMs := v.manifest.classes[class].prunedUntilMs
			coverage = api.Coverage{
				Pruned: true, RetainedFrom: retainedFrom, PrunedUntilMs: prunedUntilMs,
				RetainedDays: new((max(v.Head().TimestampMs, prunedUntilMs) - prunedUntilMs) / uint64(Day)),
			}
		}
	}
	coverage.Missing = v.manifest.saved.findMissing(min(lowestRetained, coverage.RetainedFrom), v.recent.getFirstHeight())
	if v.options.OmitsTrading && (len(classes) == 0 || slices.ContainsFunc(classes, Class.isTrading)) {
		coverage.Missing = heightSet(nil).findMissing(v.options.Genesis.Start.Height+1, v.Head().Height+1)
	}
	coverage.Complete = len(coverage.Missing) == 0
	return coverage
}

// checkRead records the result of a read and reports whether every read so far has succeeded.
func (v *View) checkRead(err error) bool {
	v.err = cmp.Or(v.err, err)
	return v.err == nil
}

// decodeValue fills destination and reports whether every read so far has succeeded.
func (v *View) decodeValue(value []byte, destination record) bool {
	return v.checkRead(decodeRecord(value, destination))
}

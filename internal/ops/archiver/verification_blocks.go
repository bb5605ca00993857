package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/ledger"
)

// verifyBlocks reads the segments as a restore does, and then compares the index with them.
func (v *verifier) verifyBlocks(ctx context.Context) error {
	// entries describes the spans of one page.
	var entries []archive.Entry
	var last, previous *archive.Entry
	for height := uint64(0); len(v.Problems) < listedProblemsMax; height = last.LastHeight + 1 {
		span, found, err := v.loadRepairedSpan(ctx, height)
		if err != nil {
			return err
		}
		if span.IsUnbounded { // It is recorded. A repair of the index could cut off the blocks after it.
			return nil
		}
		if !found {
			break
		}
		if height > 0 && height%archive.PageHeights == 0 {
			v.verifyPage(ctx, entries, len(entries))
			entries = nil
		}
		entry := v.describeSpan(ctx, span, last)
		entries, previous, last = append(entries, entry), last, &entry
		v.SegmentCount, v.LastHeight = v.SegmentCount+1, entry.LastHeight
	}
	if last == nil {
		v.recordProblem(fmt.Errorf("archive %s has no blocks", v.Store), nil)
		return nil
	}
	// An archiver may be between its writes for the last segment. The ledger needs the index only for a pruned block.
	requiredCount, required := len(entries), last
	if !v.repairs && last.Height >= v.firstStoredHeight {
		requiredCount, required = requiredCount-1, previous
	}
	v.verifyPage(ctx, entries, requiredCount)
	v.verifyLatest(ctx, v.blocks, required, last)
	if last.LastHeight+1 < v.firstStoredHeight {
		v.recordProblem(fmt.Errorf("archive %s lacks blocks %d to %d, which the ledger has pruned; kaldera archive run copies them if another archive has them",
			v.Store, last.LastHeight+1, v.firstStoredHeight-1), nil)
	}
	return nil
}

// loadRepairedSpan is loadSpan, which records a problem and tries its repair.
func (v *verifier) loadRepairedSpan(ctx context.Context, firstHeight uint64) (_ archive.Span, found bool, _ error) {
	span, found, err := v.loadSpan(ctx, firstHeight)
	if err != nil {
		return span, false, err
	}
	v.recordProblem(span.Err, func() error {
		if err := v.repairSegment(ctx, span); err != nil {
			return err
		}
		repaired, _, err := v.loadSpan(ctx, firstHeight)
		if repaired.Segment != nil {
			span = repaired
		}
		return errors.Join(err, repaired.Err)
	})
	return span, found, ctx.Err()
}

// loadSpan is archive.LoadSpan for blocks that have the ledger's headers. It returns an error only if the ledger fails.
func (v *verifier) loadSpan(ctx context.Context, firstHeight uint64) (_ archive.Span, found bool, ledgerErr error) {
	span, found := archive.LoadSpan(ctx, v.Store, v.details.ChainID, firstHeight, func(segment *archive.Segment) error {
		signedHeaders, err := v.Ledger.ListHeaders(ctx, firstHeight, len(segment.Blocks))
		if errors.Is(err, ledger.ErrNotFound) {
			return segment.NewFileError(fmt.Errorf("the ledger lacks its block %d", segment.GetLastHeight()))
		}
		ledgerErr = err
		for index, signed := range signedHeaders {
			if _, err := segment.VerifyBlock(firstHeight+uint64(index), signed); err != nil {
				return err
			}
		}
		return nil
	})
	return span, found, errors.Join(ledgerErr, ctx.Err())
}

// describeSpan returns the entry that the index should have for span. previous is nil for the first one.
func (v *verifier) describeSpan(ctx context.Context, span archive.Span, previous *archive.Entry) archive.Entry {
	if span.Segment != nil {
		return archive.DescribeSegment(span.Segment.Blocks, previous)
	}
	listed, _ := v.blocks.LoadPage(ctx, span.FirstHeight/archive.PageHeights) // verifyPage reports the error.
	if index := slices.IndexFunc(listed, func(entry archive.Entry) bool { return entry.Height == span.FirstHeight }); index >= 0 {
		return listed[index]
	}
	entry := archive.Entry{Height: span.FirstHeight, LastHeight: span.LastHeight}
	if previous != nil {
		entry.TimestampMs, entry.ChainBytes = previous.TimestampMs, previous.ChainBytes
	}
	return entry
}

// verifyPage checks that a page agrees with entries, and lists at least requiredCount of them. A running archiver may have added more.
func (v *verifier) verifyPage(ctx context.Context, entries []archive.Entry, requiredCount int) {
	page := entries[0].Height / archive.PageHeights
	listed, problem := v.blocks.LoadPage(ctx, page)
	commonCount := min(len(listed), len(entries))
	if problem == nil && (commonCount < requiredCount || !slices.EqualFunc(entries[:commonCount], listed[:commonCount], isSameFile)) {
		problem = archive.NewFileError(v.Store, v.blocks.GetPageName(page), errors.New("it does not list the segments"))
	}
	v.recordProblem(problem, func() error { return v.blocks.SavePage(ctx, page, entries) })
}

// repairSegment writes the first segment of span from the ledger's blocks, which may come from another archive.
func (v *verifier) repairSegment(ctx context.Context, span archive.Span) error {
	lastHeight := span.LastHeight
	if span.IsUnbounded {
		lastHeight = max(span.FirstHeight, min(lastHeight, v.FinalHeight))
	}
	if _, err := v.Ledger.ListHeaders(ctx, lastHeight, 1); err != nil { // The stream would wait for a block that is not final.
		return err
	}
	var blocks [][]byte
	var blockBytes int
	errComplete := errors.New("the segment is complete")
	err := v.followFinalBlocks(ctx, span.FirstHeight, func(encoded []byte) error {
		blocks, blockBytes = append(blocks, encoded), blockBytes+len(encoded)
		if span.FirstHeight+uint64(len(blocks)) > lastHeight || archive.IsSegmentFull(len(blocks), blockBytes) {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		return err
	}
	return v.blocks.SaveFile(ctx, span.FirstHeight, archive.EncodeSegment(blocks))
}

package archiver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
)

// listedProblemsMax bounds a Verification. The search ends there.
const listedProblemsMax = 1000

// Verification is the result of Verify.
type Verification struct {
	LastHeight    uint64 `json:"last_height"`
	SegmentCount  int    `json:"segment_count"`
	SnapshotCount int    `json:"snapshot_count"`
	// Problems names each file that is still missing or invalid, and Repaired each that was written again.
	Problems []string `json:"problems"`
	Repaired []string `json:"repaired"`
}

// verifier is one run of Verify.
type verifier struct {
	*Archiver
	Verification
	repairs bool
	blocks  archive.Series
}

// Verify checks every segment and every snapshot's certificate against the ledger's headers. With repairs, it writes
// invalid segments and pages of their index again from the ledger's blocks. No archiver may run meanwhile.
func (a *Archiver) Verify(ctx context.Context, repairs bool) (Verification, error) {
	v := &verifier{Archiver: a, repairs: repairs, blocks: archive.OpenBlocks(a.Store), Verification: Verification{Problems: []string{}, Repaired: []string{}}}
	latest, err := v.blocks.LoadLatest(ctx)
	if err != nil {
		return v.Verification, fmt.Errorf("%w; kaldera archive run writes that file again", err)
	}
	v.LastHeight = latest.LastHeight
	if err := v.verifyConstantFiles(ctx); err != nil {
		return v.Verification, err
	}
	var chainBytes uint64
	for page := uint64(0); page <= latest.LastHeight/archive.PageHeights && len(v.Problems) < listedProblemsMax; page++ {
		if chainBytes, err = v.verifyPage(ctx, page, chainBytes); err != nil {
			return v.Verification, err
		}
	}
	series := snapshots.OpenSeries(a.Store, a.Genesis)
	entries, err := series.ListEntries(ctx, 0, math.MaxUint64)
	v.recordProblem(err, nil)
	for _, entry := range entries {
		_, err := snapshots.Load(ctx, series, a.Genesis, entry, a.Ledger.GetHeads)
		v.SnapshotCount++
		v.recordProblem(err, nil)
	}
	return v.Verification, ctx.Err()
}

// recordProblem lists problem unless it is nil. repair may be nil.
func (v *verifier) recordProblem(problem error, repair func() error) {
	if problem == nil || len(v.Problems) >= listedProblemsMax {
		return
	}
	if v.repairs && repair != nil {
		err := repair()
		if err == nil {
			v.Repaired = append(v.Repaired, problem.Error())
			return
		}
		problem = fmt.Errorf("%w; the repair failed: %w", problem, err)
	}
	v.Problems = append(v.Problems, problem.Error())
}

// verifyConstantFiles returns an error only if the ledger fails, or if the archive is another ledger's, which a repair would overwrite.
func (v *verifier) verifyConstantFiles(ctx context.Context) error {
	signed, err := v.Ledger.ListHeaders(ctx, 0, 1)
	if err != nil {
		return err
	}
	first, err := ledger.VerifyHeader(signed[0], v.details.ChainID, v.details.ProducerKey)
	if err != nil {
		return err
	}
	description, descriptionErr := archive.LoadDescription(ctx, v.Store)
	if descriptionErr == nil {
		_, descriptionErr = description.LoadAttachment(ctx, v.Store)
	}
	encoded, stateErr := archive.LoadFile(ctx, v.Store, archive.GenesisStateName, archive.FileBytesMax)
	if stateErr == nil {
		_, stateErr = ledgersim.DecodeGenesisState(encoded, v.details.ChainID, v.details.ProducerKey, first)
	}
	if stateErr != nil {
		stateErr = archive.NewFileError(v.Store, archive.GenesisStateName, stateErr)
		if _, _, problem := v.verifySegment(ctx, 0); problem != nil {
			return fmt.Errorf("the archive is of another ledger, or both of its proofs of block 0 are damaged: %w", errors.Join(stateErr, problem))
		}
	}
	v.recordProblem(errors.Join(descriptionErr, stateErr), func() error { return v.saveConstantFiles(ctx) })
	return nil
}

// verifyPage follows the segments of a page from one to the next, so it needs the index only where a segment is invalid.
// chainBytes is the size of the earlier blocks, and the result includes the page's.
func (v *verifier) verifyPage(ctx context.Context, page, chainBytes uint64) (uint64, error) {
	listed, pageProblem := v.blocks.LoadPage(ctx, page)
	var actual []archive.Entry
	for height := page * archive.PageHeights; height/archive.PageHeights == page && height <= v.LastHeight; {
		entry, ledgerErr, problem := v.verifySegment(ctx, height)
		if err := errors.Join(ledgerErr, ctx.Err()); err != nil {
			return 0, err
		}
		index := slices.IndexFunc(listed, func(other archive.Entry) bool { return other.Height == height })
		if problem != nil && index < 0 {
			v.recordProblem(errors.Join(problem, pageProblem), nil)
			return chainBytes, nil
		}
		if entry.ChainBytes += chainBytes; problem != nil {
			entry = listed[index]
			v.recordProblem(problem, func() error { return v.repairSegment(ctx, entry) })
		}
		v.SegmentCount++
		actual, chainBytes, height = append(actual, entry), entry.ChainBytes, entry.LastHeight+1
	}
	hasSameHeights := func(a, b archive.Entry) bool { return a.Height == b.Height && a.LastHeight == b.LastHeight }
	// A running archiver may have added entries.
	if pageProblem == nil && !slices.EqualFunc(actual, listed[:min(len(listed), len(actual))], hasSameHeights) {
		pageProblem = archive.NewFileError(v.Store, v.blocks.GetPageName(page), errors.New("it does not list the segments"))
	}
	v.recordProblem(pageProblem, func() error { return v.blocks.SavePage(ctx, page, actual) })
	return chainBytes, nil
}

// verifySegment returns the entry of the segment at firstHeight, with only its own blocks in ChainBytes.
func (v *verifier) verifySegment(ctx context.Context, firstHeight uint64) (_ archive.Entry, ledgerErr, problem error) {
	segment, err := archive.LoadSegment(ctx, v.Store, v.details.ChainID, firstHeight)
	if err != nil {
		return archive.Entry{}, nil, err
	}
	entry := archive.Entry{Height: firstHeight, LastHeight: segment.GetLastHeight()}
	signedHeaders, err := v.Ledger.ListHeaders(ctx, firstHeight, len(segment.Blocks))
	if errors.Is(err, ledger.ErrNotFound) {
		return entry, nil, segment.NewFileError(fmt.Errorf("the ledger lacks its block %d", entry.LastHeight))
	}
	for index, signed := range signedHeaders {
		encoded, problem := segment.VerifyBlock(firstHeight+uint64(index), signed)
		if problem != nil {
			return entry, nil, problem
		}
		header, _ := ledger.DecodeHeader(encoded) // VerifyBlock has decoded it.
		entry.TimestampMs, entry.ChainBytes = header.TimestampMs, entry.ChainBytes+uint64(len(encoded))
	}
	return entry, err, nil
}

// repairSegment replaces a segment by the ledger's blocks, which may come from another archive.
func (v *verifier) repairSegment(ctx context.Context, entry archive.Entry) error {
	if _, err := v.Ledger.ListHeaders(ctx, entry.LastHeight, 1); err != nil { // The stream would wait for a block that is not final.
		return err
	}
	var blocks [][]byte
	errComplete := errors.New("the segment is complete")
	err := v.followFinalBlocks(ctx, entry.Height, func(encoded []byte) error {
		if blocks = append(blocks, encoded); entry.Height+uint64(len(blocks)) > entry.LastHeight {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		return err
	}
	if err := v.blocks.SaveFile(ctx, entry.Height, archive.EncodeSegment(blocks)); err != nil {
		return err
	}
	_, ledgerErr, problem := v.verifySegment(ctx, entry.Height)
	return errors.Join(ledgerErr, problem)
}

package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// listedProblemsMax bounds a Verification. The search ends there.
const listedProblemsMax = 1000

// Verification is the result of Verify.
type Verification struct {
	// LastHeight is the archive's last block, and FinalHeight the ledger's last final one.
	LastHeight      uint64 `json:"last_height"`
	FinalHeight     uint64 `json:"final_height"`
	SegmentCount    int    `json:"segment_count"`
	SnapshotCount   int    `json:"snapshot_count"`
	AuditStateCount int    `json:"audit_state_count"`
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
	// firstStoredHeight is the height below which the ledger has pruned blocks.
	firstStoredHeight uint64
}

// Verify checks every file that a restore, a node or an audit would read: the segments and the snapshots' certificates against the
// ledger's headers, and the indexes against the files. With repairs, it writes invalid segments and indexes again, and no archiver may run.
func (a *Archiver) Verify(ctx context.Context, repairs bool) (Verification, error) {
	v := &verifier{Archiver: a, repairs: repairs, blocks: archive.OpenBlocks(a.Store), Verification: Verification{Problems: []string{}, Repaired: []string{}}}
	info, err := a.Ledger.GetInfo(ctx)
	if err != nil {
		return v.Verification, err
	}
	v.FinalHeight = ledger.ComputeFinalHeight(info.Head.Height)
	if v.firstStoredHeight, err = a.Ledger.GetFirstStoredHeight(ctx); err != nil {
		return v.Verification, err
	}
	if err := v.verifyConstantFiles(ctx); err != nil {
		return v.Verification, err
	}
	if err := v.verifyBlocks(ctx); err != nil {
		return v.Verification, err
	}
	snapshotSeries, auditSeries := snapshots.OpenSeries(a.Store, a.Genesis), audit.OpenStates(a.Store, a.Genesis)
	v.SnapshotCount = v.verifyStates(ctx, snapshotSeries, func(entry archive.Entry) error {
		_, err := snapshots.Load(ctx, snapshotSeries, a.Genesis, entry, a.Ledger.GetHeads)
		return err
	})
	v.AuditStateCount = v.verifyStates(ctx, auditSeries, func(entry archive.Entry) error { // Only an audit can check the content.
		_, err := auditSeries.LoadFile(ctx, entry.Height, archive.FileBytesMax)
		return err
	})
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
	descriptionErr := archive.VerifyDescription(ctx, v.Store, v.details)
	encoded, stateErr := archive.LoadFile(ctx, v.Store, archive.GenesisStateName, ledgerapi.TableBytesMax)
	if stateErr == nil {
		_, stateErr = ledgersim.DecodeGenesisState(encoded, v.details.ChainID, v.details.ProducerKey, first)
	}
	if stateErr != nil {
		stateErr = archive.NewFileError(v.Store, archive.GenesisStateName, stateErr)
		if span, _, err := v.loadSpan(ctx, 0); err != nil {
			return err
		} else if span.Segment == nil {
			return fmt.Errorf("the archive is empty or of another ledger, or both of its proofs of block 0 are damaged: %w", errors.Join(stateErr, span.Err))
		}
	}
	v.recordProblem(errors.Join(descriptionErr, stateErr), func() error { return v.saveConstantFiles(ctx) })
	return nil
}

// verifyLatest checks that the series' latest.json names last, or required, which precedes it. Either is nil for an empty series.
func (v *verifier) verifyLatest(ctx context.Context, series archive.Series, required, last *archive.Entry) {
	latest, problem := series.LoadLatest(ctx)
	if errors.Is(problem, fs.ErrNotExist) && required == nil {
		return
	}
	if problem == nil {
		isNamed := func(entry *archive.Entry) bool { return entry != nil && isSameFile(*entry, latest) }
		listed, _ := series.LoadPage(ctx, latest.Height/archive.PageHeights) // A page that fails lists nothing.
		isAdded := (last == nil || latest.Height > last.LastHeight) && slices.Contains(listed, latest)
		if !isNamed(last) && !isNamed(required) && !isAdded {
			problem = archive.NewFileError(v.Store, series.GetLatestName(), errors.New("it does not name the newest file"))
		}
	}
	v.recordProblem(problem, func() error { return series.SaveLatest(ctx, last) })
}

// isSameFile ignores ChainBytes, which is an estimate of work.
func isSameFile(a, b archive.Entry) bool {
	return a.Height == b.Height && a.LastHeight == b.LastHeight && a.TimestampMs == b.TimestampMs
}

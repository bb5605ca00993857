package archiver

import (
	"context"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/protocol"
)

// snapshotRecorder captures the state at a checkpoint height, and saves it once custody has published that checkpoint.
type snapshotRecorder struct {
	writer    *archive.StateWriter
	chain     *replay.Chain
	certifier prover.Certifier
	// certificate is that of the block which the last one made final.
	certificate prover.Certificate
	// captured, unless nil, awaits its certificate.
	captured      *snapshots.File
	capturedEntry archive.Entry
}

func (a *Archiver) openSnapshotRecorder(ctx context.Context, writer *archive.StateWriter) (_ recorder, err error) {
	opened := &snapshotRecorder{writer: writer}
	finder := snapshots.Finder{Stores: []archive.Store{a.Store}, Genesis: a.Genesis, GetHeads: a.Ledger.GetHeads, Logger: a.Logger}
	newest := finder.FindNewest(ctx, snapshots.Query{HeightMax: math.MaxUint64, TimestampMsMax: math.MaxUint64, CertifyingHeightMax: math.MaxUint64})
	if newest == nil {
		opened.chain, err = replay.New(a.Genesis)
		return opened, err
	}
	opened.chain = newest.Chain
	writer.Resume(newest.Entry, len(newest.State))
	return opened, nil
}

func (r *snapshotRecorder) GetHeight() uint64 { return r.chain.Head().Height }

func (r *snapshotRecorder) ApplyBlock(encoded []byte) error {
	block, err := r.chain.Apply(encoded)
	if err != nil {
		return err
	}
	r.certificate = r.certifier.ObserveBlock(block)
	entry, isDue := r.writer.CountBlock(&block.Source.Header, len(encoded))
	if state := r.chain.State(); isDue && r.captured == nil && state.IsCheckpointHeight() && state.Theft() == nil {
		r.captured = &snapshots.File{Checkpoint: block.Checkpoint, Header: block.Source.EncodeHeader(), State: state.EncodeSnapshot()}
		r.capturedEntry = entry
	}
	return nil
}

func (r *snapshotRecorder) SaveDueState(ctx context.Context) (err error) {
	captured := r.captured
	// A later checkpoint without the captured one shows that custody has skipped it.
	if captured == nil || !slices.ContainsFunc(r.certificate.Checkpoints, func(published protocol.Checkpoint) bool {
		return published.Height >= captured.Checkpoint.Height
	}) {
		return nil
	}
	if r.captured = nil; !slices.Contains(r.certificate.Checkpoints, captured.Checkpoint) {
		return nil
	}
	if captured.Certificate, err = r.certificate.Encode(captured.Checkpoint.Height); err != nil {
		return err
	}
	return r.writer.AppendState(ctx, r.capturedEntry, captured.Encode(), len(captured.State))
}

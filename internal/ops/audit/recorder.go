package audit

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

var errOtherHeight = errors.New("it is the state after another block")

// OpenStates returns the archived audit states of the exchange of genesis. Each version of the checks has its own.
func OpenStates(store archive.Store, genesis *protocol.Genesis) archive.Series {
	words := strings.Fields(stateHeader)
	return archive.Series{Store: store, Directory: "audits/" + genesis.ComputeHash().String() + "/" + words[len(words)-1]}
}

// loadArchivedState returns the auditor of entry. Nothing in it is verified.
func loadArchivedState(ctx context.Context, series archive.Series, genesis *protocol.Genesis, entry archive.Entry) (loaded *Auditor, stateBytes int, _ error) {
	encoded, err := series.LoadFile(ctx, entry.Height, archive.FileBytesMax)
	if err != nil {
		return nil, 0, err
	}
	err = panics.Catch(func() (err error) {
		if loaded, err = decodeState(genesis, bytes.NewReader(encoded)); err == nil && (loaded.getHead().Height != entry.Height || loaded.chain.Head().Height != entry.Height) {
			err = errOtherHeight
		}
		return err
	})
	return loaded, len(encoded), series.NewFileError(entry.Height, err)
}

// Recorder audits a chain and saves its states in an archive, from which other audits can start ranges.
type Recorder struct {
	auditor *Auditor
	// source supplies the conditions, as it does to an audit without declarations.
	source *networkAudit
	writer *archive.StateWriter
	entry  archive.Entry
	isDue  bool
}

// OpenRecorder continues from the newest readable state of writer's series, or from the genesis.
func OpenRecorder(ctx context.Context, genesis *protocol.Genesis, base ledgerapi.Client, writer *archive.StateWriter, logger *slog.Logger) (_ *Recorder, err error) {
	r := &Recorder{source: &networkAudit{Network: Network{Genesis: genesis}, ledger: base}, writer: writer}
	if r.source.details, err = base.GetDetails(ctx); err != nil {
		return nil, err
	}
	r.source.finalHeight = ledger.ComputeFinalHeight(r.source.details.Head.Height)
	writer.LoadNewest(ctx, logger, func(archive.Entry) bool { return true }, func(entry archive.Entry) (bool, error) {
		loaded, stateBytes, err := loadArchivedState(ctx, writer.Series, genesis, entry)
		if err == nil {
			r.auditor = loaded
			writer.Resume(entry, stateBytes)
		}
		return err == nil, err
	})
	if r.auditor != nil {
		return r, nil
	}
	if err := r.source.createAuditor(ctx); err != nil {
		return nil, err
	}
	r.auditor = r.source.auditor
	return r, nil
}

// GetHeight returns the height of the last audited block.
func (r *Recorder) GetHeight() uint64 { return r.auditor.getHead().Height }

// ApplyBlock audits the next final block.
func (r *Recorder) ApplyBlock(encoded []byte) error {
	verified, err := r.auditor.chain.Verifier().VerifyBlock(encoded)
	if err != nil {
		return err
	}
	r.entry, r.isDue = r.writer.CountBlock(&verified.Source().Header, len(encoded))
	return r.auditor.applyVerifiedBlock(verified)
}

// SaveDueState must follow each ApplyBlock.
func (r *Recorder) SaveDueState(ctx context.Context) error {
	if r.GetHeight()%retainedBlocks == 0 {
		if err := r.source.fetchConditions(ctx); err != nil {
			return err
		}
		r.auditor.compactHistory(r.source.Conditions)
	}
	if !r.isDue {
		return nil
	}
	var encoded bytes.Buffer
	if err := r.auditor.encodeState(&encoded); err != nil {
		return err
	}
	return r.writer.AppendState(ctx, r.entry, encoded.Bytes(), encoded.Len())
}

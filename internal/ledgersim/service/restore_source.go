package service

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// restoreSource is a mirror, an archive, or both.
type restoreSource struct {
	// mirror and archive may be nil.
	mirror  *datadir.Directory
	archive archive.Store
	// details has at least the chain id and the producer key.
	details ledgerapi.Details
	// first is block 0, verified.
	first *ledgersim.Block
	// archived is the archive's last segment, or zero.
	archived archive.Entry
}

// openSource opens the sources of options. The caller must close the result, also after an error.
func openSource(ctx context.Context, options RestoreOptions) (source *restoreSource, err error) {
	source = &restoreSource{archive: options.Archive}
	if options.Archive != nil {
		if source.archived, err = loadLastSegment(ctx, options.Archive); err != nil {
			return source, err
		}
	}
	switch {
	case options.MirrorDirectory != "":
		return source, source.openMirror(options.MirrorDirectory)
	case options.Archive == nil:
		return source, errors.New("a restore needs --from, --archive or both")
	}
	description, err := archive.LoadDescription(ctx, options.Archive)
	if err != nil {
		return source, err
	}
	source.details.ChainID, source.details.ProducerKey = description.ChainID, description.ProducerKey
	return source, archive.ReadBlocks(ctx, options.Archive, description.ChainID, 0, 0, source.setFirstBlock)
}

// loadLastSegment rebuilds a missing or damaged latest.json from the index, which no archiver can do while the ledger is lost.
func loadLastSegment(ctx context.Context, store archive.Store) (archive.Entry, error) {
	blocks := archive.OpenBlocks(store)
	latest, err := blocks.LoadLatest(ctx)
	if err == nil {
		return latest, nil
	}
	writer, repairErr := blocks.OpenWriter(ctx)
	if repairErr != nil || writer.Latest == nil {
		return latest, errors.Join(err, repairErr)
	}
	return *writer.Latest, nil
}

func (s *restoreSource) openMirror(path string) (err error) {
	if s.mirror, s.details, err = openRestoreSource(path, true); err != nil {
		return err
	}
	if s.mirror.HasEntry(datadir.ContradictionFileName) {
		return fmt.Errorf("the ledger has abandoned blocks of the mirror in %s; use another mirror", path)
	}
	if firstHeight := s.mirror.Chain.GetFirstHeight(); firstHeight > 0 && s.archive == nil {
		return fmt.Errorf("the mirror in %s lacks the blocks below %d; add --archive", path, firstHeight)
	}
	encoded, err := s.mirror.Chain.LoadBlock(0)
	if err != nil {
		return err
	}
	return s.setFirstBlock(encoded)
}

func (s *restoreSource) setFirstBlock(encoded []byte) (err error) {
	s.first, _, err = ledgersim.VerifyBlock(s.details.ChainID, s.details.ProducerKey, encoded)
	return err
}

func (s *restoreSource) Close() error {
	if s.mirror == nil {
		return nil
	}
	return s.mirror.Close()
}

// loadConstantFiles returns the genesis state and the attachment, from the mirror if it has them.
func (s *restoreSource) loadConstantFiles(ctx context.Context) (encodedState, attachment []byte, err error) {
	if s.mirror != nil {
		if encodedState, err = s.mirror.LoadGenesisState(s.details); err == nil && s.details.HasAttachment {
			attachment, err = s.mirror.ReadOptionalFile(datadir.AttachmentFileName)
			if attachment == nil {
				err = errors.Join(err, fmt.Errorf("the mirror's file %s: %w", datadir.AttachmentFileName, fs.ErrNotExist))
			}
		}
		if err == nil {
			return encodedState, attachment, nil
		}
		if s.archive == nil {
			return nil, nil, fmt.Errorf("the mirror lacks the genesis state; pass --backup with a replica's directory of any age: %w", err)
		}
	}
	description, err := archive.LoadDescription(ctx, s.archive)
	if err == nil {
		attachment, err = description.LoadAttachment(ctx, s.archive)
	}
	if err == nil {
		encodedState, err = archive.LoadFile(ctx, s.archive, archive.GenesisStateName, ledgerapi.TableBytesMax)
	}
	if err != nil {
		return nil, nil, err
	}
	_, err = s.decodeGenesisState(encodedState)
	return encodedState, attachment, archive.NewFileError(s.archive, archive.GenesisStateName, err)
}

func (s *restoreSource) decodeGenesisState(encoded []byte) (*ledgersim.Genesis, error) {
	return ledgersim.DecodeGenesisState(encoded, s.details.ChainID, s.details.ProducerKey, s.first.Header)
}

// getArchivedEnd returns the height below which readBlocks takes the blocks from the archive.
func (s *restoreSource) getArchivedEnd() uint64 {
	if s.mirror == nil {
		return s.archived.LastHeight + 1
	}
	return max(1, s.mirror.Chain.GetFirstHeight())
}

// readBlocks calls handle with each block from height 1 to the highest that a source has.
func (s *restoreSource) readBlocks(ctx context.Context, handle func(encoded []byte) error) error {
	nextHeight := s.getArchivedEnd()
	if err := archive.ReadBlocks(ctx, s.archive, s.details.ChainID, 1, nextHeight-1, handle); err != nil || s.mirror == nil {
		return err
	}
	lastHeight, err := s.mirror.Chain.LoadHeadHeight()
	if finalHeight := ledger.ComputeFinalHeight(lastHeight); s.archived.LastHeight >= lastHeight {
		lastHeight = finalHeight // The mirror stopped early, and its last blocks may be orphans.
	}
	for ; err == nil && nextHeight <= lastHeight; nextHeight++ {
		var encoded []byte
		if encoded, err = s.mirror.Chain.LoadBlock(nextHeight); err == nil {
			err = errors.Join(handle(encoded), ctx.Err())
		}
	}
	if err != nil {
		return err
	}
	return archive.ReadBlocks(ctx, s.archive, s.details.ChainID, nextHeight, s.archived.LastHeight, handle)
}

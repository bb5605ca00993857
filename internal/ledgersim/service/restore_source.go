package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// restoreSource is the mirror, the archives and the backup of one restore.
type restoreSource struct {
	options RestoreOptions
	logger  *slog.Logger
	// mirror and backup may be nil.
	mirror, backup *sourceDirectory
	chainID        ledger.ChainID
	firstKey       ledger.PublicKey
	blocks         *blockMerger
	// first is block 0, verified.
	first *ledgersim.Block
}

// sourceDirectory is a locked directory whose chain is read-only.
type sourceDirectory struct {
	*datadir.Directory
	// details is zero after manifestErr. The directory then supplies only what block 0 and the signatures verify.
	details     ledgerapi.Details
	manifestErr error
	end         recordedEnd
}

// isDescribed reports whether d, which may be nil, has an intact manifest.
func (d *sourceDirectory) isDescribed() bool { return d != nil && d.manifestErr == nil }

func (d *sourceDirectory) hasAttachment() bool { return d.details.HasAttachment }

// openSource opens the sources of options. The caller must close the result, also after an error.
func openSource(ctx context.Context, options RestoreOptions) (*restoreSource, error) {
	s := &restoreSource{options: options, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler))}
	if options.MirrorDirectory == "" && len(options.Archives) == 0 {
		return s, errors.New("a restore needs --from, --archive or both")
	}
	if err := s.openDirectories(); err != nil {
		return s, err
	}
	var failures error
	for _, directory := range s.listDirectories() {
		if directory.manifestErr != nil {
			s.reportDamage(directory.manifestErr)
			failures = errors.Join(failures, directory.manifestErr)
		}
	}
	if s.mirror.isDescribed() {
		return s, s.readFirstBlock(ctx, s.mirror.details.ChainID, s.mirror.details.ProducerKey)
	}
	for _, source := range options.Archives {
		description, err := archive.LoadDescription(ctx, source)
		if err == nil {
			if err = s.readFirstBlock(ctx, description.ChainID, description.ProducerKey); err == nil {
				return s, nil
			}
			err = description.NewMismatchError(source, err)
		}
		failures = errors.Join(failures, err)
	}
	if s.backup.isDescribed() && s.readFirstBlock(ctx, s.backup.details.ChainID, s.backup.details.ProducerKey) == nil {
		s.reportDamage(failures)
		return s, nil
	}
	return s, failures
}

func (s *restoreSource) openDirectories() (err error) {
	if s.mirror, err = openSourceDirectory(s.options.MirrorDirectory, true); err != nil {
		return err
	}
	if s.backup, err = openSourceDirectory(s.options.BackupDirectory, false); err != nil || s.mirror == nil {
		return err
	}
	if s.mirror.HasEntry(datadir.ContradictionFileName) {
		return fmt.Errorf("the ledger has abandoned blocks of the mirror in %s; use another mirror", s.mirror.Path)
	}
	if firstHeight := s.mirror.Chain.GetFirstHeight(); firstHeight > 0 && len(s.options.Archives) == 0 && s.backup == nil {
		return fmt.Errorf("the mirror in %s lacks the blocks below %d; add --archive", s.mirror.Path, firstHeight)
	}
	return nil
}

// openSourceDirectory returns nil if path is empty.
func openSourceDirectory(path string, isMirror bool) (*sourceDirectory, error) {
	if path == "" {
		return nil, nil
	}
	manifest, manifestErr := datadir.LoadManifest(path, isMirror)
	if !datadir.IsInitialized(path) {
		manifestErr = fmt.Errorf("cannot restore from %s, which has no %s", path, datadir.ManifestFileName)
		if _, err := os.Stat(filepath.Join(path, datadir.ChainDirectoryName)); err != nil {
			return nil, manifestErr
		}
	} else if manifestErr != nil && !errors.Is(manifestErr, datadir.ErrDamagedManifest) {
		return nil, manifestErr
	}
	if manifestErr != nil {
		manifest = datadir.Manifest{}
	}
	opened, err := datadir.Lock(path)
	if err != nil {
		return nil, err
	}
	if opened.Chain, err = store.OpenReadOnlyChain(vfs.Default, opened.JoinPath(datadir.ChainDirectoryName)); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &sourceDirectory{opened, manifest.Genesis, manifestErr, loadRecordedEnd(opened.JoinPath(datadir.ChainDirectoryName))}, nil
}

// readFirstBlock starts s.blocks as the chain with the given identity.
func (s *restoreSource) readFirstBlock(ctx context.Context, chainID ledger.ChainID, firstKey ledger.PublicKey) (err error) {
	var sources []blockSource
	for _, source := range s.options.Archives {
		sources = append(sources, &archiveSource{Store: source, chainID: chainID})
	}
	if s.mirror != nil {
		sources = append(sources, &chainSource{Chain: s.mirror.Chain, name: "mirror " + s.mirror.Path, end: s.mirror.end})
	}
	if s.backup != nil {
		sources = append(sources, &chainSource{Chain: s.backup.Chain, name: "backup " + s.backup.Path, isBackup: true, end: s.backup.end})
	}
	s.chainID, s.firstKey, s.blocks = chainID, firstKey, newBlockMerger(chainID, firstKey, sources, s.reportDamage)
	s.blocks.prefersLaterEpoch = s.options.AbandonsLostBlocks
	s.first, err = s.blocks.readBlock(ctx)
	for _, source := range sources { // A volume that is not mounted must not pass for an archive that adds nothing.
		if archived, ok := source.(*archiveSource); ok && archived.hasEnded {
			return fmt.Errorf("%s has no blocks; check its location, or omit it", source)
		}
	}
	return err
}

func (s *restoreSource) reportDamage(err error) {
	s.logger.Warn("a source is damaged, and the restore uses another copy", "error", err)
}

// reportUnrecordedEnds names each directory that may have held blocks above the restored head.
func (s *restoreSource) reportUnrecordedEnds() {
	for _, directory := range s.listDirectories() {
		if lastHeight, err := directory.Chain.LoadHeadHeight(); err == nil && !directory.end.isCurrent {
			s.logger.Warn("a source's chain/height is absent or outdated, as an earlier release leaves it, so the restore cannot check that its log is complete",
				"directory", directory.Path, "last_height", lastHeight,
				"restored_height", s.blocks.head.Height, "restored_time", time.UnixMilli(int64(s.blocks.head.TimestampMs)).UTC())
		}
	}
}

// listDirectories returns those of the mirror and the backup that the restore has.
func (s *restoreSource) listDirectories() []*sourceDirectory {
	return slices.DeleteFunc([]*sourceDirectory{s.mirror, s.backup}, func(directory *sourceDirectory) bool { return directory == nil })
}

func (s *restoreSource) Close() (err error) {
	for _, directory := range s.listDirectories() {
		err = errors.Join(err, directory.Close())
	}
	return err
}

// loadConstantFiles returns the genesis state, and sets the attachment and the faucet's key of files.
func (s *restoreSource) loadConstantFiles(ctx context.Context, files *InitOptions) (encodedState []byte, err error) {
	var stateLoaders, attachmentLoaders []func() ([]byte, error)
	for _, source := range s.options.Archives {
		stateLoaders = append(stateLoaders, func() ([]byte, error) {
			encoded, err := archive.LoadFile(ctx, source, archive.GenesisStateName, ledgerapi.TableBytesMax)
			if err == nil {
				_, err = s.decodeGenesisState(encoded)
				err = archive.NewFileError(source, archive.GenesisStateName, err)
			}
			return encoded, err
		})
		attachmentLoaders = append(attachmentLoaders, func() ([]byte, error) {
			description, err := archive.LoadDescription(ctx, source)
			if err != nil {
				return nil, err
			}
			return description.LoadAttachment(ctx, source)
		})
	}
	if backup := s.backup; backup != nil {
		if backup.isDescribed() && backup.details.Head.Hash != s.first.Hash {
			return nil, errors.New("the backup and the blocks belong to different ledgers")
		}
		if backup.details.HasFaucet || (!backup.isDescribed() && backup.HasEntry(datadir.FaucetKeyFileName)) {
			if files.FaucetKey, err = keyfile.Load(backup.JoinPath(datadir.FaucetKeyFileName)); err != nil {
				return nil, err
			}
		}
		if backup.details.HasAttachment {
			attachmentLoaders = append(attachmentLoaders, backup.LoadAttachment)
		}
	}
	if mirror := s.mirror; mirror != nil {
		stateLoaders = append(stateLoaders, func() ([]byte, error) {
			encoded, err := os.ReadFile(mirror.JoinPath(datadir.GenesisStateFileName))
			if err == nil {
				_, err = s.decodeGenesisState(encoded)
			}
			return encoded, err
		})
		if mirror.details.HasAttachment { // It comes last, because it may have no checksum.
			attachmentLoaders = append(attachmentLoaders, func() ([]byte, error) {
				attachment, _, err := mirror.LoadMirroredAttachment()
				return attachment, err
			})
		}
	}
	if directories := s.listDirectories(); slices.ContainsFunc(directories, (*sourceDirectory).isDescribed) &&
		!slices.ContainsFunc(directories, (*sourceDirectory).hasAttachment) {
		attachmentLoaders = append(attachmentLoaders, func() ([]byte, error) { return nil, nil }) // The manifests show that the ledger has none.
	}
	if s.backup.isDescribed() { // It comes last, because it may have to derive the state.
		stateLoaders = append(stateLoaders, func() ([]byte, error) { return s.backup.LoadOrDeriveGenesisState(ctx, s.backup.details) })
	}
	if encodedState, err = s.loadIntactCopy(stateLoaders); err == nil {
		files.Attachment, err = s.loadIntactCopy(attachmentLoaders)
	}
	if err != nil {
		return nil, fmt.Errorf("no source has an intact genesis state and attachment; pass --backup with a replica's directory of any age: %w", err)
	}
	return encodedState, nil
}

// loadIntactCopy returns the result of the first loader that succeeds, or nil if there is no loader.
func (s *restoreSource) loadIntactCopy(loaders []func() ([]byte, error)) (_ []byte, failures error) {
	for _, load := range loaders {
		content, err := load()
		if err == nil {
			if failures != nil {
				s.reportDamage(failures)
			}
			return content, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (s *restoreSource) decodeGenesisState(encoded []byte) (*ledgersim.Genesis, error) {
	return ledgersim.DecodeGenesisState(encoded, s.chainID, s.firstKey, s.first.Header)
}

// readBlock returns the next block from height 1 on, or errChainEnded.
func (s *restoreSource) readBlock(ctx context.Context) (*ledgersim.Block, error) {
	height := s.blocks.head.Height
	if lastHeight := s.options.LastHeight; lastHeight != nil && height == *lastHeight {
		return nil, errChainEnded
	}
	block, err := s.blocks.readBlock(ctx)
	if errors.Is(err, errNoIntactCopy) {
		return nil, fmt.Errorf("%w; add a source that has it, or give up every later block with --last-height %d", err, height)
	}
	return block, err
}

// getPrunableEnd returns the height below which the blocks that were read are in an archive, and not in the mirror.
func (s *restoreSource) getPrunableEnd() uint64 {
	mirroredHeight := uint64(math.MaxUint64)
	if s.mirror != nil {
		mirroredHeight = s.mirror.Chain.GetFirstHeight()
	}
	return min(s.blocks.archivedEnd, mirroredHeight)
}

// loadArchivedTimestampMs returns the newest time that an archive's index names, or 0. It only decides what the restore prunes.
// It writes a missing or damaged latest.json again, which no archiver can do while the ledger is lost.
func (s *restoreSource) loadArchivedTimestampMs(ctx context.Context) (timestampMs uint64) {
	for _, source := range s.options.Archives {
		latest, err := archive.OpenBlocks(source).LoadLatest(ctx)
		if err != nil {
			writer, repairErr := archive.OpenBlocks(source).OpenWriter(ctx)
			if writer != nil && writer.Latest != nil {
				latest = *writer.Latest
			}
			s.logger.Warn("an archive's index is damaged; run kaldera archive verify --repair once the ledger runs", "error", errors.Join(err, repairErr))
		}
		timestampMs = max(timestampMs, latest.TimestampMs)
	}
	return timestampMs
}

package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// restoredChainName holds the chain until it is complete, so that no start finds a part of it.
	restoredChainName = datadir.ChainDirectoryName + ".restoring"
	// restoreMarkerName exists from before the chain is replaced until the manifest is saved, so that a restore can be repeated.
	restoreMarkerName = "restoring"
	// One write of a restore holds about restoreBatchBytes, or restoreBatchBlocks.
	restoreBatchBytes  = 16 << 20
	restoreBatchBlocks = 4096
)

// RestoreOptions names the sources of Restore. No process may use them.
type RestoreOptions struct {
	// One of MirrorDirectory and Archives may be empty.
	MirrorDirectory string
	Archives        []archive.Store
	// Retention is as in pruning.Config.
	Retention time.Duration
	// BackupDirectory, if set, is a replica's directory of any age. It is one more source, and the only one of the faucet's key.
	BackupDirectory string
	// WatermarkDirectory is as in Config.
	WatermarkDirectory string
	// LastHeight, if set, gives up the blocks above it.
	LastHeight *uint64
	// AbandonsLostBlocks gives up a source's final blocks if another source has those of a later epoch at their heights.
	AbandonsLostBlocks bool
	// FileSystem holds the restored databases; by default it is the operating system's.
	FileSystem vfs.FS
	// Logger, which is optional, receives the damage that other sources have made up for.
	Logger *slog.Logger
}

// Restore is rebuildDirectory and Recover, without which a single replica of a ledger without signers could not resume.
func Restore(ctx context.Context, directory string, options RestoreOptions) (ledger.BlockRef, error) {
	base := cmp.Or(options.FileSystem, vfs.Default)
	head, err := diskspace.RunUntilFull(base, func(fileSystem vfs.FS) (ledger.BlockRef, error) {
		return rebuildDirectory(ctx, fileSystem, directory, options)
	})
	partialNames := []string{restoredChainName}
	if err == nil {
		partialNames = []string{datadir.ChainDirectoryName, datadir.RaftDirectoryName, datadir.ManifestFileName}
		_, err = diskspace.RunUntilFull(base, func(fileSystem vfs.FS) (Recovery, error) {
			return recoverOnFileSystem(fileSystem, directory, RecoverOptions{WatermarkDirectory: options.WatermarkDirectory, Waivers: consensus.Waivers{Launch: true}})
		})
	}
	if diskspace.IsSpaceError(err) {
		err = fmt.Errorf("restore to %s: %w", directory, err)
		for _, name := range partialNames {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
		}
	}
	return head, err
}

// rebuildDirectory makes directory, which holds only the producer key, a replica with every block of its sources, and returns its head.
// It verifies and executes each block. The replica is unconfirmed, so the ledger resumes only as after a power loss.
func rebuildDirectory(ctx context.Context, fileSystem vfs.FS, directory string, options RestoreOptions) (_ ledger.BlockRef, err error) {
	producerKey, err := keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))
	if err != nil {
		return ledger.BlockRef{}, fmt.Errorf("the directory needs a copy of the ledger's %s: %w", datadir.ProducerKeyFileName, err)
	}
	source, err := openSource(ctx, options)
	defer func() { err = errors.Join(err, source.Close()) }()
	if err != nil {
		return ledger.BlockRef{}, err
	}
	files := InitOptions{ProducerKey: producerKey}
	encodedState, err := source.loadConstantFiles(ctx, &files)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	genesis, err := source.decodeGenesisState(encodedState)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	target, err := datadir.OpenWithFileSystem(fileSystem, directory)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	if err := target.CheckUnused(); err != nil && (datadir.IsInitialized(directory) || !target.HasEntry(restoreMarkerName)) {
		return ledger.BlockRef{}, err
	}
	if err := target.SaveFile(restoreMarkerName, nil); err != nil {
		return ledger.BlockRef{}, err
	}
	head, err := replaceChain(target, func(chain *store.Chain) (ledger.BlockRef, error) {
		return replayChain(ctx, source, chain, genesis, files, cmp.Or(options.Retention, pruning.DefaultRetention))
	})
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if err := errors.Join(saveOptions(target, files), renewInstanceID(target), target.SaveFile(datadir.GenesisStateFileName, encodedState)); err != nil {
		return ledger.BlockRef{}, err
	}
	if err := target.SaveManifest(describeGenesis(genesis, source.first.Ref(), files), false); err != nil {
		return ledger.BlockRef{}, err
	}
	source.reportUnrecordedEnds()
	return head, os.Remove(target.JoinPath(restoreMarkerName))
}

// replaceChain closes the directory's unused chain, and replaces it by the one that fill writes.
func replaceChain(d *datadir.Directory, fill func(*store.Chain) (ledger.BlockRef, error)) (ledger.BlockRef, error) {
	path, restoredPath := d.JoinPath(datadir.ChainDirectoryName), d.JoinPath(restoredChainName)
	err := errors.Join(d.CloseChain(), os.RemoveAll(restoredPath), os.RemoveAll(d.JoinPath(datadir.RaftDirectoryName)))
	if d.Chain = nil; err != nil {
		return ledger.BlockRef{}, err
	}
	chain, err := store.OpenChain(d.FileSystem, restoredPath, nil)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	head, err := fill(chain)
	if err == nil {
		err = chain.Flush() // Otherwise the next open needs the space, when the restore can no longer be repeated.
	}
	if err := errors.Join(err, chain.Close()); err != nil {
		return ledger.BlockRef{}, errors.Join(err, os.RemoveAll(restoredPath))
	}
	if err := os.RemoveAll(path); err != nil {
		return ledger.BlockRef{}, err
	}
	return head, os.Rename(restoredPath, path) // Saving the manifest syncs the directory.
}

// replayChain executes the blocks of source, and saves them in target with their accounts' records and a snapshot. It prunes the
// archive's blocks that are older than retention as it goes, so the disk need not hold the whole chain.
func replayChain(
	ctx context.Context, source *restoreSource, target *store.Chain, genesis *ledgersim.Genesis, files InitOptions, retention time.Duration,
) (ledger.BlockRef, error) {
	// A replay checks no anchor. The option keeps the ledger from holding every block.
	options := ledgersim.Options{FindFinalHash: func(uint64) (ledger.Hash, bool) { return ledger.Hash{}, false }}
	replayed, err := ledgersim.NewFromBlock(genesis, source.first, files.ProducerKey, options)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	priorityAccounts := describeGenesis(genesis, source.first.Ref(), files).PriorityAccounts
	archivedTimestampMs := source.loadArchivedTimestampMs(ctx)
	batch, batchBytes := []*ledgersim.Block{source.first}, 0
	saveBatch := func() error {
		if err := target.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: batch}}); err != nil {
			return err
		}
		last := batch[len(batch)-1]
		batch, batchBytes = nil, 0
		if last.TimestampMs+uint64(retention.Milliseconds()) > archivedTimestampMs {
			return nil
		}
		return target.Prune(min(ledger.ComputeFinalHeight(last.Height), source.getPrunableEnd()), priorityAccounts)
	}
	for {
		next, err := source.readBlock(ctx)
		if errors.Is(err, errChainEnded) {
			break
		}
		if err == nil && (batchBytes >= restoreBatchBytes || len(batch) == restoreBatchBlocks) {
			err = saveBatch()
		}
		if err != nil {
			return ledger.BlockRef{}, err
		}
		if err := replayed.ReplayBlock(next.Encoded); err != nil {
			return ledger.BlockRef{}, fmt.Errorf("restore block %d: %w", next.Height, err)
		}
		executed, _ := replayed.GetBlock(next.Height) // It is the head.
		batch, batchBytes = append(batch, executed), batchBytes+len(next.Encoded)
	}
	if err := saveBatch(); err != nil {
		return ledger.BlockRef{}, err
	}
	if actual, expected := files.ProducerKey.PublicKey(), replayed.GetProducerKey(); actual != expected {
		return ledger.BlockRef{}, fmt.Errorf("%s holds key %s, but the blocks have key %s at their end, block %d; "+
			"if a handover followed, add a mirror, an archive or a backup that has it", datadir.ProducerKeyFileName, actual, expected, replayed.Head().Height)
	}
	return replayed.Head(), target.SaveSnapshot(replayed.EncodeSnapshot())
}

package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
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
	// One of MirrorDirectory and Archive may be absent.
	MirrorDirectory string
	Archive         archive.Store
	// Retention is as in pruning.Config.
	Retention time.Duration
	// BackupDirectory, if set, is a replica's directory of any age. It supplies the genesis state, the attachment and the faucet's key.
	BackupDirectory string
	// WatermarkDirectory is as in Config.
	WatermarkDirectory string
}

// Restore is rebuildDirectory and Recover, without which a single replica of a ledger without signers could not resume.
func Restore(ctx context.Context, directory string, options RestoreOptions) (ledger.BlockRef, error) {
	head, err := rebuildDirectory(ctx, directory, options)
	if err == nil {
		_, err = Recover(directory, RecoverOptions{WatermarkDirectory: options.WatermarkDirectory})
	}
	return head, err
}

// rebuildDirectory makes directory, which holds only the producer key, a replica with every block of its sources, and returns its head.
// It verifies and executes each block. The replica is unconfirmed, so the ledger resumes only as after a power loss.
func rebuildDirectory(ctx context.Context, directory string, options RestoreOptions) (_ ledger.BlockRef, err error) {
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
	encodedState, err := loadRestoreFiles(ctx, source, options.BackupDirectory, &files)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	genesis, err := source.decodeGenesisState(encodedState)
	if err != nil {
		return ledger.BlockRef{}, fmt.Errorf("the backup and the blocks belong to different ledgers: %w", err)
	}
	target, err := datadir.Open(directory)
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
	return head, os.Remove(target.JoinPath(restoreMarkerName))
}

func openRestoreSource(path string, isMirror bool) (*datadir.Directory, ledgerapi.Details, error) {
	if !datadir.IsInitialized(path) {
		return nil, ledgerapi.Details{}, fmt.Errorf("cannot restore from %s, which has no %s", path, datadir.ManifestFileName)
	}
	manifest, err := datadir.LoadManifest(path, isMirror)
	if err != nil {
		return nil, manifest.Genesis, err
	}
	opened, err := datadir.Open(path)
	return opened, manifest.Genesis, err
}

// loadRestoreFiles returns the genesis state, and sets the attachment and the faucet's key of files.
func loadRestoreFiles(ctx context.Context, source *restoreSource, backupPath string, files *InitOptions) (encodedState []byte, err error) {
	if backupPath == "" {
		encodedState, files.Attachment, err = source.loadConstantFiles(ctx)
		return encodedState, err
	}
	backup, details, err := openRestoreSource(backupPath, false)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, backup.Close()) }()
	if details.HasAttachment {
		files.Attachment, err = backup.LoadAttachment()
	}
	if err == nil && details.HasFaucet {
		files.FaucetKey, err = keyfile.Load(backup.JoinPath(datadir.FaucetKeyFileName))
	}
	if err != nil {
		return nil, err
	}
	return backup.EnsureGenesisState(ctx, details)
}

// replaceChain closes the directory's unused chain, and replaces it by the one that fill writes.
func replaceChain(d *datadir.Directory, fill func(*store.Chain) (ledger.BlockRef, error)) (ledger.BlockRef, error) {
	path, restoredPath := d.JoinPath(datadir.ChainDirectoryName), d.JoinPath(restoredChainName)
	err := errors.Join(d.CloseChain(), os.RemoveAll(restoredPath), os.RemoveAll(d.JoinPath(datadir.RaftDirectoryName)))
	if d.Chain = nil; err != nil {
		return ledger.BlockRef{}, err
	}
	chain, err := store.OpenChain(vfs.Default, restoredPath, nil)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	head, err := fill(chain)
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
	batch, batchBytes := []*ledgersim.Block{source.first}, 0
	saveBatch := func() error {
		if err := target.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: batch}}); err != nil {
			return err
		}
		last := batch[len(batch)-1]
		batch, batchBytes = nil, 0
		if last.TimestampMs+uint64(retention.Milliseconds()) > source.archived.TimestampMs {
			return nil
		}
		return target.Prune(min(ledger.ComputeFinalHeight(last.Height), source.getArchivedEnd()), priorityAccounts)
	}
	var saveErr error
	err = source.readBlocks(ctx, func(encoded []byte) error {
		if batchBytes >= restoreBatchBytes || len(batch) == restoreBatchBlocks {
			if saveErr = saveBatch(); saveErr != nil {
				return saveErr
			}
		}
		height := replayed.Head().Height + 1
		if err := replayed.ReplayBlock(slices.Clone(encoded)); err != nil {
			return fmt.Errorf("restore block %d: %w", height, err)
		}
		block, found := replayed.GetBlock(height)
		if !found {
			return fmt.Errorf("the source's block %d has height %d", height, replayed.Head().Height)
		}
		batch, batchBytes = append(batch, block), batchBytes+len(encoded)
		return nil
	})
	if err = cmp.Or(saveErr, err); err == nil { // The archive is not to blame for the own disk.
		err = saveBatch()
	}
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if actual, expected := files.ProducerKey.PublicKey(), replayed.GetProducerKey(); actual != expected {
		return ledger.BlockRef{}, fmt.Errorf("%s holds key %s, but the blocks have key %s", datadir.ProducerKeyFileName, actual, expected)
	}
	return replayed.Head(), target.SaveSnapshot(replayed.EncodeSnapshot())
}

package service

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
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
	MirrorDirectory string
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

// rebuildDirectory makes directory, which holds only the producer key, a replica with every block of a mirror, and returns its head.
// It verifies and executes each block. The replica is unconfirmed, so the ledger resumes only as after a power loss.
func rebuildDirectory(ctx context.Context, directory string, options RestoreOptions) (_ ledger.BlockRef, err error) {
	producerKey, err := keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))
	if err != nil {
		return ledger.BlockRef{}, fmt.Errorf("the directory needs a copy of the ledger's %s: %w", datadir.ProducerKeyFileName, err)
	}
	source, details, err := openRestoreSource(options.MirrorDirectory, true)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	if actual := producerKey.PublicKey(); actual != details.ProducerKey {
		return ledger.BlockRef{}, fmt.Errorf("%s holds key %s, but the mirror's blocks have key %s", datadir.ProducerKeyFileName, actual, details.ProducerKey)
	}
	if source.HasEntry(datadir.ContradictionFileName) {
		return ledger.BlockRef{}, fmt.Errorf("the ledger has abandoned blocks of the mirror in %s; use another mirror", source.Path)
	}
	files := InitOptions{ProducerKey: producerKey}
	encodedState, err := loadRestoreFiles(ctx, source, details, options.BackupDirectory, &files)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	genesis, err := source.DecodeGenesisState(details, encodedState)
	if err != nil {
		return ledger.BlockRef{}, fmt.Errorf("the backup and the mirror belong to different ledgers: %w", err)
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
		return replayChain(ctx, source.Chain, chain, genesis, producerKey)
	})
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if err := errors.Join(saveOptions(target, files), renewInstanceID(target), target.SaveFile(datadir.GenesisStateFileName, encodedState)); err != nil {
		return ledger.BlockRef{}, err
	}
	if err := target.SaveManifest(describeGenesis(genesis, details.Head, files), false); err != nil {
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
func loadRestoreFiles(
	ctx context.Context, source *datadir.Directory, details ledgerapi.Details, backupPath string, files *InitOptions,
) (encodedState []byte, err error) {
	if backupPath == "" {
		if encodedState, err = source.LoadGenesisState(details); err != nil {
			return nil, fmt.Errorf("the mirror lacks the genesis state; pass --backup with a replica's directory of any age: %w", err)
		}
		if details.HasAttachment {
			files.Attachment, err = os.ReadFile(source.JoinPath(datadir.AttachmentFileName))
		}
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

// replayChain executes the blocks of source, and saves them in target with their accounts' records and a snapshot.
func replayChain(ctx context.Context, source, target *store.Chain, genesis *ledgersim.Genesis, producerKey *ledger.PrivateKey) (ledger.BlockRef, error) {
	headHeight, heightErr := source.LoadHeadHeight()
	encoded, err := source.LoadBlock(0)
	if err := errors.Join(heightErr, err); err != nil {
		return ledger.BlockRef{}, err
	}
	first, _, err := ledgersim.VerifyBlock(genesis.ChainID, genesis.ProducerKey, encoded)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	// A replay checks no anchor. The option keeps the ledger from holding every block.
	options := ledgersim.Options{FindFinalHash: func(uint64) (ledger.Hash, bool) { return ledger.Hash{}, false }}
	replayed, err := ledgersim.NewFromBlock(genesis, first, producerKey, options)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	batch, batchBytes := []*ledgersim.Block{first}, 0
	for height := uint64(1); height <= headHeight; height++ {
		if encoded, err = source.LoadBlock(height); err == nil {
			err = replayed.ReplayBlock(encoded)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return ledger.BlockRef{}, fmt.Errorf("restore block %d: %w", height, err)
		}
		block, found := replayed.GetBlock(height)
		if !found {
			return ledger.BlockRef{}, fmt.Errorf("the mirror's block %d has height %d", height, replayed.Head().Height)
		}
		if batchBytes >= restoreBatchBytes || len(batch) == restoreBatchBlocks {
			if err := target.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: batch}}); err != nil {
				return ledger.BlockRef{}, err
			}
			batch, batchBytes = nil, 0
		}
		batch, batchBytes = append(batch, block), batchBytes+len(encoded)
	}
	if err := target.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: batch}}); err != nil {
		return ledger.BlockRef{}, err
	}
	return replayed.Head(), target.SaveSnapshot(replayed.EncodeSnapshot())
}

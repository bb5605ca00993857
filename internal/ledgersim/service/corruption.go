package service

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/keyfile"
)

// corruptionMarkerPath tells the next start about damage in a part of the chain that a start does not read.
const corruptionMarkerPath = datadir.ChainDirectoryName + "/corrupt"

var errMarkedCorrupt = errors.New("an earlier run found corrupt data, which " + corruptionMarkerPath + " describes")

// newCorruptionHandler begins r.chainLifetime, and returns the function that ends it.
func (r *replica) newCorruptionHandler() func(error) {
	lifetime, cancel := context.WithCancelCause(context.Background())
	r.chainLifetime = lifetime
	return func(err error) {
		cancel(errors.Join(err, r.directory.SaveFile(corruptionMarkerPath, fmt.Appendln(nil, err))))
	}
}

// openOrReplace calls open. If that finds the database or file name corrupt, one of several replicas renames
// it and calls open again, so that the others supply its contents. A single replica has no other copy, and fails.
func (r *replica) openOrReplace(name string, open func() error) error {
	err := open()
	if r.peers.IsSingle() || (!store.IsCorruption(err) && !errors.Is(err, errMarkedCorrupt) && !errors.Is(err, datadir.ErrDamagedManifest)) {
		return err
	}
	if err := r.renameCorrupt(name, err); err != nil {
		return err
	}
	return open()
}

// hasDamagedFiles reports whether the faucet's key or the attachment is missing or malformed.
// An error of access or of the key's mode is no damage: all replicas may have it, and the operator can correct it.
func (r *replica) hasDamagedFiles() bool {
	loaded, err := datadir.LoadManifest(r.directory.Path, false)
	if err == nil && loaded.Genesis.HasFaucet {
		path := r.directory.JoinPath(datadir.FaucetKeyFileName)
		info, statErr := os.Stat(path)
		isPrivate := statErr == nil && info.Mode().Perm()&0o077 == 0
		if _, err := keyfile.Load(path); errors.Is(err, fs.ErrNotExist) || (isPrivate && isContentError(err)) {
			return true
		}
	}
	if err == nil && loaded.Genesis.HasAttachment {
		if _, err := r.directory.LoadAttachment(); errors.Is(err, datadir.ErrDamagedAttachment) {
			return true
		}
	}
	return false
}

func isContentError(err error) bool {
	_, isAccessError := errors.AsType[*fs.PathError](err)
	return err != nil && !isAccessError
}

// renameCorruptFiles renames the unreadable files that a copy of another replica's directory would not overwrite.
func (r *replica) renameCorruptFiles() (err error) {
	if _, cause := keyfile.Load(r.directory.JoinPath(datadir.FaucetKeyFileName)); cause != nil && r.directory.HasEntry(datadir.FaucetKeyFileName) {
		err = r.renameCorrupt(datadir.FaucetKeyFileName, cause)
	}
	return err
}

func (r *replica) renameCorrupt(name string, cause error) error {
	path := r.directory.JoinPath(name)
	renamedPath := fmt.Sprint(path, ".corrupt-", time.Now().UnixMilli())
	r.config.Logger.Error("replacing corrupt data; delete the renamed copy once this replica serves", "renamed_path", renamedPath, "error", cause)
	return errors.Join(os.Rename(path, renamedPath), fileio.SyncDirectory(r.directory.Path))
}

// verifyChain reads every record, because a start reads only the newest, and the operator discards the other copies after a recovery.
func verifyChain(d *datadir.Directory) error {
	err := d.Chain.VerifyRecords()
	if err != nil && d.HasEntry(corruptionMarkerPath) {
		err = fmt.Errorf("%w: %w", errMarkedCorrupt, err)
	}
	if err != nil {
		return fmt.Errorf("the chain is damaged; restore the damaged file, or use a copy of an undamaged directory: %w", err)
	}
	return os.RemoveAll(d.JoinPath(corruptionMarkerPath))
}

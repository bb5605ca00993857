package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// backupRequestAgeMax bounds the time for which an overheard request can be repeated.
const backupRequestAgeMax = time.Minute

// newBackupHandler passes the requests of the producer key's holder to serveCopy, one at a time.
func (r *replica) newBackupHandler(serveCopy http.HandlerFunc) http.HandlerFunc {
	slot := make(chan struct{}, 1)
	return func(writer http.ResponseWriter, request *http.Request) {
		var signature ledger.Signature
		timeMs, timeErr := httpapi.ParseUintParameter("time_ms", request.URL.Query().Get("time_ms"), 0)
		err := cmp.Or(timeErr, ledger.DecodeHex("signature", signature[:], []byte(request.URL.Query().Get("signature"))))
		if err != nil || time.Since(time.UnixMilli(int64(timeMs))).Abs() > backupRequestAgeMax ||
			!r.getProducerPublicKey().Verify(ledgerapi.ComputeBackupDigest(r.genesis.ChainID, timeMs), signature) {
			httpapi.WriteError(writer, httpapi.NewStatusError(http.StatusForbidden, "a backup needs a signature of the producer key from the last %s", backupRequestAgeMax))
			return
		}
		select {
		case slot <- struct{}{}:
			defer func() { <-slot }()
			httpapi.SetBinaryContentType(writer)
			serveCopy(writer, request)
		default:
			httpapi.WriteError(writer, httpapi.NewStatusError(http.StatusConflict, "another backup of this replica is in progress"))
		}
	}
}

// Backup copies the running replica in directory, which serves at client, to the new directory target, and returns the copy's head.
// The copy is consistent, and appears whole or not at all.
func Backup(ctx context.Context, directory, target string, client *ledgerhttp.Client) (head ledger.BlockRef, err error) {
	manifest, err := datadir.LoadManifest(directory, false)
	if err != nil {
		return head, err
	}
	// A retirement renames this file to the other, so this order misses neither key.
	nextKey, nextKeyErr := keyfile.Load(filepath.Join(directory, datadir.NextKeyFileName))
	producerKey, err := keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))
	if err != nil {
		return head, err
	}
	target = filepath.Clean(target)
	if _, err := os.Lstat(target); err == nil {
		return head, fmt.Errorf("%s exists; name a new directory for each backup", target)
	}
	partial, err := os.MkdirTemp(filepath.Dir(target), filepath.Base(target)+".partial-")
	if err != nil {
		return head, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(partial)) }()
	head, err = diskspace.RunUntilFull(vfs.Default, func(fileSystem vfs.FS) (copiedHead ledger.BlockRef, _ error) {
		copied, err := datadir.OpenWithFileSystem(fileSystem, partial)
		if err != nil {
			return copiedHead, err
		}
		var headKey ledger.PublicKey
		err = client.DownloadChain(ctx, manifest.Genesis.ChainID, producerKey, copied.Chain.Import)
		if refusal, found := errors.AsType[*ledgerhttp.StatusError](err); found && refusal.StatusCode == http.StatusForbidden && nextKeyErr == nil {
			// nextKey signs the head from the handover's block on, before the replica retires producerKey.
			err = client.DownloadChain(ctx, manifest.Genesis.ChainID, nextKey, copied.Chain.Import)
		}
		if err == nil {
			err = cmp.Or(copied.Chain.Flush(), copyRegularFiles(directory, partial))
		}
		if err == nil {
			copiedHead, headKey, err = verifyBackup(ctx, copied, manifest.Genesis)
		}
		if err := errors.Join(err, copied.Close()); err != nil {
			return copiedHead, err
		}
		return copiedHead, completeKeys(partial, producerKey, headKey)
	})
	if err != nil {
		return head, fmt.Errorf("back up to %s: %w", target, err)
	}
	if err := os.Rename(partial, target); err != nil {
		return head, err
	}
	return head, fileio.SyncDirectory(filepath.Dir(target))
}

// verifyBackup checks what a start or a restore needs of copied, and returns its head and the key that has signed it.
func verifyBackup(ctx context.Context, copied *datadir.Directory, genesis ledgerapi.Details) (_ ledger.BlockRef, _ ledger.PublicKey, err error) {
	first, err := copied.Chain.LoadHeader(0)
	if err == nil && first.ComputeHash(genesis.ChainID) != genesis.Head.Hash {
		err = errors.New("the server has another block 0 than the directory; check --ledger")
	}
	if err == nil {
		err = cmp.Or(copied.Chain.VerifyPrunedHeaders(ctx, genesis.ChainID), copied.Chain.VerifyHeaders(genesis.ChainID))
	}
	if err == nil && genesis.HasAttachment {
		_, err = copied.LoadAttachment()
	}
	if err != nil {
		return ledger.BlockRef{}, ledger.PublicKey{}, err
	}
	blocks := newBlockMerger(genesis.ChainID, genesis.ProducerKey, []blockSource{&chainSource{Chain: copied.Chain, name: "the copy"}}, nil)
	if firstHeight := copied.Chain.GetFirstHeight(); firstHeight > 0 {
		parent, err := copied.Chain.LoadHeader(firstHeight - 1)
		if err != nil {
			return ledger.BlockRef{}, ledger.PublicKey{}, err
		}
		blocks.head = &ledgersim.Block{Header: parent, Hash: parent.ComputeHash(genesis.ChainID)}
	}
	for err == nil {
		_, err = blocks.readBlock(ctx)
	}
	if !errors.Is(err, errChainEnded) {
		return ledger.BlockRef{}, ledger.PublicKey{}, err
	}
	return blocks.head.Ref(), blocks.head.Handovers.GetKey(genesis.ProducerKey), nil
}

// completeKeys makes the copy in directory hold headKey. A handover during the download can have replaced requestKey, which signed
// the request. The copy then gets both keys, as the replica had them before.
func completeKeys(directory string, requestKey *ledger.PrivateKey, headKey ledger.PublicKey) error {
	path, nextPath := filepath.Join(directory, datadir.ProducerKeyFileName), filepath.Join(directory, datadir.NextKeyFileName)
	copied, err := keyfile.Load(path)
	if err != nil || copied.PublicKey() == headKey {
		return err
	}
	if requestKey.PublicKey() == headKey {
		if err := os.Rename(path, nextPath); err != nil {
			return err
		}
		return keyfile.Save(path, requestKey)
	}
	if next, err := keyfile.Load(nextPath); err != nil || next.PublicKey() != headKey {
		return errors.Join(fmt.Errorf("the copied chain needs key %s, which the directory does not hold; repeat the backup", headKey), err)
	}
	return nil
}

// copyRegularFiles copies the keys and the other files beside the databases. Each of them is only ever replaced as a whole.
func copyRegularFiles(directory, target string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		info, statErr := os.Stat(filepath.Join(directory, entry.Name()))
		if statErr != nil && !errors.Is(statErr, fs.ErrNotExist) {
			return statErr
		}
		if statErr != nil || !info.Mode().IsRegular() {
			continue
		}
		err = errors.Join(err, fileio.SaveStream(filepath.Join(target, entry.Name()), 0o600, func(output io.Writer) error {
			input, err := os.Open(filepath.Join(directory, entry.Name()))
			if err != nil {
				return err
			}
			defer input.Close()
			_, err = io.Copy(output, input)
			return err
		}))
	}
	return err
}

package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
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
	copied, err := datadir.Open(partial)
	if err != nil {
		return head, err
	}
	err = client.DownloadChain(ctx, manifest.Genesis.ChainID, producerKey, copied.Chain.Import)
	if err == nil {
		head, err = verifyBackup(copied, manifest.Genesis)
	}
	if err := errors.Join(err, copied.Close()); err != nil {
		return head, err
	}
	if err := copyRegularFiles(directory, partial); err != nil {
		return head, err
	}
	if err := os.Rename(partial, target); err != nil {
		return head, err
	}
	return head, fileio.SyncDirectory(filepath.Dir(target))
}

func verifyBackup(copied *datadir.Directory, genesis ledgerapi.Details) (head ledger.BlockRef, err error) {
	first, err := copied.Chain.LoadHeader(0)
	if err == nil && first.ComputeHash(genesis.ChainID) != genesis.Head.Hash {
		err = errors.New("the server has another block 0 than the directory; check --ledger")
	}
	if err == nil {
		err = copied.Chain.VerifyHeaders(genesis.ChainID)
	}
	if err == nil {
		head.Height, err = copied.Chain.LoadHeadHeight()
	}
	if err != nil {
		return head, err
	}
	last, err := copied.Chain.LoadHeader(head.Height)
	return ledger.BlockRef{Height: head.Height, Hash: last.ComputeHash(genesis.ChainID)}, err
}

// copyRegularFiles copies the keys and the other files beside the databases. Each of them is only ever replaced as a whole.
func copyRegularFiles(directory, target string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if info, statErr := os.Stat(filepath.Join(directory, entry.Name())); statErr != nil || !info.Mode().IsRegular() {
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

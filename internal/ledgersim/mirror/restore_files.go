package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	restoreFilesDelayInitial = 250 * time.Millisecond
	restoreFilesDelayMax     = time.Minute
)

// maintainRestoreFiles copies what a restore needs besides the blocks, until it has succeeded or ctx ends.
func (m *Mirror) maintainRestoreFiles(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = backoff.ComputeNext(delay, restoreFilesDelayInitial, restoreFilesDelayMax) {
		var failures error
		for _, url := range m.config.UpstreamURLs {
			// A failed query of m.upstream would interrupt its stream.
			upstream, _ := ledgerhttp.NewClient(url) // Open has validated it.
			err := m.copyRestoreFiles(ctx, upstream)
			if err == nil || ctx.Err() != nil {
				return
			}
			failures = errors.Join(failures, err)
		}
		m.config.Logger.Warn("this mirror cannot restore the ledger until an upstream supplies the genesis state", "error", failures)
	}
}

// copyRestoreFiles saves the genesis state last, so that its presence implies the attachment's.
func (m *Mirror) copyRestoreFiles(ctx context.Context, upstream *ledgerhttp.Client) error {
	_, isAttachmentVerified, _ := m.directory.LoadMirroredAttachment() // After an error, the attachment is copied again.
	if _, err := m.directory.LoadGenesisState(m.genesis); err == nil && (isAttachmentVerified || !m.genesis.HasAttachment) {
		return nil
	}
	encoded, err := upstream.GetGenesisState(ctx)
	if err != nil {
		return err
	}
	if _, err := m.directory.DecodeGenesisState(m.genesis, encoded); err != nil {
		return err
	}
	if m.genesis.HasAttachment {
		attachment, err := upstream.GetAttachment(ctx)
		if err != nil {
			return err
		}
		if err := m.directory.SaveFile(datadir.AttachmentFileName, attachment); err != nil {
			return err
		}
		if err := m.directory.SaveManifest(m.genesis, true); err != nil { // It records the attachment's checksum.
			return err
		}
	}
	return m.directory.SaveFile(datadir.GenesisStateFileName, encoded)
}

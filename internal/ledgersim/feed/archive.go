package feed

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// ErrArchiveUnavailable is wrapped by the error for a pruned block that no archive has supplied.
var ErrArchiveUnavailable = errors.New("no archive has supplied it")

// Archives supplies the pruned blocks of a Feed.
type Archives struct {
	Reader archive.BlockReader
	// Lifetime ends the downloads. They outlast a request, so that a client that has timed out finds the segment cached.
	Lifetime context.Context
	// ReportFailure gets each error of Reader.
	ReportFailure func(error)
	FailureCount  atomic.Uint64
}

// ListArchives returns the stores from which f reads its pruned blocks.
func (f *Feed) ListArchives() []archive.Store {
	if f.Archives == nil {
		return nil
	}
	return f.Archives.Reader.Stores
}

// LoadBlockOrArchived is LoadBlock, but reads a pruned block from the archives and verifies it against the stored header.
func (f *Feed) LoadBlockOrArchived(tip Tip, height uint64) ([]byte, error) {
	encoded, err := f.LoadBlock(tip, height)
	if !errors.Is(err, store.ErrPruned) {
		return encoded, err
	}
	if len(f.ListArchives()) == 0 {
		return nil, fmt.Errorf("%w, and %w: this server runs without --archive", err, ErrArchiveUnavailable)
	}
	signedHeader, err := f.Chain.LoadSignedHeader(height)
	if err != nil {
		return nil, fmt.Errorf("%w, so %w", err, ErrArchiveUnavailable)
	}
	if encoded, err = f.Archives.Reader.LoadBlock(f.Archives.Lifetime, height, signedHeader); err == nil {
		return encoded, nil
	}
	f.Archives.FailureCount.Add(1)
	f.Archives.ReportFailure(err)
	// The client learns the file's name. Only the log has the archive's location, which may be private.
	if refused, found := errors.AsType[*archive.FileError](err); found {
		return nil, fmt.Errorf("block %d is pruned, and %w: file %s is unreachable, missing or invalid", height, ErrArchiveUnavailable, refused.Name)
	}
	return nil, fmt.Errorf("block %d is pruned, and %w", height, ErrArchiveUnavailable)
}

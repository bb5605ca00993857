package witness

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	fileName     = "ledger-heads.json"
	pollInterval = time.Second
	showTimeout  = 3 * time.Second
	// idlePollsMin without a higher block exceed the block interval, so a healthy ledger is shown nothing.
	idlePollsMin = 5
)

// File is the headers' file in a node's data directory.
type File struct {
	DataDirectory string
	ChainID       ledger.ChainID
	ProducerKey   ledger.PublicKey
}

// Heads is a verified ledgerapi.SignedHeads.
type Heads struct {
	ledgerapi.SignedHeads
	height uint64
}

// Load returns nil if the file is absent, damaged or from another ledger.
func (f File) Load() *Heads {
	var loaded Heads
	encoded, err := os.ReadFile(filepath.Join(f.DataDirectory, fileName))
	if err != nil || json.Unmarshal(encoded, &loaded) != nil {
		return nil
	}
	headers, err := loaded.Verify(f.ChainID, f.ProducerKey)
	if err != nil {
		return nil
	}
	loaded.height = headers[len(headers)-1].Height
	return &loaded
}

// LoadHead returns the last header of Load, or the zero value.
func (f File) LoadHead() (head ledger.Header) {
	if heads := f.Load(); heads != nil {
		head, _ = ledger.DecodeHeader(heads.Headers[len(heads.Headers)-1]) // Load has verified it.
	}
	return head
}

func (f File) saveHeads(heads *Heads) error {
	encoded, _ := json.Marshal(heads) // No field can fail to encode.
	return fileio.Save(filepath.Join(f.DataDirectory, fileName), encoded, 0o644)
}

// ShowFunc is ledgerhttp.Client.ShowHeads.
type ShowFunc = func(context.Context, ledgerapi.SignedHeads) error

// CombineEndpoints returns a ShowFunc that calls all of endpoints at once, and succeeds if any does. In turn, silent ones could
// outlast the time for which a restarted ledger waits for objections.
func CombineEndpoints(endpoints ...ShowFunc) ShowFunc {
	return func(ctx context.Context, heads ledgerapi.SignedHeads) error {
		errs := make([]error, len(endpoints))
		var calls sync.WaitGroup
		for index, showHeads := range endpoints {
			calls.Go(func() { errs[index] = showHeads(ctx, heads) })
		}
		calls.Wait()
		if index := slices.IndexFunc(errs, IsConflict); index >= 0 {
			return errs[index]
		}
		if slices.Contains(errs, nil) {
			return nil
		}
		return errors.Join(errs...)
	}
}

// IsConflict reports whether err is the answer of a ledger that lacks the shown heads.
func IsConflict(err error) bool {
	refusal, found := errors.AsType[*ledgerhttp.StatusError](err)
	return found && refusal.StatusCode == http.StatusConflict
}

// Witness saves and shows a node's newest headers.
type Witness struct {
	file      File
	showHeads ShowFunc
	logger    *slog.Logger
	// previous is from the node's last run, until the ledger has answered to it.
	previous *Heads
	// applied belongs to ObserveBlock. It is below newest during a replay.
	applied Heads
	newest  atomic.Pointer[Heads]
}

// Open returns a Witness that Run starts.
func Open(file File, showHeads ShowFunc, logger *slog.Logger) *Witness {
	w := &Witness{file: file, showHeads: showHeads, logger: logger, previous: file.Load()}
	w.newest.Store(w.previous)
	return w
}

// ObserveBlock must follow each applied block, on one goroutine. It never waits.
func (w *Witness) ObserveBlock(block *ledger.Block) {
	var ancestors [][]byte
	if count := len(w.applied.Headers); count > 0 {
		parent, _ := ledger.DecodeHeader(w.applied.Headers[count-1]) // EncodeHeader produced it.
		if parent.ComputeHash(w.file.ChainID) == block.Parent {
			ancestors = w.applied.Headers[max(0, count+1-ledgerapi.SignedHeadsMax):]
		}
	}
	w.applied = Heads{ledgerapi.SignedHeads{Headers: append(slices.Clone(ancestors), block.EncodeHeader())}, block.Height}
	if newest := w.newest.Load(); newest == nil || block.Height > newest.height {
		w.newest.Store(new(w.applied))
	}
}

// Run returns when ctx ends, after a last save.
func (w *Witness) Run(ctx context.Context) {
	saved, idlePollCount := w.previous, 0
	for isRunning := true; isRunning; idlePollCount++ {
		// A restored ledger stops waiting for a signer at its first verdict, so that must be on the newest heads.
		if w.previous != nil && (saved == w.previous || w.obtainVerdict(ctx, saved)) && w.obtainVerdict(ctx, w.previous) {
			w.previous = nil
		}
		if saved != nil && idlePollCount > idlePollsMin {
			w.obtainVerdict(ctx, saved)
		}
		isRunning = wait.Sleep(ctx, pollInterval)
		if newest := w.newest.Load(); newest != saved {
			saved, idlePollCount = newest, 0
			if err := w.file.saveHeads(newest); err != nil {
				w.logger.Debug("saving the ledger's signed heads failed", "error", err)
			}
		}
	}
}

// obtainVerdict reports whether the ledger has compared heads with its chain.
func (w *Witness) obtainVerdict(ctx context.Context, heads *Heads) bool {
	ctx, cancel := context.WithTimeout(ctx, showTimeout)
	defer cancel()
	err := w.showHeads(ctx, heads.SignedHeads)
	if IsConflict(err) {
		w.logger.Error("the ledger has lost blocks that this node has applied", "height", heads.height, "error", err)
	}
	return err == nil
}

package fault

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/replica"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const pollInterval = 250 * time.Millisecond

var errLedgerCutOff = errors.New("injected fault: the ledger is unreachable")

// Injector holds the current content of a faults file. It is safe for concurrent use.
type Injector struct {
	path         string
	logger       *slog.Logger
	handleChange func()

	reloadMutex sync.Mutex
	settings    atomic.Pointer[Settings]
}

// NewInjector returns an Injector of the file at path that calls handleChange after each change.
// With an empty path it never reads a file or injects a fault.
func NewInjector(path string, logger *slog.Logger, handleChange func()) *Injector {
	injector := &Injector{path: path, logger: logger, handleChange: handleChange}
	injector.settings.Store(new(Settings))
	return injector
}

// GetSettings returns the settings last read, without I/O.
func (i *Injector) GetSettings() *Settings { return i.settings.Load() }

// Run rereads the file periodically until ctx ends, so that a change takes effect between blocks too.
func (i *Injector) Run(ctx context.Context) {
	for i.path != "" && wait.Sleep(ctx, pollInterval) {
		i.ReloadSettings()
	}
}

// ReloadSettings rereads the file and returns once its settings are in effect.
func (i *Injector) ReloadSettings() *Settings {
	if i.path == "" {
		return i.GetSettings()
	}
	i.reloadMutex.Lock()
	defer i.reloadMutex.Unlock()
	previous := i.GetSettings()
	settings, err := loadSettings(i.path)
	if err == nil && settings.DiskFull != previous.DiskFull {
		err = setDiskFull(settings.DiskFull)
	}
	if err != nil {
		i.logger.Error("applying the faults file failed", "error", err)
	} else if !reflect.DeepEqual(&settings, previous) {
		i.logger.Warn("injected faults changed", "faults", settings)
		i.settings.Store(&settings)
		i.handleChange()
	}
	return i.GetSettings()
}

// CheckLedgerReachable returns an error while LedgerCutOff is set. The node calls it for each block that
// it receives, so a change to the file takes effect before the next block.
func (i *Injector) CheckLedgerReachable() error {
	if i.ReloadSettings().LedgerCutOff {
		return errLedgerCutOff
	}
	return nil
}

// DelayBlock waits for BlockDelayMs, which may change meanwhile, or until ctx ends.
func (i *Injector) DelayBlock(ctx context.Context) {
	for start := time.Now(); ; {
		remaining := time.Duration(i.GetSettings().BlockDelayMs)*time.Millisecond - time.Since(start)
		if remaining <= 0 || !wait.Sleep(ctx, min(remaining, pollInterval)) {
			return
		}
	}
}

// FilterOutput returns what the node does instead of output, which it has just taken from source.
func (i *Injector) FilterOutput(source *replica.Replica, output replica.Output) replica.Output {
	settings := i.GetSettings()
	if settings.WrongSignatures {
		output = faulty.FilterOutput(faulty.WrongSignatures, source, output)
	}
	if settings.WrongHashes {
		output = faulty.FilterOutput(faulty.WrongHashes, source, output)
	}
	if settings.Silent {
		output = faulty.FilterOutput(faulty.Silent, source, output)
	}
	return output
}

// FilterSnapshotChunk flips one bit of a non-empty chunk while BadSnapshots is set.
func (i *Injector) FilterSnapshotChunk(chunk []byte) {
	if i.GetSettings().BadSnapshots {
		chunk[len(chunk)/2] ^= 1
	}
}

// setDiskFull sets the process's file size limit to 0, or back to the hard limit. The kernel then fails
// every write to a regular file with EFBIG, in whichever library it is made.
func setDiskFull(isFull bool) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if limit.Cur = limit.Max; isFull {
		limit.Cur = 0
	}
	return syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)
}

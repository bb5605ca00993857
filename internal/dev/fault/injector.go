package fault

import (
	"context"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const pollInterval = 250 * time.Millisecond

// Injector is a node.Environment that applies the current content of a faults file to the node's
// connections. It is safe for concurrent use.
type Injector struct {
	path    string
	chainID ledger.ChainID
	logger  *slog.Logger

	reloadMutex sync.Mutex
	settings    atomic.Pointer[Settings]
	peers       atomic.Pointer[faultyPeers]
}

// NewInjector returns an Injector of the file at path for a node of the chain chainID.
func NewInjector(path string, chainID ledger.ChainID, logger *slog.Logger) *Injector {
	injector := &Injector{path: path, chainID: chainID, logger: logger}
	injector.settings.Store(new(Settings))
	return injector
}

// reloadSettings rereads the file and returns once its settings are in effect.
func (i *Injector) reloadSettings() *Settings {
	i.reloadMutex.Lock()
	defer i.reloadMutex.Unlock()
	previous := i.settings.Load()
	settings, err := loadSettings(i.path)
	if err == nil && settings.DiskFull != previous.DiskFull {
		err = setDiskFull(settings.DiskFull)
	}
	if err != nil {
		i.logger.Error("applying the faults file failed", "error", err)
	} else if !reflect.DeepEqual(&settings, previous) {
		i.logger.Warn("injected faults changed", "faults", settings)
		i.settings.Store(&settings)
		if peers := i.peers.Load(); peers != nil {
			peers.applyPartition()
		}
	}
	return i.settings.Load()
}

// NewFollower implements node.Environment. The follower hands over each block after the block delay.
func (i *Injector) NewFollower(client *ledgerclient.Client, config ledgerclient.FollowerConfig) *ledgerclient.Follower {
	handleBlock := config.HandleBlock
	config.HandleBlock = func(ctx context.Context, block *replay.VerifiedBlock, headHeight uint64) error {
		i.delayBlock(ctx)
		return handleBlock(ctx, block, headHeight)
	}
	return ledgerclient.NewFollower(client, config)
}

// delayBlock waits for BlockDelayMs, which may change meanwhile, or until ctx ends.
func (i *Injector) delayBlock(ctx context.Context) {
	for start := time.Now(); ; {
		remaining := time.Duration(i.settings.Load().BlockDelayMs)*time.Millisecond - time.Since(start)
		if remaining <= 0 || !wait.Sleep(ctx, min(remaining, pollInterval)) {
			return
		}
	}
}

// setDiskFull sets the process's file size limit to 0, or back to the hard limit. The kernel then fails
// every write to a regular file with EFBIG, in whichever library it is made.
func setDiskFull(isFull bool) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	limit.Cur = limit.Max
	if isFull {
		limit.Cur = 0
	}
	return syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)
}

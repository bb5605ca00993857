package history

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// DefaultBytesMax is the value of Options.BytesMax when it is 0.
	DefaultBytesMax = 32 << 30

	defaultUnsavedBytesMax = 24 << 20
	// backlogBlocksMin is the number of blocks that may wait for the disk however large they are. A fork delivers up to three at once.
	backlogBlocksMin = 4

	defaultCloseTimeout = 3 * time.Second
)

// Options configures a Store.
type Options struct {
	// Directory belongs to the store, which deletes it to rebuild.
	Directory string
	// BytesMax bounds the stored records and their indexes.
	BytesMax uint64
	// OmitsTrading stores no record of ClassTrades or ClassOrders, and reports all their heights as missing. It is off because the
	// API then lacks trades and closed orders. It saves a signer that serves no traders most of the history's processor time and disk
	// space; see journal/history-of-makers.md. A Directory must always be opened with the same value.
	OmitsTrading bool
	Genesis      *protocol.Genesis
	// LoadChain returns a new chain whose head is final and at or below heightMax, for a backfill.
	LoadChain func(ctx context.Context, heightMax uint64) (*replay.Chain, error)
	// FollowBlocks is the method of ledger.Client.
	FollowBlocks func(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
	// IsOtherReplayRunning, unless nil, reports a replay that calls AddReplayedBlock. The store's own backfill waits
	// for its end, so that the node reads each block once and holds only one more copy of the state.
	IsOtherReplayRunning func() bool
	// ReplaySlot runs each backfill. It must be reserved during IsOtherReplayRunning. The default is a slot of the store's own.
	ReplaySlot *background.Slot
	// Gate pauses backfills in favour of settlement. It may be nil.
	Gate   *priority.Gate
	Logger *slog.Logger
	// CloseTimeout bounds the wait of Run for a database whose disk has stalled. The default is 3 seconds.
	CloseTimeout time.Duration

	// openFile opens a log for appending.
	openFile func(path string, flags int, permissions os.FileMode) (*os.File, error)
	// unsavedBytesMax bounds the final blocks that wait for the disk.
	unsavedBytesMax int
}

// Store is the history of one node. Its methods are safe for concurrent use.
type Store struct {
	options Options
	// builder is used only by IndexBlock.
	builder indexBuilder
	// replayed passes the blocks of AddReplayedBlock to the backfill.
	replayed chan *event.Block
	// failures holds an error for which the database must be rebuilt.
	failures chan error

	recent atomic.Pointer[recentBlocks]
	// manifest is closedManifest while no database is open.
	manifest atomic.Pointer[manifest]
	// filesMutex is held for reading during a View, so that a deletion can wait for the views of older manifests.
	filesMutex sync.RWMutex
}

var closedManifest = new(manifest)

// New returns a Store. It performs no I/O until Run.
func New(options Options) *Store {
	options.BytesMax = cmp.Or(options.BytesMax, DefaultBytesMax)
	if options.openFile == nil {
		options.openFile = os.OpenFile
	}
	options.ReplaySlot = cmp.Or(options.ReplaySlot, background.NewSlot(options.IsOtherReplayRunning))
	if options.IsOtherReplayRunning == nil {
		options.IsOtherReplayRunning = func() bool { return false }
	}
	options.unsavedBytesMax = cmp.Or(options.unsavedBytesMax, defaultUnsavedBytesMax)
	store := &Store{
		options:  options,
		replayed: make(chan *event.Block),
		failures: make(chan error, 1),
	}
	start := protocol.Checkpoint{Height: options.Genesis.Start.Height, BlockHash: options.Genesis.Start.Hash}
	store.recent.Store(&recentBlocks{head: Block{Checkpoint: start}, finalHeight: start.Height, replaced: make(chan struct{})})
	store.manifest.Store(closedManifest)
	return store
}

// Run saves and backfills until ctx ends. It recovers from every failure by itself.
func (s *Store) Run(ctx context.Context) {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		s.superviseDatabase(ctx)
	}()
	<-ctx.Done()
	closeTimeout := cmp.Or(s.options.CloseTimeout, defaultCloseTimeout)
	select {
	case <-closed:
	case <-time.After(closeTimeout):
		s.options.Logger.Warn("history database did not close; the next start backfills what it lacks", "timeout", closeTimeout)
	}
}

// IndexBlock makes the block that extract returns readable, without touching the disk. extract must call
// s.ExtractBlock or s.CompleteExtraction. One goroutine calls it, in the order in which the node applies blocks; forks, gaps and repeats are all allowed.
func (s *Store) IndexBlock(extract func() Extraction) {
	// A block that fails is a gap, which the coverage reports and a backfill tries again.
	if !panics.CatchAndLog(s.options.Logger, "index a block", func() { s.addRecentBlock(extract()) }) {
		s.builder = indexBuilder{}
	}
}

// ExtractBlock returns the records that the store keeps.
func (s *Store) ExtractBlock(block *event.Block) Extraction {
	return s.CompleteExtraction(ExtractWithoutTrading(s.options.Genesis, block))
}

// CompleteExtraction is ExtractBlock for a result of ExtractWithoutTrading.
func (s *Store) CompleteExtraction(extraction Extraction) Extraction {
	if s.options.OmitsTrading {
		return extraction
	}
	return extraction.AddTrading()
}

func (s *Store) addRecentBlock(extraction Extraction) {
	previous := s.recent.Load()
	next := previous.addBlock(s.builder.indexBlock(extraction.extractor, extraction.Records))
	next.trimBlocks(s.options.unsavedBytesMax)
	s.recent.Store(next)
	close(previous.replaced)
}

// GetHead returns the last indexed block, and a channel that is closed when another replaces it.
func (s *Store) GetHead() (head Block, replaced <-chan struct{}) {
	recent := s.recent.Load()
	return recent.head, recent.replaced
}

// GetStoredBytes returns the size that Options.BytesMax bounds.
func (s *Store) GetStoredBytes() uint64 { return s.manifest.Load().sumBytes() }

// NewInMemory returns a Store that keeps every block of IndexBlock, and must not run. The caller bounds the blocks.
func NewInMemory(genesis *protocol.Genesis, logger *slog.Logger) *Store {
	return New(Options{Genesis: genesis, Logger: logger, unsavedBytesMax: math.MaxInt})
}

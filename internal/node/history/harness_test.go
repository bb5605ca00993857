package history

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/fileio/fileiotest"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

// harness runs a Store against a network with random traffic and forks.
type harness struct {
	*historytest.Network
	t       *testing.T
	random  *rand.Rand
	options Options
	store   *Store
	stop    func()
	// backfillMutex delays each backfill while a test holds it.
	backfillMutex channelMutex
	backfillCount atomic.Int64
}

// channelMutex lets the virtual clock advance while a goroutine waits for it, which a sync.Mutex does not.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// newHarness may run in a synctest bubble, whose clock the store's timers and the waits of the harness then use.
func newHarness(t *testing.T, seed uint64) *harness {
	h := &harness{Network: historytest.NewNetwork(t), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	h.backfillMutex = make(channelMutex, 1)
	h.options = Options{
		Directory: fileiotest.NewMemoryDirectory(t), Genesis: h.Genesis, FollowBlocks: h.FollowBlocks,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		LoadChain: func(context.Context, uint64) (*replay.Chain, error) {
			h.backfillMutex.Lock()
			defer h.backfillMutex.Unlock()
			h.backfillCount.Add(1)
			return replay.New(h.Genesis)
		},
	}
	return h
}

func (s *Store) indexEvents(block *event.Block) {
	s.IndexBlock(func() Extraction { return s.ExtractBlock(block) })
}

// runStore runs store until stop is called or the test ends.
func runStore(t testing.TB, store *Store) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { store.Run(ctx) })
	t.Cleanup(group.Wait)
	return func() { cancel(); group.Wait() }
}

func (h *harness) startStore() {
	h.store = New(h.options)
	h.stop = runStore(h.t, h.store)
}

// publishBlocks extends the chain by count heights and publishes every block.
func (h *harness) publishBlocks(count int) {
	for range count {
		for _, block := range h.ApplyRandomBlocks(h.random) {
			h.store.indexEvents(block)
		}
	}
	waittest.WaitUntil(h.t, "the head is indexed", func() bool {
		head, _ := h.store.GetHead()
		return head.Checkpoint == h.Events[len(h.Events)-1].Checkpoint
	})
}

// skipBlocks extends the chain without publishing, as a snapshot load or an overflow does.
func (h *harness) skipBlocks(count int) {
	for range count {
		h.ApplyRandomBlocks(h.random)
	}
}

func (h *harness) waitUntilSaved() {
	waittest.WaitUntil(h.t, "every final block is saved", func() bool {
		return len(h.store.manifest.Load().saved.findMissing(1, ledger.ComputeFinalHeight(h.Height())+1)) == 0
	})
}

func (h *harness) readView(read func(*View)) {
	h.t.Helper()
	if err := h.store.Read(read); err != nil {
		h.t.Fatal(err)
	}
}

// expectCompleteHistory waits for the backfill and compares every list with the events of the chain.
func (h *harness) expectCompleteHistory() {
	h.t.Helper()
	waittest.WaitUntil(h.t, "history is complete", func() bool { return h.store.GetCoverage().Complete })
	h.readView(func(view *View) { expectEvents(h.t, view, h.Events) })
}

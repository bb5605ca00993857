package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/panics"
)

// chainGuard shares the controller's chain between the signing path, which changes it, and everything that reads it.
type chainGuard struct {
	// mutex is write-locked, inside a step, while the chain changes.
	mutex sync.RWMutex
	chain *replay.Chain
	// interleavedReads is nil unless a block is being applied.
	interleavedReads atomic.Pointer[interleavedReads]
}

// ReadChain implements server.Backend.
func (g *chainGuard) ReadChain(read func(chain *replay.Chain)) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	read(g.chain)
}

func (g *chainGuard) setChain(chain *replay.Chain) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.chain = chain
}

// interleavedReadsDurationMax bounds the time for which reads delay each chunk of a block. A chunk takes about 0.4 ms.
const interleavedReadsDurationMax = 100 * time.Microsecond

// interleavedReadsTotalMax bounds that time for a whole block, because one read can scan all changes of the block so far.
// Further reads wait until the block has been applied.
const interleavedReadsTotalMax = 50 * time.Millisecond

// interleavedReads passes the reads that arrive during one block to the goroutine that applies it. Handing over
// the lock instead would make the block wait for readers that have no core.
type interleavedReads struct {
	requests chan func(exchange.AccountReader)
	// applied is closed when the block has been applied.
	applied chan struct{}
	// totalDuration is the time that serveReads has spent in reads.
	totalDuration time.Duration
}

func (r *interleavedReads) serveReads(parent exchange.AccountReader) {
	for start := time.Now(); time.Since(start) < interleavedReadsDurationMax && r.totalDuration < interleavedReadsTotalMax; {
		select {
		case read := <-r.requests:
			readStart := time.Now()
			read(parent)
			r.totalDuration += time.Since(readStart)
		default:
			return
		}
	}
}

// applyExclusively calls apply under the write lock, and meanwhile answers ReadAccounts from its parent.
func (g *chainGuard) applyExclusively(apply func() (*event.Block, error)) (*event.Block, error) {
	reads := &interleavedReads{requests: make(chan func(exchange.AccountReader)), applied: make(chan struct{})}
	g.interleavedReads.Store(reads)
	defer close(reads.applied)
	defer g.interleavedReads.Store(nil)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.chain.State().InterleaveReads(reads.serveReads)
	return apply()
}

// ReadAccounts implements server.Backend.
func (g *chainGuard) ReadAccounts(read func(exchange.AccountReader)) {
	if reads := g.interleavedReads.Load(); reads != nil {
		served := make(chan error, 1)
		request := func(parent exchange.AccountReader) {
			served <- panics.Catch(func() error {
				read(parent)
				return nil
			})
		}
		select {
		case reads.requests <- request:
			// A panic of read belongs to its caller, not to the goroutine that applies the block.
			if err := <-served; err != nil {
				panic(err)
			}
			return
		case <-reads.applied:
		}
	}
	g.ReadChain(func(chain *replay.Chain) { read(chain.State()) })
}

package node

import (
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
)

// interleavedReadsDurationMax bounds the time for which reads delay each chunk of a block. A chunk takes about 0.4 ms.
const interleavedReadsDurationMax = 100 * time.Microsecond

// interleavedReads passes the reads that arrive during one block to the goroutine that applies it. Handing over
// the lock instead would make the block wait for readers that have no core.
type interleavedReads struct {
	requests chan func(exchange.AccountReader)
	// applied is closed when the block has been applied.
	applied chan struct{}
}

func (r *interleavedReads) serveReads(parent exchange.AccountReader) {
	for start := time.Now(); time.Since(start) < interleavedReadsDurationMax; {
		select {
		case read := <-r.requests:
			read(parent)
		default:
			return
		}
	}
}

// applyExclusively applies a block under chainMutex, and meanwhile answers ReadAccounts from its parent.
func (n *node) applyExclusively(verified *replay.VerifiedBlock) (*event.Block, error) {
	reads := &interleavedReads{requests: make(chan func(exchange.AccountReader)), applied: make(chan struct{})}
	n.interleavedReads.Store(reads)
	defer close(reads.applied)
	defer n.interleavedReads.Store(nil)
	n.chainMutex.Lock()
	defer n.chainMutex.Unlock()
	n.controller.Chain().State().InterleaveReads(reads.serveReads)
	return n.controller.ApplyBlock(verified)
}

// ReadAccounts implements server.Backend.
func (n *node) ReadAccounts(read func(exchange.AccountReader)) {
	if reads := n.interleavedReads.Load(); reads != nil {
		served := make(chan struct{})
		request := func(parent exchange.AccountReader) {
			read(parent)
			close(served)
		}
		select {
		case reads.requests <- request:
			<-served
			return
		case <-reads.applied:
		}
	}
	n.ReadChain(func(chain *replay.Chain) { read(chain.State()) })
}

package ledgerclient

import (
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// shownHead is an endpoint's latest head. A zero hash or parent is unknown.
type shownHead struct {
	ledger.BlockRef
	parent      ledger.Hash
	receiveTime time.Time
}

// mayDescendFrom reports whether the head is block or, as far as its hashes show, a descendant.
func (h shownHead) mayDescendFrom(block ledger.BlockRef) bool {
	switch h.Height {
	case block.Height:
		return h.Hash.IsZero() || h.Hash == block.Hash
	case block.Height + 1:
		return h.parent.IsZero() || h.parent == block.Hash
	default:
		return h.Height > block.Height
	}
}

// shownHeads holds one head for each endpoint. Unlike the ledger's height, it falls after a recovery.
type shownHeads struct {
	mutex sync.RWMutex
	heads []shownHead
	// lastReceiveTime is the newest receiveTime of heads.
	lastReceiveTime time.Time
}

// recordHead keeps a higher head that has arrived since requestTime.
func (s *shownHeads) recordHead(endpointIndex int, head shownHead, requestTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.heads[endpointIndex]; head.Height > known.Height || known.receiveTime.Before(requestTime) {
		head.receiveTime = time.Now()
		s.heads[endpointIndex], s.lastReceiveTime = head, head.receiveTime
	}
}

// IsBlockConfirmed reports whether an endpoint that still answers has reached final, the consumer's final block. That needs
// no query, so it is false from the first answer of a ledger that has abandoned the block. Once such a ledger is two blocks
// higher, its stream halts the consumer.
func (f *Follower) IsBlockConfirmed(final ledger.BlockRef) bool {
	f.shown.mutex.RLock()
	defer f.shown.mutex.RUnlock()
	return slices.ContainsFunc(f.shown.heads, func(head shownHead) bool {
		return head.mayDescendFrom(final) && f.shown.lastReceiveTime.Sub(head.receiveTime) <= silentProbesMax*f.config.ProbeInterval
	})
}

package ledgerclient

import (
	"sync"
	"time"
)

// streamLag measures how much later than the promptest one a streamed block arrives. Unlike a block's age, that does not
// depend on the offset between the ledger's clock and the node's. It is safe for concurrent use.
type streamLag struct {
	mutex    sync.Mutex
	hasBlock bool
	// An offset is a block's arrival time on the monotonic clock, minus its timestamp.
	offsetMsMin, lastOffsetMs int64
}

// recordBlock returns the lag of a block that has arrived at uptime.
func (s *streamLag) recordBlock(timestampMs uint64, uptime time.Duration) (lagMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastOffsetMs = uptime.Milliseconds() - int64(timestampMs)
	if !s.hasBlock || s.lastOffsetMs < s.offsetMsMin {
		s.hasBlock, s.offsetMsMin = true, s.lastOffsetMs
	}
	return s.lastOffsetMs - s.offsetMsMin
}

// confirmLastBlock reports that the last block is the ledger's head. A lag above lagMax then shows that the ledger's clock
// has fallen behind, so later lags are measured from that block.
func (s *streamLag) confirmLastBlock(lagMax time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastOffsetMs-s.offsetMsMin > lagMax.Milliseconds() {
		s.offsetMsMin = s.lastOffsetMs
	}
}

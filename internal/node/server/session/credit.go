package session

import (
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/node/admission"
)

const (
	// grantedOverdraftBytes is the debt up to which orders within a granted credit are taken. All connections of a client are
	// offered the same balance, and a limit can fall while they use it.
	grantedOverdraftBytes = 4 << 20
	// Above heldBytesThreshold of the forwarder's memory, credit also reflects the room that the client has left there.
	// A transaction of cancels takes memoryPerByteMax times its size.
	heldBytesThreshold = 1 << 20
	memoryPerByteMax   = 32
	// waitBytesMin is the least that one more wait is assumed to take, so that credit never exceeds waitsMax.
	waitBytesMin = 128
)

// credit is the flow control of one session. Its counters are bytes of transactions that are not urgent.
type credit struct {
	window admission.Window
	// windowHeight is the last block that window has seen.
	windowHeight   uint64
	submittedBytes uint64
	// limitBytes is the limit that the client knows, which was roomBytes above submittedBytes when it was sent.
	limitBytes, roomBytes uint64
	grantedBytesMax       uint64
	// isAwaited is set while the admission policy has a callback of the session.
	isAwaited atomic.Bool
}

func (c *credit) getRemaining() uint64 { return c.limitBytes - min(c.limitBytes, c.submittedBytes) }

func (c *credit) isRunningLow() bool { return 2*c.getRemaining() < c.roomBytes }

// isWorthSending reports whether a limit of roomBytes above submittedBytes more than doubles the client's credit.
func (c *credit) isWorthSending(roomBytes uint64) bool {
	return roomBytes > 2*c.getRemaining() && (c.isRunningLow() || c.getRemaining() == 0)
}

func (c *credit) grant(roomBytes uint64) {
	c.limitBytes, c.roomBytes = c.submittedBytes+roomBytes, roomBytes
	c.grantedBytesMax = max(c.grantedBytesMax, c.limitBytes)
}

// recordSubmission counts a transaction, and returns the debt up to which the node takes it.
func (s *Session) recordSubmission(sizeBytes int, isUrgent bool) (overdraftBytes float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	overdraftBytes = admission.OverdraftBytes
	if !isUrgent {
		if s.credit.submittedBytes < s.credit.grantedBytesMax {
			overdraftBytes = grantedOverdraftBytes
		}
		s.credit.submittedBytes += uint64(sizeBytes)
	}
	return overdraftBytes
}

// computeRoom returns the bytes of orders that the client may send now.
func (s *Session) computeRoom(view *View, summary *waitSummary) uint64 {
	c, options := &s.credit, &s.hub.options
	if view.AsOf.Height > c.windowHeight {
		c.windowHeight = view.AsOf.Height
		if view.HasLagged {
			c.window.ExtendRecovery(c.windowHeight)
		}
		c.window.RecordBlock(c.windowHeight, summary.pendingBytes+summary.includedBytes, summary.omittedBytes)
	}
	balance := options.Policy.GetCredit(s.client.Key)
	if balance == 0 && !c.isAwaited.Swap(true) {
		options.Policy.AwaitCredit(s.client.Key, func() {
			c.isAwaited.Store(false)
			s.changed.Send()
		})
	}
	roomBytes := min(balance, c.window.GetRoom(summary.pendingBytes), (waitsMax/2-len(s.waits))*waitBytesMin)
	if s.memoryBytes > heldBytesThreshold {
		roomBytes = min(roomBytes, options.Forwarder.GetRoom(s.client.Key)/memoryPerByteMax)
	}
	return uint64(max(0, roomBytes))
}

package session

import (
	"math"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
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
	// A new connection is assumed to send ladders, whose work is workPerByteInitial times their size. Each order keeps workDecay of that history.
	workPerByteInitial = 6
	workDecay          = 0.875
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
	// recentWorkBytes over recentBytes converts the work that the policy and window count into the bytes that the client counts.
	recentWorkBytes, recentBytes float64
	// isAwaited is set while the admission policy has a callback of the session.
	isAwaited atomic.Bool
}

func (c *credit) getRemaining() uint64 { return c.limitBytes - min(c.limitBytes, c.submittedBytes) }

// convertWork returns the size of the connection's orders that have workBytes. It is positive if that is.
func (c *credit) convertWork(workBytes int) int {
	if c.recentBytes == 0 {
		return (workBytes + workPerByteInitial - 1) / workPerByteInitial
	}
	return int(math.Ceil(float64(workBytes) * c.recentBytes / c.recentWorkBytes))
}

func (c *credit) isRunningLow() bool { return 2*c.getRemaining() < c.roomBytes }

// isWorthSending reports whether a limit of roomBytes above submittedBytes more than doubles the client's credit, or revokes a large one.
func (c *credit) isWorthSending(roomBytes uint64) bool {
	return (roomBytes > 2*c.getRemaining() && (c.isRunningLow() || c.getRemaining() == 0)) || (roomBytes == 0 && c.isRevocable())
}

// isRevocable reports whether the client has so much credit that it must learn at once when the policy has none. The credit of
// the idle connections adds up to many seconds of the node's capacity.
func (c *credit) isRevocable() bool { return c.getRemaining() > traderstream.InitialCreditBytes }

func (c *credit) grant(roomBytes uint64) {
	c.limitBytes, c.roomBytes = c.submittedBytes+roomBytes, roomBytes
	c.grantedBytesMax = max(c.grantedBytesMax, c.limitBytes)
}

// recordSubmission counts a transaction, which is nil if it is malformed, and returns the debt up to which the node takes it.
func (s *Session) recordSubmission(sizeBytes int, transaction *forwarder.Transaction) (overdraftBytes float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	overdraftBytes = admission.OverdraftBytes
	if transaction != nil && transaction.IsUrgent {
		return overdraftBytes
	}
	c := &s.credit
	if c.submittedBytes < c.grantedBytesMax {
		overdraftBytes = grantedOverdraftBytes
	}
	if c.submittedBytes += uint64(sizeBytes); transaction != nil {
		c.recentWorkBytes, c.recentBytes = workDecay*c.recentWorkBytes+float64(transaction.WorkBytes), workDecay*c.recentBytes+float64(sizeBytes)
	}
	return overdraftBytes
}

// computeRoom returns the bytes of orders that the client may send now.
func (s *Session) computeRoom(view *View, summary *waitSummary) uint64 {
	c, options := &s.credit, &s.hub.options
	if view.AsOf.Height > c.windowHeight {
		c.windowHeight = view.AsOf.Height
		fill := view.Fill
		if view.HasLagged {
			fill = 1
		}
		c.window.RecordBlock(c.windowHeight, summary.pendingBytes+summary.includedBytes, summary.omittedBytes, fill)
	}
	balance := options.Policy.GetCredit(s.client.Key)
	if balance == 0 && !c.isAwaited.Swap(true) {
		options.Policy.AwaitCredit(s.client.Key, func() {
			c.isAwaited.Store(false)
			s.scheduleWake()
		})
	}
	roomBytes := min(c.convertWork(min(balance, c.window.GetRoom(summary.pendingBytes))), (waitsMax/2-len(s.waits))*waitBytesMin)
	if s.memoryBytes > heldBytesThreshold {
		roomBytes = min(roomBytes, options.Forwarder.GetRoom(s.client.Key)/memoryPerByteMax)
	}
	return uint64(max(0, roomBytes))
}

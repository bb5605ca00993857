package egress

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

// Class is the precedence of a response. A lower value goes first.
type Class int

// The classes. Raft's small messages never wait.
const (
	// ClassRaft is for the large entries that a commit waits for. Only the pacer delays it.
	ClassRaft Class = iota
	// ClassSigner is for the signers' current blocks, and answers to signers.
	ClassSigner
	// ClassListed is for submissions, and for the clients that the operator has listed.
	ClassListed
	// ClassPublic is for everything else.
	ClassPublic
	// ClassHistory is ClassPublic for a download of old blocks, of which historySlotCount proceed at once.
	ClassHistory
)

const (
	// A transfer suspends the lower classes for at most suspensionTimeout, so a stalled client cannot idle the link.
	suspensionTimeout = time.Second
	// A bottleneck that divides its rate between connections, such as a proxy, is invisible to the window.
	// There, few connections mean a small share.
	historySlotCount    = 4
	historySlotDuration = time.Second
	// trackedClientsMax is the number of a server's connections.
	trackedClientsMax = 16_384
	// Small writes bypass the queues at a rate of 2% of 100 Mbit/s, so that a query does not wait for a block.
	bypassBytesPerSecond = 256 << 10
	bypassBytesMax       = 16 << 10
)

// Scheduler admits the writes of all responses of one server. It is safe for concurrent use.
type Scheduler struct {
	bypass *rate.Limiter
	quotas *signerQuotas
	// limitsPublicDownloads is constant. pacedQueue is nil before StartPacedQueue.
	limitsPublicDownloads bool
	pacedQueue            *pacedQueue

	mutex sync.Mutex
	// window is nil if no other replica acknowledges what this server sends.
	window *sendWindow
	// pacer is nil before StartPacing. pacingTimer wakes the waiter that it delays.
	pacer       *pacer
	pacingTimer *time.Timer
	// queues holds a *waiter for each blocked Writer, so the server's limit on connections bounds them. The
	// waiters of ClassHistory need a slot, and the others space in the window.
	queues [ClassHistory + 1]list.List
	// suspensionCounts holds, for each class, the number of its transfers that suspend the lower classes.
	suspensionCounts [ClassHistory]int
	usedSlotCount    int
	// nextTurns holds the turn of each client's next waiter for a slot, and currentTurn the highest of a grant.
	// A turn is a virtual time, which a client advances by the time for which it holds slots.
	nextTurns   *simplelru.LRU[string, time.Duration]
	currentTurn time.Duration
	sharedQuota sharedQuota
}

type waiter struct {
	byteCount int
	// turn orders the queue of ClassHistory.
	turn      time.Duration
	clientKey string
	granted   chan struct{}
	// releaseSlot is set with a grant of ClassHistory. The slot expires even if its Writer is blocked in a keepalive.
	releaseSlot func()
}

// NewScheduler returns a Scheduler. With hasPings, writes proceed only while RecordPing reports pongs.
func NewScheduler(hasPings bool) *Scheduler {
	scheduler := &Scheduler{bypass: rate.NewLimiter(bypassBytesPerSecond, bypassBytesPerSecond), quotas: newSignerQuotas()}
	scheduler.nextTurns, _ = simplelru.NewLRU[string, time.Duration](trackedClientsMax, nil) // It fails only for a size below 1.
	if hasPings {
		scheduler.window = newSendWindow(time.Now())
	}
	return scheduler
}

// NewReplicaScheduler is NewScheduler for a replica. One without pings cannot measure its link's queue, which hundreds of
// connections fill for seconds. So the large writes to its unlisted clients need the slots of ClassHistory.
func NewReplicaScheduler(hasPings bool) *Scheduler {
	scheduler := NewScheduler(hasPings)
	scheduler.limitsPublicDownloads = !hasPings
	return scheduler
}

// StartPacing limits the rate of a Scheduler with pings. The rate rises from bytesPerSecondMin until the pings meet
// a queue. On a link that is slower than that, only the window applies.
func (s *Scheduler) StartPacing(bytesPerSecondMin float64) {
	s.updateState(func() {
		s.pacer = &pacer{bytesPerSecond: bytesPerSecondMin, bytesPerSecondMin: bytesPerSecondMin}
		s.pacingTimer = time.AfterFunc(0, func() { s.updateState(func() {}) })
	})
}

// RecordRaftBytes makes the classes wait for the time that a message to another replica takes on the link.
func (s *Scheduler) RecordRaftBytes(byteCount int) {
	s.updateState(func() {
		if s.pacer != nil {
			s.pacer.recordWrite(time.Now(), byteCount)
		}
	})
}

// RecordPing must be called every PingInterval, just before a ping to another replica is written. The caller then
// reports the pong with its round trip, and with the round trip to the same replica when all queues are empty.
func (s *Scheduler) RecordPing() (recordPong func(roundTrip, roundTripMin time.Duration)) {
	var ping pingRecord
	var isPaced bool
	s.updateState(func() { ping, isPaced = s.window.recordPing(time.Now()), s.pacer != nil && s.pacer.isLimiting() })
	return func(roundTrip, roundTripMin time.Duration) {
		s.updateState(func() {
			// Otherwise a nearer replica has answered a later ping.
			if isPaced && ping.written.time.After(s.window.acknowledged.time) {
				s.pacer.recordPong(roundTrip - roundTripMin)
			}
			s.window.recordPong(ping, roundTrip, roundTripMin)
		})
	}
}

// IsIdle reports whether no write waits for the window or has just waited for the pacer.
func (s *Scheduler) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range ClassHistory {
		if s.queues[class].Len() > 0 {
			return false
		}
	}
	return s.pacer == nil || !s.pacer.isLimiting()
}

// SuspendBelow stops the writes of the classes below class, until resume is called or suspensionTimeout passes.
// It does nothing for ClassSigner while the sharedQuota is used up.
func (s *Scheduler) SuspendBelow(class Class) (resume func()) {
	if class >= ClassPublic {
		return func() {}
	}
	var isAllowed bool
	s.updateState(func() {
		if isAllowed = class != ClassSigner || s.sharedQuota.debt < quotaBurst; isAllowed {
			s.suspensionCounts[class]++
		}
	})
	if !isAllowed {
		return func() {}
	}
	return s.scheduleUpdate(suspensionTimeout, func() { s.suspensionCounts[class]-- })
}

// scheduleUpdate calls updateState with update once: after delay, or when updateNow is called before that.
func (s *Scheduler) scheduleUpdate(delay time.Duration, update func()) (updateNow func()) {
	timer := time.AfterFunc(delay, func() { s.updateState(update) })
	return func() {
		if timer.Stop() {
			s.updateState(update)
		}
	}
}

// updateState calls update with the mutex held, and then wakes every waiter that may proceed.
func (s *Scheduler) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sharedQuota.advanceTime(s.suspensionCounts[ClassSigner] > 0)
	update()
	for queue := &s.queues[ClassHistory]; queue.Len() > 0 && s.usedSlotCount < historySlotCount; s.usedSlotCount++ {
		first := queue.Front().Value.(*waiter)
		s.currentTurn = max(s.currentTurn, first.turn)
		expiryTime := time.Now().Add(historySlotDuration)
		first.releaseSlot = s.scheduleUpdate(historySlotDuration, func() {
			s.usedSlotCount--
			if nextTurn, found := s.nextTurns.Peek(first.clientKey); found {
				s.nextTurns.Add(first.clientKey, nextTurn-max(0, time.Until(expiryTime)))
			}
		})
		grantFirst(queue)
	}
	for class := range ClassHistory {
		queue := &s.queues[class]
		for queue.Len() > 0 && s.tryReserveBytes(queue.Front().Value.(*waiter).byteCount, class) {
			grantFirst(queue)
		}
		if queue.Len() > 0 || s.suspensionCounts[class] > 0 {
			return
		}
	}
}

func (s *Scheduler) tryReserveBytes(byteCount int, class Class) bool {
	if s.pacer == nil {
		return s.window == nil || class == ClassRaft || s.window.tryReserveBytes(byteCount, class)
	}
	now := time.Now()
	if delay := s.pacer.computeDelay(now); delay > 0 {
		s.pacingTimer.Reset(delay)
		return false
	}
	hasSpace := class == ClassRaft || s.window.tryReserveBytes(byteCount, class)
	if hasSpace {
		s.pacer.recordWrite(now, byteCount)
	}
	return hasSpace
}

func grantFirst(queue *list.List) { close(queue.Remove(queue.Front()).(*waiter).granted) }

// enqueueWaiter returns a waiter whose channel closes with the grant. After dequeue, no grant follows.
func (s *Scheduler) enqueueWaiter(class Class, clientKey string, byteCount int) (added *waiter, dequeue func()) {
	added = &waiter{byteCount: byteCount, clientKey: clientKey, granted: make(chan struct{})}
	var element *list.Element
	s.updateState(func() {
		if element = s.queues[class].PushBack(added); class == ClassHistory {
			s.assignTurn(element)
		}
	})
	return added, func() { s.updateState(func() { s.queues[class].Remove(element) }) }
}

// assignTurn moves the last waiter for a slot ahead of the later turns. Each client has one waiter in a turn, however many
// connections it opens. One that has used less than its share keeps up to one slot's time as credit, so it precedes stalled and new ones.
func (s *Scheduler) assignTurn(element *list.Element) {
	if s.queues[ClassHistory].Len() == 1 && s.usedSlotCount == 0 {
		s.currentTurn += historySlotDuration // Clients also gain credit while all slots are idle.
	}
	added := element.Value.(*waiter)
	added.turn = s.currentTurn
	if nextTurn, found := s.nextTurns.Get(added.clientKey); found {
		added.turn = max(nextTurn, s.currentTurn-historySlotDuration)
	}
	s.nextTurns.Add(added.clientKey, added.turn+historySlotDuration)
	for other := s.queues[ClassHistory].Front(); other != element; other = other.Next() {
		if other.Value.(*waiter).turn > added.turn {
			s.queues[ClassHistory].MoveBefore(element, other)
			return
		}
	}
}

// ReserveBytes waits until class may send byteCount bytes, for a caller that cannot send them through a Writer.
func (s *Scheduler) ReserveBytes(ctx context.Context, class Class, byteCount int) error {
	if s.tryBypass(byteCount) {
		return nil
	}
	waiting, dequeue := s.enqueueWaiter(class, "", byteCount)
	select {
	case <-waiting.granted:
		return nil
	case <-ctx.Done():
		dequeue()
		return context.Cause(ctx)
	}
}

func (s *Scheduler) tryBypass(byteCount int) bool {
	return byteCount <= bypassBytesMax && s.bypass.AllowN(time.Now(), byteCount)
}

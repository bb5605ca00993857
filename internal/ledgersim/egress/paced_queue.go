package egress

import (
	"sync"
	"time"
)

// pacedLinkShare of the least link rate can form no lasting queue, because the holders of the slots yield to it.
const pacedLinkShare = 0.5

// pacedQueue lets the downloads that wait for a slot send chunks in turn, at a fixed rate. A stalled reader holds a slot for
// historySlotDuration, but costs this queue only the bytes that its socket accepts.
type pacedQueue struct {
	chunkDuration time.Duration
	// turn is a semaphore of size 1, which the sender of a chunk holds for chunkDuration.
	turn chan struct{}
	// waitingClients holds the key of each client with a Writer in the queue, so that more connections get no more turns.
	waitingClients sync.Map
}

// StartPacedQueue is for a single replica, whose link carries at least linkBytesPerSecond. It must precede the first write.
func (s *Scheduler) StartPacedQueue(linkBytesPerSecond float64) {
	chunkSeconds := chunkBytes / (pacedLinkShare * linkBytesPerSecond)
	s.pacedQueue = &pacedQueue{chunkDuration: time.Duration(chunkSeconds * float64(time.Second)), turn: make(chan struct{}, 1)}
}

// addClient returns the semaphore to acquire, or nil if q is nil or has clientKey already. The caller must call removeClient once.
func (q *pacedQueue) addClient(clientKey string) (turn chan<- struct{}, removeClient func()) {
	if q != nil {
		if _, isWaiting := q.waitingClients.LoadOrStore(clientKey, nil); !isWaiting {
			return q.turn, func() { q.waitingClients.Delete(clientKey) }
		}
	}
	return nil, func() {}
}

// endTurn releases the semaphore after chunkDuration.
func (q *pacedQueue) endTurn() { time.AfterFunc(q.chunkDuration, func() { <-q.turn }) }

package client

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
)

// receiptRequestsMax bounds a Sender's requests to one node for one part of a receipt, each of which takes a connection.
const receiptRequestsMax = 16

// receiptSlotTable separates the parts, because a payment can wait much longer than an outcome. The zero value is ready for concurrent use.
type receiptSlotTable struct {
	// slots holds a *receiptSlots for each receiptSlotKey.
	slots sync.Map
}

type receiptSlotKey struct {
	nodeIndex int
	part      api.ReceiptPart
}

func (t *receiptSlotTable) getSlots(nodeIndex int, part api.ReceiptPart) *receiptSlots {
	slots, _ := t.slots.LoadOrStore(receiptSlotKey{nodeIndex, part}, new(receiptSlots))
	return slots.(*receiptSlots)
}

// receiptSlots admits receiptRequestsMax requests at once.
type receiptSlots struct {
	// answerCount counts the valid receipts that had their part.
	answerCount atomic.Uint64

	mutex     sync.Mutex
	usedCount int
	// waiters is in ascending order of queueTime.
	waiters []*slotWaiter
}

type slotWaiter struct {
	queueTime time.Time
	// granted is closed once the waiter has a slot.
	granted chan struct{}
}

// acquireSlot waits for as long as the node answers the earlier requests. One that withholds them must not keep the later ones from other nodes.
// The earliest queueTime gets the next free slot.
func (s *receiptSlots) acquireSlot(ctx context.Context, queueTime time.Time) error {
	waiter := s.addWaiter(queueTime)
	for {
		startCount := s.answerCount.Load()
		select {
		case <-waiter.granted:
			return nil
		case <-ctx.Done():
			s.removeWaiter(waiter)
			return nodepool.GetContextError(ctx)
		case <-time.After(receiptWaitTime):
		}
		if s.answerCount.Load()-startCount < receiptRequestsMax {
			s.removeWaiter(waiter)
			return fmt.Errorf("%w, or %d earlier ones", errIncompleteReceipt, receiptRequestsMax)
		}
	}
}

func (s *receiptSlots) addWaiter(queueTime time.Time) *slotWaiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := &slotWaiter{queueTime: queueTime, granted: make(chan struct{})}
	index := sort.Search(len(s.waiters), func(index int) bool { return s.waiters[index].queueTime.After(queueTime) })
	s.waiters = slices.Insert(s.waiters, index, added)
	s.grantSlots()
	return added
}

// removeWaiter also releases a slot that removed has just been granted.
func (s *receiptSlots) removeWaiter(removed *slotWaiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.waiters, removed); index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
	} else {
		s.usedCount--
		s.grantSlots()
	}
}

func (s *receiptSlots) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usedCount--
	s.grantSlots()
}

// grantSlots needs the mutex.
func (s *receiptSlots) grantSlots() {
	for ; s.usedCount < receiptRequestsMax && len(s.waiters) > 0; s.waiters = s.waiters[1:] {
		s.usedCount++
		close(s.waiters[0].granted)
	}
}

package client

import (
	"context"
	"fmt"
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
	slots, _ := t.slots.LoadOrStore(receiptSlotKey{nodeIndex, part}, &receiptSlots{used: make(chan struct{}, receiptRequestsMax)})
	return slots.(*receiptSlots)
}

// receiptSlots admits receiptRequestsMax requests at once.
type receiptSlots struct {
	used chan struct{}
	// answerCount counts the valid receipts that had their part.
	answerCount atomic.Uint64
}

// acquireSlot waits for as long as the node answers the earlier requests. One that withholds them must not keep the later ones from other nodes.
func (s *receiptSlots) acquireSlot(ctx context.Context) error {
	for {
		startCount := s.answerCount.Load()
		select {
		case s.used <- struct{}{}:
			return nil
		case <-ctx.Done():
			return nodepool.GetContextError(ctx)
		case <-time.After(receiptWaitTime):
		}
		if s.answerCount.Load()-startCount < receiptRequestsMax {
			return fmt.Errorf("%w, or %d earlier ones", errIncompleteReceipt, receiptRequestsMax)
		}
	}
}

func (s *receiptSlots) releaseSlot() { <-s.used }

package client

import (
	"context"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

const (
	// For rateLimitMemory after a node has limited its rate, a Trader has at most unsentOrdersMax orders that have a
	// sequence number and that no node holds. A cancel waits for those, or for no-ops that cost as much.
	unsentOrdersMax = api.SubmitTransactionsMax
	rateLimitMemory = 30 * time.Second
	// orderGateTimeout leaves an order the rest of queueDelayMax to reach a node.
	orderGateTimeout = queueDelayMax * 2 / 3
)

var errOrderGateTimeout = fmt.Errorf("the nodes' rate limit held the order back for %s", orderGateTimeout)

// orderGate holds orders back before they get a sequence number. The Sender's mutex guards it.
type orderGate struct {
	rateLimitTime time.Time
	usedCount     int
	waiting       []*orderSlot
}

// orderSlot is the permission for one order that no node holds yet.
type orderSlot struct {
	granted            chan struct{}
	isUsed, isReleased bool
}

func (g *orderGate) requestSlot() *orderSlot {
	slot := &orderSlot{granted: make(chan struct{})}
	g.waiting = append(g.waiting, slot)
	g.grantSlots()
	return slot
}

// releaseSlot accepts nil, and a slot that is waiting or already released.
func (g *orderGate) releaseSlot(slot *orderSlot) {
	if slot == nil {
		return
	}
	if slot.isUsed {
		g.usedCount--
	}
	slot.isUsed, slot.isReleased = false, true
	g.grantSlots()
}

func (g *orderGate) grantSlots() {
	// A long queue that is admitted at once would exceed the limit again.
	isLimited := time.Since(g.rateLimitTime) < rateLimitMemory || len(g.waiting) > unsentOrdersMax
	for ; len(g.waiting) > 0 && (g.waiting[0].isReleased || !isLimited || g.usedCount < unsentOrdersMax); g.waiting = g.waiting[1:] {
		if slot := g.waiting[0]; !slot.isReleased {
			slot.isUsed = true
			g.usedCount++
			close(slot.granted)
		}
	}
}

// waitForSlot returns nil once slot is granted.
func (t *nodeTransport) waitForSlot(ctx context.Context, slot *orderSlot) error {
	select {
	case <-slot.granted:
		return nil
	case <-time.After(orderGateTimeout):
		return newOverloadError(errOrderGateTimeout)
	case <-t.lifetime.Done():
		return ErrClosed
	case <-ctx.Done():
		return getContextError(ctx)
	}
}

package stream

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// valueDelayMax is the time for which an account's value may be outdated before its subscribers are told.
const valueDelayMax = 5 * time.Second

// outdateParties outdates the values of each account that b concerns.
func (h *Hub) outdateParties(b *block) {
	if len(h.accountValues) == 0 || b.visitParties == nil {
		return
	}
	b.visitParties(func(owner ledger.Address) {
		for _, c := range h.accountValues[owner] {
			h.outdateAccountValue(c)
		}
	})
}

// prioritizePayments keeps the accounts that b paid from waiting behind the thousands that one eviction can outdate.
func (h *Hub) prioritizePayments(b *block) {
	for index := range b.Paid {
		for _, c := range h.accountValues[b.Paid[index].Owner] {
			h.outdateAccountValue(c)
			h.outdatedValues.MoveToFront(c.outdatedElement)
		}
	}
}

func (h *Hub) outdateAccountValue(c *channel) {
	if c.outdatedElement == nil && len(c.subscribers) > 0 {
		c.outdatedElement = h.outdatedValues.PushBack(c)
		if c.outdatedTime.IsZero() {
			c.outdatedTime = time.Now()
		}
		h.accountValueOutdated.Send()
	}
}

func (h *Hub) removeOutdatedValue(c *channel) {
	if c.outdatedElement != nil {
		h.outdatedValues.Remove(c.outdatedElement)
		c.outdatedElement = nil
	}
}

// PublishAccountValues keeps the value topics of accounts current, until ctx ends. It reads a topic only after a block
// that concerns its account is added, replaced or final, and at its expiry. It reads one at a time and repeats
// a failed read, so a burst delays snapshots, and merges those of one topic, but loses none.
func (h *Hub) PublishAccountValues(ctx context.Context, source ValueSource) {
	for ctx.Err() == nil {
		c, indexed := h.takeOutdatedValue()
		if c == nil {
			h.accountValueOutdated.Receive(ctx)
			continue
		}
		select {
		case <-indexed:
		case <-ctx.Done():
			return
		}
		value, isChanged, err := c.readValue(ctx, source)
		var snapshot []byte
		if err == nil {
			snapshot = c.encodeSnapshot(value)
		}
		h.mutex.Lock()
		if err == nil {
			h.markCurrent(c, snapshot, isChanged)
		}
		c.expiryHeight, c.expiryTimeMs = value.ExpiryHeight, value.ExpiryTimeMs
		c.readBlock, c.followsQueue = ledger.BlockRef{Height: value.AsOf.Height, Hash: value.AsOf.BlockHash}, value.FollowsQueue
		if err != nil || h.hasExpired(c) {
			h.outdateAccountValue(c)
		}
		h.mutex.Unlock()
		if err != nil {
			wait.Sleep(ctx, valueRetryDelay)
		}
	}
}

// markCurrent sends the result of a successful read to the subscribers that lack it, and ends the delay of c.
func (h *Hub) markCurrent(c *channel, snapshot []byte, isChanged bool) {
	if isChanged || c.isDelayed {
		h.broadcastMessage(c, snapshot)
	} else {
		for s := range c.newSubscribers {
			h.queueMessage(s, snapshot)
		}
	}
	c.newSubscribers = nil
	c.isDelayed, c.outdatedTime = false, time.Time{}
	if c.outdatedElement != nil {
		c.outdatedTime = time.Now()
	}
}

// checkAccountValue runs at each block. It queues c again if it is still outdated, and reports a long delay.
func (h *Hub) checkAccountValue(c *channel) {
	if c.outdatedTime.IsZero() && !h.hasExpired(c) {
		return
	}
	h.outdateAccountValue(c)
	h.reportDelay(c, c.outdatedTime)
}

// reportDelay tells the subscribers of c, once, that it has been outdated for too long since outdatedTime.
func (h *Hub) reportDelay(c *channel, outdatedTime time.Time) {
	if !outdatedTime.IsZero() && time.Since(outdatedTime) > valueDelayMax && !c.isDelayed {
		c.isDelayed = true
		h.broadcastMessage(c, h.encodeDelay(c))
	}
}

// SetNodeHeight must follow each block that the node applies. It never blocks.
func (h *Hub) SetNodeHeight(height uint64) { h.nodeHeight.Store(height) }

// checkDelays reports long delays while no block reaches the hub. A block that it lacks may concern any account.
func (h *Hub) checkDelays() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.delayCheckTime) < valueCheckInterval/2 {
		return
	}
	h.delayCheckTime = time.Now()
	if nodeHeight := h.nodeHeight.Load(); h.window.getHead().Height >= min(h.awaitedHeight, nodeHeight) {
		h.awaitedHeight, h.awaitedTime = nodeHeight, time.Now()
	}
	isLagging := time.Since(h.awaitedTime) > valueDelayMax
	for _, channels := range h.accountValues {
		for _, c := range channels {
			if isLagging {
				h.outdateAccountValue(c)
				h.reportDelay(c, h.awaitedTime)
			}
			h.reportDelay(c, c.outdatedTime)
		}
	}
}

func (h *Hub) encodeDelay(c *channel) []byte {
	return encodeMessage(c.newMessage(api.MessageDelayed, h.window.getHead(), h.renderer.FinalHeight))
}

// takeOutdatedValue returns the longest outdated topic or nil, and a channel that closes once a read will see its change.
// A topic whose subscribers have all exceeded their rate of reads waits for the next block.
func (h *Hub) takeOutdatedValue() (_ *channel, indexed <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.outdatedValues.Len() > 0 {
		c := h.outdatedValues.Front().Value.(*channel)
		h.removeOutdatedValue(c)
		for s := range c.subscribers {
			if len(c.newSubscribers) > 0 || s.allowRead() { // A subscription has paid for its first read.
				return c, h.indexed
			}
		}
	}
	return nil, nil
}

// hasExpired reports whether the value of c may differ although no block concerned its account.
func (h *Hub) hasExpired(c *channel) bool {
	// The next_cursor of a value may name the block at which it was read.
	if current, found := h.window.findRef(c.readBlock.Height); found && !c.readBlock.Hash.IsZero() && current != c.readBlock {
		return true
	}
	if c.followsQueue && c.readBlock.Height < min(h.queueChangeHeight, h.window.getHead().Height) {
		return true
	}
	if blocks := h.window.blocks; c.expiryTimeMs != 0 && len(blocks) > 0 && c.expiryTimeMs <= blocks[len(blocks)-1].Block.TimestampMs {
		return true
	}
	return c.expiryHeight != 0 && c.expiryHeight <= h.window.getHead().Height
}

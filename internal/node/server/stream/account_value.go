package stream

import (
	"container/list"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// valueDelayMax is the time for which an account's value may be outdated before its subscribers are told.
const valueDelayMax = 5 * time.Second

// valueQueue holds each *channel that waits for one reader of account values.
type valueQueue struct {
	channels list.List
	outdated wait.Signal
}

func (q *valueQueue) addChannel(c *channel) {
	c.queue, c.outdatedElement = q, q.channels.PushBack(c)
	q.outdated.Send()
}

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
			c.queue.channels.MoveToFront(c.outdatedElement)
		}
	}
}

func (h *Hub) outdateAccountValue(c *channel) {
	if c.outdatedElement == nil && len(c.subscribers) > 0 {
		if !c.isReading {
			c.queue = &h.ordinaryValues
		}
		c.queue.addChannel(c)
		if c.outdatedTime.IsZero() {
			c.outdatedTime = time.Now()
		}
	}
}

func (h *Hub) removeOutdatedValue(c *channel) {
	if c.outdatedElement != nil {
		c.queue.channels.Remove(c.outdatedElement)
		c.outdatedElement = nil
	}
}

// PublishAccountValues keeps the value topics of accounts current, until ctx ends. It reads a topic only after a block
// that concerns its account is added, replaced or final, and at its expiry. It reads one at a time, and another for
// costly clients, and repeats a failed read. So a burst delays snapshots, and merges those of one topic, but loses none.
func (h *Hub) PublishAccountValues(ctx context.Context, source ValueSource) {
	readers, ctx := errgroup.WithContext(ctx)
	for _, queue := range []*valueQueue{&h.ordinaryValues, &h.costlyValues} {
		readers.Go(func() error {
			return panics.Catch(func() error {
				h.readAccountValues(ctx, source, queue)
				return nil
			})
		})
	}
	if err := readers.Wait(); err != nil {
		panic(err)
	}
}

func (h *Hub) readAccountValues(ctx context.Context, source ValueSource, queue *valueQueue) {
	for ctx.Err() == nil {
		c, payer, indexed := h.takeOutdatedValue(queue)
		if c == nil {
			queue.outdated.Receive(ctx)
			continue
		}
		select {
		case <-indexed:
		case <-ctx.Done():
			return
		}
		value, isChanged, err := c.readValue(payer.account.BindContext(ctx), source)
		var snapshot []byte
		if err == nil {
			snapshot = c.encodeSnapshot(value)
		}
		h.mutex.Lock()
		if c.isReading = false; err == nil {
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

// GetNodeHeight returns the last argument of SetNodeHeight.
func (h *Hub) GetNodeHeight() uint64 { return h.nodeHeight.Load() }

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

// takeOutdatedValue returns the longest outdated topic of queue or nil, who pays for it, and a channel that closes once a read will see its change.
// A topic whose subscribers have all exceeded their rate of reads waits for the next block.
func (h *Hub) takeOutdatedValue(queue *valueQueue) (_ *channel, payer *subscriber, indexed <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for isCostly := queue == &h.costlyValues; queue.channels.Len() > 0; {
		c := queue.channels.Front().Value.(*channel)
		h.removeOutdatedValue(c)
		// A subscription has paid the rate of reads for its first.
		if payer := c.findPayer(isCostly, func(s *subscriber) bool { return len(c.newSubscribers) > 0 || s.allowRead() }); payer != nil {
			c.isReading = true
			return c, payer, h.indexed
		}
		if !isCostly {
			h.costlyValues.addChannel(c)
		}
	}
	return nil, nil, nil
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

package stream

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

const (
	// valueCheckInterval bounds the delay of a change that no block causes, such as a node that becomes stale. It does not
	// divide the block interval, so that a check seldom finds a block half published and sends the status twice.
	valueCheckInterval = 1250 * time.Millisecond
	// valueRetryDelay follows a failed read, as when the state is one block ahead of the history.
	valueRetryDelay = 50 * time.Millisecond
)

// Value is the current content of a value topic. Such a topic sends its whole content, whose size has a bound,
// whenever that changes. So it needs neither a cursor nor a rollback.
type Value struct {
	// Content has only the field of its topic.
	Content api.StreamMessage
	AsOf    api.AsOf
	// ExpiryHeight, unless 0, is the block from which an account's value may differ although no block concerned the account.
	ExpiryHeight uint64
	// ExpiryTimeMs, unless 0, is the block timestamp from which the same holds.
	ExpiryTimeMs uint64
	// FollowsQueue is set if the same holds after each block that changes the payout queue.
	FollowsQueue bool
}

// ValueReader reads one value topic. It is never called concurrently.
type ValueReader func(ctx context.Context) (Value, error)

// ValueSource returns the reader of a value topic, which may keep state for as long as the topic has subscribers.
type ValueSource func(Subject) ValueReader

// valueState belongs to the one goroutine that publishes a value topic.
type valueState struct {
	read ValueReader
	// contentHash is that of the last snapshot without its position, and sentTime when it was encoded.
	contentHash [sha256.Size]byte
	sentTime    time.Time
	readTime    time.Time
}

// readValue returns the value of c, and whether the subscribers lack it.
func (c *channel) readValue(ctx context.Context, source ValueSource) (_ Value, isChanged bool, _ error) {
	if c.value.read == nil {
		c.value.read = source(c.Subject)
	}
	c.value.readTime = time.Now()
	value, err := c.value.read(ctx)
	if err != nil {
		return value, false, err
	}
	contentHash := sha256.Sum256(encodeMessage(value.Content))
	isHeartbeatDue := c.Prefix == api.TopicStatus && time.Since(c.value.sentTime) > api.StatusIntervalMax-valueCheckInterval/2
	if contentHash == c.value.contentHash && !isHeartbeatDue {
		return value, false, nil
	}
	c.value.contentHash, c.value.sentTime = contentHash, time.Now()
	return value, true, nil
}

func (c *channel) encodeSnapshot(value Value) []byte {
	message, asOf := value.Content, value.AsOf
	message.Type, message.Topic, message.Height, message.FinalHeight = api.MessageSnapshot, c.name, asOf.Height, asOf.FinalHeight
	message.Cursor = api.NewStreamCursor(asOf).String()
	return c.formatAccounts(encodeMessage(message))
}

// broadcastSnapshot does nothing if snapshot is nil.
func (h *Hub) broadcastSnapshot(c *channel, snapshot []byte) {
	if snapshot != nil {
		c.snapshot = h.broadcastState(c, snapshot, func(broadcast outgoingMessage) outgoingMessage { return broadcast })
	}
}

// PublishSharedValues keeps the value topics that belong to no account current, until ctx ends. It reads each topic
// once for all its subscribers, and without the hub's mutex.
func (h *Hub) PublishSharedValues(ctx context.Context, source ValueSource) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		isOnlyNew := false
		select {
		case <-h.sharedValueAdded:
			isOnlyNew = true // Otherwise each subscription could cost a read of every topic.
		case <-h.sharedValuesOutdated:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		h.checkDelays()
		switch hasSucceeded := h.refreshSharedValues(ctx, source, isOnlyNew); {
		case isOnlyNew: // Subscriptions must not postpone the next check.
		case hasSucceeded:
			timer.Reset(valueCheckInterval)
		default:
			timer.Reset(valueRetryDelay)
		}
	}
}

// refreshSharedValues reads the topics of markets that only costly clients follow last, as far as those can pay and until the
// next block. With isOnlyNew, it reads only the topics without a snapshot or with new subscribers.
func (h *Hub) refreshSharedValues(ctx context.Context, source ValueSource, isOnlyNew bool) (hasSucceeded bool) {
	var ordinary, costly []*channel
	var payers []WorkAccount
	acceptAny := func(*subscriber) bool { return true }
	h.mutex.Lock()
	indexed := h.indexed
	for c := range h.sharedValues {
		switch payer := c.findPayer(false, acceptAny); {
		case isOnlyNew && c.snapshot.text != nil && len(c.newSubscribers) == 0:
		case payer != nil:
			ordinary, payers = append(ordinary, c), append(payers, payer.account)
		case c.Prefix == api.TopicStatus || c.Prefix == api.TopicRules:
			ordinary, payers = append(ordinary, c), append(payers, freeAccount{})
		default:
			costly = append(costly, c)
		}
	}
	h.mutex.Unlock()
	hasSucceeded = h.refreshChannels(ctx, source, indexed, ordinary, payers)
	slices.SortFunc(costly, func(a, b *channel) int { return a.value.readTime.Compare(b.value.readTime) })
	for _, c := range costly {
		h.mutex.Lock()
		payer, hasNewBlock := c.findPayer(true, acceptAny), h.indexed != indexed
		h.mutex.Unlock()
		if hasNewBlock || !isClosed(indexed) {
			break
		}
		if payer != nil {
			hasSucceeded = h.refreshChannels(ctx, source, indexed, []*channel{c}, []WorkAccount{payer.account}) && hasSucceeded
		}
	}
	return hasSucceeded
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// refreshChannels queues all changes at once, behind the held updates of their block, so that a page gets one write for it.
func (h *Hub) refreshChannels(ctx context.Context, source ValueSource, indexed <-chan struct{}, channels []*channel, payers []WorkAccount) (hasSucceeded bool) {
	snapshots := make([][]byte, len(channels))
	defer func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for index, c := range channels {
			h.broadcastSnapshot(c, snapshots[index])
			if snapshots[index] == nil && c.snapshot.text != nil {
				for s := range c.newSubscribers {
					h.queueOutgoing(s, c.snapshot)
				}
			}
			c.newSubscribers = nil
		}
		h.releaseHeldSubscribers()
	}()
	select {
	case <-indexed:
	case <-time.After(valueCheckInterval): // The status must also report a history that has stalled.
	case <-ctx.Done():
	}
	hasSucceeded = true
	for index, c := range channels {
		value, isChanged, err := c.readValue(payers[index].BindContext(ctx), source)
		if isChanged {
			snapshots[index] = c.encodeSnapshot(value)
		}
		hasSucceeded = hasSucceeded && err == nil
	}
	return hasSucceeded
}

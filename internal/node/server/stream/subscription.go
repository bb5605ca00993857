package stream

import (
	"context"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	topicsPerSubscriberMax = 32
	// cursorTimeout bounds the wait for a block that the client saw on a faster node.
	cursorTimeout = 5 * time.Second
)

// subscribe adds a subscription that starts after cursorText or, if that is empty, after the head.
func (h *Hub) subscribe(ctx context.Context, s *subscriber, t topic, cursorText string) error {
	if t.Prefix == api.TopicTransactionPrefix {
		return h.subscribeToTransaction(ctx, s, t)
	}
	if h.LacksTrading && (t.Prefix == api.TopicTradesPrefix || t.Prefix == api.TopicAccountPrefix || t.IsAccountValue()) {
		return render.NewError(api.CodeHistoryUnavailable, "this node has api.trading_history = false, so it serves no %s; use a gateway", t.name)
	}
	var seen *cursor
	if cursorText != "" && t.Prefix != api.TopicBookPrefix && !t.isValue() {
		parsed, err := h.parseCursor(cursorText)
		if err != nil {
			return err
		}
		h.waitForCursor(ctx, parsed)
		if err := h.waitForPast(ctx, parsed); err != nil {
			return err
		}
		seen = &parsed
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.prepareSubscription(s, t); err != nil {
		return err
	}
	start, err := h.findStart(seen)
	if err != nil {
		return err
	}
	var missed []*update
	recordCount := 0
	for _, later := range h.window.getBlocksAbove(start.Height) {
		if update := later.getUpdate(t); update != nil {
			missed, recordCount = append(missed, update), recordCount+update.recordCount
		}
	}
	if err := s.chargeRecords(recordCount); err != nil {
		return err
	}
	// The cached updates that follow have the final heights of their own time, so a later one would not last.
	finalHeight := min(h.renderer.FinalHeight, ledger.ComputeFinalHeight(start.Height))
	if seen != nil {
		finalHeight = max(finalHeight, seen.FinalHeight)
		if seen.BlockRef != start {
			// The rollback comes first, so that the client's cursor never moves before it has undone the updates.
			h.queueMessage(s, encodeMessage(t.newMessage(api.MessageRollback, start, finalHeight)))
		}
	}
	h.queueMessage(s, encodeMessage(t.newMessage(api.MessageSubscribed, start, finalHeight)))
	for _, update := range missed {
		h.queueOutgoing(s, outgoingMessage{update: update, finalHeight: finalHeight})
	}
	h.addSubscription(s, t)
	return nil
}

// prepareSubscription ends an earlier subscription to t, and returns an error if s has no room for a new one.
func (h *Hub) prepareSubscription(s *subscriber, t topic) error {
	h.removeSubscription(s, t.name)
	if len(s.channels)+len(s.watches) == topicsPerSubscriberMax {
		return render.NewError(api.CodeTooLarge, "a connection may subscribe to at most %d topics", topicsPerSubscriberMax)
	}
	return nil
}

// isBehind reports whether the hub lacks the height of seen, or could still replace a block that seen knows as final.
func (h *Hub) isBehind(seen cursor) bool {
	return seen.Height > h.window.getHead().Height || seen.FinalHeight > max(h.renderer.FinalHeight, h.startHeight)
}

func (h *Hub) waitForCursor(ctx context.Context, seen cursor) {
	ctx, cancel := context.WithTimeout(ctx, cursorTimeout)
	defer cancel()
	for {
		h.mutex.Lock()
		isBehind, advanced := h.isBehind(seen), h.advanced
		h.mutex.Unlock()
		if !isBehind {
			return
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return
		}
	}
}

// findStart returns the newest block that is certainly both on this node's chain and on that of seen.
func (h *Hub) findStart(seen *cursor) (ledger.BlockRef, error) {
	head := h.window.getHead()
	if seen == nil {
		return head, nil
	}
	if h.isBehind(*seen) {
		return head, render.NewError(api.CodeBehind,
			"the cursor is at block %d and this node at block %d; retry or use another node",
			max(seen.Height, seen.FinalHeight+ledger.FinalityDepth), head.Height)
	}
	start, found := h.window.findRef(seen.Height)
	if found && start != seen.BlockRef {
		start, found = h.window.findRef(seen.FinalHeight)
		// No fork replaces a final block, so such a cursor is from another chain. Without the client's final height, a rollback could pass it.
		found = found && !seen.LacksFinalHeight && (seen.FinalHeight < seen.Height || seen.Height == h.startHeight)
	}
	if !found {
		return head, render.NewError(api.CodeCursorExpired,
			"the cursor is at block %d and this node resumes from block %d; reload and subscribe without a cursor",
			seen.Height, h.window.base.Height)
	}
	return start, nil
}

func (h *Hub) addSubscription(s *subscriber, t topic) {
	target := h.channels[t.name]
	if target == nil {
		target = &channel{topic: t, subscribers: make(map[*subscriber]struct{})}
		h.addChannel(target)
	}
	if t.isScreenValue() {
		s.screenValueCount++
	}
	target.subscribers[s], s.channels[t.name] = struct{}{}, target
	s.chargeMemory(t.getMemoryBytes())
	switch {
	case target.book != nil:
		h.queueOutgoing(s, target.book.getSnapshot(h.getRenderer(), t))
	case t.Prefix == api.TopicBookPrefix:
		h.refreshBook(target)
	case t.Prefix == api.TopicStatus: // The last snapshot may precede a pause of the process, and would not say stale.
		target.addNewSubscriber(s)
		h.sharedValueAdded.Send()
	case target.snapshot.text != nil:
		h.queueOutgoing(s, target.snapshot)
	case t.IsAccountValue():
		target.addNewSubscriber(s)
		h.outdateAccountValue(target)
	case t.isSharedValue():
		h.sharedValueAdded.Send()
	}
	if target.isDelayed {
		h.queueMessage(s, h.encodeDelay(target))
	}
}

func (c *channel) addNewSubscriber(s *subscriber) {
	if c.newSubscribers == nil {
		c.newSubscribers = make(map[*subscriber]struct{})
	}
	c.newSubscribers[s] = struct{}{}
}

func (h *Hub) addChannel(c *channel) {
	h.channels[c.name] = c
	if c.IsAccountValue() {
		h.accountValues[c.Owner] = append(h.accountValues[c.Owner], c)
	} else if c.isSharedValue() {
		h.sharedValues[c] = struct{}{}
	}
}

func (h *Hub) removeChannel(c *channel) {
	delete(h.channels, c.name)
	delete(h.sharedValues, c)
	h.removeOutdatedValue(c)
	if others := slices.DeleteFunc(h.accountValues[c.Owner], func(other *channel) bool { return other == c }); len(others) > 0 {
		h.accountValues[c.Owner] = others
	} else {
		delete(h.accountValues, c.Owner)
	}
}

func (h *Hub) removeSubscription(s *subscriber, topicName string) {
	if stopWatch, found := s.watches[topicName]; found {
		stopWatch()
		delete(s.watches, topicName)
	}
	target, found := s.channels[topicName]
	if !found {
		return
	}
	delete(s.channels, topicName)
	s.chargeMemory(-target.getMemoryBytes())
	delete(target.subscribers, s)
	delete(target.newSubscribers, s)
	if target.isScreenValue() {
		s.screenValueCount--
	}
	if len(target.subscribers) == 0 {
		h.removeChannel(target)
	}
}

func (h *Hub) unsubscribe(s *subscriber, t topic) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.removeSubscription(s, t.name)
	h.queueMessage(s, h.encodePosition(t, api.MessageUnsubscribed, h.window.getHead()))
}

func (h *Hub) removeSubscriber(s *subscriber) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for topicName := range s.channels {
		h.removeSubscription(s, topicName)
	}
	// The timer of the next ping keeps s alive, but its messages no longer count toward the memory budget.
	s.queue, s.queuedBytes = nil, 0
}

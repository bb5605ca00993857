package stream

import (
	"errors"
	"time"
)

const (
	// queuedMessagesMax leaves room to resume every topic from the start of the window.
	queuedMessagesMax = topicsPerSubscriberMax * (windowBlocksMax + 32)
	writeTimeout      = 15 * time.Second
)

// ErrSlowSubscriber is the result of ServeConnection for a client that did not read its messages in time.
var ErrSlowSubscriber = errors.New("subscriber does not read its messages")

func (h *Hub) queueMessage(s *subscriber, text []byte) {
	h.queueOutgoing(s, outgoingMessage{text: text})
}

// queueOutgoing never blocks. If the queue is full, it ends the connection. The caller holds h.mutex.
func (h *Hub) queueOutgoing(s *subscriber, message outgoingMessage) {
	s.hasOverflowed = s.hasOverflowed || len(s.queue) == queuedMessagesMax
	if s.hasOverflowed {
		s.disconnect(ErrSlowSubscriber)
		return
	}
	s.queue = append(s.queue, message)
	s.chargeMemory(message.getMemoryBytes())
	switch {
	case s.isScheduled:
	case h.isPublishingBlock && s.screenValueCount > 0:
		s.isScheduled, h.held = true, append(h.held, s)
	default:
		h.scheduleDelivery(s)
	}
}

func (h *Hub) releaseHeldSubscribers() {
	for _, s := range h.held {
		h.scheduleDelivery(s)
	}
	h.held = nil
}

func (h *Hub) scheduleDelivery(s *subscriber) {
	s.isScheduled = true
	h.scheduled = append(h.scheduled, s)
	if len(h.scheduled) == 1 {
		go h.deliverNext()
	}
}

// deliverNext writes the queue of the first scheduled subscriber, and starts the next delivery just
// before that write. So no delivery waits for another's socket, yet only one at a time waits for a
// core. Starting thousands at once would put them all ahead of requests and of signatures from peers.
func (h *Hub) deliverNext() {
	h.mutex.Lock()
	s := h.scheduled[0]
	messages := s.queue
	s.queue, h.scheduled[0], h.scheduled = nil, nil, h.scheduled[1:]
	hasNext := len(h.scheduled) > 0
	h.mutex.Unlock()
	if hasNext {
		go h.deliverNext()
	}
	timeout := time.AfterFunc(writeTimeout, func() { s.disconnect(ErrSlowSubscriber) })
	err := s.writeMessages(messages)
	timeout.Stop()
	s.hasWritten.Store(true)
	if err != nil {
		s.disconnect(err)
		return
	}
	writtenBytes := 0
	for _, message := range messages {
		writtenBytes += message.getMemoryBytes()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.chargeMemory(-writtenBytes)
	s.isScheduled = false
	if len(s.queue) > 0 {
		h.scheduleDelivery(s)
	}
}

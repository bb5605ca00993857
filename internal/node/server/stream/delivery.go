package stream

import (
	"errors"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/panics"
)

const (
	// queuedMessagesMax leaves room to resume every topic from the start of the window.
	queuedMessagesMax = topicsPerSubscriberMax * (windowBlocksMax + 32)
	// queuedBytesMax also bounds the messages of shared topics, which count toward no subscriber's memory.
	queuedBytesMax = memoryBytesMax
	writeTimeout   = 15 * time.Second
	// A write of at most freeWriteBytesMax is not charged, so it never waits for its client's other connections.
	freeWriteBytesMax = 16 << 10
	// backlogMessagesMin is the length of a queue from which books and values are conflated. It exceeds what a fork sends a page.
	backlogMessagesMin = 32
)

// ErrSlowSubscriber is the result of ServeConnection for a client that did not read its messages in time.
var ErrSlowSubscriber = errors.New("subscriber does not read its messages")

func (h *Hub) queueMessage(s *subscriber, text []byte) {
	h.queueOutgoing(s, outgoingMessage{text: text})
}

// queueOutgoing never blocks. If the queue is full, it ends the connection. The caller holds h.mutex.
func (h *Hub) queueOutgoing(s *subscriber, message outgoingMessage) {
	s.hasOverflowed = s.hasOverflowed || len(s.queue) == queuedMessagesMax || s.queuedBytes > queuedBytesMax
	if s.hasOverflowed {
		s.disconnect(ErrSlowSubscriber)
		return
	}
	s.queue, s.queuedBytes = append(s.queue, message), s.queuedBytes+message.getSize()
	s.chargeMemory(message.getMemoryBytes())
	switch {
	case s.isScheduled:
	case h.isPublishingBlock && s.screenValueCount > 0:
		s.isScheduled, h.held = true, append(h.held, s)
	default:
		h.scheduleDelivery(s)
	}
}

// dropStates removes the unsent states of a topic from a backlog, and reports whether there were any.
func (s *subscriber) dropStates(topicName string) bool {
	length := len(s.queue)
	if length >= backlogMessagesMin {
		s.queue = slices.DeleteFunc(s.queue, func(m outgoingMessage) bool {
			isDropped := m.shared != nil && m.shared.isState && m.shared.topicName == topicName
			if isDropped {
				s.queuedBytes -= m.getSize()
			}
			return isDropped
		})
	}
	return len(s.queue) < length
}

func (h *Hub) releaseHeldSubscribers() {
	for _, s := range h.held {
		h.scheduleDelivery(s)
	}
	if len(h.held) > 0 {
		h.deferLargeDeliveries()
	}
	h.held = nil
}

// deferLargeDeliveries moves the scheduled subscribers whose next write has a large update behind the others.
func (h *Hub) deferLargeDeliveries() {
	var deferred []*subscriber
	h.scheduled = slices.DeleteFunc(h.scheduled, func(s *subscriber) bool {
		isLarge := len(s.queue) > 0 && s.queue[0].update != nil && s.queue[0].update.isLarge()
		if isLarge {
			deferred = append(deferred, s)
		}
		return isLarge
	})
	h.scheduled = append(h.scheduled, deferred...)
}

func (h *Hub) scheduleDelivery(s *subscriber) {
	s.isScheduled = true
	h.scheduled = append(h.scheduled, s)
	if len(h.scheduled) == 1 {
		go h.deliverNext()
	}
}

// takeMessages removes the messages of one write from the queue. Their size has a bound, so
// that writeTimeout asks for a fixed rate, and so that a pong does not wait behind a long update.
func (s *subscriber) takeMessages() []outgoingMessage {
	byteCount := 0
	for index, message := range s.queue {
		if byteCount += message.getSize(); index > 0 && byteCount > api.StreamUpdateBytesMax {
			messages := slices.Clone(s.queue[:index])
			clear(s.queue[:index])
			s.queue, s.queuedBytes = s.queue[index:], s.queuedBytes-(byteCount-message.getSize())
			s.hasBacklog.Store(true)
			return messages
		}
	}
	messages := s.queue
	s.queue, s.queuedBytes = nil, 0
	return messages
}

// deliverNext writes messages of the first scheduled subscriber, and starts the next delivery just
// before that write. So no delivery waits for another's socket, yet only one at a time waits for a
// core. Starting thousands at once would put them all ahead of requests and of signatures from peers.
func (h *Hub) deliverNext() {
	h.mutex.Lock()
	s := h.scheduled[0]
	messages := s.takeMessages()
	h.scheduled[0], h.scheduled = nil, h.scheduled[1:]
	hasNext := len(h.scheduled) > 0
	h.mutex.Unlock()
	if hasNext {
		go h.deliverNext()
	}
	err := panics.Catch(func() error { return h.renderAndWrite(s, messages) })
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

// renderAndWrite replaces each update among messages with its parts, and keeps the bound of takeMessages on each write.
func (h *Hub) renderAndWrite(s *subscriber, messages []outgoingMessage) (err error) {
	batch, byteCount := make([]outgoingMessage, 0, len(messages)), 0
	addMessage := func(message outgoingMessage) {
		if byteCount += len(message.text); len(batch) > 0 && byteCount > api.StreamUpdateBytesMax {
			s.hasBacklog.Store(true)
			err = s.writeWithTimeout(batch)
			batch, byteCount = nil, len(message.text)
		}
		batch = append(batch, message)
	}
	for _, message := range messages {
		if message.update == nil {
			addMessage(message)
		} else {
			parts := h.getRenderedParts(message.update)
			isFirstCopy := message.update.claimFirstCopy(s.clientKey)
			for index := 0; index < len(parts) && err == nil; index++ {
				part := message.update.raiseFinalHeight(parts[index], index == len(parts)-1, message.finalHeight)
				part.isFirstCopy = isFirstCopy
				addMessage(part)
			}
		}
		if err != nil {
			return err
		}
	}
	return s.writeWithTimeout(batch)
}

// writeWithTimeout first waits for the client's rate of bytes, which does not count toward writeTimeout.
func (s *subscriber) writeWithTimeout(messages []outgoingMessage) error {
	byteCount, firstCopyBytes := 0, 0
	for _, message := range messages {
		if byteCount += len(message.text); message.isFirstCopy {
			firstCopyBytes += len(message.text)
		}
	}
	if byteCount > freeWriteBytesMax {
		if err := s.chargeBytes(byteCount, firstCopyBytes); err != nil {
			return err
		}
	}
	timeout := time.AfterFunc(writeTimeout, func() { s.disconnect(ErrSlowSubscriber) })
	defer timeout.Stop()
	defer s.hasWritten.Store(true)
	return s.writeMessages(messages)
}

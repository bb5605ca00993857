package connect

import (
	"context"
	"sync"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// userStream names the user data stream. The name of every other stream has an @.
	userStream = "user"
	// queuedMessagesMax is what a socket may leave unread. It exceeds the events of a block with every pending order.
	queuedMessagesMax = 1 << 18
)

// message is an event of stream, or a response if stream is empty.
type message struct {
	stream  string
	content any
}

// subscriber is the outgoing queue of one socket.
type subscriber struct {
	// disconnect ends the socket, so that its bot reloads instead of missing an event.
	disconnect context.CancelFunc
	queued     wait.Signal

	mutex sync.Mutex
	queue []message
}

func (s *subscriber) queueMessages(stream string, contents ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue)+len(contents) > queuedMessagesMax {
		s.disconnect()
		return
	}
	for _, content := range contents {
		s.queue = append(s.queue, message{stream, content})
	}
	s.queued.Send()
}

func (s *subscriber) takeMessages() []message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages := s.queue
	s.queue = nil
	return messages
}

// streams holds the subscribers of each stream. The zero value has none.
type streams struct {
	mutex       sync.Mutex
	subscribers map[string]map[*subscriber]struct{}
}

// addSubscriberAfter calls sendFirst, and lets added receive every event that follows.
func (s *streams) addSubscriberAfter(stream string, added *subscriber, sendFirst func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sendFirst()
	if s.subscribers == nil {
		s.subscribers = map[string]map[*subscriber]struct{}{}
	}
	if s.subscribers[stream] == nil {
		s.subscribers[stream] = map[*subscriber]struct{}{}
	}
	s.subscribers[stream][added] = struct{}{}
}

func (s *streams) removeSubscriber(stream string, removed *subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.subscribers[stream], removed)
}

func (s *streams) hasSubscriber(stream string, candidate *subscriber) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := s.subscribers[stream][candidate]
	return found
}

func (s *streams) hasSubscribers(stream string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.subscribers[stream]) > 0
}

// disconnectSubscribers ends the sockets of stream, which has missed an event.
func (s *streams) disconnectSubscribers(stream string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for target := range s.subscribers[stream] {
		target.disconnect()
	}
	delete(s.subscribers, stream)
}

// publishEvents never blocks. Nothing may modify events afterwards.
func (s *streams) publishEvents(stream string, events ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for target := range s.subscribers[stream] {
		target.queueMessages(stream, events...)
	}
}

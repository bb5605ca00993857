package stream

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

const (
	// memoryBytesMax bounds the account topics and the unsent messages of all subscribers. It has room for 30,000 pages.
	memoryBytesMax = 512 << 20
	// A portfolio topic also keeps the account's closures.
	accountTopicBytes, portfolioTopicBytes = 2 << 10, 8 << 10
)

// getMemoryBytes is 0 for a topic that all clients share, since their number has a bound.
func (s Subject) getMemoryBytes() int {
	switch s.Prefix {
	case api.TopicPortfolioPrefix:
		return portfolioTopicBytes
	case api.TopicAccountPrefix, api.TopicHistoryPrefix:
		return accountTopicBytes
	default:
		return 0
	}
}

// getMemoryBytes is 0 for a message that all subscribers of a shared topic refer to.
func (m outgoingMessage) getMemoryBytes() int {
	if m.shared != nil || (m.update != nil && m.update.Prefix != api.TopicAccountPrefix && m.finalHeight == 0) {
		return 0
	}
	return m.getSize()
}

// reserveMemory must precede the first request of s. Beyond memoryBytesMax, the client that holds most loses a connection.
func (h *Hub) reserveMemory(s *subscriber, clientKey string) {
	s.reservation = h.memory.Reserve(clientKey, 0, func() { s.disconnect(httpserve.ErrEvicted) })
}

// chargeMemory adds byteCount, which may be negative, to what s holds. The caller holds Hub.mutex.
func (s *subscriber) chargeMemory(byteCount int) {
	if s.reservation != nil && byteCount != 0 {
		s.memoryBytes += byteCount
		s.reservation.Resize(s.memoryBytes)
	}
}

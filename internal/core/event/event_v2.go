package event

import "github.com/kaldera-market/kaldera/protocol"

// BlockV2 holds the events that only rules version 2 emits.
type BlockV2 struct {
	// HasDeferredCancels marks the markets in which the block cancelled orders that it could not close at
	// once. The Order events of those come later than the cancel took effect.
	HasDeferredCancels [protocol.MarketsMax]bool
}

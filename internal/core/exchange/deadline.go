package exchange

import (
	"cmp"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The state stores a protocol.Deadline as a time and as a height, and whichever a block reaches first ends it. The time
// makes it take effect in the first block after a halt. The height does while ledger time stands still, as it can after
// one block with a timestamp far ahead.

// isReached reports whether bound, a height or a time where 0 stands for none, is at most current.
func isReached(bound, current uint64) bool { return bound != 0 && bound <= current }

// resolveDeadline returns the first height and the first time at which deadline has passed, for a deadline that this
// block accepts. signedHeight, unless 0, is a further bound on that height.
func (x *executor) resolveDeadline(deadline protocol.Deadline, signedHeight uint64) (height, timeMs uint64) {
	if deadline.IsZero() {
		return signedHeight, 0
	}
	intervalMs := cmp.Or(x.events.Source.IntervalMs, ledger.DefaultIntervalMs)
	height = x.checkpoint.Height + 1 + (deadline.DurationMs-1)/intervalMs
	return min(height, cmp.Or(signedHeight, height)), min(deadline.TimeMs, x.timestampMs+deadline.DurationMs)
}

// resolveExpiry is resolveDeadline for an order or a grant, whose heights name the last block in which they are valid.
func (x *executor) resolveExpiry(deadline protocol.Deadline, signedLastHeight uint64) (lastHeight, timeMs uint64) {
	if deadline.IsZero() {
		return signedLastHeight, 0
	}
	height, timeMs := x.resolveDeadline(deadline, 0)
	return min(height-1, cmp.Or(signedLastHeight, height)), timeMs
}

// validateExpiry returns why this block refuses an order or a grant with these bounds, or ReasonNone.
func (x *executor) validateExpiry(deadline protocol.Deadline, signedLastHeight uint64) protocol.Reason {
	if isReached(signedLastHeight, x.checkpoint.Height-1) {
		return protocol.ReasonExpired
	}
	return deadline.Validate(x.timestampMs)
}

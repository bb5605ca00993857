package api

import (
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/protocol"
)

// ExplainDeadline says why a block with the timestamp blockTimeMs rejects deadline, and names both times. It returns ""
// if the block accepts deadline.
func ExplainDeadline(deadline protocol.Deadline, blockTimeMs uint64) string {
	switch deadline.Validate(blockTimeMs) {
	case protocol.ReasonExpired:
		return fmt.Sprintf("The deadline is %s, but the ledger's time was already %s. The sender's clock is behind, or the transaction was delayed.",
			FormatTimeMs(deadline.TimeMs), FormatTimeMs(blockTimeMs))
	case protocol.ReasonClockAhead:
		return explainClockAhead(deadline, blockTimeMs)
	default:
		return ""
	}
}

// ExplainPlacementDeadline is ExplainDeadline for conditions.PlacementDeadline.
func ExplainPlacementDeadline(conditions protocol.Conditions, blockTimeMs uint64) string {
	switch deadline := conditions.PlacementDeadline; conditions.ValidateTime(blockTimeMs) {
	case protocol.ReasonPlacementLate:
		return fmt.Sprintf("The request was signed at %s and could place orders until %s, but the ledger's time was already %s. "+
			"An order that it replaces is cancelled. The transaction was delayed, or the sender's clock is behind.",
			FormatTimeMs(deadline.ComputeStartMs()), FormatTimeMs(deadline.TimeMs), FormatTimeMs(blockTimeMs))
	case protocol.ReasonClockAhead:
		return explainClockAhead(deadline, blockTimeMs)
	default:
		return ""
	}
}

func explainClockAhead(deadline protocol.Deadline, blockTimeMs uint64) string {
	return fmt.Sprintf("The sender's clock showed %s, but the ledger's time was only %s. Correct the sender's clock.",
		FormatTimeMs(deadline.ComputeStartMs()), FormatTimeMs(blockTimeMs))
}

// DescribeDeadline names the signed time and height, of which at least one is set.
func DescribeDeadline(deadline protocol.Deadline, height uint64) string {
	switch {
	case deadline.IsZero():
		return fmt.Sprint("block ", height)
	case height == 0:
		return FormatTimeMs(deadline.TimeMs)
	default:
		return fmt.Sprintf("%s or block %d, whichever comes first", FormatTimeMs(deadline.TimeMs), height)
	}
}

// FormatTimeMs formats a Unix time in milliseconds as RFC 3339, in UTC.
func FormatTimeMs(timeMs uint64) string {
	return time.UnixMilli(int64(min(timeMs, protocol.DeadlineMsMax))).UTC().Format("2006-01-02T15:04:05.000Z")
}

package api

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// SubmitVenueClosed is a node's refusal, at ClosingClosed, of an operation that a successor on the same ledger would execute.
const SubmitVenueClosed ledger.SubmitCode = "venue_closed"

// The values of Closing.Stage.
const (
	ClosingScheduled = "scheduled"
	ClosingRefunding = "refunding"
	ClosingPaying    = "paying"
	ClosingClosed    = "closed"
)

// Closing is the progress of a vote to close the exchange that has passed.
type Closing struct {
	Stage  string `json:"stage" enum:"scheduled,refunding,paying,closed" doc:"After scheduled, send no deposit: from paying on, one that the ledger accepts is refunded only while the signers still run, and never before rules version 6."`
	Height uint64 `json:"height" doc:"The block that closes all orders."`
}

// HasBegun reports whether c is not nil, and the exchange takes no more orders and deposits.
func (c *Closing) HasBegun() bool { return c != nil && c.Stage != ClosingScheduled }

// Describe returns a clause for traders.
func (c *Closing) Describe() string {
	switch c.Stage {
	case ClosingScheduled:
		return fmt.Sprintf("the exchange closes in block %d, and then pays every coin to its owner", c.Height)
	case ClosingClosed:
		return fmt.Sprintf("the exchange closed in block %d, and has paid every coin to its owner", c.Height)
	default:
		return fmt.Sprintf("the exchange closed in block %d, and is paying every coin to its owner", c.Height)
	}
}

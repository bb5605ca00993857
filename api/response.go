package api

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// AsOf names the block that a response describes. A client that saw its transaction in block h
// knows that a response with Height below h predates it; the query parameter min_height waits for h.
type AsOf struct {
	Height      uint64      `json:"height" doc:"The last block that this response reflects."`
	BlockHash   ledger.Hash `json:"block_hash"`
	FinalHeight uint64      `json:"final_height" doc:"No fork can change a block at or below this height."`
	Final       bool        `json:"final" doc:"Whether the block at height is final."`
	Stale       bool        `json:"stale,omitempty" doc:"Later blocks may exist: the node lags or cannot reach the ledger."`
}

// GetAsOf returns a. It makes the block of any response available through an interface.
func (a AsOf) GetAsOf() AsOf { return a }

// HeightRange is the blocks From to To, inclusive.
type HeightRange struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// Coverage says which blocks a response from the history store could draw on.
type Coverage struct {
	Complete      bool          `json:"complete" doc:"False while the node backfills the missing ranges."`
	Missing       []HeightRange `json:"missing,omitempty"`
	Pruned        bool          `json:"pruned" doc:"Whether retention has deleted records below retained_from."`
	RetainedFrom  uint64        `json:"retained_from" doc:"The first height whose records the node keeps."`
	PrunedUntilMs uint64        `json:"pruned_until_ms,omitempty" doc:"The time of the last deleted block."`
	RetainedDays  *uint64       `json:"retained_days,omitempty" doc:"The whole days of records that are left, if pruned."`
}

// HasHeight reports whether the records of an existing block are neither missing nor deleted.
func (c Coverage) HasHeight(height uint64) bool {
	isMissing := func(missing HeightRange) bool { return missing.From <= height && height <= missing.To }
	return height >= c.RetainedFrom && !slices.ContainsFunc(c.Missing, isMissing)
}

// Page is one page of a list. Lists from history are newest first.
type Page[T any] struct {
	AsOf
	Items      []T       `json:"items"`
	NextCursor string    `json:"next_cursor,omitempty" doc:"Pass as cursor to get the next page. Absent on the last page."`
	TotalCount *int      `json:"total_count,omitempty" doc:"For open orders, the number on all pages."`
	History    *Coverage `json:"history,omitempty" doc:"Absent if the list comes from the current state."`
}

// Inclusion locates an event on the ledger.
type Inclusion struct {
	Height      uint64 `json:"height"`
	TimestampMs uint64 `json:"timestamp_ms"`
	Final       bool   `json:"final"`
	// TransactionID is zero for an event that no single transaction caused, such as an eviction.
	TransactionID ledger.Hash `json:"transaction_id,omitzero"`
}

// Reason says why an operation was rejected, an order was cancelled or a deposit was refunded.
type Reason struct {
	Code        string `json:"code" example:"insufficient_balance"`
	Explanation string `json:"explanation"`
}

// The values of Error.Code.
const (
	CodeInvalidRequest     = "invalid_request"
	CodeNotFound           = "not_found"
	CodeMethodNotAllowed   = "method_not_allowed"
	CodeTooLarge           = "too_large"
	CodeUpgradeRequired    = "upgrade_required"
	CodeRateLimited        = "rate_limited"
	CodeSyncing            = "syncing"
	CodeOverloaded         = "overloaded"
	CodeBehind             = "behind"
	CodeHistoryUnavailable = "history_unavailable"
	CodeLedgerUnavailable  = "ledger_unavailable"
	CodeCursorExpired      = "cursor_expired"
	CodeInternal           = "internal"
)

// Error is the body of every response with a status of 400 or more (RFC 9457).
// After a status of 429, 502 or 503 the same request may succeed later or on another node.
type Error struct {
	Status int    `json:"status"`
	Title  string `json:"title"`
	Code   string `json:"code" example:"not_found"`
	Detail string `json:"detail"`
	// RetryAfterMs is random within a range, so that refused clients do not return together.
	RetryAfterMs uint64 `json:"retry_after_ms,omitempty" doc:"With status 429 or 503: the Retry-After header before it is rounded up."`
	// SplitMs is after the start of the statement's period, and not after its end.
	SplitMs uint64 `json:"split_ms,omitempty" doc:"For a statement that is too large: ask for the period before this time, and for the one from it on."`
	// PauseOrders is set by a node that refuses so many requests that their failovers would overload the other nodes.
	PauseOrders bool `json:"pause_orders,omitempty" doc:"With the code overloaded: stay on this node, and send no new orders to any node for retry_after_ms."`
}

func (e *Error) Error() string { return e.Detail }

// ContentType returns the media type of an error response.
func (*Error) ContentType(string) string { return "application/problem+json" }

// GetStatus returns the HTTP status code.
func (e *Error) GetStatus() int { return e.Status }

// HistoryUnavailablePrefix starts the detail of a submission's CodeLedgerUnavailable if the node lacks the history with its outcome.
const HistoryUnavailablePrefix = CodeHistoryUnavailable + ": "

package ledgerapi

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// ForkMode says what a replacement branch does with the transactions of the blocks that it replaces.
type ForkMode string

// The fork modes.
const (
	// ForkReorder includes each orphaned transaction again at its height. It shuffles the accounts
	// of a block and keeps the order of each account's own transactions.
	ForkReorder ForkMode = "reorder"
	// ForkDrop is ForkReorder after dropping a random quarter of the orphaned transactions.
	ForkDrop ForkMode = "drop"
	// ForkSplit is ForkReorder whose branch grows beside the blocks that it will replace. Half of the
	// block streams see each branch, until one more block decides for the replacement.
	ForkSplit ForkMode = "split"
)

// Validate returns an error unless m is one of the fork modes.
func (m ForkMode) Validate() error {
	if m != ForkReorder && m != ForkDrop && m != ForkSplit {
		return fmt.Errorf("fork mode is %.40q, expected %q, %q or %q", m, ForkReorder, ForkDrop, ForkSplit)
	}
	return nil
}

// Fork records that the Depth blocks from FirstHeight on were replaced by a branch that ends at
// TipHeight, one above the old head. Except in ForkSplit, the whole branch became visible at once.
type Fork struct {
	FirstHeight uint64   `json:"first_height"`
	TipHeight   uint64   `json:"tip_height"`
	Depth       int      `json:"depth"`
	Mode        ForkMode `json:"mode"`
	// OrphanedCount is the number of transactions in the replaced blocks. DroppedCount of them are
	// neither in the new branch nor in the mempool.
	OrphanedCount int `json:"orphaned_count"`
	DroppedCount  int `json:"dropped_count"`
}

// Hold records that blocks FirstHeight to LastHeight were not allowed to include Address's transactions.
type Hold struct {
	Address     ledger.Address `json:"address"`
	FirstHeight uint64         `json:"first_height"`
	// LastHeight is set once IsActive is false.
	LastHeight uint64 `json:"last_height"`
	IsActive   bool   `json:"is_active"`
}

// Covers reports whether the hold applied to the block at height.
func (h Hold) Covers(height uint64) bool {
	return height >= h.FirstHeight && (h.IsActive || height <= h.LastHeight)
}

// ForkRequest is the body of POST /v1/admin/fork.
type ForkRequest struct {
	Depth int      `json:"depth"`
	Mode  ForkMode `json:"mode"`
}

// SplitRequest is the body of POST /v1/admin/split.
type SplitRequest struct {
	Depth int `json:"depth"`
}

// HoldRequest is the body of POST /v1/admin/hold.
type HoldRequest struct {
	Address ledger.Address `json:"address"`
	IsHeld  bool           `json:"is_held"`
}

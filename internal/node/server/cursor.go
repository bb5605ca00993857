package server

import (
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Cursor is a position in a list. Its text form is "KEY.INDEX" or "KEY.INDEX.BRANCH", which clients treat as opaque.
// Each cursor names a block, and applies only to a chain that has it. On any other, the page would repeat or omit items.
type Cursor struct {
	isSet bool
	// In a list of history records, key is the block's height and index a position in it. In any other list, key is an
	// order's sequence number or a candle's open time, and index is the block's height.
	key   uint64
	index uint32
	// branch is formatBranch of the block. It is empty if the block is final.
	branch string
}

const cursorBranchBytes = 8

// formatBranch returns the prefix of blockHash that a cursor carries.
func formatBranch(blockHash ledger.Hash) string {
	return hex.EncodeToString(blockHash[:cursorBranchBytes])
}

func formatCursor(key uint64, index uint32) string { return fmt.Sprintf("%d.%d", key, index) }

// formatHeadCursor returns a cursor at key that names the block of asOf.
func formatHeadCursor(key uint64, asOf api.AsOf) string {
	return formatCursor(key, uint32(asOf.Height)) + "." + formatBranch(asOf.BlockHash)
}

// formatHistoryCursor names the block of position.
func (r *historyReader) formatHistoryCursor(position history.Position) string {
	cursor := formatCursor(position.Height, position.Index)
	if position.Height > r.asOf.FinalHeight {
		if block, found := r.view.FindBlock(position.Height); found {
			cursor += "." + formatBranch(block.BlockHash)
		}
	}
	return cursor
}

// formatCandleCursor names a final block if that has ended the candle at openTimeMs, so that a fork does not expire the cursor.
func (r *historyReader) formatCandleCursor(openTimeMs uint64, interval history.Interval) string {
	if final, found := r.view.FindBlock(r.asOf.FinalHeight); found && openTimeMs+uint64(interval) <= final.TimestampMs {
		return formatCursor(openTimeMs, uint32(final.Height))
	}
	return formatHeadCursor(openTimeMs, r.asOf)
}

// formatOrderCursor returns a cursor at the sequence number of one of owner's open orders, of which newestSequence is the newest.
// It names the last block that placed or closed one, so it stays the same while a value topic's account is idle.
func (r *historyReader) formatOrderCursor(owner ledger.Address, sequence, newestSequence uint64) string {
	changed, found := r.view.FindPlacementBlock(newestSequence)
	query := history.PageQuery{From: history.Position{Height: changed.Height + 1}, Before: history.Newest, CountMax: 1}
	if closed := r.view.ListClosedOrders(owner, protocol.AllMarkets, query).Records; found && len(closed) > 0 {
		changed, found = r.view.FindBlock(closed[0].Height)
	}
	switch {
	case !found || r.getIncompleteCoverage() != nil:
		return formatHeadCursor(sequence, r.asOf)
	case changed.Height <= r.asOf.FinalHeight:
		return formatCursor(sequence, uint32(changed.Height))
	default:
		return formatHeadCursor(sequence, api.AsOf{Height: changed.Height, BlockHash: changed.BlockHash})
	}
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	keyText, indexText, _ := strings.Cut(string(text), ".")
	indexText, branch, hasBranch := strings.Cut(indexText, ".")
	key, keyErr := strconv.ParseUint(keyText, 10, 63)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if keyErr != nil || indexErr != nil || (hasBranch && len(branch) != hex.EncodedLen(cursorBranchBytes)) {
		return fmt.Errorf("cursor %.40q is not the next_cursor of a page", text)
	}
	*c = Cursor{isSet: true, key: key, index: uint32(index), branch: branch}
	return nil
}

// checkBlock returns an error unless the chain that ends at asOf has the block of c, which is at height. findHash returns
// zero for a block that the node lacks.
func (c Cursor) checkBlock(height uint64, asOf api.AsOf, findHash func() ledger.Hash) error {
	switch {
	case c.branch == "" && height > asOf.FinalHeight:
		return newBehindError(asOf.Height, height+ledger.FinalityDepth)
	case c.branch == "":
		return nil
	case height > asOf.Height:
		return newBehindError(asOf.Height, height)
	}
	switch hash := findHash(); {
	case hash.IsZero():
		return render.NewError(api.CodeHistoryUnavailable,
			"the cursor is in block %d, which this node's history lacks; use another node, or read the list again without a cursor", height)
	case formatBranch(hash) != c.branch:
		return render.NewError(api.CodeCursorExpired,
			"the cursor is in block %d of another branch, as after a fork; read the list again without a cursor", height)
	default:
		return nil
	}
}

// checkCursor is Cursor.checkBlock for the view's chain.
func (r *historyReader) checkCursor(cursor Cursor, height uint64) error {
	return cursor.checkBlock(height, r.asOf, func() ledger.Hash {
		block, _ := r.view.FindBlock(height)
		return block.BlockHash
	})
}

// checkStateCursor is Cursor.checkBlock for a page that was read from the state at asOf.
func (s *Server) checkStateCursor(cursor Cursor, asOf api.AsOf) error {
	height := uint64(cursor.index)
	return cursor.checkBlock(height, asOf, func() (hash ledger.Hash) {
		if height == asOf.Height {
			return asOf.BlockHash
		}
		s.options.Backend.ReadChain(func(chain *replay.Chain) {
			// A fork may have replaced the page's own block since it was read.
			if page, _ := chain.GetCheckpoint(asOf.Height); page.BlockHash == asOf.BlockHash {
				checkpoint, _ := chain.GetCheckpoint(height)
				hash = checkpoint.BlockHash
			}
		})
		if hash.IsZero() && height <= asOf.FinalHeight {
			_ = s.history.Read(func(view *history.View) { // A failed read finds no block.
				if block, found := view.FindBlock(height); found && height <= view.FinalHeight() {
					hash = block.BlockHash
				}
			})
		}
		return hash
	})
}

// readHistoryPage is readHistory for a list of history records, on a chain that has the block of input.Cursor.
func readHistoryPage[T any](ctx context.Context, s *Server, input *PageInput, read func(*historyReader) (api.Page[T], error)) (api.Page[T], error) {
	return readHistorySince(ctx, s, input.startStatus, input.MinHeight, func(r *historyReader) (api.Page[T], error) {
		if err := r.checkCursor(input.Cursor, input.Cursor.key); err != nil {
			return api.Page[T]{}, err
		}
		return read(r)
	})
}

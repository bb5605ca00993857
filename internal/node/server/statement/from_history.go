package statement

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const recordsPerRead = 1000

// The errors of ReadHistory.
var (
	// ErrPruned means that only a replay can produce the statement.
	ErrPruned = errors.New("retention has deleted a part of the period")
	// ErrUnavailable means that the same call may succeed later.
	ErrUnavailable = errors.New("the history lacks a part of the period, or a fork has changed it")
)

// Anchor is an account's totals after one block.
type Anchor struct {
	Block  ledger.BlockRef
	Totals Totals
}

// ReadHistory derives a statement from the movements between the start of the period and anchor, which is not
// below its end. It holds no view for longer than one page, and waits at gate before each.
// It calls chargeRecords after each, and ends if that fails.
func ReadHistory(
	ctx context.Context, store *history.Store, gate *priority.Gate, genesis *protocol.Genesis, catalog *protocol.Catalog, request Request, anchor Anchor,
	chargeRecords func(recordCount int) error,
) (*Statement, error) {
	s := &Statement{Request: request, opening: anchor.Totals, closing: anchor.Totals}
	chargedRowCount := 0
	readView := func(read func(*history.View)) error {
		recordCount, err := 0, gate.Wait(ctx)
		storeErr := store.Read(func(view *history.View) {
			read(view)
			recordCount = view.CountReadRecords()
			err = cmp.Or(err, s.checkCoverage(view, anchor.Block))
		})
		if storeErr != nil {
			return ErrUnavailable // The store logs the failure, and restores the blocks.
		}
		if err != nil {
			return err
		}
		// A row takes as long to encode as a record to read.
		recordCount, chargedRowCount = recordCount+len(s.movements)-chargedRowCount, len(s.movements)
		return chargeRecords(recordCount)
	}
	var firstBlock history.Block
	var hasFirstBlock bool
	err := readView(func(view *history.View) {
		firstBlock, hasFirstBlock = view.FindBlock(genesis.Start.Height + 1)
		firstHeight := view.GetCoverage(history.ClassFunds).RetainedFrom
		s.openingHeight = max(view.FindFirstHeightAt(history.ClassFunds, request.FromMs), firstHeight) - 1
		s.closingHeight = max(view.FindFirstHeightAt(history.ClassFunds, request.ToMs+1), firstHeight) - 1
		s.closingHeight = min(s.closingHeight, view.FinalHeight(), anchor.Block.Height)
	})
	for _, readPage := range pageReaders {
		for next := new(history.Position{Height: s.openingHeight + 1}); next != nil && err == nil; {
			query := history.PageQuery{
				From: *next, Before: history.Position{Height: anchor.Block.Height + 1}, IsAscending: true, CountMax: recordsPerRead,
			}
			var records history.Records
			err = readView(func(view *history.View) { next = readPage(view, request.Owner, query, &records) })
			err = cmp.Or(err, s.revertMovements(listMovements(catalog, request.Owner, &records)))
		}
	}
	s.sortMovements()
	if err != nil || s.openingHeight > genesis.Start.Height {
		return s, err
	}
	if !hasFirstBlock {
		return nil, ErrPruned
	}
	s.separateAllocations(history.Origin{Height: firstBlock.Height, TimestampMs: firstBlock.TimestampMs})
	return s, nil
}

// Extend returns a copy of s that ends where tail ends. tail must start at or before the end of s.
func (s *Statement) Extend(tail *Statement) (*Statement, error) {
	extended := *s
	extended.ToMs, extended.closingHeight, extended.movements = tail.ToMs, tail.closingHeight, slices.Clip(s.movements)
	for _, moved := range tail.movements {
		if moved.Height > s.closingHeight {
			extended.closing[moved.asset] += moved.getChange()
			extended.movements = append(extended.movements, moved)
		}
	}
	if tail.openingHeight > s.closingHeight || tail.closingHeight < s.closingHeight || extended.closing != tail.closing {
		return nil, ErrUnavailable
	}
	return &extended, extended.checkSize()
}

func (s *Statement) checkCoverage(view *history.View, anchor ledger.BlockRef) error {
	coverage := view.GetCoverage(history.ClassFunds, history.ClassTrades)
	block, _ := view.FindBlock(anchor.Height)
	isInPeriod := func(missing api.HeightRange) bool { return missing.To > s.openingHeight }
	switch {
	case coverage.Pruned && s.FromMs <= coverage.PrunedUntilMs:
		return ErrPruned
	case block.BlockHash != anchor.Hash || slices.ContainsFunc(coverage.Missing, isInPeriod):
		return ErrUnavailable
	default:
		return nil
	}
}

// revertMovements takes movements out of the balances that precede them, and lists those of the period.
func (s *Statement) revertMovements(movements []movement) error {
	for _, moved := range movements {
		s.opening[moved.asset] -= moved.getChange()
		if moved.Height > s.closingHeight {
			s.closing[moved.asset] -= moved.getChange()
		} else {
			s.movements = append(s.movements, moved)
		}
	}
	return s.checkSize()
}

// pageReader reads one page of a list into records and returns its Next.
type pageReader func(view *history.View, owner ledger.Address, query history.PageQuery, records *history.Records) *history.Position

var pageReaders = []pageReader{
	newPageReader((*history.View).ListDeposits, func(r *history.Records, page []history.Deposit) { r.Deposits = page }),
	newPageReader((*history.View).ListTokenTransfers, func(r *history.Records, page []history.TokenTransfer) { r.TokenTransfers = page }),
	newPageReader(listAllFills, func(r *history.Records, page []history.Fill) { r.Fills = page }),
	newPageReader((*history.View).ListAdjustments, func(r *history.Records, page []history.Adjustment) { r.Adjustments = page }),
	newPageReader((*history.View).ListQueuedPayouts, func(r *history.Records, page []history.Payout) { r.Queued = page }),
}

func listAllFills(view *history.View, owner ledger.Address, query history.PageQuery) history.Page[history.Fill] {
	return view.ListFills(owner, protocol.AllMarkets, query)
}

func newPageReader[T any](
	list func(*history.View, ledger.Address, history.PageQuery) history.Page[T], store func(*history.Records, []T),
) pageReader {
	return func(view *history.View, owner ledger.Address, query history.PageQuery, records *history.Records) *history.Position {
		page := list(view, owner, query)
		store(records, page.Records)
		return page.Next
	}
}

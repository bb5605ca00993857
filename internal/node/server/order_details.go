package server

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// detailsPerCost prices the details of an order, which take a search for its block and one for its fills.
	detailsPerCost = 5
	// detailFillsMax bounds the records that the details of one response read.
	detailFillsMax = 20_000
	// detailFillsPerCost makes detailFillsMax cost half of costMax.
	detailFillsPerCost = 200
	// predecessorsMax bounds the first search for the amendments of one order.
	predecessorsMax = 150
	// deepRecordsMax bounds what one response reads for further amendments, once a scan of the account's fills has used up detailFillsMax.
	deepRecordsMax = 20_000
	// deepOrdersMax is the limit of a list above which that would exceed requestBurstMin.
	deepOrdersMax = (costMax - deepRecordsMax/detailFillsPerCost - costHistory) * detailsPerCost
)

// DetailsInput asks for the fields of an order that come from the history of other blocks.
type DetailsInput struct {
	Details bool `query:"details" doc:"Add placed, filled_value, average_price, fee and fee_asset."`
}

// renderOrder converts order. It adds the details that input asks for if history has the order's block and all of its fills.
func (r *historyReader) renderOrder(order history.Order, input DetailsInput) api.Order {
	rendered := r.RenderOrder(order)
	if !input.Details {
		return rendered
	}
	if order.IsRejected {
		rendered.Placed = rendered.Closed
		return rendered
	}
	block, found := r.view.FindPlacementBlock(order.Sequence)
	if found {
		rendered.Placed = new(r.RenderInclusion(history.Origin{Height: block.Height, TimestampMs: block.TimestampMs}))
	}
	var totals render.FillTotals
	filled := order.Quantity - order.Remaining
	for fill := range r.iterateFills(order, block.Height, 1000) {
		if totals.Quantity == 0 {
			rendered.LastFill = r.renderLastFill(order, fill)
		}
		totals.AddFill(fill)
	}
	if filled > 0 && totals.Quantity == filled {
		r.AddFillTotals(&rendered, order, totals)
	}
	return rendered
}

func (r *historyReader) renderOpenOrderDetails(order exchange.Order) api.Order {
	return r.renderOrder(render.ConvertOpenOrder(order), DetailsInput{Details: true})
}

// deleteOrdersOfOtherKeys deletes the open orders of owner that key cannot have placed. They must have their details.
// A block counts only if it has the record of another key, because a history may lack all such records of a block.
func (r *historyReader) deleteOrdersOfOtherKeys(orders []api.Order, owner, key ledger.Address) []api.Order {
	var grants []exchange.TradeKey
	r.readState(func(state *exchange.State) { grants = state.GetControls(owner).TradeKeys })
	isForeignByHeight := map[uint64]bool{}
	return slices.DeleteFunc(orders, func(order api.Order) bool {
		if key == owner || order.Placed == nil { // The owner's transactions leave no such record.
			return false
		}
		height := order.Placed.Height
		if _, isKnown := isForeignByHeight[height]; !isKnown {
			isForeignByHeight[height] = !r.view.HasDelegation(key, height) &&
				slices.ContainsFunc(grants, func(grant exchange.TradeKey) bool { return r.view.HasDelegation(grant.Key, height) })
		}
		// An amendment or a trigger places the order again with its id, so key may have placed it in an earlier block.
		return isForeignByHeight[height] && !r.view.HasClosedOrder(owner, order.ID, height)
	})
}

// iterateFills yields the fills that order counts, newest first, until detailFillsMax or the client's rate limit ends the search.
// placedHeight is the block that accepted order, or 0 if that is unknown.
func (r *historyReader) iterateFills(order history.Order, placedHeight uint64, pageSize int) iter.Seq[history.Fill] {
	return func(yield func(history.Fill) bool) {
		unread, sequenceMax, lastHeight := order.Quantity-order.Remaining, order.Sequence, cmp.Or(order.Height, r.asOf.Height)
		// The newest fill of the order itself takes one search, which detailFillsMax does not cover.
		countMax := max(detailFillsMax, r.detailFillCount+1)
		if r.detailFillCount >= detailFillsMax {
			pageSize = 1
		}
		mayRead := func() bool { return unread > 0 && r.detailFillCount < countMax && r.rateErr == nil }
		// scanEnd is where a scan of the account's fills has stopped.
		scanEnd := history.Newest
		readFills := func(query history.PageQuery, list func(history.PageQuery) history.Page[history.Fill]) (next *history.Position) {
			for next = new(scanEnd.Min(history.Position{Height: lastHeight + 1})); next != nil && mayRead(); {
				query.Before = *next
				page := list(query)
				r.countDetailRecords(len(page.Records))
				for _, fill := range page.Records {
					if unread > 0 && fill.OrderID == order.ID && fill.Market == order.Market && fill.OrderSequence <= sequenceMax {
						if unread -= min(unread, fill.Quantity); !yield(fill) {
							unread = 0
						}
					}
				}
				next = page.Next
			}
			return next
		}
		readOwnFills := func(fromHeight uint64) {
			readFills(history.PageQuery{From: history.Position{Height: fromHeight}, CountMax: pageSize}, func(query history.PageQuery) history.Page[history.Fill] {
				return r.view.ListOrderFills(order.Owner, sequenceMax, query)
			})
		}
		readOwnFills(placedHeight)
		if countMax = detailFillsMax; !mayRead() {
			return
		}
		// An amendment carries over the newest fills of the earlier orders with its id. After a gap, older ones would pass for them.
		placement, found := r.view.FindPlacementBlock(order.Sequence)
		if coverage := r.view.GetCoverage(history.ClassTrades); !found || !coverage.Complete || coverage.RetainedFrom > placement.Height {
			return
		}
		sequenceMax, lastHeight = order.Sequence-1, placement.Height
		predecessors, scannedCount := r.view.ListPredecessors(&order, placement.Height, predecessorsMax)
		r.detailFillCount += scannedCount // The view has charged for them.
		readPredecessorFills := func(predecessors []history.Order) {
			for index, predecessor := range predecessors {
				var earlier history.Order
				if index+1 < len(predecessors) {
					earlier = predecessors[index+1]
				}
				if sequenceMax, lastHeight = predecessor.Sequence, predecessor.Height; earlier.Quantity-earlier.Remaining < unread {
					readOwnFills(earlier.Height)
				}
				sequenceMax--
			}
		}
		readPredecessorFills(predecessors)
		// Only a scan of the account's fills finds those of pruned predecessors, and of any beyond predecessorsMax.
		next := readFills(history.PageQuery{CountMax: detailFillsPerCost}, func(query history.PageQuery) history.Page[history.Fill] {
			return r.view.ListFills(order.Owner, protocol.AllMarkets, query)
		})
		if next == nil || unread == 0 || r.rateErr != nil || scannedCount < predecessorsMax || r.deepRecordCount >= deepRecordsMax {
			return
		}
		all, scannedCount := r.view.ListPredecessors(&order, placement.Height, deepRecordsMax-r.deepRecordCount)
		startCount := r.detailFillCount
		scanEnd, countMax = *next, startCount+deepRecordsMax-r.deepRecordCount-scannedCount
		readPredecessorFills(all[min(len(all), len(predecessors)):])
		r.deepRecordCount += scannedCount + r.detailFillCount - startCount
	}
}

// countDetailRecords charges for each detailFillsPerCost records that the details of the response have read.
func (r *historyReader) countDetailRecords(recordCount int) {
	paidCost := r.detailFillCount / detailFillsPerCost
	r.detailFillCount += recordCount
	r.chargeSearch(r.detailFillCount/detailFillsPerCost - paidCost)
}

// findLastFill returns nil if order has no fill, or if history lacks its fills or a block that may hold a later one.
func (r *historyReader) findLastFill(order history.Order) *api.Inclusion {
	for fill := range r.iterateFills(order, 0, 1) {
		return r.renderLastFill(order, fill)
	}
	return nil
}

// renderLastFill returns the block of fill, the newest that history has of order, unless a missing block may hold a later one.
func (r *historyReader) renderLastFill(order history.Order, fill history.Fill) *api.Inclusion {
	if slices.ContainsFunc(r.view.GetCoverage(history.ClassTrades).Missing, func(missing api.HeightRange) bool {
		return missing.To > fill.Height && max(missing.From, fill.Height+1) <= cmp.Or(order.Height, r.asOf.Height)
	}) {
		return nil
	}
	return new(r.RenderInclusion(fill.Origin))
}

// findEviction returns the limit before and after the block that caused a limit refund, and nil for any other payout.
func (r *historyReader) findEviction(refund *api.Payout) *api.Eviction {
	if refund == nil || refund.Kind != protocol.LimitRefund.String() {
		return nil
	}
	before, hasBefore := r.view.FindBlock(refund.Cause.Height - 1)
	after, hasAfter := r.view.FindBlock(refund.Cause.Height)
	if !hasBefore || !hasAfter {
		return nil
	}
	return new(r.RenderEviction(before, after))
}

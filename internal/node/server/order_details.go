package server

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// detailsPerCost prices the details of an order, which take a search for its block and one for its fills.
	detailsPerCost = 5
	// detailFillsMax bounds the fills that the details of one response read.
	detailFillsMax = 20_000
	// detailFillsPerCost makes detailFillsMax cost half of costMax.
	detailFillsPerCost = 200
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
	rendered.LastFill = r.findLastFill(order)
	var totals render.FillTotals
	filled := order.Quantity - order.Remaining
	sequenceMax := order.Sequence
	addFills := func(fromHeight, lastHeight uint64, listFills func(history.PageQuery) history.Page[history.Fill]) {
		next := &history.Position{Height: lastHeight + 1}
		for next != nil && totals.Quantity < filled && r.detailFillCount < detailFillsMax && r.rateErr == nil {
			page := listFills(history.PageQuery{From: history.Position{Height: fromHeight}, Before: *next, CountMax: 1000})
			for _, fill := range page.Records {
				if totals.Quantity < filled && fill.OrderID == order.ID && fill.OrderSequence <= sequenceMax {
					totals.AddFill(fill)
				}
			}
			r.detailFillCount += len(page.Records)
			if cost := len(page.Records) / detailFillsPerCost; cost > 0 && r.sender != nil {
				r.rateErr = r.server.limits.chargeClient(*r.sender, cost)
			}
			next = page.Next
		}
	}
	addFills(block.Height, cmp.Or(order.Height, r.asOf.Height), func(query history.PageQuery) history.Page[history.Fill] {
		return r.view.ListOrderFills(order.Owner, order.Sequence, query)
	})
	// An amendment carries over the newest fills of the earlier orders with its id. After a gap, older ones would pass for them.
	if coverage := r.view.GetCoverage(history.ClassTrades); found && coverage.Complete && coverage.RetainedFrom <= block.Height {
		sequenceMax--
		addFills(0, block.Height, func(query history.PageQuery) history.Page[history.Fill] {
			return r.view.ListFills(order.Owner, order.Market, query)
		})
	}
	if filled > 0 && totals.Quantity == filled {
		r.AddFillTotals(&rendered, order, totals)
	}
	return rendered
}

func (r *historyReader) renderOpenOrderDetails(order exchange.Order) api.Order {
	return r.renderOrder(render.ConvertOpenOrder(order), DetailsInput{Details: true})
}

// findLastFill returns nil if order has no fill, or if history lacks its fills or a block that may hold a later one.
func (r *historyReader) findLastFill(order history.Order) *api.Inclusion {
	if order.Quantity == order.Remaining {
		return nil
	}
	newest := history.PageQuery{Before: history.Position{Height: cmp.Or(order.Height, r.asOf.Height) + 1}, CountMax: 1}
	fills := r.view.ListOrderFills(order.Owner, order.Sequence, newest).Records
	if len(fills) == 0 || slices.ContainsFunc(r.view.GetCoverage(history.ClassTrades).Missing, func(missing api.HeightRange) bool {
		return missing.To > fills[0].Height && max(missing.From, fills[0].Height+1) < newest.Before.Height
	}) {
		return nil
	}
	return new(r.RenderInclusion(fills[0].Origin))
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

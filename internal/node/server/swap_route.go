package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// costSwapQuote pays for up to exchange.SwapOrdersMax resting orders on each route.
const costSwapQuote = 5

type swapQuoteInput struct {
	HeightInput
	From    string         `query:"from" required:"true" example:"COIN"`
	To      string         `query:"to" required:"true" example:"USD"`
	Amount  string         `query:"amount" required:"true" example:"100" doc:"The most to spend of the asset from."`
	Via     string         `query:"via" doc:"The middle asset. Without it, the quote has the route that receives the most."`
	Address ledger.Address `query:"address" doc:"The account that would swap, whose own orders do not count."`
}

func (*swapQuoteInput) getExtraCost() int { return costSwapQuote - costState }

// swapRequest is a valid swapQuoteInput.
type swapRequest struct {
	from, to protocol.AssetID
	amount   uint64
	routes   [][]protocol.MarketID
}

func parseSwapRequest(catalog *protocol.Catalog, input *swapQuoteInput) (request swapRequest, err error) {
	from, fromErr := catalog.FindAsset(input.From)
	to, toErr := catalog.FindAsset(input.To)
	via, viaErr := catalog.FindAsset(cmp.Or(input.Via, input.From))
	if err := cmp.Or(fromErr, toErr, viaErr); err != nil {
		return request, render.NewError(api.CodeNotFound, "%v", err)
	}
	request = swapRequest{from: from, to: to, routes: catalog.ListRoutes(from, to)}
	if request.amount, err = catalog.ParseAmount(from, input.Amount); err != nil {
		return request, render.NewError(api.CodeInvalidRequest, "%v", err)
	}
	request.routes = slices.DeleteFunc(request.routes, func(markets []protocol.MarketID) bool {
		legs, _ := catalog.ResolveRoute(nil, from, markets)
		return input.Via != "" && (len(legs) == 1 || legs[0].Output != via)
	})
	if len(request.routes) == 0 {
		return request, render.NewError(api.CodeNotFound, "no route of one or two markets leads from %s to %s, with via %q", input.From, input.To, input.Via)
	}
	return request, nil
}

// swapPlan is the best route of a swapRequest, or the reason for which its first route fails.
type swapPlan struct {
	legs                                  []exchange.PlannedLeg
	reason                                protocol.Reason
	received                              uint64
	shortfallBasisPoints, bandBasisPoints uint64
}

func planSwap(state *exchange.State, owner ledger.Address, request swapRequest) (best swapPlan) {
	for _, markets := range request.routes {
		legs, reason := state.QuoteSwap(owner, request.from, request.amount, markets)
		if reason != protocol.ReasonNone {
			best.reason = cmp.Or(best.reason, reason)
		} else if received := legs[len(legs)-1].Received; best.legs == nil || received > best.received {
			best.legs, best.received = legs, received
		}
	}
	if best.legs == nil {
		return best
	}
	best.shortfallBasisPoints = protocol.BasisPointsPerUnit - min(protocol.BasisPointsPerUnit, computeKeptBasisPoints(state, best.legs))
	best.reason, best.bandBasisPoints = protocol.ReasonNone, state.Signers().Parameters()[protocol.PriceBandBasisPoints]
	return best
}

// computeKeptBasisPoints returns what legs receive, as a part of what they would at the reference prices without fees.
func computeKeptBasisPoints(state *exchange.State, legs []exchange.PlannedLeg) uint64 {
	catalog, prices, first, last := state.Catalog(), state.Signers().Prices(), legs[0], legs[len(legs)-1]
	isListed := func(leg exchange.PlannedLeg) bool { return catalog.Markets[leg.Market].IsListed() }
	// No cross rate ties the prices of listed markets together, so an issuer could choose the rate that they imply between two coins.
	if catalog.IsCoin(first.Input) && catalog.IsCoin(last.Output) && slices.ContainsFunc(legs, isListed) {
		inputMarket, _ := catalog.FindPair(catalog.BondAsset, first.Input) // A valid catalog has one for each coin.
		outputMarket, _ := catalog.FindPair(catalog.BondAsset, last.Output)
		expected := protocol.MulDivFloor(first.Spent, prices[outputMarket], prices[inputMarket])
		return protocol.MulDivFloor(protocol.BasisPointsPerUnit, last.Received, max(1, expected))
	}
	// Each leg counts what it spends, because a remainder is no loss.
	keptBasisPoints := uint64(protocol.BasisPointsPerUnit)
	for _, leg := range legs {
		price, scale := prices[leg.Market], protocol.ComputeScale(catalog.Assets[catalog.Markets[leg.Market].Token].Decimals)
		expected := protocol.MulDivFloor(leg.Spent, price, scale)
		if leg.Side == protocol.Buy {
			expected = protocol.MulDivFloor(leg.Spent, scale, price)
		}
		keptBasisPoints = protocol.MulDivFloor(keptBasisPoints, leg.Received, max(1, expected))
	}
	return keptBasisPoints
}

func (s *Server) getSwapQuote(_ context.Context, input *swapQuoteInput) (api.SwapQuote, error) {
	request, err := parseSwapRequest(s.newRenderer(api.AsOf{}).Catalog, input)
	if err != nil {
		return api.SwapQuote{}, err
	}
	plan, asOf, err := readState(s, input.MinHeight, func(state *exchange.State) swapPlan { return planSwap(state, input.Address, request) })
	if err != nil {
		return api.SwapQuote{}, err
	}
	renderer := s.newRenderer(asOf)
	quote := api.SwapQuote{
		AsOf: asOf, From: renderer.Assets[request.from].Symbol, To: renderer.Assets[request.to].Symbol, Amount: renderer.FormatAmount(request.from, request.amount),
		Reason: render.ExplainReason(plan.reason), Legs: renderer.RenderSwapLegs(request.amount, plan.legs),
		ShortfallBasisPoints: plan.shortfallBasisPoints, IsFarPrice: plan.shortfallBasisPoints > plan.bandBasisPoints,
	}
	if plan.legs != nil {
		quote.Received = renderer.FormatAmount(request.to, plan.received)
	}
	return quote, nil
}

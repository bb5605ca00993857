package render

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

// renderSwap converts the result of an accepted swap, whose route is valid.
func (r Renderer) renderSwap(swap protocol.Swap, result *event.SwapResult) *api.SwapOutcome {
	legs, _ := r.ResolveRoute(nil, swap.Asset, swap.Markets)
	last := legs[len(legs)-1]
	rendered := &api.SwapOutcome{
		Markets: MapList(swap.Markets, r.FormatMarket),
		Spent:   r.FormatAmount(swap.Asset, result.Spent), SpentAsset: r.Assets[swap.Asset].Symbol,
		Received: r.FormatAmount(last.Output, result.Received), ReceivedAsset: r.Assets[last.Output].Symbol,
	}
	if result.Remainder > 0 {
		rendered.Remainder, rendered.RemainderAsset = r.FormatAmount(last.Input, result.Remainder), r.Assets[last.Input].Symbol
	}
	return rendered
}

// RenderSwapLegs converts the plan of a swap of amount.
func (r Renderer) RenderSwapLegs(amount uint64, legs []exchange.PlannedLeg) []api.SwapLeg {
	return MapList(legs, func(leg exchange.PlannedLeg) api.SwapLeg {
		remainder := amount - leg.Spent
		amount = leg.Received
		return api.SwapLeg{
			Market: r.FormatMarket(leg.Market), Side: leg.Side.String(),
			Spent: r.FormatAmount(leg.Input, leg.Spent), SpentAsset: r.Assets[leg.Input].Symbol, Remainder: r.FormatAmount(leg.Input, remainder),
			Received: r.FormatAmount(leg.Output, leg.Received), ReceivedAsset: r.Assets[leg.Output].Symbol, Fee: r.FormatAmount(leg.Output, leg.Fee),
		}
	})
}

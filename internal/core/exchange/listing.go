package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// adoptCatalog must follow each assignment of s.registry but that of a rollback.
func (s *State) adoptCatalog() {
	if catalog := s.registry.Catalog(); catalog != s.catalog {
		s.catalog, s.markets = catalog, newMarkets(catalog)
	}
}

// applyListingChanges precedes the operations of the block. It closes the orders of the delisted markets, whose funds
// return to the balances, and issues the initial supplies.
func (x *executor) applyListingChanges() {
	if delistedMarkets := x.registry.ListDelistedMarkets(); len(delistedMarkets) > 0 {
		var delisted book.MarketSet
		for _, market := range delistedMarkets {
			delisted.Add(market)
		}
		var slots []book.Slot
		for slot, order := range x.book.All() {
			if delisted.Has(order.Market) {
				slots = append(slots, slot)
			}
		}
		x.closeOrders(slots, protocol.ReasonDelisted)
	}
	for _, supply := range x.registry.ListInitialSupplies() {
		x.creditIssuer(&supply)
	}
}

func (x *executor) issueToken(request *protocol.IssueToken) protocol.Reason {
	if int(request.Asset) >= len(x.catalog.Assets) {
		return protocol.ReasonUnknownAsset
	}
	switch token := &x.catalog.Assets[request.Asset]; {
	case !token.IsListed() || token.Issuer != x.sender.owner || x.registry.IsAwaitingActivation(request.Asset):
		return protocol.ReasonNotIssuer
	case !isValidAmount(request.Amount):
		return protocol.ReasonInvalidAmount
	case request.Amount > token.SupplyMax-x.sumClaims(request.Asset):
		return protocol.ReasonSupplyLimit
	}
	x.creditIssuer(request)
	return protocol.ReasonNone
}

// creditIssuer charges no opening fee, since the catalog bounds the number of issuers.
func (x *executor) creditIssuer(request *protocol.IssueToken) {
	issuer := x.catalog.Assets[request.Asset].Issuer
	x.accounts.creditOwner(issuer, request.Asset, request.Amount)
	x.events.Issuances = append(x.events.Issuances, event.Issuance{Cause: x.cause, Issuer: issuer, Asset: request.Asset, Amount: request.Amount})
}

// explainHalt returns why a market whose rules are halted accepts no order.
func (s *State) explainHalt(market protocol.MarketID) protocol.Reason {
	if s.registry.GetParameter(protocol.VenueClosed) != 0 {
		return protocol.ReasonVenueClosed
	}
	if s.registry.GetMarketStatus(market).IsClosed {
		return protocol.ReasonMarketClosed
	}
	return protocol.ReasonMarketHalted
}

package render

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

// RenderMarkets describes every market of signers.
func (r Renderer) RenderMarkets(signers *registry.Registry) []api.Market {
	markets := make([]api.Market, len(signers.Catalog().Markets))
	for index := range markets {
		markets[index] = r.RenderMarket(protocol.MarketID(index), signers)
	}
	return markets
}

func (r Renderer) addMarketStatus(market *api.Market, signers *registry.Registry) {
	id := protocol.MarketID(market.ID)
	status := signers.GetMarketStatus(id)
	market.Status, market.LimitBasisPoints = api.MarketOpen, status.LimitBasisPoints
	if status.IsClosed {
		market.Status = api.MarketDelisted
		for listings, index := signers.ScheduledListings(), 0; index < len(listings); index++ {
			if vote := &listings[index].Vote; vote.Symbol == market.Token && !vote.Markets[r.Markets[id].Coin].IsZero() {
				market.Status, market.OpeningHeight = api.MarketScheduled, vote.ActivationHeight
			}
		}
	} else if market.Halted {
		market.Status = api.MarketHalted
	}
	for _, vote := range signers.ScheduledDelistings() {
		if vote.Market == id {
			market.DelistingHeight = vote.ActivationHeight
		}
	}
}

func (r Renderer) renderListing(signers *registry.Registry, vote protocol.ListingVote) api.Listing {
	listing, decimals := api.Listing{Token: vote.Symbol, ActivationHeight: vote.ActivationHeight}, vote.Token.Decimals
	if passed := signers.PassedCatalog(); vote.Token.IsZero() {
		token, _ := vote.LocateToken(passed) // Such a vote is valid only for a token that has passed.
		decimals = passed.Assets[token].Decimals
	} else {
		listing.NewToken = api.DescribeTokenTerms(vote.Token)
	}
	listing.Markets = api.DescribeListingMarkets(r.Catalog, &vote, decimals)
	return listing
}

func (r Renderer) renderScheduledListings(signers *registry.Registry) []api.Listing {
	return MapList(signers.ScheduledListings(), func(listing registry.ScheduledListing) api.Listing { return r.renderListing(signers, listing.Vote) })
}

func (r Renderer) renderDelisting(vote protocol.DelistingVote) api.Delisting {
	return api.Delisting{Market: r.FormatMarket(vote.Market), ActivationHeight: vote.ActivationHeight}
}

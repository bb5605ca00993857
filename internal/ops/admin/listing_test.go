package admin

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestListingVoteReplacesAScheduledOneWithTheSameToken(t *testing.T) {
	g, activation := newTestGovernance(0), Activation{Height: 90_000}
	request := ListingRequest{
		Symbol: "GEM", Issuer: ledger.Address{1}, SupplyMax: "1000", Prices: map[string]string{"COIN": "2"}, OrderValueMin: "1", LimitBasisPoints: 4_000,
	}
	first := require.Value(g.buildListingVote(nil, request, activation))
	g.ListedBasisPoints, g.ScheduledListings = 4_000, []api.Listing{{
		Token: "GEM", NewToken: api.DescribeTokenTerms(first.Token), ActivationHeight: activation.Height,
		Markets: api.DescribeListingMarkets(g.catalog, &first, DefaultDecimals),
	}}
	corrected := require.Value(g.buildListingVote(nil, ListingRequest{Symbol: "GEM", Issuer: ledger.Address{2}, SupplyMax: "9", Prices: request.Prices}, activation))
	require.Equal(t, ledger.Address{2}, corrected.Token.Issuer)
	require.Equal(t, first.Markets, corrected.Markets)
	g.catalog.Assets = append(g.catalog.Assets, first.NewAsset())
	for _, repeated := range []Activation{activation, {}} {
		_, err := g.buildListingVote(nil, request, repeated)
		require.ErrorContains(t, err, "needs no more votes")
	}
	require.Equal(t, 80_000, require.Value(g.buildListingVote(nil, request, Activation{Height: 80_000})).ActivationHeight)
	request.Issuer = ledger.Address{2}
	_, err := g.buildListingVote(nil, request, activation)
	require.ErrorContains(t, err, "which cannot change")
}

func TestListingVoteRefusesNewSizesForAnOpenMarket(t *testing.T) {
	g := newTestGovernance(0)
	g.catalog.Assets = append(g.catalog.Assets, protocol.Asset{Symbol: "GEM", Decimals: 3, Issuer: ledger.Address{1}, SupplyMax: 1})
	markets := []api.Market{{Token: "GEM", Coin: "COIN", Status: api.MarketOpen, TickSize: "0.100", LotSize: "1", OrderValueMin: "1", LimitBasisPoints: 25}}
	request := ListingRequest{Symbol: "GEM", Prices: map[string]string{"COIN": "2"}, TickSize: "0.1"}
	require.Value(g.buildListingVote(markets, request, Activation{Height: 90_000}))
	request.TickSize = "0.2"
	_, err := g.buildListingVote(markets, request, Activation{Height: 90_000})
	require.ErrorContains(t, err, "vote-market")
}

func TestVoteOnSizesMustNotPrecedeTheOpeningOfItsMarket(t *testing.T) {
	g := newTestGovernance(0)
	markets := []api.Market{{Symbol: "KAL/COIN", Status: api.MarketScheduled, OpeningHeight: 500, LotSize: "1", OrderValueMin: "1"}}
	sizes := MarketChange{Market: "KAL/COIN", TickSize: "0.1"}
	_, err := g.buildMarketVotes(markets, sizes, Activation{Height: 499})
	require.ErrorContains(t, err, "opens in block 500")
	require.Value(g.buildMarketVotes(markets, sizes, Activation{Height: 500}))
	require.Value(g.buildMarketVotes(markets, MarketChange{Market: "KAL/COIN", IsHalted: new(true)}, Activation{Height: 499}))
}

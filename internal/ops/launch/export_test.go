package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSuccessorKeepsVotedSizesAndNamesTheMarketsThatReopen(t *testing.T) {
	const activationHeight = 10
	f := newTheftFixture(t)
	sizes := protocol.MarketRules{TickSize: 10, LotSize: 10_000, OrderValueMin: 25_000}
	for _, operator := range f.genesis.Operators {
		f.applyBlock(f.NewOperations(operator.Owner, protocol.NewHaltVote(replaytest.ORECoin, true, activationHeight),
			protocol.MarketVote{Market: replaytest.ASHUSD, Rules: sizes, ActivationHeight: activationHeight}))
	}
	for range activationHeight {
		f.applyBlock()
	}
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	market := newSuccessorGenesis(f.frozen).Markets[replaytest.ASHUSD]
	require.Equal(t, sizes, protocol.MarketRules{TickSize: market.TickSize, LotSize: market.LotSize, OrderValueMin: market.OrderValueMin})
	require.Equal(t, []string{"ORE/COIN"}, f.export(0).buildReport().ReopenedMarkets)
}

func TestSuccessorStartsAtTheNewestRulesVersion(t *testing.T) {
	for rulesVersion, expectedOrdersMax := range map[uint64]uint64{1: 250_000, 2: 250_000, 3: 3_000_000} {
		genesis := replaytest.NewGenesis(4, 1)
		genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.OrdersMax] = rulesVersion, 3_000_000
		genesis.Parameters.ResetUndefined()
		parameters := newSuccessorGenesis(require.Value(newFrozenExchange(genesis))).Parameters
		require.Equal(t, protocol.SupportedRulesVersion, parameters[protocol.RulesVersion])
		require.Equal(t, expectedOrdersMax, parameters[protocol.OrdersMax])
	}
}

func TestSuccessorNamesTheNewestPredecessors(t *testing.T) {
	genesis := replaytest.NewGenesis(4, 1)
	for index := range byte(protocol.PredecessorsMax) {
		genesis.Predecessors = append(genesis.Predecessors, ledger.Address{1, index})
	}
	successor := newSuccessorGenesis(require.Value(newFrozenExchange(genesis)))
	require.Equal(t, append(genesis.Predecessors[1:], genesis.Custody.Address), successor.Predecessors)
}

func TestSuccessorKeepsListedTokensAndOmitsDelistedMarkets(t *testing.T) {
	f := newTheftFixture(t)
	activationHeight := f.Height() + uint64(len(f.genesis.Operators)) + f.genesis.Parameters[protocol.NoticeBlocks] + protocol.ListingDelayBlocks
	vote := protocol.ListingVote{
		Symbol: "GEM", Token: protocol.TokenTerms{Issuer: replaytest.TraderAddress(0), SupplyMax: 9, InitialSupply: 5}, ActivationHeight: activationHeight,
	}
	vote.Markets[replaytest.USD] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 7, LimitBasisPoints: 25}
	for _, operator := range f.genesis.Operators {
		f.applyBlock(f.NewOperations(operator.Owner, vote, protocol.DelistingVote{Market: replaytest.ORECoin, ActivationHeight: activationHeight}))
	}
	for f.Height() < activationHeight {
		f.applyBlock()
	}
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	successor := newSuccessorGenesis(f.frozen)
	require.NoError(t, successor.Catalog.Validate())
	require.Equal(t, vote.NewAsset(), successor.Assets[5])
	require.Equal(t, []protocol.Market{vote.Markets[replaytest.USD].NewMarket(5, replaytest.USD)}, successor.Markets[5:])
}

// listToken lets every operator vote for a token, and returns the vote. Its activation comes extraBlocks after the earliest one.
func (f *theftFixture) listToken(symbol string, extraBlocks uint64) protocol.ListingVote {
	vote := protocol.ListingVote{
		Symbol: symbol, Token: protocol.TokenTerms{Issuer: alice, SupplyMax: 9, InitialSupply: 5},
		ActivationHeight: f.Height() + uint64(len(f.genesis.Operators)) + f.genesis.Parameters[protocol.NoticeBlocks] + protocol.ListingDelayBlocks + extraBlocks,
	}
	vote.Markets[replaytest.USD] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 700, LimitBasisPoints: 25}
	for _, operator := range f.genesis.Operators {
		f.applyBlock(f.NewOperations(operator.Owner, vote))
	}
	return vote
}

func TestSuccessorOmitsATokenWhoseListingWasNotActivated(t *testing.T) {
	for _, extraBlocks := range []uint64{0, 1} {
		f := newTheftFixture(t)
		lapsed, vote := f.listToken("OLD", 10), f.listToken("GEM", 0)
		for f.Height()+1+extraBlocks < lapsed.ActivationHeight {
			f.applyBlock()
		}
		f.applyBlock(f.newTheft(thiefRecipient, 1))
		for range 3 {
			f.applyBlock()
		}
		successor := newSuccessorGenesis(f.frozen)
		require.NoError(t, successor.Catalog.Validate())
		f.export(0)
		require.Equal(t, []protocol.Asset{vote.NewAsset()}, successor.Assets[5:])
		require.Equal(t, []protocol.Market{vote.Markets[replaytest.USD].NewMarket(5, replaytest.USD)}, successor.Markets[6:])
	}
}

func TestSuccessorIgnoresTheThievesLastPriceOfAListedMarket(t *testing.T) {
	const market = 6
	f := newTheftFixture(t)
	for activationHeight := f.listToken("GEM", 0).ActivationHeight; f.Height() < activationHeight; {
		f.applyBlock()
	}
	for _, operator := range f.genesis.Operators[1:] {
		f.applyBlock(f.NewOperations(operator.Owner, protocol.PriceFeed{Prices: make([]uint64, market)},
			protocol.ListedPriceFeed{Prices: []protocol.MarketPrice{{Market: market, Price: 1}}}))
	}
	for range 50 {
		f.applyBlock()
	}
	require.Equal(t, 1, f.frozen.chain.State().Signers().Prices()[market])
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	require.Equal(t, 700, newSuccessorGenesis(f.frozen).Markets[market].InitialPrice)
}

func TestSuccessorReplacesItsCustodyAddressAsAnIssuerAndTheSummaryNamesEachIssuer(t *testing.T) {
	f := newTheftFixture(t)
	for activationHeight := f.listToken("GEM", 0).ActivationHeight; f.Height() < activationHeight; {
		f.applyBlock()
	}
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	for custody, expectedIssuer := range map[ledger.Address]ledger.Address{successorCustody: alice, alice: keylessIssuer} {
		catalog, summary := newSuccessorGenesis(f.frozen).Catalog, Summary{}
		(&Options{Entries: []*Entry{{Custody: custody}}}).replaceCustodyAsIssuer(&catalog)
		require.NoError(t, catalog.Validate())
		summary.addCatalog(&catalog)
		require.Equal(t, AssetSummary{Symbol: "GEM", WithdrawalMin: "0", Issuer: expectedIssuer, SupplyMax: "9"}, summary.Assets[5])
		require.Equal(t, 25, summary.Markets[6].LimitBasisPoints)
	}
	require.Equal(t, alice, f.frozen.chain.State().Catalog().Assets[5].Issuer)
}

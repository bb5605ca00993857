package exchange_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The first listing of a test network gets these ids. With listingCollateral and KAL at 1 USD, gemUSD may hold 100 USD.
const (
	gem               protocol.AssetID  = 5
	gemUSD            protocol.MarketID = 6
	listingCollateral                   = 1_000 * unit
	listingNotice                       = 5
)

var issuer, buyer = replaytest.TraderAddress(0), replaytest.TraderAddress(1)

func newListingGenesis() *protocol.Genesis {
	genesis := setCollateral(newFundedGenesis(3, replaytest.TraderAddress), listingCollateral)
	genesis.Parameters[protocol.NoticeBlocks], genesis.Parameters[protocol.AccountShareBasisPoints] = listingNotice, protocol.BasisPointsPerUnit
	return genesis
}

// newListingVote returns a vote that has just enough notice in the next block.
func (n *testNetwork) newListingVote(symbol string, basisPoints uint64) protocol.ListingVote {
	vote := protocol.ListingVote{
		Symbol: symbol, Token: protocol.TokenTerms{Decimals: 3, Issuer: issuer, SupplyMax: 1_000 * unit, InitialSupply: 600 * unit},
		ActivationHeight: n.Height() + 1 + listingNotice,
	}
	vote.Markets[replaytest.USD] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: unit, LimitBasisPoints: basisPoints}
	return vote
}

// passVotes returns the block in which votes with just enough notice take effect.
func (n *testNetwork) passVotes(votes ...protocol.Operation) (activation *event.Block) {
	var transactions []ledger.IncludedTransaction
	for _, vote := range votes {
		transactions = append(transactions, n.newVotes(vote)...)
	}
	if rejections := n.applyBlock(transactions...).Rejections; len(rejections) > 0 {
		n.t.Fatalf("the votes have the rejections %v", rejections)
	}
	for range listingNotice {
		activation = n.applyBlock()
	}
	return activation
}

func startListedNetwork(t *testing.T, genesis *protocol.Genesis) *testNetwork {
	network := newTestNetwork(t, genesis)
	network.passVotes(network.newListingVote("GEM", 1_000))
	return network
}

// listRejectionReasons applies a block in which sender sends operations.
func (n *testNetwork) listRejectionReasons(sender ledger.Address, operations ...protocol.Operation) (reasons []protocol.Reason) {
	for _, rejection := range n.applyBlock(n.NewOperations(sender, operations...)).Rejections {
		reasons = append(reasons, rejection.Reason)
	}
	return reasons
}

func (n *testNetwork) requireReasons(t *testing.T, sender ledger.Address, operation protocol.Operation, expected ...protocol.Reason) {
	t.Helper()
	require.Equal(t, expected, n.listRejectionReasons(sender, operation))
}

func (n *testNetwork) countMarketOrders(market protocol.MarketID) (count int) {
	for order := range n.chain.State().Orders() {
		if order.Market == market {
			count++
		}
	}
	return count
}

func TestListedTokenTradesOnlyFromItsActivation(t *testing.T) {
	network := newTestNetwork(t, newListingGenesis())
	network.applyBlock(network.newVotes(network.newListingVote("GEM", 1_000))...)
	ask := protocol.PlaceOrder{Market: gemUSD, Side: protocol.Sell, Price: unit, Quantity: 10 * unit}
	for _, expected := range []protocol.Reason{protocol.ReasonUnknownMarket, protocol.ReasonUnknownMarket, protocol.ReasonMarketClosed} {
		network.requireReasons(t, issuer, ask, expected)
	}
	network.requireReasons(t, issuer, protocol.IssueToken{Asset: gem, Amount: 1}, protocol.ReasonNotIssuer)
	network.requireReasons(t, issuer, ask)
	network.requireReasons(t, buyer, protocol.PlaceOrder{Market: gemUSD, Price: unit, Quantity: 10 * unit})
	require.Equal(t, uint64(590*unit), network.chain.State().GetAccount(issuer).Balances[gem].Available)
	require.Equal(t, uint64(9_980), network.chain.State().GetAccount(buyer).Balances[gem].Available)
}

func TestInvalidListingVotesAreRejected(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	for name, change := range map[string]func(*protocol.ListingVote){
		"too little notice":     func(vote *protocol.ListingVote) { vote.ActivationHeight-- },
		"new terms of a token":  func(vote *protocol.ListingVote) { vote.Symbol = "GEM" },
		"bond asset":            func(vote *protocol.ListingVote) { vote.Symbol = "KAL" },
		"coin":                  func(vote *protocol.ListingVote) { vote.Symbol, vote.Token = "USD", protocol.TokenTerms{} },
		"malformed symbol":      func(vote *protocol.ListingVote) { vote.Symbol = "A/B" },
		"supply above maximum":  func(vote *protocol.ListingVote) { vote.Token.InitialSupply = vote.Token.SupplyMax + 1 },
		"custody as issuer":     func(vote *protocol.ListingVote) { vote.Token.Issuer = network.genesis.Custody.Address },
		"token as coin":         func(vote *protocol.ListingVote) { vote.Markets[replaytest.KAL] = vote.Markets[replaytest.USD] },
		"no part of the limit":  func(vote *protocol.ListingVote) { vote.Markets[replaytest.USD].LimitBasisPoints = 0 },
		"parts above one half":  func(vote *protocol.ListingVote) { vote.Markets[replaytest.USD].LimitBasisPoints = 4_001 },
		"part that would wrap":  func(vote *protocol.ListingVote) { vote.Markets[replaytest.USD].LimitBasisPoints = 1<<64 - 500 },
		"tick size of 0":        func(vote *protocol.ListingVote) { vote.Markets[replaytest.USD].TickSize = 0 },
		"initial price of zero": func(vote *protocol.ListingVote) { vote.Markets[replaytest.USD].InitialPrice = 0 },
	} {
		vote := network.newListingVote("NEW", 4_000)
		change(&vote)
		if reasons := network.listRejectionReasons(network.genesis.Operators[0].Owner, vote); !slices.Equal(reasons, []protocol.Reason{protocol.ReasonInvalidVote}) {
			t.Errorf("a vote with %s has the rejections %v", name, reasons)
		}
	}
	// A valid vote of a minority lists nothing.
	network.requireReasons(t, network.genesis.Operators[0].Owner, network.newListingVote("NEW", 4_000))
	require.Equal(t, 0, len(network.chain.State().Signers().ScheduledListings()))
}

func TestListingsOfOneBlockCannotExceedHalfOfTheLimitTogether(t *testing.T) {
	network := newTestNetwork(t, newListingGenesis())
	catalog := network.passVotes(network.newListingVote("ZED", 2_000), network.newListingVote("ABE", 2_000), network.newListingVote("MID", 2_000)).Catalog
	require.Equal(t, []string{"ZED/USD", "ABE/USD"}, []string{catalog.FormatMarket(6), catalog.FormatMarket(7)})
	require.Equal(t, 8, len(catalog.Markets))
}

func TestEarlierRulesHaveNoListing(t *testing.T) {
	genesis := newListingGenesis()
	genesis.Parameters[protocol.RulesVersion] = 4
	network := newTestNetwork(t, genesis)
	require.Equal(t, 3, len(network.applyBlock(network.newVotes(network.newListingVote("GEM", 100))...).Rejections))
}

func TestOnlyTheIssuerIssuesUpToTheMaximumSupply(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	// Tokens in orders and in the fee pool count too.
	network.requireReasons(t, issuer, protocol.PlaceOrder{Market: gemUSD, Side: protocol.Sell, Price: unit, Quantity: 100 * unit})
	network.requireReasons(t, buyer, protocol.PlaceOrder{Market: gemUSD, Price: unit, Quantity: 50 * unit})
	network.requireReasons(t, buyer, protocol.IssueToken{Asset: gem, Amount: 1}, protocol.ReasonNotIssuer)
	network.requireReasons(t, issuer, protocol.IssueToken{Asset: gem, Amount: 400*unit + 1}, protocol.ReasonSupplyLimit)
	network.requireReasons(t, issuer, protocol.IssueToken{Asset: gem, Amount: 400 * unit})
	network.requireReasons(t, issuer, protocol.IssueToken{Asset: gem, Amount: 1}, protocol.ReasonSupplyLimit)
	for _, asset := range []protocol.AssetID{replaytest.KAL, replaytest.USD} {
		network.requireReasons(t, issuer, protocol.IssueToken{Asset: asset, Amount: 1}, protocol.ReasonNotIssuer)
	}
}

func TestIssuerBidsStayWithinTheMarketsPart(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	network.requireReasons(t, issuer, protocol.PlaceOrder{ID: 1, Market: gemUSD, Price: unit, Quantity: 100*unit + 1}, protocol.ReasonMarketLimit)
	network.requireReasons(t, issuer, protocol.PlaceOrder{ID: 1, Market: gemUSD, Price: unit, Quantity: 100 * unit})
	network.requireReasons(t, issuer, protocol.PlaceOrder{ID: 2, Market: gemUSD, Price: unit, Quantity: unit}, protocol.ReasonMarketLimit)
	// The rest of the limit is free for the primary markets, and a better bid displaces the issuer's.
	network.requireReasons(t, buyer, protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Price: unit, Quantity: 900 * unit})
	network.requireReasons(t, buyer, protocol.PlaceOrder{ID: 2, Market: gemUSD, Price: 2 * unit, Quantity: unit})
	require.Equal(t, 0, network.chain.State().GetAccount(issuer).OpenOrderCount)
}

func TestCancelledBidCannotClearTheNearBidsOfAListedMarket(t *testing.T) {
	genesis := newListingGenesis()
	genesis.Parameters[protocol.AccountShareBasisPoints] = 2_500
	network := startListedNetwork(t, genesis)
	network.applyBlock(network.repeatOperations(issuer, 10, func(index uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: index, Market: gemUSD, Price: unit, Quantity: 10 * unit}
	})...)
	countBidsAfterCancelledBid := func(value uint64) int {
		network.listRejectionReasons(buyer, protocol.PlaceOrder{ID: 1, Market: gemUSD, Price: 2 * unit, Quantity: value / 2}, protocol.CancelOrder{ID: 1})
		return network.countMarketOrders(gemUSD)
	}
	require.Equal(t, 10, countBidsAfterCancelledBid(100*unit))
	// As at a full limit, a bid within an account's share displaces only while the earlier bids leave it no room.
	require.Equal(t, 7, countBidsAfterCancelledBid(25*unit))
	require.Equal(t, 7, countBidsAfterCancelledBid(25*unit))
}

// newGenesisWithMarkets returns a genesis whose markets beyond the primary ones are listed, two for each token.
func newGenesisWithMarkets(marketCount int) *protocol.Genesis {
	genesis := newListingGenesis()
	for index := range marketCount - len(genesis.Markets) {
		if index%2 == 0 {
			genesis.Assets = append(genesis.Assets, protocol.Asset{Symbol: fmt.Sprint("T", index), Decimals: 3, Issuer: issuer, SupplyMax: unit})
		}
		terms := protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: unit, LimitBasisPoints: 25}
		genesis.Markets = append(genesis.Markets, terms.NewMarket(protocol.AssetID(len(genesis.Assets)-1), protocol.AssetID(index%2)))
	}
	return genesis
}

func TestPrimaryMarketKeepsItsShareAmong200Markets(t *testing.T) {
	genesis := newGenesisWithMarkets(200)
	network := newTestNetwork(t, genesis)
	var bids []protocol.Operation
	for market := 6; market < 200; market++ {
		bondMarket, _ := genesis.FindPair(replaytest.KAL, genesis.Markets[market].Coin)
		bids = append(bids, protocol.PlaceOrder{ID: uint64(market), Market: protocol.MarketID(market), Price: unit, Quantity: genesis.Markets[bondMarket].InitialPrice * 5 / 2})
	}
	for index := range uint64(515) {
		bids = append(bids, protocol.PlaceOrder{ID: 1_000 + index, Market: replaytest.KALUSD, Price: unit, Quantity: unit})
	}
	require.Equal(t, nil, network.listRejectionReasons(issuer, bids...))
	require.Equal(t, uint64(listingCollateral), network.applyBlock().Exposure.HeldValue)
	// Each other primary market gets a twelfth of the limit, as it would without listings.
	for market := range protocol.MarketID(6) {
		entry := genesis.Markets[market]
		bondMarket, _ := genesis.FindPair(replaytest.KAL, entry.Coin)
		quantity := 83 * genesis.Markets[bondMarket].InitialPrice * unit / entry.InitialPrice
		if market != replaytest.KALUSD {
			network.requireReasons(t, buyer, protocol.PlaceOrder{ID: uint64(market), Market: market, Price: entry.InitialPrice, Quantity: quantity})
		}
	}
}

func TestPriceDropEvictsTheExcessOfAListedMarketFirst(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	network.applyBlock(network.repeatOperations(issuer, 10, func(index uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: index, Market: gemUSD, Price: 10 * unit, Quantity: unit}
	})...)
	network.requireReasons(t, buyer, protocol.PlaceOrder{Market: replaytest.OREUSD, Price: 100, Quantity: 4_500 * unit})
	for range 20 {
		network.applyBlock(network.newPriceFeeds(replaytest.KALUSD, unit/2)...)
	}
	require.Equal(t, []int{5, 1}, []int{network.countMarketOrders(gemUSD), network.countMarketOrders(replaytest.OREUSD)})
}

func TestFloodOfAListedMarketTrimsNoPrimaryOrder(t *testing.T) {
	genesis := newListingGenesis()
	genesis.Parameters[protocol.OrdersMax] = 240
	network := startListedNetwork(t, genesis)
	newAsks := func(sender ledger.Address, market protocol.MarketID, count int, quantity uint64) []ledger.IncludedTransaction {
		return network.repeatOperations(sender, count, func(index uint64) protocol.Operation {
			return protocol.PlaceOrder{ID: uint64(market)<<32 + index, Market: market, Side: protocol.Sell, Price: unit, Quantity: quantity}
		})
	}
	network.applyBlock(append(newAsks(buyer, replaytest.KALUSD, 20, 1), newAsks(issuer, gemUSD, 300, unit)...)...)
	require.Equal(t, 20, network.countMarketOrders(replaytest.KALUSD))
	// The listed market's protected orders are a fourth of its part.
	network.applyBlock(newAsks(buyer, replaytest.OREUSD, 300, 100*unit)...)
	require.Equal(t, 240/40, network.countMarketOrders(gemUSD))
}

func TestFeedWithoutAListedMarketAbstains(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	for range 3 {
		exposure := network.applyBlock(network.newPriceFeeds(replaytest.KALUSD, unit)...).Exposure
		require.Equal(t, uint64(unit), exposure.Prices[gemUSD])
		require.Equal(t, false, network.chain.State().Signers().IsPriceStale())
	}
	feeds := network.newVotes(protocol.ListedPriceFeed{Prices: []protocol.MarketPrice{{Market: gemUSD, Price: 900}}})
	require.Equal(t, uint64(unit), network.applyBlock(feeds[0]).Exposure.Prices[gemUSD])
	require.Equal(t, uint64(900), network.applyBlock(feeds[1:]...).Exposure.Prices[gemUSD])
}

func TestDelistingReturnsTheFundsOfEveryOrder(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	before := network.chain.State().GetAccount(issuer)
	require.Equal(t, nil, network.listRejectionReasons(issuer,
		protocol.PlaceOrder{ID: 1, Market: gemUSD, Price: 900, Quantity: unit},
		protocol.PlaceOrder{ID: 2, Market: gemUSD, Side: protocol.Sell, Price: 1_100, Quantity: unit},
		protocol.PlaceOrder{ID: 3, Market: gemUSD, Type: protocol.StopOrder, Price: 2_000, Quantity: unit, Stop: protocol.Stop{TriggerPrice: 2_000}},
		protocol.PlaceOrder{ID: 4, Market: gemUSD, Side: protocol.Sell, Type: protocol.StopOrder, Price: 500, Quantity: unit, Stop: protocol.Stop{TriggerPrice: 500}}))
	network.requireReasons(t, buyer, protocol.PlaceOrder{Market: replaytest.KALUSD, Price: 900, Quantity: unit})
	activation := network.passVotes(protocol.DelistingVote{Market: gemUSD, ActivationHeight: network.Height() + 1 + listingNotice})
	require.Equal(t, 4, len(activation.Orders))
	require.Equal(t, before, network.chain.State().GetAccount(issuer))
	require.Equal(t, 1, network.countMarketOrders(replaytest.KALUSD))

	// A fork replays the delisting. The token stays transferable, and a new vote reopens the market.
	network.Fork(2)
	require.Equal(t, 0, len(network.applyBlock().Orders))
	require.Equal(t, protocol.ReasonDelisted, network.applyBlock().Orders[0].Reason)
	bid := protocol.PlaceOrder{ID: 5, Market: gemUSD, Price: 900, Quantity: unit}
	network.requireReasons(t, issuer, bid, protocol.ReasonMarketClosed)
	network.requireReasons(t, issuer, protocol.TransferToken{Asset: gem, Amount: unit, To: buyer})
	vote := network.newListingVote("GEM", protocol.ListedBasisPointsMax)
	vote.Token = protocol.TokenTerms{}
	network.passVotes(vote)
	network.requireReasons(t, issuer, bid)
	checkOtherNodesAgreeAfterEachRestart(t, network)
}

func TestBondAssetMarketsCannotBeDelisted(t *testing.T) {
	network := newTestNetwork(t, newListingGenesis())
	for _, market := range []protocol.MarketID{replaytest.KALCoin, replaytest.KALUSD, gemUSD} {
		network.requireReasons(t, network.genesis.Operators[0].Owner, protocol.DelistingVote{Market: market, ActivationHeight: 100}, protocol.ReasonInvalidVote)
	}
}

func TestForkCannotChangeTheMeaningOfAnID(t *testing.T) {
	network := newTestNetwork(t, newListingGenesis())
	network.applyBlock(network.newVotes(network.newListingVote("OLD", 100))...)
	require.Equal(t, false, network.applyBlock().Catalog.HasListings())
	network.Fork(ledger.FinalityDepth)
	require.Equal(t, "NEW/USD", network.passVotes(network.newListingVote("NEW", 100)).Catalog.FormatMarket(gemUSD))

	// A fork of the activation issues the initial supply once.
	network.Fork(1)
	network.applyBlock()
	require.Equal(t, uint64(600*unit), network.chain.State().GetAccount(issuer).Balances[gem].Available)
	checkOtherNodesAgreeAfterEachRestart(t, network)
}

// checkOtherNodesAgreeAfterEachRestart replays the current branch on a node that restarts from a snapshot after every block.
func checkOtherNodesAgreeAfterEachRestart(t *testing.T, network *testNetwork) {
	chain := require.Value(replay.New(network.genesis))
	for _, observed := range network.observations[1:] {
		require.Value(chain.Apply(observed.encodedBlock))
		chain = require.Value(replay.Restore(network.genesis, chain.State().EncodeSnapshot()))
	}
	require.Equal(t, network.chain.Head(), chain.Head())
}

func TestNumberOfListedBalancesIsBounded(t *testing.T) {
	const accountsMax, holderCount, tokenCount = 256, 100, 20
	genesis := newGenesisWithMarkets(6 + 2*tokenCount)
	genesis.Parameters[protocol.AccountsMax] = accountsMax
	network := newTestNetwork(t, genesis)
	sendToAll := func(asset protocol.AssetID, count int) {
		network.applyBlock(network.repeatOperations(issuer, count, func(index uint64) protocol.Operation {
			return protocol.TransferToken{Asset: asset, Amount: 9, To: ledger.Address{1, byte(index)}}
		})...)
	}
	sendToAll(replaytest.KAL, holderCount)
	for token := gem; token < gem+tokenCount; token++ {
		network.requireReasons(t, issuer, protocol.IssueToken{Asset: token, Amount: unit})
		sendToAll(token, holderCount)
	}
	balanceCount := 0
	for account := range network.chain.State().Accounts() {
		for _, balance := range account.Balances[gem:] {
			if balance != (exchange.Balance{}) {
				balanceCount++
			}
		}
	}
	if balanceCount < accountsMax || balanceCount > 3*accountsMax {
		t.Fatalf("%d balances of listed tokens are stored, expected %d to %d", balanceCount, accountsMax, 3*accountsMax)
	}
}

// BenchmarkIdleMarkets times an empty block, and one in which 1,000 bids each displace another.
func BenchmarkIdleMarkets(b *testing.B) {
	for _, marketCount := range []int{6, 200} {
		for _, bidCount := range []int{0, 1_000} {
			b.Run(fmt.Sprintf("markets=%d/bids=%d", marketCount, bidCount), func(b *testing.B) {
				network, id := newTestNetwork(b, newGenesisWithMarkets(marketCount)), uint64(0)
				newBids := func(count int, price uint64) []ledger.IncludedTransaction {
					return network.repeatOperations(buyer, count, func(uint64) protocol.Operation {
						id++
						return protocol.PlaceOrder{ID: id, Market: replaytest.KALUSD, Price: price, Quantity: unit * unit / price}
					})
				}
				for b.Loop() {
					b.StopTimer()
					network.applyUnchecked(append([]ledger.IncludedTransaction{network.NewOperations(buyer, protocol.CancelAll{Market: protocol.AllMarkets})}, newBids(bidCount, 100)...)...)
					block := require.Value(require.Value(replay.NewVerifier(network.genesis)).VerifyBlock(network.Produce(newBids(bidCount, unit)...)))
					b.StartTimer()
					require.Value(network.chain.ApplyVerified(block))
				}
			})
		}
	}
}

func TestVoteReplacesAScheduledListingExceptItsCatalogEntry(t *testing.T) {
	for _, delayBlocks := range []int{0, protocol.ListingDelayBlocks} { // The catalog gets the token in between.
		network := newTestNetwork(t, newListingGenesis())
		owner, first := network.genesis.Operators[0].Owner, network.newListingVote("GEM", 4_000)
		first.ActivationHeight = 30
		network.applyBlock(network.newVotes(first)...)
		for range delayBlocks {
			network.applyBlock()
		}
		otherIssuer, otherDecimals, otherMaximum, noToken, excessSupply := first, first, first, first, first
		otherIssuer.Token.Issuer, otherDecimals.Token.Decimals, otherMaximum.Token.SupplyMax = buyer, 2, 999*unit
		noToken.Token, excessSupply.Token.InitialSupply = protocol.TokenTerms{}, first.Token.SupplyMax+1
		second := network.newListingVote("GEM", 4_500)
		second.Token.InitialSupply, second.Markets[replaytest.Coin], second.Markets[replaytest.USD] = unit, second.Markets[replaytest.USD], protocol.MarketTerms{}
		transactions := append(network.newVotes(second), network.NewOperations(owner, first, otherIssuer, otherDecimals, otherMaximum, noToken, excessSupply))
		require.Equal(t, 6, len(network.applyBlock(transactions...).Rejections))
		for network.Height() <= first.ActivationHeight {
			network.applyBlock()
			require.Equal(t, network.Height() < second.ActivationHeight, network.chain.State().GetAccount(issuer).Balances[gem].Available == 0)
		}
		signers := network.chain.State().Signers()
		require.Equal(t, unit, network.chain.State().GetAccount(issuer).Balances[gem].Available)
		require.Equal(t, []bool{true, false}, []bool{signers.GetMarketStatus(gemUSD).IsClosed, signers.GetMarketStatus(gemUSD + 1).IsClosed})
		require.Equal(t, 4_500, signers.SumCommittedBasisPoints())
		checkRestartsAgree(t, network)
	}
}

// RULES-3: the token enters the catalog in block 60, which is two minutes before its activation.
func TestVoteCorrectsATokenUntilItsCatalogEntryIsDue(t *testing.T) {
	for name, test := range map[string]struct {
		voteHeight  uint64
		otherVote   func(network *testNetwork, first protocol.ListingVote) protocol.ListingVote
		isCorrected bool
	}{
		"at once":                {2, nil, true},
		"in the last block":      {56, nil, true},
		"too close to the entry": {57, nil, false},
		"after the entry":        {61, nil, false},
		"after a postponement": {58, func(_ *testNetwork, first protocol.ListingVote) protocol.ListingVote {
			first.ActivationHeight = 200
			return first
		}, false},
		"after a later listing": {10, func(network *testNetwork, _ protocol.ListingVote) protocol.ListingVote {
			return network.newListingVote("TIN", 25)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t, newListingGenesis())
			first := network.newListingVote("GEM", 1_000)
			first.ActivationHeight = 100
			network.applyBlock(network.newVotes(first)...)
			for network.Height()+1 < test.voteHeight {
				if test.otherVote != nil && network.Height()+2 == test.voteHeight {
					require.Equal(t, 0, len(network.applyBlock(network.newVotes(test.otherVote(network, first))...).Rejections))
				} else {
					network.applyBlock()
				}
			}
			second, noIssuer, expected := first, first, first
			second.Token.Issuer, second.Token.Decimals, second.Token.SupplyMax = buyer, 2, 2*first.Token.SupplyMax
			second.Markets[replaytest.USD].TickSize, noIssuer.Token.Issuer = 10, ledger.Address{}
			if test.isCorrected {
				expected = second
			}
			block := network.applyBlock(append(network.newVotes(second), network.NewOperations(network.genesis.Operators[0].Owner, noIssuer))...)
			require.Equal(t, test.isCorrected, len(block.Rejections) == 1)
			checkRestartsAgree(t, network)
			for len(network.chain.State().Signers().ScheduledListings()) > 0 {
				require.Equal(t, true, network.Height() < 60 || len(network.chain.State().Catalog().Assets) > int(gem))
				network.applyBlock()
			}
			state := network.chain.State()
			require.Equal(t, expected.NewAsset(), state.Catalog().Assets[gem])
			require.Equal(t, expected.Markets[replaytest.USD].NewMarket(gem, replaytest.USD), state.Catalog().Markets[gemUSD])
			require.Equal(t, first.Token.InitialSupply, state.GetAccount(expected.Token.Issuer).Balances[gem].Available)
		})
	}
}

func TestListingKeepsTheVotedSizesOfAnOpenMarket(t *testing.T) {
	network := startListedNetwork(t, newListingGenesis())
	listing, sizes := network.newListingVote("GEM", 100), protocol.MarketRules{TickSize: 100, LotSize: 10, OrderValueMin: 5}
	listing.Token = protocol.TokenTerms{}
	network.passVotes(listing, protocol.MarketVote{Market: gemUSD, Rules: sizes, ActivationHeight: listing.ActivationHeight - 1})
	require.Equal(t, 100, network.chain.State().Signers().GetMarketStatus(gemUSD).LimitBasisPoints)
	require.Equal(t, sizes, network.chain.State().Signers().GetMarketRules(gemUSD))
}

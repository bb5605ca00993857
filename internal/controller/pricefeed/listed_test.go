package pricefeed

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestListedMarketIsReportedOnlyWhileQuotesOfItsScaledDepthMoveIt(t *testing.T) {
	// 100 basis points are 6% of a primary market's part, and GEM is worth a fourth of KAL.
	const listedAskDepth = askDepth * 4 * 6 / 100
	genesis := replaytest.NewGenesis(operatorCount, traderCount)
	genesis.Assets = append(genesis.Assets, protocol.Asset{Symbol: "GEM", Decimals: 3, Issuer: replaytest.TraderAddress(0), SupplyMax: protocol.AmountMax})
	listed := genesis.Markets[replaytest.ASHUSD]
	listed.Token, listed.InitialPrice, listed.LimitBasisPoints = 5, 250, 100
	genesis.Markets = append(genesis.Markets, listed)
	n := startNetwork(t, genesis)
	computeReport := func() []protocol.MarketPrice {
		n.produceBlocks(WindowSamples + 1)
		return n.feed.ComputeListedPrices(n.chain.State().Signers().Prices(), nil, n.Height())
	}
	require.Equal(t, nil, computeReport())
	n.sendTransaction(0, protocol.IssueToken{Asset: 5, Amount: askDepth}, n.newOrder(6, protocol.Sell, 240, listedAskDepth-1))
	require.Equal(t, nil, computeReport())
	n.sendTransaction(0, n.newOrder(6, protocol.Sell, 240, 5))
	require.Equal(t, []protocol.MarketPrice{{Market: 6, Price: 240}}, computeReport())
	n.sendTransaction(0, protocol.CancelAll{Market: 6})
	require.Equal(t, nil, computeReport())
}

func TestReopenedPrimaryMarketKeepsTheListingsPriceAndMovesNoOther(t *testing.T) {
	for _, market := range []protocol.MarketID{replaytest.ORECoin, replaytest.OREUSD} {
		n := startFundedNetwork(t)
		genesis := n.chain.Genesis()
		passVote := func(newVote func(activationHeight uint64) protocol.Operation) {
			activationHeight := n.Height() + n.chain.State().Signers().ComputeListingNoticeBlocks() + 2*stepBlocks
			for _, operator := range genesis.Operators {
				n.pending = append(n.pending, n.NewOperations(operator.Owner, newVote(activationHeight)))
			}
			n.produceBlocks(int(activationHeight - n.Height()))
		}
		passVote(func(height uint64) protocol.Operation {
			return protocol.DelistingVote{Market: market, ActivationHeight: height}
		})
		expected := n.head.Exposure.Prices
		expected[market] = 7_000
		passVote(func(height uint64) protocol.Operation {
			vote := protocol.ListingVote{Symbol: "ORE", ActivationHeight: height}
			vote.Markets[genesis.Markets[market].Coin] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: expected[market]}
			return vote
		})
		require.Equal(t, false, n.chain.State().Signers().GetMarketStatus(market).IsClosed)
		for range 2 * WindowSamples {
			require.Equal(t, expected[:len(genesis.Markets)], n.head.Exposure.Prices[:len(genesis.Markets)])
			n.produceBlocks(1)
		}
	}
}

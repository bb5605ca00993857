package exchange_test

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// referenceListings is what the votes on listings change.
type referenceListings struct {
	basisPoints [protocol.MarketsMax]uint64
	isClosed    [protocol.MarketsMax]bool
	supplies    [protocol.AssetsMax]uint64
	// At scheduledHeight, scheduledMarket opens with scheduledTerms, or closes if those are zero.
	scheduledHeight uint64
	scheduledMarket protocol.MarketID
	scheduledTerms  protocol.MarketTerms
}

// convertASHToListed makes ASH a listed token of trader 0, whose markets each have basisPoints of the limit.
func convertASHToListed(genesis *protocol.Genesis, supplyMax, basisPoints uint64) {
	genesis.Assets[replaytest.ASH].Issuer, genesis.Assets[replaytest.ASH].SupplyMax = replaytest.TraderAddress(0), supplyMax
	genesis.Markets[replaytest.ASHCoin].LimitBasisPoints, genesis.Markets[replaytest.ASHUSD].LimitBasisPoints = basisPoints, basisPoints
}

// drawListingVotes sometimes returns votes that close a market, or open it with a new part of the limit, and schedules that in model.
func (g operationGenerator) drawListingVotes(network *testNetwork, model *reference) []ledger.IncludedTransaction {
	listings := &model.listings
	if listings.scheduledHeight > model.height || !network.genesis.HasListings() || drawFrom(g.T, "has no listing vote", true, false) {
		return nil
	}
	id := drawFrom(g.T, "voted market", replaytest.ASHUSD, replaytest.ASHUSD, replaytest.ORECoin)
	listings.scheduledHeight, listings.scheduledMarket, listings.scheduledTerms = model.height+protocol.ListingDelayBlocks, id, protocol.MarketTerms{}
	if !listings.isClosed[id] && drawFrom(g.T, "delists", false, true) {
		return network.newVotes(protocol.DelistingVote{Market: id, ActivationHeight: listings.scheduledHeight})
	}
	market := network.genesis.Markets[id]
	listings.scheduledTerms = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 300}
	if market.IsListed() {
		listings.scheduledTerms.LimitBasisPoints = drawFrom[uint64](g.T, "voted basis points", 2_500, 500, 25)
	}
	vote := protocol.ListingVote{Symbol: network.genesis.Assets[market.Token].Symbol, ActivationHeight: listings.scheduledHeight}
	vote.Markets[market.Coin] = listings.scheduledTerms
	return network.newVotes(vote)
}

func (r *reference) applyListingChanges() {
	listings, market := &r.listings, r.listings.scheduledMarket
	if listings.scheduledHeight != r.height {
		return
	}
	if listings.isClosed[market] {
		r.prices[market] = listings.scheduledTerms.InitialPrice
	}
	listings.isClosed[market], listings.basisPoints[market] = listings.scheduledTerms.IsZero(), listings.scheduledTerms.LimitBasisPoints
	r.cancelOrders(func(order exchange.Order) bool { return listings.isClosed[order.Market] })
}

func (r *reference) issueToken(sender ledger.Address, request protocol.IssueToken) bool {
	token := r.genesis.Assets[request.Asset]
	r.listings.supplies[request.Asset] += request.Amount
	r.available[holding{sender, request.Asset}] += request.Amount
	return sender == token.Issuer && r.listings.supplies[request.Asset] <= token.SupplyMax
}

// computeShare returns what market gets of total divided by divisor: its part if it is listed, and otherwise an equal share.
func (r *reference) computeShare(market protocol.MarketID, total, divisor uint64) uint64 {
	if r.genesis.Markets[market].IsListed() {
		return total * r.listings.basisPoints[market] / (divisor * protocol.BasisPointsPerUnit)
	}
	return total / (divisor * uint64(r.genesis.CountPrimaryMarkets()))
}

// computeExcess returns the coins by which bids of amount exceed the part of a listed market.
func (r *reference) computeExcess(market protocol.MarketID, amount uint64) uint64 {
	if !r.genesis.Markets[market].IsListed() {
		return 0
	}
	bondMarket, _ := r.genesis.FindPair(replaytest.KAL, r.genesis.Markets[market].Coin)
	return amount - min(amount, r.computeShare(market, r.getCollateral(), 1)*r.prices[bondMarket]/unit)
}

func (r *reference) computeExcesses() (excesses []uint64) {
	for market, amount := range r.captureCohort().amounts {
		if market < len(r.genesis.Markets) {
			excesses = append(excesses, r.computeExcess(protocol.MarketID(market), amount))
		}
	}
	return excesses
}

func lowerExcess(excess *uint64, bid exchange.Order) {
	if !hasStop(bid) {
		*excess -= min(*excess, bid.Price*bid.Remaining/unit)
	}
}

func (r *reference) enforceMarketLimits() {
	excesses := r.computeExcesses()
	for _, bid := range slices.DeleteFunc(r.listOtherBids(exchange.Order{}), hasStop) {
		if excesses[bid.Market] > 0 {
			r.removeOrder(bid)
			lowerExcess(&excesses[bid.Market], bid)
		}
	}
}

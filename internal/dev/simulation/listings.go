package simulation

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	violationEarlyListing   = "violation_G2_early_listing"
	violationListedBids     = "violation_G6_listed_bids"
	violationDelistedOrders = "violation_delisted_orders"
	violationUnearnedFees   = "violation_unearned_fees"

	// issuerAttacker issues every listed token, and ladderAttacker trades with it.
	issuerAttacker = stopAttacker
	listedSupply   = 1_000_000 * workload.Unit
)

// voteListing has the owners list or relist a token. Its issuer then bids for it with far more than its part of the limit, and
// the owners may delist a market meanwhile.
func (s *simulation) voteListing(*node) {
	vote := protocol.ListingVote{Symbol: fmt.Sprint("GEM", s.random.IntN(3)), ActivationHeight: s.drawListingHeight()}
	// A vote that replaces the scheduled listing of a new token repeats its terms.
	if token, exists := vote.LocateToken(s.getRegistry().PassedCatalog()); !exists || s.isExtendedSeed() && s.isTokenScheduled(token) {
		issuer := s.network.TraderKey(traderCount + issuerAttacker).Address()
		vote.Token = protocol.TokenTerms{Decimals: workload.Decimals, Issuer: issuer, SupplyMax: listedSupply, InitialSupply: listedSupply / 2}
	}
	if s.isExtendedSeed() && s.drawPercent(30) { // A later vote can correct this one's token.
		vote.ActivationHeight += s.getRegistry().Profile().CountBlocks(protocol.ListingEntryLeadMs)
		vote.Token.SupplyMax *= 2
	}
	coin := protocol.AssetID(s.random.IntN(2))
	vote.Markets[coin] = protocol.MarketTerms{
		TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: workload.Unit, LimitBasisPoints: drawElement[uint64](s, 25, 500, 2_000),
	}
	s.sendAsOwners(s.nodes, vote)
	delistingOffset := s.random.Uint64N(3 * noticeBlocks)
	for offset := range uint64(2 * noticeBlocks) {
		s.scheduleAfter((noticeBlocks+offset)*blockIntervalMs, func() {
			catalog := s.getRegistry().Catalog()
			token, _ := vote.LocateToken(catalog)
			market, found := catalog.FindPair(token, coin)
			if !found {
				return
			}
			if offset == delistingOffset {
				s.sendAsOwners(s.nodes, protocol.DelistingVote{Market: market, ActivationHeight: s.drawListingHeight()})
			}
			s.tradeListedToken(market, token, coin)
		})
	}
}

func (s *simulation) isTokenScheduled(token protocol.AssetID) bool {
	return int(token) >= len(s.getRegistry().Catalog().Assets) || s.getRegistry().IsAwaitingActivation(token)
}

// drawListingHeight returns an activation height that sometimes has too little notice.
func (s *simulation) drawListingHeight() uint64 {
	return s.ledger.Head().Height + noticeBlocks + s.random.Uint64N(8)
}

func (s *simulation) tradeListedToken(market protocol.MarketID, token, coin protocol.AssetID) {
	drawOrder := func(side protocol.Side) protocol.PlaceOrder {
		return protocol.PlaceOrder{
			ID: s.random.Uint64(), Market: market, Side: side, Price: 700 + s.random.Uint64N(600),
			Quantity: initialCollateral >> (2 + s.random.IntN(9)), ExpiryHeight: s.ledger.Head().Height + 3*noticeBlocks,
		}
	}
	for _, attacker := range []int{issuerAttacker, ladderAttacker} {
		bid := drawOrder(protocol.Buy)
		s.traffic.addLine(workload.Line{Op: workload.OpDeposit, Trader: traderCount + attacker, Asset: coin, Amount: bid.Price*bid.Quantity/workload.Unit + 1})
		s.traffic.sendAsAttacker(attacker, bid)
	}
	s.traffic.sendAsAttacker(issuerAttacker, drawOrder(protocol.Sell), protocol.IssueToken{Asset: token, Amount: listedSupply / 7})
}

// checkListings checks that markets open and close only with notice, that a closed one has no order, and that the bids of a
// listed one stay within its part of the limit.
func (c *checker) checkListings(current *observation) {
	catalog := current.registry.Catalog()
	c.result.Counts["issuances"] += uint64(len(c.head.Issuances))
	c.checkCatalogEntries(current)
	if !catalog.HasListings() {
		return
	}
	bidValues := make([]uint64, len(catalog.Markets))
	for order := range c.reference.State().Orders() {
		if current.registry.GetMarketStatus(order.Market).IsClosed {
			c.reportBrokenGuarantee(violationDelistedOrders, "the closed market %d has order %d", order.Market, order.Sequence)
		}
		if order.Side == protocol.Buy && !order.Type.HasStop() {
			bidValues[order.Market] += order.Price * order.Remaining
		}
	}
	for market := protocol.MarketID(catalog.CountPrimaryMarkets()); int(market) < len(catalog.Markets); market++ {
		bondMarket, _ := catalog.FindPair(catalog.BondAsset, catalog.Markets[market].Coin)
		value := bidValues[market] / workload.Unit * workload.Unit / current.Prices[bondMarket]
		if valueMax := current.Collateral * current.registry.GetMarketStatus(market).LimitBasisPoints / protocol.BasisPointsPerUnit; value > valueMax {
			c.reportBrokenGuarantee(violationListedBids, "the bids of market %d are worth %d, expected at most %d", market, value, valueMax)
		}
		c.checkListingNotice(current, market)
	}
	for index := range c.head.Orders {
		if reason := c.head.Orders[index].Reason; reason == protocol.ReasonDelisted || reason == protocol.ReasonMarketLimit {
			c.result.Counts["orders_closed_as_"+reason.String()]++
		}
	}
}

// checkCatalogEntries checks that no block, of any branch, has given a token's id other terms than the head does.
func (c *checker) checkCatalogEntries(current *observation) {
	assets, passed := current.registry.Catalog().Assets, current.registry.PassedCatalog().Assets
	if len(assets) > len(c.seenAssets) {
		c.seenAssets = append(c.seenAssets, assets[len(c.seenAssets):]...)
	}
	if !slices.Equal(assets, c.seenAssets[:len(assets)]) {
		c.reportViolation("the catalog of block %d has the assets %v, but an earlier block had %v", c.head.Height, assets, c.seenAssets)
	}
	if previous := c.observations[c.head.Height-1].registry.PassedCatalog().Assets; !slices.Equal(previous, passed[:len(previous)]) {
		c.result.Counts["corrected_tokens"]++
	}
}

func (c *checker) checkListingNotice(current *observation, market protocol.MarketID) {
	previous, height := c.observations[c.head.Height-1].registry, c.head.Height
	wasClosed := int(market) >= len(previous.Catalog().Markets) || previous.GetMarketStatus(market).IsClosed
	if wasClosed == current.registry.GetMarketStatus(market).IsClosed {
		return
	}
	announced := c.observations[height-min(height, noticeBlocks)].registry
	isListed := slices.ContainsFunc(announced.ScheduledListings(), func(listing registry.ScheduledListing) bool { return listing.Vote.ActivationHeight == height })
	if !isListed && !slices.Contains(announced.ScheduledDelistings(), protocol.DelistingVote{Market: market, ActivationHeight: height}) {
		c.reportBrokenGuarantee(violationEarlyListing, "market %d opened or closed, but no vote had passed %d blocks earlier", market, noticeBlocks)
	}
}

// checkFees checks that a signer that was unhealthy before and after the block, and at each of its rotations, earned nothing in it.
func (c *checker) checkFees(previous, current *observation) {
	for _, operator := range current.registry.Operators() {
		before, found := previous.registry.FindOperator(operator.Owner)
		if !found || !previous.registry.Rules().PaysOnlyHealthySigners {
			continue
		}
		if !slices.Equal(before.MissedFees, operator.MissedFees) {
			c.result.Counts["missed_fee_shares"]++
		}
		isUnhealthy := previous.registry.GetSeatHealth(before, previous.registry.Active()) != registry.Healthy &&
			current.registry.GetSeatHealth(operator, current.registry.Active()) != registry.Healthy
		// A rotation distributes the pool at the new height, before the block's heartbeats and with the set that it ends.
		if rotationCount := current.registry.Active().Version - previous.registry.Active().Version; isUnhealthy && rotationCount > 0 {
			opening, _ := previous.registry.BeginBlock(ledger.Hash{}, ledger.Version2) // The replay has made the same call.
			isUnhealthy = !slices.ContainsFunc(previous.registry.Sets()[:rotationCount], func(set *registry.Set) bool {
				return opening.GetSeatHealth(before, set) == registry.Healthy
			})
		}
		if isUnhealthy && !slices.Equal(before.EarnedFees, operator.EarnedFees) {
			c.reportBrokenGuarantee(violationUnearnedFees, "the fees of the unhealthy signer %s rose from %v to %v", operator.Owner, before.EarnedFees, operator.EarnedFees)
		}
	}
}

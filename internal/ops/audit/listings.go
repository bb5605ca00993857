package audit

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// listingBook is the audit's own account of the listed tokens and markets.
type listingBook struct {
	// Ballots has the last ballot of each owner on each subject.
	Ballots map[listingSubject]listingBallot
	// Supplies is valid for the listed tokens.
	Supplies allAmounts
	// Bids has each bid of a listed market without a stop, by sequence number, and BidTotals their coins by market. Each is rounded down.
	Bids      map[uint64]uint64
	BidTotals [protocol.MarketsMax]uint64
}

// listingSubject has either the symbol of a listing or the market of a delisting.
type listingSubject struct {
	Voter  ledger.Address
	Symbol string
	Market protocol.MarketID
}

type listingBallot struct {
	Payload string
	Height  uint64
}

func newListingBook() listingBook {
	return listingBook{Ballots: map[listingSubject]listingBallot{}, Bids: map[uint64]uint64{}}
}

func (a *Auditor) getCatalog() *protocol.Catalog { return a.chain.State().Catalog() }

func findListingSubject(voter ledger.Address, vote protocol.Operation) listingSubject {
	if listing, isListing := vote.(protocol.ListingVote); isListing {
		return listingSubject{Voter: voter, Symbol: listing.Symbol}
	}
	return listingSubject{Voter: voter, Market: vote.(protocol.DelistingVote).Market}
}

func (a *Auditor) recordListingBallot(voter ledger.Address, vote protocol.Operation) {
	a.Listings.Ballots[findListingSubject(voter, vote)] = listingBallot{string(protocol.EncodeOperation(vote)), a.getHead().Height}
}

// applyIssuance books an accepted operation of issuer, or an initial supply.
func (a *Auditor) applyIssuance(issuer ledger.Address, issuance protocol.IssueToken) {
	token := a.getCatalog().Assets[issuance.Asset]
	a.Balances.creditAccount(issuer, issuance.Asset, issuance.Amount)
	a.Listings.Supplies[issuance.Asset] += issuance.Amount
	if supply := a.Listings.Supplies[issuance.Asset]; issuer != token.Issuer || supply > token.SupplyMax {
		a.addViolation(PromiseDeposits, "%s raised the supply to %s, but the issuer is %s and the maximum %s",
			issuer, a.formatAmount(issuance.Asset, supply), token.Issuer, a.formatAmount(issuance.Asset, token.SupplyMax))
	}
}

// auditListings checks the part of G2 that concerns the catalog: each change needs a threshold and its notice.
func (a *Auditor) auditListings(parent *registry.Registry) {
	current, height := a.getRegistry(), a.getHead().Height
	lifetimeBlocks := a.genesis.Profile().CountBlocks(protocol.BallotLifetimeMs)
	maps.DeleteFunc(a.Listings.Ballots, func(_ listingSubject, cast listingBallot) bool { return cast.Height+lifetimeBlocks <= height })
	for _, listing := range current.ScheduledListings() {
		if listing.Height == height {
			a.checkListingDecision(listing.Vote, "the listing of "+listing.Vote.Symbol, listing.Vote.ActivationHeight)
		}
	}
	for _, vote := range current.ScheduledDelistings() {
		if !slices.Contains(parent.ScheduledDelistings(), vote) {
			a.checkListingDecision(vote, "the delisting of "+a.getCatalog().FormatMarket(vote.Market), vote.ActivationHeight)
		}
	}
	var activated []*protocol.ListingVote
	for listings, index := parent.ScheduledListings(), 0; index < len(listings); index++ {
		a.checkListingRetained(&listings[index].Vote)
		if vote := &listings[index].Vote; vote.ActivationHeight == height && parent.Closing().Stage != registry.StageClosed {
			token, exists := vote.LocateToken(a.getCatalog())
			if !exists || (!vote.Token.IsZero() && a.getCatalog().Assets[token] != vote.NewAsset()) {
				a.addViolation(GuaranteeStake, "the catalog lacks %s with the terms of its activated listing", vote.Symbol)
			} else if activated = append(activated, vote); vote.Token.InitialSupply > 0 {
				a.applyIssuance(vote.Token.Issuer, protocol.IssueToken{Asset: token, Amount: vote.Token.InitialSupply})
			}
		}
	}
	for market := range protocol.MarketID(len(a.getCatalog().Markets)) {
		a.checkMarketStatus(market, parent, activated)
	}
}

// checkListingRetained checks that a listing that was scheduled before the block is due, unchanged, or replaced by a decision
// that keeps its token's catalog entry, if the catalog has one.
func (a *Auditor) checkListingRetained(vote *protocol.ListingVote) {
	current, height := a.getRegistry(), a.getHead().Height
	_, isInCatalog := vote.LocateToken(a.getCatalog())
	isRetained := func(listing registry.ScheduledListing) bool {
		keepsEntry := listing.Vote.NewAsset() == vote.NewAsset() || (!isInCatalog && listing.Vote.Symbol == vote.Symbol)
		return listing.Vote == *vote || (current.Rules().ReplacesScheduledListings && listing.Height == height && keepsEntry)
	}
	if vote.ActivationHeight != height && !slices.ContainsFunc(current.ScheduledListings(), isRetained) {
		a.addViolation(GuaranteeStake, "the scheduled listing of %s was removed, or its token changed", vote.Symbol)
	}
}

// checkOpenSizes checks that only a vote on its sizes has changed those of a market that was open before the block.
func (a *Auditor) checkOpenSizes(market protocol.MarketID, parent *registry.Registry) {
	before, after := parent.GetMarketRules(market), a.getRegistry().GetMarketRules(market)
	before.IsHalted = after.IsHalted
	isDue := func(vote protocol.MarketVote) bool {
		return vote.Market == market && vote.ActivationHeight == a.getHead().Height
	}
	if before != after && !slices.ContainsFunc(parent.ScheduledMarketChanges(), isDue) {
		a.addViolation(GuaranteeStake, "the sizes of market %s changed without a vote on them", a.getCatalog().FormatMarket(market))
	}
}

func (a *Auditor) checkListingDecision(vote protocol.Operation, name string, activationHeight uint64) {
	set, payload := a.Custody.getActiveSet(), string(protocol.EncodeOperation(vote))
	var weight uint64
	for _, signer := range set.Members {
		if subject := findListingSubject(signer.Owner, vote); a.Listings.Ballots[subject].Payload == payload {
			weight += signer.Weight
			delete(a.Listings.Ballots, subject)
		}
	}
	noticeBlocks := max(a.getRegistry().GetParameter(protocol.NoticeBlocks), protocol.ListingDelayBlocks)
	if weight < set.computeThreshold(set.ElectedWeight) {
		a.addViolation(GuaranteeStake, "%s passed without the votes of a threshold", name)
	} else if activationHeight < a.getHead().Height+noticeBlocks {
		a.addViolation(GuaranteeStake, "%s in block %d lacks the notice of %d blocks", name, activationHeight, noticeBlocks)
	}
}

// checkMarketStatus checks that market has opened, closed or changed its part of the limit only as this block's decisions say.
func (a *Auditor) checkMarketStatus(market protocol.MarketID, parent *registry.Registry, activated []*protocol.ListingVote) {
	catalog, isClosed, basisPoints := a.getCatalog(), true, uint64(0)
	if int(market) < len(parent.Catalog().Markets) {
		isClosed, basisPoints = parent.GetMarketStatus(market).IsClosed, parent.GetMarketStatus(market).LimitBasisPoints
	}
	if !isClosed && a.getRegistry().Rules().ListingKeepsOpenSizes {
		a.checkOpenSizes(market, parent)
	}
	entry := &catalog.Markets[market]
	for _, vote := range activated {
		if terms := vote.Markets[entry.Coin]; vote.Symbol == catalog.Assets[entry.Token].Symbol && !terms.IsZero() {
			isClosed, basisPoints = false, terms.LimitBasisPoints
		}
	}
	if slices.Contains(parent.ScheduledDelistings(), protocol.DelistingVote{Market: market, ActivationHeight: a.getHead().Height}) && entry.Token != catalog.BondAsset {
		isClosed, basisPoints = true, 0
	}
	if actual := a.getRegistry().GetMarketStatus(market); actual.IsClosed != isClosed || actual.LimitBasisPoints != basisPoints {
		a.addViolation(GuaranteeStake, "market %s has closed=%t and %d basis points of the limit, but the votes give %t and %d",
			catalog.FormatMarket(market), actual.IsClosed, actual.LimitBasisPoints, isClosed, basisPoints)
	}
	if state := a.chain.State(); isClosed && len(state.GetDepth(market, protocol.Buy, 1))+len(state.GetDepth(market, protocol.Sell, 1)) > 0 {
		a.addViolation(PromiseDeposits, "market %s is closed, but has open orders", catalog.FormatMarket(market))
	}
}

// checkMarketLimits checks that the bids of each listed market are within its part of the limit, and the parts within their maximum.
func (a *Auditor) checkMarketLimits(orders []event.Order) {
	catalog, book := a.getCatalog(), &a.Listings
	for index := range orders {
		order := &orders[index]
		if market := &catalog.Markets[order.Market]; order.Side == protocol.Buy && market.IsListed() && !order.Type.HasStop() {
			book.BidTotals[order.Market] -= book.Bids[order.Sequence]
			if delete(book.Bids, order.Sequence); order.Status == event.OrderOpen {
				book.Bids[order.Sequence] = protocol.MulDivFloor(order.Price, order.Remaining, protocol.ComputeScale(catalog.Assets[market.Token].Decimals))
				book.BidTotals[order.Market] += book.Bids[order.Sequence]
			}
		}
	}
	var basisPointSum uint64
	collateral := a.Custody.computeCollateral()
	for index := catalog.CountPrimaryMarkets(); index < len(catalog.Markets); index++ {
		market, coin := protocol.MarketID(index), catalog.Markets[index].Coin
		basisPoints := a.getRegistry().GetMarketStatus(market).LimitBasisPoints
		basisPointSum += basisPoints
		amountMax := protocol.MulDivFloor(protocol.MulDivFloor(collateral, basisPoints, protocol.BasisPointsPerUnit), a.Prices.ByCoin[coin], a.getBondScale())
		if book.BidTotals[market] > amountMax {
			a.addViolation(PromiseLimit, "the bids of %s hold %s, but its part of the limit is %s",
				catalog.FormatMarket(market), a.formatAmount(coin, book.BidTotals[market]), a.formatAmount(coin, amountMax))
		}
	}
	if basisPointSum > protocol.ListedBasisPointsMax {
		a.addViolation(PromiseLimit, "the listed markets have %d basis points of the limit, the maximum is %d", basisPointSum, protocol.ListedBasisPointsMax)
	}
}

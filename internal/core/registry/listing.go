package registry

import (
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// openListingVotesMax bounds one owner's open votes on listings, whose subjects it can invent.
const openListingVotesMax = protocol.AssetsMax

// listingBallot is an interned vote, which is much cheaper to copy and to compare.
type listingBallot = unique.Handle[protocol.ListingVote]

var (
	// A listing's terms are checked when it is cast and when it passes, not in every block between.
	listingVotes = voteKind[listingBallot]{
		selectVotes: func(voter *Operator) *[]OpenVote[listingBallot] { return &voter.listingVotes },
		canPass: func(r *Registry, ballot listingBallot) bool {
			return r.hasListingNotice(ballot.Value().ActivationHeight)
		},
		hasSameSubject: func(a, b listingBallot) bool { return a.Value().Symbol == b.Value().Symbol },
		getOperation:   func(ballot listingBallot) protocol.Operation { return ballot.Value() },
	}
	delistingVotes = voteKind[protocol.DelistingVote]{
		selectVotes:    func(voter *Operator) *[]OpenVote[protocol.DelistingVote] { return &voter.delistingVotes },
		canPass:        (*Registry).canDelistingPass,
		hasSameSubject: func(a, b protocol.DelistingVote) bool { return a.Market == b.Market },
		getOperation:   func(vote protocol.DelistingVote) protocol.Operation { return vote },
	}
)

// ComputeListingNoticeBlocks returns by how many blocks a listing or a delisting must pass before its activation.
func (r *Registry) ComputeListingNoticeBlocks() uint64 {
	return max(r.parameters[protocol.NoticeBlocks], protocol.ListingDelayBlocks)
}

func (r *Registry) hasListingNotice(activationHeight uint64) bool {
	return activationHeight >= r.height+r.ComputeListingNoticeBlocks()
}

// canDelistingPass excludes the bond asset's markets, whose prices value the bids in each coin.
func (r *Registry) canDelistingPass(vote protocol.DelistingVote) bool {
	catalog := r.Catalog()
	return int(vote.Market) < len(catalog.Markets) && catalog.Markets[vote.Market].Token != catalog.BondAsset && r.hasListingNotice(vote.ActivationHeight)
}

// validateListing returns why vote cannot follow the listings that have passed.
func (r *Registry) validateListing(vote *protocol.ListingVote) error {
	table := r.table
	var replaced protocol.ListingVote
	if index := table.findListing(vote.Symbol); index >= 0 {
		if replaced = table.listings[index].Vote; !r.Rules().ReplacesScheduledListings || replaced == *vote {
			return errors.New("a listing of the token is scheduled")
		}
	}
	err := table.passed.ValidateListing(vote)
	if !replaced.Token.IsZero() {
		if token, _ := vote.LocateToken(&table.passed); r.canCorrectToken(token) {
			replaced.Token = vote.Token
		}
		err = table.passed.ValidateReplacement(*vote, replaced.Token)
	}
	if err != nil {
		return err
	}
	if vote.Token.Issuer == r.custody && !vote.Token.IsZero() {
		return errors.New("the issuer is the custody address")
	}
	sum := table.committedSum
	table.visitMarkets(&replaced, func(market protocol.MarketID, _ protocol.MarketTerms) {
		sum -= table.committedBasisPoints[market] - table.markets[market].LimitBasisPoints
	})
	for _, terms := range vote.Markets {
		sum += terms.LimitBasisPoints
	}
	table.visitMarkets(vote, func(market protocol.MarketID, terms protocol.MarketTerms) {
		sum -= min(table.markets[market].LimitBasisPoints, terms.LimitBasisPoints)
	})
	if sum > protocol.ListedBasisPointsMax {
		return fmt.Errorf("the listed markets would have %d basis points of the limit", sum)
	}
	return nil
}

// canCorrectToken reports whether no branch can have token in its catalog before a decision of this block is final.
// The catalog is a prefix of the passed entries, so a later listing's entry also adds token.
func (r *Registry) canCorrectToken(token protocol.AssetID) bool {
	addsToken := func(listing ScheduledListing) bool {
		return listing.assetCount > uint64(token) && listing.entryHeight <= r.height+protocol.ListingDelayBlocks
	}
	return r.Rules().ReplacesScheduledListings && int(token) >= len(r.table.catalog.Assets) && !slices.ContainsFunc(r.table.listings, addsToken)
}

func (r *Registry) applyListingVote(voter *Operator, vote protocol.ListingVote) protocol.Reason {
	if r.validateListing(&vote) != nil {
		return protocol.ReasonInvalidVote
	}
	ballot := unique.Make(vote)
	hasSameSubject := func(open OpenVote[listingBallot]) bool { return listingVotes.hasSameSubject(open.Vote, ballot) }
	if len(voter.listingVotes) == openListingVotesMax && !slices.ContainsFunc(voter.listingVotes, hasSameSubject) {
		return protocol.ReasonRateLimited
	}
	return listingVotes.applyVote(r, voter, ballot)
}

// tallyListingVotes schedules the listings and delistings that pass. A listing lapses if earlier ones have left it no room.
func (r *Registry) tallyListingVotes() {
	for _, ballot := range listingVotes.tallyVotes(r, nil) {
		if vote := ballot.Value(); r.validateListing(&vote) == nil {
			r.scheduleListing(vote)
		}
	}
	if delistings := delistingVotes.tallyVotes(r, r.table.delistings); !slices.Equal(delistings, r.table.delistings) {
		table := r.table.clone()
		table.delistings = delistings
		r.table = table.seal()
	}
}

func (r *Registry) scheduleListing(vote protocol.ListingVote) {
	table := r.table.clone()
	token, exists := vote.LocateToken(&table.passed)
	entryHeight, isCorrectable := r.height+protocol.ListingDelayBlocks, r.canCorrectToken(token)
	if isCorrectable {
		leadBlocks := r.profile.CountBlocks(protocol.ListingEntryLeadMs)
		entryHeight = max(entryHeight+leadBlocks, vote.ActivationHeight) - leadBlocks
	}
	if !exists {
		table.passed.Assets = append(table.passed.Assets, vote.NewAsset())
	} else if isCorrectable {
		table.passed.Assets, table.passed.Markets = slices.Clone(table.passed.Assets), slices.Clone(table.passed.Markets)
		table.passed.Assets[token] = vote.NewAsset()
	}
	for coin, terms := range vote.Markets {
		if terms.IsZero() {
			continue
		}
		market := terms.NewMarket(token, protocol.AssetID(coin))
		status := MarketStatus{rules: newMarketStatus(market).rules, IsClosed: true}
		if id, found := table.passed.FindPair(token, protocol.AssetID(coin)); !found {
			table.passed.Markets, table.markets = append(table.passed.Markets, market), append(table.markets, status)
		} else if isCorrectable {
			table.passed.Markets[id], table.markets[id] = market, status
		}
	}
	if index := table.findListing(vote.Symbol); index >= 0 {
		table.listings = slices.Delete(table.listings, index, index+1)
	}
	table.listings = append(table.listings, ScheduledListing{
		Vote: vote, Height: r.height, assetCount: uint64(len(table.passed.Assets)), marketCount: uint64(len(table.passed.Markets)), entryHeight: entryHeight,
	})
	r.table = table.seal()
}

// activateListingChanges extends the catalog, and then opens and closes the markets whose votes name this height.
func (r *Registry) activateListingChanges() {
	isActivated := func(listing ScheduledListing) bool { return listing.Vote.ActivationHeight == r.height }
	isDelisted := func(vote protocol.DelistingVote) bool { return vote.ActivationHeight == r.height }
	isDue := func(listing ScheduledListing) bool {
		return listing.Vote.ActivationHeight == r.height || listing.entryHeight == r.height
	}
	if !slices.ContainsFunc(r.table.listings, isDue) && !slices.ContainsFunc(r.table.delistings, isDelisted) {
		return
	}
	table := r.table.clone()
	for _, listing := range table.listings {
		if listing.entryHeight == r.height && int(listing.assetCount+listing.marketCount) > table.catalog.CountEntries() {
			for market := len(table.catalog.Markets); market < int(listing.marketCount); market++ {
				r.setPrice(market, table.passed.Markets[market].InitialPrice)
			}
			table.catalog = new(table.passed.Truncate(int(listing.assetCount), int(listing.marketCount)))
		}
		if isActivated(listing) && r.closing.Stage != StageClosed { // Otherwise it lapses, because a successor would lack it.
			r.activateListing(table, &listing.Vote)
		}
	}
	for _, vote := range table.delistings {
		if market := &table.markets[vote.Market]; isDelisted(vote) && !market.IsClosed {
			market.IsClosed, market.LimitBasisPoints = true, 0
			r.delistedMarkets = append(r.delistedMarkets, vote.Market)
		}
	}
	table.listings, table.delistings = slices.DeleteFunc(table.listings, isActivated), slices.DeleteFunc(table.delistings, isDelisted)
	r.table = table.seal()
}

func (r *Registry) activateListing(table *marketTable, vote *protocol.ListingVote) {
	table.visitMarkets(vote, func(id protocol.MarketID, terms protocol.MarketTerms) {
		market := &table.markets[id]
		if market.IsClosed {
			r.setPrice(int(id), terms.InitialPrice)
		}
		if market.IsClosed || !r.Rules().ListingKeepsOpenSizes {
			market.rules.TickSize, market.rules.LotSize, market.rules.OrderValueMin = terms.TickSize, terms.LotSize, terms.OrderValueMin
		}
		market.IsClosed, market.LimitBasisPoints = false, terms.LimitBasisPoints
	})
	if token, _ := vote.LocateToken(table.catalog); vote.Token.InitialSupply > 0 {
		r.initialSupplies = append(r.initialSupplies, protocol.IssueToken{Asset: token, Amount: vote.Token.InitialSupply})
	}
}

// ListDelistedMarkets returns the markets that BeginBlock closed. It is valid until EndBlock.
func (r *Registry) ListDelistedMarkets() []protocol.MarketID { return r.delistedMarkets }

// ListInitialSupplies returns what the issuers of the tokens that BeginBlock activated receive. It is valid until EndBlock.
func (r *Registry) ListInitialSupplies() []protocol.IssueToken { return r.initialSupplies }

// Catalog returns the assets and markets, with the sizes that each started with. The result is immutable, and is the same pointer
// until a listing extends it.
func (r *Registry) Catalog() *protocol.Catalog { return r.table.catalog }

// PassedCatalog is Catalog with the entries of the listings that a fork may still remove, or a vote correct.
func (r *Registry) PassedCatalog() *protocol.Catalog { return &r.table.passed }

// CountPrimaryMarkets returns the id of the first listed market.
func (r *Registry) CountPrimaryMarkets() int { return r.table.primaryMarketCount }

// GetMarketStatus returns the status of an existing market at r's height.
func (r *Registry) GetMarketStatus(market protocol.MarketID) *MarketStatus {
	return &r.table.markets[market]
}

// ScheduledListings returns the passed listings that are not yet active. The slice is immutable.
func (r *Registry) ScheduledListings() []ScheduledListing { return r.table.listings }

// ScheduledDelistings returns the passed delistings that are not yet active. The slice is immutable.
func (r *Registry) ScheduledDelistings() []protocol.DelistingVote { return r.table.delistings }

// SumCommittedBasisPoints returns the part of the limit that the open and the scheduled listed markets have.
func (r *Registry) SumCommittedBasisPoints() uint64 { return r.table.committedSum }

// IsAwaitingActivation reports whether token is in the catalog ahead of the activation of its listing.
func (r *Registry) IsAwaitingActivation(token protocol.AssetID) bool {
	for index := range r.table.listings {
		if vote := &r.table.listings[index].Vote; !vote.Token.IsZero() && vote.Symbol == r.Catalog().Assets[token].Symbol {
			return true
		}
	}
	return false
}

// GetListingsDigest returns protocol.ComputeListingsDigest of Catalog.
func (r *Registry) GetListingsDigest() ledger.Hash { return r.table.listingsDigest }

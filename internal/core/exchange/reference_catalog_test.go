package exchange_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// referenceEntryLeadBlocks is two minutes in the standard profile.
const referenceEntryLeadBlocks = 40

// referenceCatalog is a naive implementation of the votes in docs/listing.md that add, replace and correct tokens.
type referenceCatalog struct {
	height uint64
	// passed has the entries of every vote that has passed, and catalogSize those that are in the catalog.
	passed      protocol.Catalog
	catalogSize referenceCatalogSize
	scheduled   map[string]referenceScheduledListing
	// initialSupplies has what the issuers have received.
	initialSupplies map[holding]uint64
}

type referenceCatalogSize struct{ assetCount, marketCount int }

type referenceScheduledListing struct {
	vote protocol.ListingVote
	// The catalog has at least catalogSize from entryHeight on.
	entryHeight uint64
	catalogSize referenceCatalogSize
}

func (r referenceCatalog) clone() referenceCatalog {
	r.passed.Assets, r.passed.Markets = slices.Clone(r.passed.Assets), slices.Clone(r.passed.Markets)
	r.scheduled, r.initialSupplies = maps.Clone(r.scheduled), maps.Clone(r.initialSupplies)
	return r
}

func (r *referenceCatalog) beginBlock() {
	r.height++
	for symbol, listing := range r.scheduled {
		if listing.entryHeight == r.height {
			r.catalogSize.assetCount = max(r.catalogSize.assetCount, listing.catalogSize.assetCount)
			r.catalogSize.marketCount = max(r.catalogSize.marketCount, listing.catalogSize.marketCount)
		}
		if token, _ := listing.vote.LocateToken(&r.passed); listing.vote.ActivationHeight == r.height {
			r.initialSupplies[holding{r.passed.Assets[token].Issuer, token}] += listing.vote.Token.InitialSupply
			delete(r.scheduled, symbol)
		}
	}
}

// isCorrectable reports whether token would be outside the catalog after three further blocks without votes.
func (r *referenceCatalog) isCorrectable(token protocol.AssetID) bool {
	future := r.clone()
	for range 3 {
		future.beginBlock()
	}
	return int(token) >= future.catalogSize.assetCount
}

// applyVote applies the identical votes of all owners, which must have enough notice, and reports whether they are accepted.
func (r *referenceCatalog) applyVote(vote protocol.ListingVote) bool {
	token, exists := vote.LocateToken(&r.passed)
	replaced, isCorrectable := r.scheduled[vote.Symbol].vote, r.isCorrectable(token)
	needsTokenTerms := !exists || !replaced.Token.IsZero()
	if vote == replaced || vote.Token.IsZero() == needsTokenTerms || (needsTokenTerms && !isCorrectable && vote.NewAsset() != r.passed.Assets[token]) {
		return false
	}
	entryHeight := r.height + 3
	if !exists {
		r.passed.Assets = append(r.passed.Assets, protocol.Asset{})
	}
	if isCorrectable {
		r.passed.Assets[token] = vote.NewAsset()
		entryHeight = max(entryHeight, vote.ActivationHeight-min(vote.ActivationHeight, referenceEntryLeadBlocks))
	}
	for coin, terms := range vote.Markets {
		market, isKnown := r.passed.FindPair(token, protocol.AssetID(coin))
		if entry := terms.NewMarket(token, protocol.AssetID(coin)); !terms.IsZero() && !isKnown {
			r.passed.Markets = append(r.passed.Markets, entry)
		} else if !terms.IsZero() && isCorrectable {
			r.passed.Markets[market] = entry
		}
	}
	r.scheduled[vote.Symbol] = referenceScheduledListing{vote, entryHeight, referenceCatalogSize{len(r.passed.Assets), len(r.passed.Markets)}}
	return true
}

func drawCatalogVote(t *rapid.T, network *testNetwork) protocol.ListingVote {
	vote := network.newListingVote(drawFrom(t, "symbol", "GEM", "GEM", "TIN", "ZINC"), 25)
	vote.ActivationHeight += drawFrom[uint64](t, "further notice", 80, 45, 42, 40, 39, 38, 0)
	vote.Token.Issuer, vote.Token.Decimals = drawFrom(t, "issuer", issuer, buyer), drawFrom[uint8](t, "decimals", 3, 3, 2)
	vote.Token.InitialSupply = drawFrom[uint64](t, "initial supply", unit, 2*unit)
	if drawFrom(t, "names only a market", false, false, false, true) {
		vote.Token = protocol.TokenTerms{}
	}
	terms := vote.Markets[replaytest.USD]
	terms.TickSize, vote.Markets[replaytest.USD] = drawFrom[uint64](t, "tick size", 1, 10), protocol.MarketTerms{}
	vote.Markets[drawFrom(t, "coin", replaytest.USD, replaytest.Coin)] = terms
	return vote
}

// RULES-3: an entry must also keep its meaning on every branch, because clients never read it again.
func TestCatalogAgreesWithTheReference(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		genesis := newListingGenesis()
		network, longestCatalog := newTestNetwork(t, genesis), &genesis.Catalog
		models := []referenceCatalog{{
			passed: genesis.Catalog, catalogSize: referenceCatalogSize{len(genesis.Assets), len(genesis.Markets)},
			scheduled: map[string]referenceScheduledListing{}, initialSupplies: map[holding]uint64{},
		}}
		for step := range 90 {
			if step < 25 {
				drawFork(t, network)
			}
			model, expectedRejectionCount := models[network.Height()].clone(), 0
			model.beginBlock()
			var transactions []ledger.IncludedTransaction
			if (step < 25 || step%16 == 0) && drawFrom(t, "has votes", true, false) {
				vote := drawCatalogVote(t, network)
				if transactions = network.newVotes(vote); !model.applyVote(vote) {
					expectedRejectionCount = len(transactions)
				}
			}
			if rejections := network.applyBlock(transactions...).Rejections; len(rejections) != expectedRejectionCount {
				t.Fatalf("rejections are %v, expected %d", rejections, expectedRejectionCount)
			}
			models = append(models[:network.Height()], model)
			state := network.chain.State()
			catalog := state.Catalog()
			expectedCatalog := model.passed.Truncate(model.catalogSize.assetCount, model.catalogSize.marketCount)
			if !slices.Equal(catalog.Assets, expectedCatalog.Assets) || !slices.Equal(catalog.Markets, expectedCatalog.Markets) {
				t.Fatalf("catalog is %+v, expected %+v", catalog, expectedCatalog)
			}
			for key, expected := range model.initialSupplies {
				if actual := state.GetAccount(key.Owner).Balances[key.Asset].Available; actual != expected {
					t.Fatalf("available balance of %+v is %d, expected %d", key, actual, expected)
				}
			}
			if catalog.Extends(longestCatalog) {
				longestCatalog = catalog
			} else if !longestCatalog.Extends(catalog) {
				t.Fatalf("catalog is %+v, but an earlier block had %+v", catalog, longestCatalog)
			}
		}
		checkOtherNodesAgree(t, network, exchange.TriggersPerBlockMax)
	})
}

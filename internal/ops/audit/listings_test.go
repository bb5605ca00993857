package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestBrokenListingRuleIsReported(t *testing.T) {
	const token, market = 5, 6
	for expected, plantFault := range map[string]func(*fixture){
		"": func(f *fixture) {
			f.sendAsOwners(operatorCount, protocol.DelistingVote{Market: market, ActivationHeight: f.Height() + 4})
			f.produceEmptyBlocks(3)
		},
		"G2 changed without a vote on them": func(f *fixture) {
			f.modifyEvents = func(*event.Block) { f.chain.State().Signers().ListMarketRules()[market].TickSize++ }
			f.sendAsOwners(operatorCount, protocol.DelistingVote{Market: market, ActivationHeight: 100})
		},
		"G2 was removed, or its token changed": func(f *fixture) { f.checkListingRetained(&protocol.ListingVote{Symbol: "NEW"}) },
		"G2 but the votes give": func(f *fixture) {
			f.modifyEvents = func(*event.Block) {
				f.chain.State().Signers().GetMarketStatus(market).LimitBasisPoints++
			}
			f.sendAsOwners(operatorCount, protocol.DelistingVote{Market: market, ActivationHeight: 100})
		},
		"P1 its part of the limit": func(f *fixture) {
			f.Listings.BidTotals[market] += 1_000_000
			f.produceBlock()
		},
		"P3 raised the supply": func(f *fixture) {
			f.Listings.Supplies[token] += 9_000
			f.produceBlock(f.NewOperations(bob, protocol.IssueToken{Asset: token, Amount: 1}))
			f.Listings.Supplies[token] -= 9_000
		},
	} {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.NoticeBlocks] = 1
		f := newFixtureAt(t, genesis)
		vote := protocol.ListingVote{Symbol: "GEM", Token: protocol.TokenTerms{Decimals: 3, Issuer: bob, SupplyMax: 9_000, InitialSupply: 5_000}, ActivationHeight: 4}
		vote.Markets[replaytest.USD] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 1_000, LimitBasisPoints: 25}
		f.sendAsOwners(operatorCount, vote)
		f.produceEmptyBlocks(3)
		f.produceBlock(f.NewOperations(bob, protocol.PlaceOrder{Market: market, Side: protocol.Sell, Price: 1_000, Quantity: 2_000}),
			f.NewDeposit(alice, replaytest.USD, 3_000, "buy 3 GEM @ 1"))
		if plantFault(f); expected == "" {
			f.expectViolations(Conditions{})
		} else {
			f.expectViolations(Conditions{}, expected)
		}
	}
}

func TestReplacedListingIsNoViolation(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.NoticeBlocks] = 1
	f := newFixtureAt(t, genesis)
	vote := protocol.ListingVote{Symbol: "GEM", Token: protocol.TokenTerms{Decimals: 3, Issuer: bob, SupplyMax: 9_000, InitialSupply: 5_000}, ActivationHeight: 8}
	f.sendAsOwners(operatorCount, vote)
	vote.Token.InitialSupply, vote.ActivationHeight = 1_000, 6
	f.sendAsOwners(operatorCount, vote)
	f.produceEmptyBlocks(8)
	if supply := f.Listings.Supplies[len(genesis.Assets)]; supply != vote.Token.InitialSupply {
		t.Fatalf("the supply is %d, expected %d", supply, vote.Token.InitialSupply)
	}
	f.expectViolations(Conditions{})
}

package replay_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newChainGeneratorV5 adds the operators' actions of rules version 5 to a chainGeneratorV4. A quarter of its chains start under
// version 4 and vote for version 5. Any change to its output invalidates the recorded digests.
func newChainGeneratorV5(seed int) *chainGeneratorV4 {
	g := newChainGeneratorV4(9 * (seed % 5))
	g.random.Seed(uint64(seed), 5)
	parameters := &g.genesis.Parameters
	if seed%4 != 1 {
		parameters[protocol.RulesVersion], parameters[protocol.ClosingNoticeBlocks] = 5, 3
		parameters[protocol.CustodyCapBasisPoints] = g.drawValue(0, 0, 20_000)
	}
	g.chain = require.Value(replay.New(g.genesis))
	g.producer.UpgradeHeaders()
	g.addExtraActions = g.addActionsV5
	return g
}

func (g *chainGeneratorV4) addActionsV5() {
	height, node := g.producer.Height(), &g.nodes[g.drawBelow(len(g.nodes))]
	listing := protocol.ListingVote{Symbol: "GEM", ActivationHeight: height + g.drawValue(14, 14, 30)}
	listing.Markets[g.drawBelow(2)] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 900, LimitBasisPoints: 100}
	switch g.drawBelow(24) {
	case 0, 1, 2:
		for _, voter := range g.nodes {
			g.addOperations(voter.key.Address(), protocol.AnnounceSupport{RulesVersion: 5})
		}
		g.addBallots(protocol.Vote{Parameter: protocol.RulesVersion, Value: 5, ActivationHeight: height + 12})
	case 3, 4:
		substitute := ledger.SetSubstituteKey{Account: g.genesis.Custody.Address, Key: replaytest.SigningKey(400 + g.drawBelow(4)).PublicKey()}
		g.transactions = append(g.transactions, g.producer.NewTransaction(node.owner, ledger.Operation{Substitute: &substitute}))
	case 5:
		g.addOperations(node.key.Address(), protocol.SetLocation{Location: protocol.Location{Region: "north"[:1+g.drawBelow(5)]}})
	case 6, 7:
		listing.Token = protocol.TokenTerms{Decimals: 3, Issuer: replaytest.TraderAddress(g.drawBelow(2)), SupplyMax: 9_000, InitialSupply: 1_000}
		g.addBallots(listing)
	case 8:
		g.addBallots(listing)
	case 9:
		g.addBallots(protocol.DelistingVote{Market: protocol.MarketID(2 + g.drawBelow(6)), ActivationHeight: listing.ActivationHeight})
	case 10, 11, 12:
		g.addBallots(protocol.ListedPriceFeed{Prices: []protocol.MarketPrice{{Market: 6, Price: g.drawValue(800, 900, 1_100)}}})
	case 13:
		if height > 120 {
			g.addBallots(protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: height + 5})
		}
	case 14: // Only later rules versions define it.
		g.addBallots(protocol.Vote{Parameter: protocol.VenueClosed + 1, Value: 1, ActivationHeight: height + 12})
	}
}

// Release 699c950e computed the expected digests with the same generator, one line for each seed from 0, and wrote the snapshots.
func TestGeneratedVersion5ChainsMatchTheirRelease(t *testing.T) {
	t.Parallel()
	fixture("testdata/v5").checkGeneratedChains(t, newChainGeneratorV5)
}

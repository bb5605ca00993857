package render

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/testnet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSummaryOfAMarketVoteNamesItsSubject(t *testing.T) {
	renderer := Renderer{Catalog: new(testnet.NewCatalog())}
	sizes := protocol.MarketRules{TickSize: 1, LotSize: 1, OrderValueMin: 1}
	for expected, vote := range map[string]protocol.MarketVote{
		"The vote to halt KAL/COIN from block 9 was recorded.":                protocol.NewHaltVote(0, true, 9),
		"The vote to resume KAL/COIN from block 9 was recorded.":              protocol.NewHaltVote(0, false, 9),
		"The vote to change the rules of KAL/COIN from block 9 was recorded.": {Rules: sizes, ActivationHeight: 9},
	} {
		require.Equal(t, expected, renderer.describeApplied("market_vote", vote))
	}
}

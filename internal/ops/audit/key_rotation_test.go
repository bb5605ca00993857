package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestKeyRotationRevokesGrantsFromVersion5(t *testing.T) {
	ask := protocol.Delegated{Account: alice, Operation: protocol.PlaceOrder{Side: protocol.Sell, Price: 5_000, Quantity: 1_000}}
	authority := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: replaytest.SigningKey(9).PublicKey(), Weight: 1}}}
	for rulesVersion, expectedOrderCount := range map[uint64]int{4: 1, 5: 0} {
		genesis := replaytest.NewGenesis(operatorCount, 2)
		genesis.Parameters[protocol.RulesVersion] = rulesVersion
		f := newFixtureAt(t, genesis)
		f.produceBlock(f.NewOperations(alice, protocol.GrantTradeKey{Key: bob, ExpiryHeight: 9}),
			f.NewTransaction(alice, ledger.Operation{Authority: authority}), f.NewOperations(bob, ask))
		f.expectViolations(Conditions{})
		require.Equal(t, expectedOrderCount, f.chain.State().CountOrders())
		if expectedOrderCount == 0 {
			f.modifyEvents = func(events *event.Block) { events.Rejections = nil }
			f.produceBlock(f.NewOperations(bob, ask))
			f.expectViolations(Conditions{}, "P3 without a valid trade key")
		}
	}
}

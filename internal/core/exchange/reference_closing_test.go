package exchange_test

import (
	"maps"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/protocol"
)

// computeClosing returns the coins that a closing pays to each trader, and the tokens that stay.
func (r *reference) computeClosing() (coins, tokens map[holding]uint64) {
	closed := r.clone()
	closed.cancelOrders(func(exchange.Order) bool { return true })
	coins, tokens = map[holding]uint64{}, map[holding]uint64{}
	for key, amount := range closed.available {
		if !r.genesis.IsCoin(key.Asset) {
			tokens[key] = amount
		} else if amount > 0 {
			coins[key] = amount
		}
	}
	return coins, tokens
}

// compareClosing closes network, whose closing_notice_blocks is 1, and compares the result with that of model.
func compareClosing(t *rapid.T, network *testNetwork, model *reference) {
	model.beginBlock(network.NextTimestampMs())
	events := network.applyBlock(network.newVotes(protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: network.Height() + 2})...)
	model.endBlock(events.Exposure.Prices)
	expectedCoins, expectedTokens := model.computeClosing()
	coins := map[holding]uint64{}
	for _, block := range network.settleUntil(registry.StageClosed) {
		for _, queued := range block.Queued {
			if _, isOperator := network.chain.State().Signers().FindOperator(queued.To); !isOperator {
				coins[holding{queued.To, queued.Asset}] += queued.Amount
			}
		}
	}
	if !maps.Equal(coins, expectedCoins) {
		t.Fatalf("the closing paid %v, expected %v", coins, expectedCoins)
	}
	for key, expected := range expectedTokens {
		if actual := network.chain.State().GetAccount(key.Owner).Balances[key.Asset].Available; actual != expected {
			t.Fatalf("the balance of %+v is %d after the closing, expected %d", key, actual, expected)
		}
	}
	if supplies := network.observations[network.Height()].supplies; supplies[replaytest.Coin]+supplies[replaytest.USD] > 0 {
		t.Fatalf("custody has %v after the closing", supplies[:2])
	}
}

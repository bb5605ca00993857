package exchange_test

import (
	"maps"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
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
	for _, block := range settleWithLateDeposits(t, network) {
		for _, queued := range block.Queued {
			if _, isOperator := network.chain.State().Signers().FindOperator(queued.To); !isOperator && queued.Kind != protocol.DepositRefund {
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

// settleWithLateDeposits closes network, and returns the blocks. It checks that each deposit from StagePaying on returns to its sender.
func settleWithLateDeposits(t *rapid.T, network *testNetwork) []*event.Block {
	blocks, sender := network.settleUntil(registry.StagePaying), replaytest.TraderAddress(99)
	refunds, expectedAmount := map[holding]uint64{}, uint64(0)
	applyBlock := func(deposits ...ledger.IncludedTransaction) {
		blocks = append(blocks, network.applyBlock(append(network.includeOutstandingBatches(), deposits...)...))
		addPayments(refunds, protocol.DepositRefund, blocks[len(blocks)-1])
	}
	if network.chain.State().Signers().Rules().RefundsLateDeposits {
		for range rapid.IntRange(0, 8).Draw(t, "late deposit count") {
			amount := rapid.OneOf(rapid.Uint64Range(unit, 9*unit), rapid.Uint64Range(1, unit-1)).Draw(t, "late deposit amount")
			applyBlock(network.NewDeposit(sender, replaytest.USD, amount, ""))
			expectedAmount += amount
		}
	}
	for range 40 + network.genesis.Profile().CountBlocks(30*ledger.SecondMs) {
		if network.getClosing().Stage == registry.StageClosed && refunds[holding{sender, replaytest.USD}] == expectedAmount {
			return blocks
		}
		applyBlock()
	}
	t.Fatalf("the closing is at %+v with the refunds %v, expected its end and %d", network.getClosing(), refunds, expectedAmount)
	return nil
}

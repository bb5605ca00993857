package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSuccessorOfAClosedExchangeHasItsTokensAndBonds(t *testing.T) {
	f, trader := newTheftFixture(t), replaytest.TraderAddress(0)
	f.genesis.Parameters[protocol.ClosingNoticeBlocks] = 1
	f.frozen = require.Value(newFrozenExchange(f.genesis))
	f.Producer = replaytest.NewProducer(f.genesis)
	f.applyBlock(f.NewDeposit(trader, replaytest.Coin, 900, ""),
		f.NewOperations(trader, protocol.PlaceOrder{Market: replaytest.KALCoin, Side: protocol.Sell, Price: 5_000, Quantity: 1_000}))
	for _, operator := range f.genesis.Operators {
		f.applyBlock(f.NewOperations(operator.Owner, protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: 7}))
	}
	for !f.frozen.isClosed() && f.Height() < 20 {
		var batches []ledger.IncludedTransaction
		for _, batch := range f.frozen.chain.State().Payouts().Outstanding() {
			batches = append(batches, replaytest.IncludeBatch(batch))
		}
		f.applyBlock(append(batches, f.NewDeposit(trader, replaytest.Coin, 7, ""))...)
	}
	require.Equal(t, true, f.frozen.isClosed())
	f.applyBlock(f.newTheft(thiefRecipient, 1)) // The former signers may return a late transfer, which forfeits nothing.

	require.Equal(t, 0, newSuccessorGenesis(f.frozen).Parameters[protocol.VenueClosed])
	balances := f.export(5).balances
	require.Equal(t, replaytest.TokenBalance, balances[replaytest.KAL][trader])
	require.Equal(t, 0, balances[replaytest.Coin][trader]) // The closed exchange refunds its late deposits.
	require.Equal(t, 5, balances[replaytest.Coin][insurer])
	for _, operator := range f.genesis.Operators {
		if operator.Owner != honestOwner {
			require.Equal(t, operator.Bond, balances[replaytest.KAL][operator.Owner])
		}
	}
}

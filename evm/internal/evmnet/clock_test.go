package evmnet_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// With blocks 300 ms apart, the chain's time is an hour ahead after 26 minutes.
func TestOrderIsPlacedOnADevnetWhoseTimeIsAheadOfTheClock(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.Chain.GetTime = func() time.Time { return time.Now().Add(time.Hour) }
	n.depositUSD(100 * usd)
	n.stepBlock()
	n.runWhileStepping(map[string]func(*testing.T){"order": func(t *testing.T) {
		_, err := n.newWalletUser(t, evmnet.RoleUser, 0).run("order", "buy", "10", "KAL/USD", "--price", "0.9", "--wait", "included")
		require.NoError(t, err)

		// The switch ends in the chain's past, as does a connector's.
		key := require.Value(ledger.NewWalletKey(ledger.Seed(crypto.FromECDSA(n.DeriveKey(evmnet.RoleUser, 0)))))
		trader := require.Value(n.Nodes()[0].Client.NewTrader(t.Context(), key, client.TraderOptions{Confirmation: client.ConfirmIncluded}))
		defer trader.Close()
		expiry := require.Value(trader.ResolvePeriod(t.Context(), client.Period{Duration: time.Minute}))
		bid := protocol.PlaceOrder{ID: trader.ReserveOrderIDs(1), Market: kalUSDMarket, Side: protocol.Buy, Price: usd / 2, Quantity: 10_000}
		outcome, _ := trader.Execute(t.Context(), expiry.NewSwitch(), bid)
		require.Equal(t, api.OperationRejected, outcome.Operations[0].Status)
		require.Equal(t, nil, outcome.Operations[1].Reason)
		require.ExpectedFailure(t, "CHAIN-30", outcome.Operations[1].Status == api.OperationApplied)
	}})
}

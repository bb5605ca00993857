package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestKeyThatItsAccountHasFundedAndGrantedNamesThatAccount(t *testing.T) {
	n, byTransfer, byDeposit, independent, ungranted := startTestNode(t), ledger.Address{7}, ledger.Address{8}, ledger.Address{9}, ledger.Address{10}
	n.publishBlock(n.NewDeposit(seller, replaytest.Coin, 5000, "deposit "+byDeposit.String()), n.NewDeposit(independent, replaytest.Coin, 5000, ""))
	for _, key := range []ledger.Address{byTransfer, independent, ungranted} {
		n.publishBlock(n.NewOperations(seller, protocol.TransferToken{Asset: replaytest.KAL, Amount: 1000, To: key}))
	}
	for _, key := range []ledger.Address{byTransfer, byDeposit, independent} {
		n.publishBlock(n.NewOperations(seller, protocol.GrantTradeKey{Key: key, ExpiryHeight: 90}))
	}
	cancelAll := func(key ledger.Address) ledger.Address {
		transaction := n.NewOperations(key, protocol.CancelAll{Market: protocol.AllMarkets})
		n.publishBlock(transaction)
		n.waitForCompleteHistory()
		return getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(transaction)).Operations[0].TradedAccount
	}
	require.Equal(t, []ledger.Address{seller, seller, {}, {}}, []ledger.Address{cancelAll(byTransfer), cancelAll(byDeposit), cancelAll(independent), cancelAll(ungranted)})
	n.publishBlock(n.NewOperations(byDeposit, newOrder(1, protocol.Buy, 3000, 1000), protocol.CancelOrder{ID: 1}))
	require.Equal(t, ledger.Address{}, cancelAll(byDeposit))
}

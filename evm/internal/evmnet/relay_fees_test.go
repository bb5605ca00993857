package evmnet_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// submitToGateway returns the answer of a node to key's transaction with sequence.
func (n *network) submitToGateway(nodeIndex int, key *ledger.PrivateKey, sequence uint64, operation protocol.Operation) ledger.SubmitCode {
	request := api.SubmitRequest{Transactions: [][]byte{evmtest.SignOperations(n.Genesis.ChainID, key, sequence, operation).Encode()}}
	response, err := http.Post(n.Nodes()[nodeIndex].URL+"/v1/transactions", "application/json", bytes.NewReader(require.Value(json.Marshal(request))))
	require.NoError(n.t, err)
	var decoded api.SubmitResponse
	require.NoError(n.t, json.NewDecoder(response.Body).Decode(&decoded))
	require.NoError(n.t, response.Body.Close())
	require.Equal(n.t, http.StatusOK, response.StatusCode)
	return decoded.Results[0].Code
}

// sumRelayIncome returns the USD in the exchange accounts of all relay keys with role.
func (n *network) sumRelayIncome(role evmnet.Role) (sum uint64) {
	for index := range nodeCount {
		sum += require.Value(n.Genesis.ParseAmount(usdAsset, n.getBalance(n.Nodes()[0].Client, n.DeriveAddress(role, index), usdAsset)))
	}
	return sum
}

func TestTradersReimburseRelaysAndEmptyAccountsDrainNoGateway(t *testing.T) {
	t.Parallel()
	n, tradeKey := startNetwork(t, t.TempDir()), ledger.NewPrivateKey(ledger.Seed{1})
	node, user := n.Nodes()[0].Client, ledger.Address(n.user.Address)
	activationHeight := n.getHeadRef().Height + 5
	for index := range nodeCount {
		owner := n.NewWallet(evmnet.RoleOwner, index)
		n.sendOperation(owner, protocol.Vote{Parameter: protocol.OperationFee, Value: 10, ActivationHeight: activationHeight})
		n.sendOperation(owner, protocol.Vote{Parameter: protocol.WithdrawalFee, Value: 30, ActivationHeight: activationHeight})
	}
	n.depositUSD(100 * usd)
	n.sendOperation(n.user, protocol.GrantTradeKey{Key: tradeKey.Address(), ExpiryHeight: 10_000})
	n.stepUntil("the fees are in force", func() bool { return require.Value(node.GetNetwork(t.Context())).Parameters["withdrawal_fee"] == "30" })

	bid, codeCounts := protocol.PlaceOrder{ID: 1, Market: kalUSDMarket, Side: protocol.Buy, Price: usd / 2, Quantity: 10_000}, map[ledger.SubmitCode]int{}
	for index := range 40 {
		order := protocol.Delegated{Account: evmtest.DeriveAddress("empty account", index), Operation: bid}
		codeCounts[n.submitToGateway(0, ledger.NewPrivateKey(ledger.Seed{2, byte(index)}), 0, order)]++
	}
	require.Equal(t, map[ledger.SubmitCode]int{ledger.SubmitAccepted: 16, ledger.SubmitInsufficientFunds: 24}, codeCounts)

	// Two gateways post the same order, which executes and pays once.
	for nodeIndex := range 2 {
		require.Equal(t, ledger.SubmitAccepted, n.submitToGateway(nodeIndex, tradeKey, 0, protocol.Delegated{Account: user, Operation: bid}))
	}
	n.stepUntil("a relay is paid for the order", func() bool { return n.sumRelayIncome(evmnet.RoleBundleRelay) > 0 })
	recipient := evmtest.DeriveAddress("recipient", 0)
	n.sendOperation(n.user, protocol.Withdraw{Asset: usdAsset, Amount: 20 * usd, To: recipient})
	n.stepUntil("the withdrawal is paid", func() bool { return n.loadPaidUSD(recipient) == 20*usd })
	n.expectSettled()
	require.Equal(t, [2]uint64{usd / 100, 3 * usd / 100}, [2]uint64{n.sumRelayIncome(evmnet.RoleBundleRelay), n.sumRelayIncome(evmnet.RoleBatchRelay)})
	require.Equal(t, "79.960000", n.getBalance(node, n.user.Address, usdAsset))
	n.stepUntil("the statement has both fees", func() bool {
		return strings.Count(string(n.fetchBody(0, "/v1/accounts/"+user.String()+"/statement")), ",relay_fee,") == 2
	})
	n.runWhileStepping(map[string]func(*testing.T){"cancel behind refused orders": func(t *testing.T) { n.checkCancelBehindRefusedOrders(t, tradeKey) }})
	n.checkStolenKeyCollectsItsAllowance()
	n.runAudit()
}

// EVM-6: the thief posts the key's operations in a bundle of its own.
func (n *network) checkStolenKeyCollectsItsAllowance() {
	node, stolenKey, thief := n.Nodes()[0].Client, ledger.NewPrivateKey(ledger.Seed{3}), n.NewWallet(evmnet.RoleTrader, 0)
	n.sendOperation(n.user, protocol.GrantTradeKey{Key: stolenKey.Address(), ExpiryHeight: 10_000, FeeAllowance: 3})
	n.stepBlock()
	var bundle []byte
	for sequence := range uint64(20) {
		cancel := protocol.Delegated{Account: ledger.Address(n.user.Address), Operation: protocol.CancelOrder{ID: 99}}
		bundle = contracts.AppendToBundle(bundle, evmtest.SignOperations(n.Genesis.ChainID, stolenKey, sequence, cancel))
	}
	_, err := thief.SendCall(n.t.Context(), &n.Deployment.Custody, 500_000, contracts.Custody.EncodeCall("postBundle", bundle))
	require.NoError(n.t, err)
	n.stepUntil("the thief is paid", func() bool { return n.getBalance(node, thief.Address, usdAsset) != "0.000000" })
	require.Equal(n.t, "0.030000", n.getBalance(node, thief.Address, usdAsset))

	keyPath := filepath.Join(n.t.TempDir(), "bot.key")
	require.NoError(n.t, keyfile.SaveEVMTradeKey(keyPath, stolenKey, ledger.Address(n.user.Address)))
	n.runWhileStepping(map[string]func(*testing.T){"the CLI names the used allowance": func(t *testing.T) {
		bot := walletUser{t, n.user.Address, []string{"--key", keyPath, "--node", n.Nodes()[0].URL}}
		var err error
		for err == nil { // The gateway's free allowance gains one in each minute.
			_, err = bot.run("order", "buy", "10", "KAL/USD", "--price", "0.9")
		}
		require.ErrorContains(t, err, "the fee allowance of key "+stolenKey.Address().String())
		require.ErrorContains(t, err, "`kaldera trade-key list`")
	}})
}

// checkCancelBehindRefusedOrders uses the gateway whose free allowance is exhausted. Each refused order needs a no-op for its sequence number.
func (n *network) checkCancelBehindRefusedOrders(t *testing.T, tradeKey *ledger.PrivateKey) {
	ctx, cancel := context.WithTimeout(t.Context(), hangBlocksMax*blockInterval)
	defer cancel()
	node, user := n.Nodes()[0].Client, ledger.Address(n.user.Address)
	trader := require.Value(node.NewTrader(ctx, tradeKey, client.TraderOptions{Account: user, Confirmation: client.ConfirmIncluded}))
	defer trader.Close()
	// The bid holds the remaining 74.96 USD.
	bid := protocol.PlaceOrder{ID: 2, Market: kalUSDMarket, Side: protocol.Buy, Price: usd / 2, Quantity: 149_920}
	_, err := trader.Execute(ctx, bid)
	require.NoError(t, err)
	for refusedCount := 0; refusedCount < 4; {
		bid.ID++
		_, err = trader.Execute(ctx, bid)
		if _, isRejected := errors.AsType[*client.RejectedError](err); isRejected { // The free allowance gains one in each minute.
			continue
		}
		refusedCount++
		require.ErrorContains(t, err, "ledger refused the transaction (insufficient_funds)")
		if _, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err); isUnconfirmed {
			t.Fatalf("order %d is unconfirmed, expected a refusal: %v", bid.ID, err)
		}
	}
	_, err = trader.CancelAll(ctx, "")
	require.NoError(t, err)
	require.Equal(t, "0.000000", require.Value(node.GetBalances(ctx, user)).Balances[usdAsset].Held)
}

package evmnet_test

import (
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

// signFillers returns contract creations whose constructors exhaust the operation bytes of a height.
func (n *network) signFillers() (fillers []*types.Transaction) {
	for index, payloadBytes := range []int{ledger.DataBytesMax, ledger.DataBytesMax, ledger.DataBytesMax, 1} {
		input := contracts.Custody.EncodeCall("sendOperation", make([]byte, payloadBytes))
		code := program.New().Mstore(input[:68], 0)
		for range 350 {
			code.Call(nil, n.Deployment.Custody, 0, 0, len(input), 0, 0).Op(vm.POP)
		}
		fillers = append(fillers, require.Value(n.NewWallet(evmnet.RoleTrader, 1+index).SignCall(n.t.Context(), nil, params.MaxTxGas, code.Bytes())))
	}
	return fillers
}

// WALLET-3: the skipped memo changes the id of the ledger's transaction.
func TestDepositWhoseMemoIsSkippedEndsWithItsRefund(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	trader, sender := n.connectWallet(t, 0, n.Nodes()[0].URL, client.TraderOptions{}), n.DeriveAddress(evmnet.RoleTrader, 0)
	coin, initialUSD := n.Deployment.Coins[1], n.loadUSD(t, sender)
	approval := contracts.PlainToken.EncodeCall("approve", n.Deployment.Custody, big.NewInt(5*usd))
	require.NoError(t, n.Chain.ProduceBlockWith(t.Context(), require.Value(n.NewWallet(evmnet.RoleTrader, 0).SignCall(t.Context(), &coin.Token, incompleteBatchGas, approval))))

	var outcome *api.TransactionLookup
	depositErr := make(chan error, 1)
	go func() {
		var err error
		outcome, err = trader.Deposit(t.Context(), client.Funds{Amount: "5", Asset: "USD"}, "deposit"+strings.Repeat(" ", 200))
		depositErr <- err
	}()
	var pending []*types.Transaction
	waittest.WaitUntil(t, "the wallet has sent depositWithMemo", func() bool {
		var content map[string]map[string]*types.Transaction
		require.NoError(t, n.Chain.Client.Client().CallContext(t.Context(), &content, "txpool_contentFrom", sender))
		pending = slices.Collect(maps.Values(content["pending"]))
		return len(pending) == 1
	})
	require.Equal(t, n.Deployment.Custody, *pending[0].To())
	require.NoError(t, n.Chain.ProduceBlockWith(t.Context(), append(n.signFillers(), pending...)...))
	n.stepUntil("the deposit has returned", func() bool { return len(depositErr) > 0 })
	require.ErrorContains(t, <-depositErr, "deposit was rejected")
	require.Equal(t, api.DepositRefunded, outcome.Operations[0].Deposit.Status)
	require.Equal(t, initialUSD, n.loadUSD(t, sender))
}

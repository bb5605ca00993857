package wallet_test

import (
	"context"
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// relayFees are the defaults of a relay's batches.
var relayFees = wallet.Fees{Tip: 2 * params.GWei, Cap: 1000 * params.GWei}

// fixture has a wallet that sends to geth's own mempool.
type fixture struct {
	*evmtest.Chain
	t      *testing.T
	sender *wallet.Wallet
}

func newFixture(t *testing.T, tipMinGwei, baseFeeGwei int64) *fixture {
	t.Parallel()
	var options geth.Options
	if tipMinGwei > 0 {
		for _, name := range []string{"txpool.pricelimit", "miner.gasprice", "gpo.ignoreprice"} {
			options.Flags = append(options.Flags, fmt.Sprint("--", name, "=", tipMinGwei*params.GWei))
		}
	}
	chain := evmtest.StartChainWith(t, options, func(genesis *core.Genesis) { genesis.BaseFee = big.NewInt(baseFeeGwei * params.GWei) })
	f := &fixture{Chain: chain, t: t, sender: chain.NewWallet(1)}
	f.sender.Fees, f.sender.TipFactor = relayFees, 2
	return f
}

func (f *fixture) sendBatch() (*types.Transaction, error) {
	require.NoError(f.t, f.sender.UpdateFees(f.t.Context(), 1))
	return f.sender.SendCall(f.t.Context(), &common.Address{1}, params.MaxTxGas, nil)
}

func (f *fixture) expectInclusion() {
	f.t.Helper()
	waittest.WaitUntil(f.t, "the transaction is pending", func() bool { return require.Value(f.PendingNonceAt(f.t.Context(), f.sender.Address)) == 1 })
	require.NoError(f.t, f.ProduceBlock(f.t.Context()))
	require.Equal(f.t, 1, require.Value(f.NonceAt(f.t.Context(), f.sender.Address, nil)))
}

func (f *fixture) mineCongestedBlock() {
	filler := f.Wallets[2]
	filler.Fees.Tip = 100 * params.GWei
	var fillers []*types.Transaction
	for range 4 {
		fillers = append(fillers, require.Value(filler.SignCall(f.t.Context(), nil, f.Head().GasLimit/4-params.TxGas, []byte{byte(vm.INVALID)})))
	}
	f.MineTransactions(fillers...)
}

func TestNextBlockHasABatchOnEachAcceptedNetwork(t *testing.T) {
	for name, network := range map[string]struct{ tipMinGwei, baseFeeGwei int64 }{
		"Amoy": {25, 1}, "Amoy with a high base fee": {25, 20}, "BNB Smart Chain": {3, 0}, "geth with a high base fee": {0, 40},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, network.tipMinGwei, network.baseFeeGwei)
			require.Value(f.sendBatch())
			require.NoError(t, f.sender.CheckPrice(params.MaxTxGas))
			f.expectInclusion()
		})
	}
}

func TestOfferDuringCongestionRespectsTheFeeLimitOfGeth(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.mineCongestedBlock()
	require.Value(f.sendBatch())
	for range 5 {
		f.mineCongestedBlock()
		require.NoError(t, f.sender.UpdateFees(t.Context(), 1))
	}
	f.expectInclusion()
}

func TestTransactionThatTheBalanceDidNotCoverIsSignedAgainAtALowerPrice(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t}
	address := wallet.New(nil, geth.ChainNumber, evmtest.DeriveWalletKey(1), relayFees).Address
	f.Chain = evmtest.StartChain(t, func(genesis *core.Genesis) {
		genesis.Alloc[address] = types.Account{Balance: big.NewInt(params.Ether / 5)}
	})
	f.sender = f.NewWallet(1)
	f.mineCongestedBlock()
	_, err := f.sendBatch()
	require.ErrorContains(t, err, "insufficient funds")
	f.MineEmptyBlocks(1)
	require.NoError(t, f.sender.UpdateFees(t.Context(), 10))
	require.NoError(t, f.sender.RepeatMissing(t.Context()))
	f.expectInclusion()
}

func TestWalletNeverExceedsItsCapForTheLeastTip(t *testing.T) {
	f := newFixture(t, 25, 1)
	f.sender.Fees.Cap = 20 * params.GWei
	sent, err := f.sendBatch()
	require.ErrorContains(t, err, "below minimum")
	require.Equal(t, f.sender.Fees.Cap, wallet.GetFees(sent).Cap)
	require.ErrorContains(t, f.sender.CheckPrice(params.MaxTxGas), "--fee-cap-gwei allows")
}

func TestBaseFeeAboveTheFeeLimitIsReportedWithItsCause(t *testing.T) {
	f := newFixture(t, 0, 100)
	require.Value(f.sendBatch())
	require.ErrorContains(t, f.sender.CheckPrice(params.MaxTxGas), "--rpc.txfeecap allows")
}

func TestSuggestedTipAtMostDoublesTheEndpointsLeastTip(t *testing.T) {
	f := newFixture(t, 5, 1)
	f.RaiseSuggestedTip(200 * params.GWei)
	if tip := wallet.GetFees(require.Value(f.sendBatch())).Tip; tip > 10*params.GWei {
		t.Fatalf("the tip is %d wei, expected at most twice the endpoint's least tip of 5 gwei", tip)
	}
	f.expectInclusion()
}

// recordingEndpoint keeps the last transaction that Endpoint has accepted.
type recordingEndpoint struct {
	wallet.Endpoint
	last *types.Transaction
}

func (e *recordingEndpoint) SendTransaction(ctx context.Context, transaction *types.Transaction) error {
	err := e.Endpoint.SendTransaction(ctx, transaction)
	if err == nil {
		e.last = transaction
	}
	return err
}

func TestExpectedFailureWaitingOfferReachesTheCap(t *testing.T) {
	isBelowCap := func(t *testing.T, capGwei uint64) bool {
		f := newFixture(t, 0, 100)
		endpoint := &recordingEndpoint{Endpoint: f.Chain}
		sender := wallet.New(endpoint, geth.ChainNumber, evmtest.DeriveWalletKey(1), wallet.Fees{Tip: params.GWei, Cap: capGwei * params.GWei})
		require.NoError(t, sender.UpdateFees(t.Context(), 1))
		require.Value(sender.SendCall(t.Context(), &common.Address{1}, params.TxGas, nil))
		for range 8 {
			f.MineEmptyBlocks(1)
			require.NoError(t, sender.UpdateFees(t.Context(), 1))
		}
		return wallet.GetFees(endpoint.last).Cap < capGwei*params.GWei*99/100
	}
	// The first offer is 176 gwei, and replacements offer 202 and 233.
	t.Run("228 gwei", func(t *testing.T) { require.Equal(t, false, isBelowCap(t, 228)) })
	t.Run("250 gwei", func(t *testing.T) { require.ExpectedFailure(t, "GAS-820", isBelowCap(t, 250)) })
}

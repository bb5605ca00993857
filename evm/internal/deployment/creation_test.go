package deployment_test

import (
	"context"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

func TestRepeatedCreationReplacesAPendingTransactionBelowTheBaseFee(t *testing.T) {
	chain, key := evmtest.StartChain(t), evmtest.DeriveWalletKey(1)
	deployed := *chain.DeployCustody(evmtest.NewSignerSet(0, 4), 1).Deployment
	deployed.Custody = deployment.PredictCustody(chain.Wallets[1].Address)

	// The interrupted run had the tip that the endpoint still suggests, and the base fee has since exceeded its fee cap.
	options := bind.NewKeyedTransactor(key, new(big.Int).SetUint64(deployed.ChainNumber))
	options.GasTipCap = require.Value(chain.SuggestGasTipCap(t.Context()))
	options.GasFeeCap, options.GasLimit = options.GasTipCap, params.MaxTxGas
	_, interrupted, err := bind.DeployContract(options, deployed.EncodeCreation(), chain.Client, nil)
	require.NoError(t, err)
	waittest.WaitUntil(t, "the creation is pending", func() bool { return require.Value(chain.PendingNonceAt(t.Context(), options.From)) == 1 })

	ctx, interrupt := context.WithCancel(t.Context())
	require.ErrorContains(t, deployed.CreateContract(ctx, chain.Client, key, func(string) { interrupt() }), context.Canceled.Error())
	_, _, err = chain.TransactionByHash(t.Context(), interrupted.Hash())
	require.ErrorContains(t, err, "not found")

	require.NoError(t, chain.ProduceBlock(t.Context()))
	chain.MineEmptyBlocks(int(chain.FinalityLag))
	require.NoError(t, deployed.CreateContract(t.Context(), chain.Client, key, func(string) {}))
	require.Value(deployed.VerifyCreation(t.Context(), chain.Client))
}

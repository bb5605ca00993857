package chaincheck

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kaldera-market/kaldera/evm/internal/wallet"
)

// CheckFeeLimit returns an error if the endpoint would refuse a batch at the present price. No method states that limit, so it
// offers a transaction of a new key, which has no funds and which the endpoint therefore refuses in any case.
func CheckFeeLimit(ctx context.Context, endpoint *ethclient.Client, chainNumber uint64) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	latest, err := fetchHeader(ctx, endpoint, rpc.LatestBlockNumber)
	if err != nil {
		return err
	}
	tip, err := endpoint.SuggestGasTipCap(ctx)
	if err != nil {
		return fmt.Errorf("eth_maxPriorityFeePerGas fails: %w", err)
	}
	key, err := crypto.GenerateKey()
	if err != nil {
		return err
	}
	signer, price := types.LatestSignerForChainID(new(big.Int).SetUint64(chainNumber)), new(big.Int).Add(latest.BaseFee, tip)
	probe, err := types.SignNewTx(key, signer, &types.DynamicFeeTx{
		ChainID: signer.ChainID(), To: new(common.Address), Value: common.Big1, Gas: params.MaxTxGas, GasTipCap: tip, GasFeeCap: price,
	})
	if err != nil {
		return err
	}
	if err := endpoint.SendTransaction(ctx, probe); err != nil && wallet.IsAboveFeeLimit(err) {
		return fmt.Errorf("the EVM endpoint refuses a batch's gas limit of %d at the present price of %d wei; raise its --rpc.txfeecap: %w", params.MaxTxGas, price, err)
	}
	return nil
}

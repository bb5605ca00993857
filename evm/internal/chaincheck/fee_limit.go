package chaincheck

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/wallet"
)

// CheckFeeLimit returns an error if the endpoint would refuse a batch at the present price. No method states its limits, so a
// relay's wallet learns them with a new key, which has no funds and whose transactions the endpoint therefore refuses in any case.
func CheckFeeLimit(ctx context.Context, endpoint *ethclient.Client, chainNumber uint64) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	key, err := crypto.GenerateKey()
	if err != nil {
		return err
	}
	probe := wallet.New(endpoint, chainNumber, key, wallet.DevelopmentFees)
	if err := probe.UpdateFees(ctx, 1); err != nil {
		return err
	}
	if signed, err := probe.SendCall(ctx, &probe.Address, params.MaxTxGas, nil); signed == nil {
		return err
	}
	if err := probe.CheckPrice(params.MaxTxGas); err != nil {
		return fmt.Errorf("the EVM endpoint refuses a batch at the present price; raise its --rpc.txfeecap: %w", err)
	}
	return nil
}

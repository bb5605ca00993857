package deployment

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
)

// CheckTokens returns an error for a token whose transfer does not revert, but returns something other than true. The contract
// takes that for a refusal, also if the tokens have moved. The check simulates a transfer of 0, which needs no holder, and
// accepts a token that reverts it.
func (d *Deployment) CheckTokens(ctx context.Context, caller ethereum.ContractCaller) error {
	for _, coin := range d.Coins {
		output, err := caller.CallContract(ctx, ethereum.CallMsg{From: d.Custody, To: &coin.Token, Data: coin.EncodeTransfer(d.Custody, 0)}, nil)
		if _, isRefused := errors.AsType[rpc.Error](err); isRefused {
			continue
		}
		if err != nil {
			return fmt.Errorf("simulate a transfer of token %s: %w", coin.Token, err)
		}
		if len(output) > 0 && (len(output) < common.HashLength || common.BytesToHash(output[:common.HashLength]) != common.BigToHash(common.Big1)) {
			return fmt.Errorf("a transfer of 0 of token %s returns 0x%.32x, expected true or nothing: the contract would record each payment of %s as refused", coin.Token, output, coin.Symbol)
		}
	}
	return nil
}

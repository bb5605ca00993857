package evmscenario

import (
	"context"
	"crypto/ecdsa"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
)

const (
	competitorTip = params.GWei / 2
	// Full blocks raise the base fee by an eighth each, so it reaches competitorFeeCap in 45 blocks.
	competitorFeeCap = 200 * evmnet.ScenarioBaseFee
	competitorGas    = 10_000_000
)

// competitor sends the traffic of the chain's other users. Each transaction exhausts its gas with its first instruction.
type competitor struct {
	*chain
	key *ecdsa.PrivateKey
}

// fillMempool offers the gas of a whole block after the head. It repeats what a reorg has dropped.
func (c *competitor) fillMempool(ctx context.Context) error {
	firstNonce, err := c.Chain.NonceAt(ctx, crypto.PubkeyToAddress(c.key.PublicKey), nil)
	if err != nil {
		return err
	}
	transactions := make([]*types.Transaction, evmnet.ScenarioBlockGasLimit/competitorGas)
	for offset := range transactions {
		transactions[offset], err = types.SignNewTx(c.key, c.signer, &types.DynamicFeeTx{
			ChainID: c.signer.ChainID(), Nonce: firstNonce + uint64(offset), Gas: competitorGas, Data: []byte{byte(vm.INVALID)},
			GasTipCap: big.NewInt(competitorTip), GasFeeCap: big.NewInt(competitorFeeCap),
		})
		if err != nil {
			return err
		}
	}
	return c.broadcastTransactions(ctx, transactions)
}

package deployment

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/ledger"
)

// Deployer creates contracts on a private chain, in blocks that it produces itself.
type Deployer struct {
	Chain  *geth.Consensus
	Wallet *wallet.Wallet
}

func (d Deployer) createContract(ctx context.Context, input []byte) (*types.Receipt, error) {
	gasLimit, err := d.Chain.EstimateGas(ctx, ethereum.CallMsg{From: d.Wallet.Address, Data: input})
	if err != nil {
		return nil, err
	}
	transaction, err := d.Wallet.SignCall(ctx, nil, gasLimit, input)
	if err != nil {
		return nil, err
	}
	if err := d.Chain.ProduceBlockWith(ctx, transaction); err != nil {
		return nil, err
	}
	receipts, err := d.Chain.LoadHeadReceipts(ctx)
	if err != nil {
		return nil, err
	}
	if receipts[0].Status != types.ReceiptStatusSuccessful {
		return nil, fmt.Errorf("the creation of a contract reverted after %d gas", receipts[0].GasUsed)
	}
	return receipts[0], nil
}

// DeployTestCoins creates COIN with 18 decimals, and USD with 6, a proxy and a blocklist. Anyone can mint both.
func (d Deployer) DeployTestCoins(ctx context.Context) ([]Coin, error) {
	plain, err := d.createContract(ctx, contracts.PlainToken.EncodeCreation())
	if err != nil {
		return nil, err
	}
	implementation, err := d.createContract(ctx, contracts.BlocklistToken.EncodeCreation())
	if err != nil {
		return nil, err
	}
	proxy, err := d.createContract(ctx, contracts.TokenProxy.EncodeCreation(implementation.ContractAddress))
	if err != nil {
		return nil, err
	}
	return []Coin{
		{Symbol: "COIN", Decimals: 9, Token: plain.ContractAddress, Scale: 1e9},
		{Symbol: "USD", Decimals: 6, Token: proxy.ContractAddress, Scale: 1},
	}, nil
}

// DeployCustody creates the contract for the Coins, BlocksPerHeight, IntervalMs and Authority of deployed, and fills its other
// fields. It returns once the creation is finalized.
func (d Deployer) DeployCustody(ctx context.Context, deployed *Deployment) error {
	receipt, err := d.createContract(ctx, deployed.EncodeCreation())
	if err != nil {
		return err
	}
	for range d.Chain.FinalityLag {
		if err := d.Chain.ProduceBlockWith(ctx); err != nil {
			return err
		}
	}
	startHeight := (receipt.BlockNumber.Uint64() - 1) / deployed.BlocksPerHeight
	start, err := d.Chain.HeaderByNumber(ctx, new(big.Int).SetUint64(startHeight*deployed.BlocksPerHeight))
	if err != nil {
		return err
	}
	deployed.Version, deployed.ChainNumber, deployed.Custody = FormatVersion, geth.ChainNumber, receipt.ContractAddress
	deployed.Start, deployed.StartTimeMs = ledger.BlockRef{Height: startHeight, Hash: ledger.Hash(start.Hash())}, start.Time*1000
	return deployed.validate()
}

// EncodeCreation returns the input of the transaction that creates d's custody contract.
func (d *Deployment) EncodeCreation() []byte {
	var coins [CoinCount]contracts.Coin
	for index := range coins {
		coin := &d.Coins[index]
		coins[index] = contracts.Coin{Symbol: coin.Symbol, Token: coin.Token, Scale: coin.ScaleAmount(1)}
	}
	return contracts.Custody.EncodeCreation(new(big.Int).SetUint64(d.BlocksPerHeight), coins[0], coins[1], d.Authority.AppendTo(nil))
}

// EncodeMint returns the input with which anyone mints amount base units of a test coin.
func (c *Coin) EncodeMint(recipient common.Address, amount uint64) []byte {
	return contracts.PlainToken.EncodeCall("mintTokens", recipient, c.ScaleAmount(amount))
}

// EncodeTransfer returns the input of the token's transfer of amount base units.
func (c *Coin) EncodeTransfer(recipient common.Address, amount uint64) []byte {
	return contracts.PlainToken.EncodeCall("transfer", recipient, c.ScaleAmount(amount))
}

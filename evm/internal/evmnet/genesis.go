package evmnet

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Role names one kind of EVM key of a devnet.
type Role string

// The roles. A node's index selects its owner and its relay's keys.
const (
	RoleOwner  Role = "owner"
	RoleTrader Role = "trader"
	// RoleUser has one key, which the devnet saves for its user.
	RoleUser        Role = "user"
	roleDeployer    Role = "deployer"
	RoleBundleRelay Role = "bundle-relay"
	RoleBatchRelay  Role = "batch-relay"
)

const (
	// mintedCoins is what each trader and the user have of each coin. Each resumption deposits again.
	mintedCoins = 10_000_000
	// tokenCallGas exceeds a mint or a transfer of a test coin.
	tokenCallGas = 150_000
)

// DeriveKey returns an EVM key of the devnet.
func (n *Network) DeriveKey(role Role, index int) *ecdsa.PrivateKey {
	return ConvertKey(workload.DeriveKey(n.Network.Seed, workload.Role(role), index))
}

// ConvertKey returns the key of ledger.NewEVMPrivateKey for the seed of key.
func ConvertKey(key *ledger.PrivateKey) *ecdsa.PrivateKey {
	secret := ledger.DeriveEVMSecret(key.Seed())
	return crypto.ToECDSAUnsafe(secret[:]) // It fails for one hash in 2^128.
}

// DeriveAddress returns the address of DeriveKey.
func (n *Network) DeriveAddress(role Role, index int) common.Address {
	return crypto.PubkeyToAddress(n.DeriveKey(role, index).PublicKey)
}

// NewWallet returns the wallet of DeriveKey. A key may have only one at a time.
func (n *Network) NewWallet(role Role, index int) *wallet.Wallet {
	return wallet.New(n.Chain.Client, geth.ChainNumber, n.DeriveKey(role, index), wallet.DevelopmentFees)
}

// computeUnitFactor returns the number of base units of a coin in one base unit of the simulated ledger's coin.
func (n *Network) computeUnitFactor(coin protocol.AssetID) uint64 {
	simulated := n.Network.Exchange.Assets[coin]
	return computePowerOfTen(n.Deployment.Coins[n.Deployment.FindCoin(simulated.Symbol)].Decimals - simulated.Decimals)
}

func computePowerOfTen(exponent uint8) uint64 {
	power := uint64(1)
	for range exponent {
		power *= 10
	}
	return power
}

// convertGenesis returns the simulated devnet's genesis with wallets as its accounts, and with the coins' own decimals.
// No Ed25519 address has a balance in it.
func (n *Network) convertGenesis() *protocol.Genesis {
	simulated := n.Network.Exchange
	genesis := *simulated
	genesis.Assets, genesis.Markets, genesis.Operators, genesis.Allocations = slices.Clone(simulated.Assets), slices.Clone(simulated.Markets), nil, nil
	for _, coin := range n.Deployment.Coins {
		asset, _ := genesis.FindCoin(coin.Symbol)
		genesis.RaiseCoinDecimals(asset, coin.Decimals)
	}
	for parameter, value := range n.options.Parameters {
		genesis.Parameters[parameter] = value
	}
	wallets := map[ledger.Address]ledger.Address{}
	for index, trader := range n.Network.Traders {
		wallets[trader] = ledger.Address(n.DeriveAddress(RoleTrader, index))
	}
	for index := range n.Nodes() {
		owner := ledger.Address(n.DeriveAddress(RoleOwner, index))
		wallets[n.Network.OwnerKey(index).Address()] = owner
		if operator := n.Network.FindGenesisOperator(index); operator != nil {
			signingKey := ledger.NewEVMPrivateKey(n.Network.SigningKey(index).Seed()).PublicKey()
			genesis.Operators = append(genesis.Operators, protocol.GenesisOperator{Owner: owner, SigningKey: signingKey, Bond: operator.Bond, Endpoint: n.GetPeerEndpoint(index)})
		}
	}
	for _, allocation := range simulated.Allocations {
		if owner, isWallet := wallets[allocation.Owner]; isWallet {
			genesis.Allocations = append(genesis.Allocations, protocol.Allocation{Owner: owner, Balances: allocation.Balances})
		}
	}
	return &genesis
}

// deployNetwork creates the coins and the contract, and writes the files of each operator.
func (n *Network) deployNetwork(ctx context.Context) (err error) {
	deployer := deployment.Deployer{Chain: n.Chain, Wallet: n.NewWallet(roleDeployer, 0)}
	n.Deployment = &deployment.Deployment{BlocksPerHeight: 1, IntervalMs: cmp.Or(uint64(n.options.BlockInterval.Milliseconds()), ledger.DefaultIntervalMs)}
	if n.Deployment.Coins, err = deployer.DeployTestCoins(ctx); err != nil {
		return err
	}
	if err := n.mintCoins(ctx, deployer.Wallet); err != nil {
		return err
	}
	genesis := n.convertGenesis()
	n.Deployment.Authority = registry.NewGenesisSet(genesis).Authority
	if err := deployer.DeployCustody(ctx, n.Deployment); err != nil {
		return err
	}
	return n.saveOperatorFiles(genesis)
}

// saveOperatorFiles makes genesis name n.Deployment.
func (n *Network) saveOperatorFiles(genesis *protocol.Genesis) error {
	genesis.ChainID, genesis.Start, genesis.Custody = n.Deployment.GetChainID(), n.Deployment.Start, protocol.Custody{Address: ledger.Address(n.Deployment.Custody)}
	n.Deployment.Version = deployment.SelectVersion(genesis)
	genesis.ProducerKey, genesis.EVM = ledger.PublicKey{}, n.Deployment.DescribeParameters()
	for index := range n.Nodes() {
		files := deriver.Files{
			Deployment: n.Deployment, ProducerKey: keyfile.Generate(), BundleKey: n.DeriveKey(RoleBundleRelay, index), BatchKey: n.DeriveKey(RoleBatchRelay, index),
		}
		err := cmp.Or(files.Save(n.JoinNodePath(index, deriverDirectoryName)),
			deriver.SaveWalletKey(n.JoinNodePath(index, "owner.key"), n.DeriveKey(RoleOwner, index)))
		if err != nil {
			return err
		}
	}
	return cmp.Or(n.SaveGenesis(genesis), deriver.SaveWalletKey(n.JoinLedgerPath(walletKeyFileName), n.DeriveKey(RoleUser, 0)))
}

func (n *Network) mintCoins(ctx context.Context, minter *wallet.Wallet) error {
	recipients := []common.Address{n.DeriveAddress(RoleUser, 0)}
	for index := range n.Network.Traders {
		recipients = append(recipients, n.DeriveAddress(RoleTrader, index))
	}
	var transactions []*types.Transaction
	for _, coin := range n.Deployment.Coins {
		for _, recipient := range recipients {
			transaction, err := minter.SignCall(ctx, &coin.Token, tokenCallGas, coin.EncodeMint(recipient, mintedCoins*computePowerOfTen(coin.Decimals)))
			if err != nil {
				return err
			}
			transactions = append(transactions, transaction)
		}
	}
	return n.Chain.ProduceBlockWith(ctx, transactions...)
}

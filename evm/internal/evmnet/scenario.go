package evmnet

import (
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// ScenarioBlockGasLimit is about that of Polygon. A block then holds the wallets' transactions of any block of the built-in scenarios.
	ScenarioBlockGasLimit = 120_000_000
	// ScenarioBaseFee is that of the genesis, in wei.
	ScenarioBaseFee = params.GWei
	// RoleCompetitor has one key, which sends a scenario's competing traffic.
	RoleCompetitor Role = "competitor"
)

// StartScenario starts geth and the derivers of a new network, but no node. geth's genesis holds the contracts and the
// traders' coins, so that block N of a trace is the EVM block N. The coins have the 3 decimals of a trace.
func StartScenario(ctx context.Context, options devnet.Options, executables Executables) (*Network, error) {
	if err := executables.checkOptions(options.BlockInterval); err != nil {
		return nil, err
	}
	cluster, err := devnet.OpenEVMScenario(options)
	if err != nil {
		return nil, err
	}
	n := &Network{EVMCluster: cluster, options: Options{Executables: executables, RunOptions: devnet.RunOptions{Directory: options.Directory, BlockInterval: options.BlockInterval}}}
	return n.closeAfterError(n.startScenarioLedger(ctx, options.Genesis))
}

func (n *Network) startScenarioLedger(ctx context.Context, trace workload.Genesis) error {
	chainGenesis, err := n.buildChainGenesis(trace)
	if err != nil {
		return err
	}
	// A scenario's traffic raises the base fee to 225 gwei, at which a batch's gas limit costs 3.8 ether. A relay offers twice the base
	// fee, so geth refuses that offer, and the relay must adapt. geth's default of 1 ether is below the cost of 500 refunds at that price.
	if err := n.startGeth(ctx, chainGenesis, "--rpc.txfeecap", "5"); err != nil {
		return err
	}
	n.Deployment.Start, n.Deployment.StartTimeMs = ledger.BlockRef{Hash: ledger.Hash(n.Chain.Head().Hash())}, n.Chain.Head().Time*ledger.SecondMs
	for index := range n.Nodes() {
		if operator := n.Network.FindGenesisOperator(index); operator != nil {
			operator.Endpoint = n.GetPeerEndpoint(index)
		}
	}
	if err := n.saveOperatorFiles(n.Network.Exchange); err != nil {
		return err
	}
	if err := n.startDerivers(ctx); err != nil {
		return err
	}
	n.SetScenarioLedger(n.Derivers[0].Client, n.Genesis.WithDeriverKey(n.Derivers[0].ProducerKey))
	return nil
}

// buildChainGenesis also sets n.Deployment, apart from its start.
func (n *Network) buildChainGenesis(trace workload.Genesis) (*core.Genesis, error) {
	wallets := append(n.listOperatorWallets(), n.DeriveAddress(RoleCompetitor, 0))
	for _, trader := range n.Network.Traders {
		wallets = append(wallets, common.Address(trader))
	}
	genesis := geth.NewGenesis(wallets)
	genesis.GasLimit, genesis.Timestamp, genesis.BaseFee = ScenarioBlockGasLimit, uint64(time.Now().Unix()), big.NewInt(ScenarioBaseFee)
	allocator, err := newPreallocator(genesis)
	if err != nil {
		return nil, err
	}
	plain, stable := allocator.createContract(contracts.PlainToken.EncodeCreation()), allocator.createContract(contracts.BlocklistToken.EncodeCreation())
	n.Deployment = &deployment.Deployment{
		Version: deployment.FormatVersion, ChainNumber: geth.ChainNumber, BlocksPerHeight: 1, IntervalMs: uint64(n.options.BlockInterval.Milliseconds()),
		Authority: registry.NewGenesisSet(n.Network.Exchange).Authority,
		Coins: []deployment.Coin{
			{Symbol: "COIN", Decimals: workload.Decimals, Token: plain, Scale: protocol.ComputeScale(18 - workload.Decimals)},
			{Symbol: "USD", Decimals: workload.Decimals, Token: allocator.createContract(contracts.TokenProxy.EncodeCreation(stable)), Scale: protocol.ComputeScale(6 - workload.Decimals)},
		},
	}
	n.Deployment.Custody = allocator.createContract(n.Deployment.EncodeCreation())
	for _, coin := range n.Deployment.Coins {
		for _, trader := range n.Network.Traders {
			allocator.callContract(coin.Token, coin.EncodeMint(common.Address(trader), uint64(trace.Balances[coin.Symbol])))
		}
	}
	return genesis, allocator.err
}

package devnet

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	ownerKeyFileName = "owner.key"
	// concurrencyMax bounds the files that are synced, or the requests that are open, at once.
	concurrencyMax = 16
)

// saveNetwork writes the genesis, the ledger's directory, the price file and the keys of one node
// for each of endpoints. It sets those endpoints in network's genesis, so that peers connect before block 1.
func (d *directory) saveNetwork(network *workload.Network, endpoints []string) error {
	for index, endpoint := range endpoints {
		if operator := network.FindGenesisOperator(index); operator != nil {
			operator.Endpoint = endpoint
		}
	}
	if err := d.saveJSON(genesisFileName, network.Exchange); err != nil {
		return err
	}
	attachment, err := os.ReadFile(d.joinPath(genesisFileName))
	if err != nil {
		return err
	}
	err = service.Init(d.joinReplicaPath(0), network.Ledger, service.InitOptions{
		ProducerKey: network.Producer, FaucetKey: workload.DeriveKey(network.Seed, workload.RoleFaucet, 0),
		Attachment: attachment,
	})
	if err != nil {
		return err
	}
	if err := config.SavePrices(d.joinPath(pricesFileName), d.listInitialPrices(network)); err != nil {
		return err
	}
	return runConcurrently(len(endpoints), func(index int) error { return d.saveNodeKeys(network, index) })
}

// listInitialPrices returns the content of the price file, which is empty if the feeds follow the trades.
func (d *directory) listInitialPrices(network *workload.Network) map[string]string {
	prices := make(map[string]string)
	if !d.definition.Genesis.TradeFeed {
		for index, market := range network.Exchange.SelectPrimary().Markets {
			prices[network.Exchange.FormatMarket(protocol.MarketID(index))] = workload.Amount(market.InitialPrice).String()
		}
	}
	return prices
}

func (d *directory) saveNodeKeys(network *workload.Network, index int) error {
	return errors.Join(
		keyfile.Save(d.joinNodePath(index, config.NewDefault().KeyFile), network.SigningKey(index)),
		keyfile.Save(d.joinNodePath(index, ownerKeyFileName), network.OwnerKey(index)),
	)
}

// newNodeConfig returns a node's configuration, except for its addresses.
func (d *directory) newNodeConfig(waitForFinality bool) *config.Config {
	nodeConfig := config.NewDefault()
	nodeConfig.WaitForFinality = waitForFinality
	nodeConfig.API.HasTradingHistory = d.definition.Purpose != PurposeBench // Its traders use gateways.
	d.setNodePaths(nodeConfig)
	return nodeConfig
}

// setNodePaths sets relative paths, so that the directory can be moved. A devnet's nodes each have
// their own price file. A trace's nodes share one price file.
func (d *directory) setNodePaths(nodeConfig *config.Config) {
	defaults := config.NewDefault()
	nodeConfig.GenesisFile = filepath.Join("..", "..", genesisFileName)
	nodeConfig.KeyFile, nodeConfig.DataDirectory = defaults.KeyFile, defaults.DataDirectory
	nodeConfig.Price.File = defaults.Price.File
	if d.definition.Purpose != PurposeDevnet {
		nodeConfig.Price.File = filepath.Join("..", "..", pricesFileName)
	}
}

// runConcurrently calls run for each index below count and returns the first error.
func runConcurrently(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrencyMax)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

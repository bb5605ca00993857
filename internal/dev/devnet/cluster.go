package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/regions"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// Options configures a Cluster.
type Options struct {
	Directory string
	// Executable is the path of the kaldera binary.
	Executable string
	// Purpose also selects the ledger's mode: a scenario's ledger produces blocks only on request.
	Purpose Purpose
	// Genesis and Seed define a new network. A resumed devnet keeps those that it was created with.
	Genesis workload.Genesis
	Seed    uint64
	// BlockInterval of 0 selects that of the network's profile.
	BlockInterval   time.Duration
	WaitForFinality bool
	// ForkProbability is the share of a devnet's blocks that fork.
	ForkProbability float64
	// LedgerPort and APIPort, unless 0, are the ports that the ledger and node 0 must have.
	LedgerPort, APIPort int
	// Regions, unless nil, holds the processes. Genesis must have its number of ledger replicas.
	Regions *regions.Network
	// OnCrash is called, from another goroutine, when a process ends without being asked to.
	OnCrash func(error)
}

// Cluster is a ledger and its nodes. Its methods must not be called concurrently.
type Cluster struct {
	Network *workload.Network
	Ledger  *ledgerhttp.Client
	// NetworkID is that of the stored genesis. Network.Exchange may differ from it after a resume.
	NetworkID ledger.Hash

	options   Options
	directory *directory
	ports     portClaims
	group     *processGroup
	replicas  []*ledgerReplica
	proxies   []*proxy
	nodes     []*Node
	gateways  []*Gateway
}

// Open creates or resumes the network in options.Directory. It starts no ledger and no node.
func Open(options Options) (*Cluster, error) {
	if options.BlockInterval != 0 && options.BlockInterval < time.Millisecond {
		return nil, fmt.Errorf("block interval is %s, expected at least 1ms", options.BlockInterval)
	}
	d, err := openDirectory(options.Directory, definition{
		Purpose: options.Purpose, Seed: options.Seed, Genesis: options.Genesis,
		Nodes: make([]nodePorts, len(options.Genesis.Bonds)),
	})
	if err != nil {
		return nil, err
	}
	group, err := startProcessGroup()
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	options.BlockInterval = cmp.Or(options.BlockInterval, GetBlockInterval(d.definition.Genesis.Profile))
	c := &Cluster{options: options, directory: d, group: group}
	if err := c.initialize(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) initialize() (err error) {
	stored := &c.directory.definition
	c.Network, err = workload.NewNetwork(stored.Genesis, stored.Seed)
	if err != nil {
		return err
	}
	if err := c.claimPorts(); err != nil {
		return err
	}
	if err := c.prepareReplicas(); err != nil {
		return err
	}
	if err := c.startLinks(); err != nil {
		return err
	}
	c.Ledger, err = ledgerhttp.NewClient(c.LedgerURL())
	if err != nil {
		return err
	}
	if !stored.IsInitialized {
		endpoints := make([]string, len(c.nodes))
		for index, ports := range stored.Nodes {
			endpoints[index] = c.locateNode(index).formatAddress(ports.Peer)
		}
		if err := c.directory.saveNetwork(c.Network, endpoints); err != nil {
			return err
		}
	} else if err := c.recoverLedger(); err != nil {
		return err
	}
	genesis, err := config.LoadGenesis(c.directory.joinPath(genesisFileName))
	if err != nil {
		return err
	}
	c.NetworkID = genesis.DescribeNetwork().ComputeID()
	if err := RunOnNodes(c.nodes, (*Node).saveConfig); err != nil {
		return err
	}
	stored.IsInitialized = true
	return c.directory.saveDefinition()
}

// claimPorts prefers a devnet's default ports, and then the ports of the previous run.
func (c *Cluster) claimPorts() (err error) {
	stored := &c.directory.definition
	var ledgerPort, apiPort int
	if c.options.Purpose == PurposeDevnet {
		ledgerPort = cmp.Or(c.options.LedgerPort, preferredLedgerPort)
	}
	stored.LedgerPort, err = c.ports.claimPort(ledgerPort, stored.LedgerPort)
	if err != nil {
		return err
	}
	if stored.LedgerPort == preferredLedgerPort {
		apiPort = preferredAPIPort
	}
	apiPort = cmp.Or(c.options.APIPort, apiPort)
	for range stored.Nodes {
		if err := c.appendNode(apiPort); err != nil {
			return err
		}
		apiPort = 0
	}
	return errors.Join(checkPort("--ledger-port", c.options.LedgerPort, stored.LedgerPort),
		checkPort("--api-port", c.options.APIPort, stored.Nodes[0].API))
}

func checkPort(flagName string, requested, claimed int) error {
	if requested != 0 && claimed != requested {
		return fmt.Errorf("%s %d is in use or not a valid port", flagName, requested)
	}
	return nil
}

func (c *Cluster) appendNode(apiPort int) (err error) {
	index := len(c.nodes)
	ports := &c.directory.definition.Nodes[index]
	ports.API, err = c.ports.claimPort(apiPort, ports.API)
	if err != nil {
		return err
	}
	ports.Peer, err = c.ports.claimPort(ports.Peer)
	if err != nil {
		return err
	}
	node := &Node{Index: index, URL: c.locateNode(index).formatURL(ports.API), SigningKey: c.Network.SigningKey(index), cluster: c}
	c.nodes = append(c.nodes, node)
	node.Client, err = client.New(node.URL)
	return err
}

// Start starts the ledger and every node, and waits until all nodes are live and connected.
func (c *Cluster) Start(ctx context.Context) error {
	if err := c.StartLedger(ctx); err != nil {
		return err
	}
	if err := RunOnNodes(c.nodes, (*Node).Restart); err != nil {
		return err
	}
	return c.waitUntilReady(ctx)
}

// Nodes returns the nodes by index. The caller must not modify the slice.
func (c *Cluster) Nodes() []*Node { return c.nodes }

// AddNodes creates stopped nodes until there are nodeCount.
func (c *Cluster) AddNodes(nodeCount int) error {
	for index := len(c.nodes); index < nodeCount; index++ {
		c.directory.definition.Nodes = append(c.directory.definition.Nodes, nodePorts{})
		if err := c.appendNode(0); err != nil {
			return err
		}
		err := errors.Join(c.directory.saveNodeKeys(c.Network, index),
			c.nodes[index].saveConfig(), c.directory.saveDefinition())
		if err != nil {
			return err
		}
	}
	return nil
}

// SetPrices makes every node's feed report prices. Other markets are unchanged.
func (c *Cluster) SetPrices(prices map[protocol.MarketID]uint64) error {
	return c.SetTracePrices(workload.NewSymbols(&c.Network.Exchange.Catalog), prices)
}

// SetTracePrices is SetPrices for a trace that may have listed further markets.
func (c *Cluster) SetTracePrices(symbols *workload.Symbols, prices map[protocol.MarketID]uint64) error {
	path := c.directory.joinPath(pricesFileName)
	texts, err := config.LoadPrices(path)
	if err != nil {
		return err
	}
	for market, price := range prices {
		texts[symbols.FormatMarket(market)] = workload.Amount(price).String()
	}
	return config.SavePrices(path, texts)
}

// SaveReport writes report as JSON to ReportFileName in the directory.
func (c *Cluster) SaveReport(report any) error { return c.directory.saveJSON(ReportFileName, report) }

// Close stops every process and releases the ports and the directory.
func (c *Cluster) Close() error {
	var stops sync.WaitGroup
	for _, node := range c.nodes {
		stops.Go(func() { node.process.stop(syscall.SIGTERM) })
	}
	for _, gateway := range c.gateways {
		stops.Go(gateway.Kill)
	}
	c.stopReplicas(syscall.SIGTERM)
	stops.Wait()
	return errors.Join(closeProxies(c.proxies), c.group.Close(), c.ports.releaseAll(), c.directory.lock.Close())
}

package devnet

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// DefaultEVMNodeCount is the size of a new devnet on geth, where each node also has a deriver.
const DefaultEVMNodeCount = 25

// ManifestEVM tells wallets how to reach a devnet on geth. Its addresses have the 0x form.
type ManifestEVM struct {
	RPCURL  string `json:"rpc_url"`
	Custody string `json:"custody"`
	// Coins holds the token of each symbol.
	Coins map[string]string `json:"coins"`
	// Traders is Manifest.Traders.
	Traders []string `json:"traders"`
	// WalletKeyFile holds a key with gas and coins, which the devnet itself never uses.
	WalletKeyFile string `json:"wallet_key_file"`
	GethPID       int    `json:"geth_pid"`
}

// EVMCluster is the directory, the ports and the processes of a devnet on geth. The module in evm/ decides what they run,
// because that needs go-ethereum. Its methods must not be called concurrently.
type EVMCluster struct {
	// Network is the simulated ledger's network of the same seed.
	Network *workload.Network
	cluster *Cluster
	// processes holds geth and the derivers, in the order of their starts.
	processes []*process
}

// Process is a child process of an EVMCluster.
type Process struct{ process *process }

// GetPID returns the process id.
func (p Process) GetPID() int { return p.process.command.Process.Pid }

// Kill sends SIGKILL and waits for the exit.
func (p Process) Kill() { p.process.stop(syscall.SIGKILL) }

// OpenEVM locks options.Directory and claims the nodes' ports. It starts no process.
func OpenEVM(options RunOptions) (*EVMCluster, error) {
	shape := newDemoShape(cmp.Or(options.NodeCount, DefaultEVMNodeCount))
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	return openEVMCluster(Options{
		Directory: options.Directory, Executable: options.Executable, Purpose: PurposeDevnet, Genesis: newDemoGenesis(shape.Nodes), Seed: rand.Uint64(),
		OnCrash: options.OnCrash, LedgerPort: options.LedgerPort, APIPort: options.APIPort,
	}, options.NodeCount)
}

// OpenEVMScenario is OpenEVM for a new network, whose Network has secp256k1 keys. Its nodes share one price file.
func OpenEVMScenario(options Options) (*EVMCluster, error) {
	c, err := openEVMCluster(options, 0)
	if err != nil {
		return nil, err
	}
	c.Network.ConvertKeysToEVM()
	for index, node := range c.Nodes() {
		node.SigningKey = c.Network.SigningKey(index)
	}
	d := c.cluster.directory
	if err := config.SavePrices(d.joinPath(pricesFileName), d.listInitialPrices(c.Network)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// openEVMCluster refuses to resume a network of another size than nodeCount, unless that is 0.
func openEVMCluster(options Options, nodeCount int) (*EVMCluster, error) {
	d, err := openDirectory(options.Directory, definition{
		Purpose: options.Purpose, IsEVM: true, Seed: options.Seed, Genesis: options.Genesis, Nodes: make([]nodePorts, len(options.Genesis.Bonds)),
	})
	if err != nil {
		return nil, err
	}
	group, err := startProcessGroup()
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	options.Genesis = d.definition.Genesis
	c := &Cluster{directory: d, group: group, options: options}
	if c.Network, err = workload.NewNetwork(d.definition.Genesis, d.definition.Seed); err == nil {
		err = cmp.Or(c.claimPorts(), c.checkNodeCount(nodeCount))
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return &EVMCluster{Network: c.Network, cluster: c}, nil
}

// GetCluster returns the cluster of the nodes. Its methods for the simulated ledger must not be called.
func (c *EVMCluster) GetCluster() *Cluster { return c.cluster }

// SetScenarioLedger makes the cluster follow deriver, whose key genesis has.
func (c *EVMCluster) SetScenarioLedger(deriver *ledgerhttp.Client, genesis *protocol.Genesis) {
	c.cluster.Ledger, c.Network.Exchange, c.Network.ChainID, c.Network.Custody = deriver, genesis, genesis.ChainID, genesis.Custody.Address
}

// Nodes returns the nodes by index. The caller must not modify the slice.
func (c *EVMCluster) Nodes() []*Node { return c.cluster.nodes }

// IsInitialized reports whether SaveDefinition has been called for the directory. Until then it has no other file.
func (c *EVMCluster) IsInitialized() bool { return c.cluster.directory.definition.IsInitialized }

// SaveDefinition records that the next start resumes this network.
func (c *EVMCluster) SaveDefinition() error {
	c.cluster.directory.definition.IsInitialized = true
	return c.cluster.directory.saveDefinition()
}

// JoinLedgerPath returns a path in the directory of geth.
func (c *EVMCluster) JoinLedgerPath(names ...string) string {
	return c.cluster.directory.joinPath(append([]string{ledgerDirectoryName}, names...)...)
}

// JoinNodePath returns a path in the directory of a node.
func (c *EVMCluster) JoinNodePath(index int, names ...string) string {
	return c.cluster.directory.joinNodePath(index, names...)
}

// GetLedgerPort returns the port of node 0's deriver.
func (c *EVMCluster) GetLedgerPort() int { return c.cluster.directory.definition.LedgerPort }

// ClaimPort reserves preferred or, if that is 0 or in use, any other port.
func (c *EVMCluster) ClaimPort(preferred int) (int, error) {
	return c.cluster.ports.claimPort(preferred)
}

// GetPeerEndpoint returns the address at which a node accepts its peers.
func (c *EVMCluster) GetPeerEndpoint(index int) string {
	return formatAddress(loopbackHost, c.cluster.directory.definition.Nodes[index].Peer)
}

// SaveGenesis writes the genesis of a new network, and each node's signing key.
func (c *EVMCluster) SaveGenesis(genesis *protocol.Genesis) error {
	err := c.cluster.directory.saveJSON(genesisFileName, genesis)
	for index := range c.Nodes() {
		err = cmp.Or(err, keyfile.Save(c.JoinNodePath(index, config.NewDefault().KeyFile), ledger.NewPrivateKey(c.Network.SigningKey(index).Seed())))
	}
	return err
}

// GetGenesisPath returns the file of SaveGenesis.
func (c *EVMCluster) GetGenesisPath() string { return c.cluster.directory.joinPath(genesisFileName) }

// SaveNodeConfig writes a node's addresses. It keeps other settings that the user has edited.
func (c *EVMCluster) SaveNodeConfig(index int, ledgerURL string, producerKey ledger.PublicKey) error {
	nodeConfig, err := config.Load(c.JoinNodePath(index))
	if errors.Is(err, fs.ErrNotExist) {
		nodeConfig = c.cluster.directory.newNodeConfig(c.cluster.options.WaitForFinality)
	} else if err != nil {
		return err
	}
	c.cluster.directory.setNodePaths(nodeConfig)
	nodeConfig.Ledger.URLs, nodeConfig.Ledger.ProducerKey = []string{ledgerURL}, producerKey.String()
	nodeConfig.API.Listen = formatAddress(loopbackHost, c.cluster.directory.definition.Nodes[index].API)
	nodeConfig.Peer.Listen = c.GetPeerEndpoint(index)
	return config.Save(c.JoinNodePath(index), nodeConfig)
}

// StartProcess runs command until Close.
func (c *EVMCluster) StartProcess(name, logPath string, command *exec.Cmd) (Process, error) {
	started, err := c.cluster.group.startProcess(location{}, name, logPath, command, c.cluster.options.OnCrash)
	if err == nil {
		c.processes = append(c.processes, started)
	}
	return Process{started}, err
}

// WaitUntil calls check until it succeeds. It fails when the process ends.
func (p Process) WaitUntil(ctx context.Context, check func(context.Context) error) error {
	return p.process.waitUntil(ctx, check)
}

// StartNodes starts every node, and waits until all are live.
func (c *EVMCluster) StartNodes(ctx context.Context) error {
	if err := RunOnNodes(c.cluster.nodes, (*Node).Restart); err != nil {
		return err
	}
	return c.cluster.waitUntilReady(ctx)
}

// SaveManifest waits until the nodes accept deposits, and then calls WriteManifest.
func (c *EVMCluster) SaveManifest(ctx context.Context, manifest *Manifest) error {
	waitForSettlement(ctx, c.cluster.nodes, settlementBaseTimeout)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return c.WriteManifest(manifest)
}

// WriteManifest writes manifest with its version and its nodes to devnet.json.
func (c *EVMCluster) WriteManifest(manifest *Manifest) error {
	manifest.Version, manifest.Nodes = manifestVersion, c.cluster.listManifestNodes()
	return c.cluster.directory.saveJSON(ManifestFileName, manifest)
}

// NewDemoGenerator returns the source of the demo's lines from the block after height on.
func (c *EVMCluster) NewDemoGenerator(height uint64) *workload.Generator {
	return workload.NewGenerator(newDemoShape(len(c.cluster.nodes)), c.Network.Seed, height*orderIDsPerBlock+1)
}

// Close stops every process, geth last, and releases the ports and the directory.
func (c *EVMCluster) Close() error {
	var err error
	if c.cluster.options.Purpose == PurposeDevnet {
		err = os.RemoveAll(c.cluster.directory.joinPath(ManifestFileName))
	}
	_ = RunOnNodes(c.cluster.nodes, func(node *Node) error { node.process.stop(syscall.SIGTERM); return nil }) // It never fails.
	for _, started := range slices.Backward(c.processes) {
		started.stop(syscall.SIGTERM)
	}
	return errors.Join(err, c.cluster.Close())
}

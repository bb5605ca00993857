package evmnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"

	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	preferredRPCPort     = 8545
	deriverDirectoryName = "deriver"
	walletKeyFileName    = "wallet.key"
	// blockIntervalMinMs leaves the relays' turns longer than the wakeup of a process.
	blockIntervalMinMs = 100
)

// Options configures a Network. BlockInterval of 0 selects that of the stored devnet, or the standard one.
type Options struct {
	devnet.RunOptions
	Executables
	// Parameters overrides those of a new devnet's genesis.
	Parameters map[protocol.Parameter]uint64
}

// Executables holds the paths of kaldera-evm and geth.
type Executables struct{ DeriverExecutable, GethExecutable string }

func (e Executables) checkOptions(interval time.Duration) error {
	if interval != 0 && interval.Milliseconds() < blockIntervalMinMs {
		return fmt.Errorf("block interval is %s, expected at least %dms on geth", interval, blockIntervalMinMs)
	}
	if _, err := exec.LookPath(e.GethExecutable); err != nil {
		return fmt.Errorf("%w; `make build-evm` builds geth", err)
	}
	return nil
}

// Network is a started devnet that produces a block only when the caller asks Chain for one.
// Its methods must not be called concurrently.
type Network struct {
	*devnet.EVMCluster
	Chain      *geth.Consensus
	Deployment *deployment.Deployment
	Genesis    *protocol.Genesis
	// Derivers is indexed like the nodes.
	Derivers []*Deriver
	Geth     devnet.Process

	options Options
	geth    geth.Options
}

// Deriver is one operator's deriver, and its latest process.
type Deriver struct {
	devnet.Process
	*ledgerhttp.Client
	URL, Directory string
	ProducerKey    ledger.PublicKey
	address        string
}

// Start creates or resumes the devnet in options.Directory, and returns once every node is live.
func Start(ctx context.Context, options Options) (*Network, error) {
	if err := options.checkOptions(options.BlockInterval); err != nil {
		return nil, err
	}
	cluster, err := devnet.OpenEVM(options.RunOptions)
	if err != nil {
		return nil, err
	}
	n := &Network{EVMCluster: cluster, options: options}
	return n.closeAfterError(n.startProcesses(ctx))
}

func (n *Network) closeAfterError(err error) (*Network, error) {
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Network) startProcesses(ctx context.Context) error {
	if err := n.startGeth(ctx, geth.NewGenesis(n.listWallets())); err != nil {
		return err
	}
	if !n.IsInitialized() {
		if err := n.deployNetwork(ctx); err != nil {
			return err
		}
	}
	if err := n.startDerivers(ctx); err != nil {
		return err
	}
	return n.StartNodes(ctx)
}

func (n *Network) startDerivers(ctx context.Context) error {
	if err := cmp.Or(n.loadFiles(), n.SaveDefinition()); err != nil {
		return err
	}
	for index := range n.Nodes() {
		if err := n.addDeriver(index); err != nil {
			return err
		}
	}
	for _, started := range n.Derivers {
		if err := started.waitUntilServing(ctx); err != nil {
			return err
		}
	}
	return nil
}

// startGeth uses genesis only for a new network.
func (n *Network) startGeth(ctx context.Context, genesis *core.Genesis, flags ...string) (err error) {
	// A path in the devnet's directory could exceed the limit of a Unix socket.
	socketDirectory, err := os.MkdirTemp("", "kaldera-geth")
	if err != nil {
		return err
	}
	n.geth = geth.Options{Executable: n.options.GethExecutable, Directory: n.JoinLedgerPath(), SocketPath: filepath.Join(socketDirectory, "geth.ipc"), GasLimit: genesis.GasLimit, Flags: flags}
	if n.geth.Port, err = n.ClaimPort(preferredRPCPort); err != nil {
		return err
	}
	if !n.IsInitialized() {
		if err := geth.Initialize(n.geth, genesis); err != nil {
			return err
		}
	}
	if n.Geth, err = n.StartProcess("geth", n.JoinLedgerPath("geth.log"), geth.BuildCommand(n.geth)); err != nil {
		return err
	}
	err = n.Geth.WaitUntil(ctx, func(ctx context.Context) (err error) {
		if n.Chain == nil {
			if n.Chain, err = geth.Connect(ctx, n.geth.SocketPath); err != nil {
				return err
			}
		}
		return geth.CheckPort(ctx, n.geth)
	})
	if err != nil {
		return err
	}
	return n.Chain.OpenBlockLog(ctx, n.JoinLedgerPath("blocks.jsonl"))
}

func (n *Network) loadFiles() error {
	files, err := deriver.LoadFiles(n.JoinNodePath(0, deriverDirectoryName))
	if err != nil {
		return err
	}
	n.Deployment = files.Deployment
	if requested := n.options.BlockInterval; requested != 0 && uint64(requested.Milliseconds()) != n.Deployment.IntervalMs {
		return fmt.Errorf("the devnet in %s has a block interval of %s, not %s; omit --block-interval to resume it, or choose another --dir",
			n.options.Directory, n.getBlockInterval(), requested)
	}
	n.Genesis, err = config.LoadGenesis(n.GetGenesisPath())
	return err
}

func (n *Network) getBlockInterval() time.Duration {
	return time.Duration(n.Deployment.IntervalMs) * time.Millisecond
}

func (n *Network) addDeriver(index int) (err error) {
	port := n.GetLedgerPort()
	if index > 0 {
		if port, err = n.ClaimPort(0); err != nil {
			return err
		}
	}
	added := &Deriver{Directory: n.JoinNodePath(index, deriverDirectoryName), address: fmt.Sprint("127.0.0.1:", port)}
	added.URL = "http://" + added.address
	if added.Client, err = ledgerhttp.NewClient(added.URL); err != nil {
		return err
	}
	files, err := deriver.LoadFiles(added.Directory)
	if err != nil {
		return err
	}
	added.ProducerKey, n.Derivers = files.ProducerKey.PublicKey(), append(n.Derivers, added)
	return cmp.Or(n.SaveNodeConfig(index, added.URL, added.ProducerKey), n.startDeriver(index))
}

func (n *Network) startDeriver(index int) (err error) {
	started := n.Derivers[index]
	command := exec.Command(n.options.DeriverExecutable, "run", "--dir", started.Directory, "--listen", started.address,
		"--rpc", fmt.Sprint("ws://127.0.0.1:", n.geth.Port), "--owner", n.DeriveAddress(RoleOwner, index).Hex(),
		"--block-age-max", "0") // The chain has no blocks until the nodes are live, and all derivers share one geth.
	// With a process for each operator, more threads only add wakeups.
	command.Env = append([]string{"GOMAXPROCS=1"}, os.Environ()...)
	started.Process, err = n.StartProcess(fmt.Sprint("deriver ", index), filepath.Join(started.Directory, "deriver.log"), command)
	return err
}

func (d *Deriver) waitUntilServing(ctx context.Context) error {
	return d.WaitUntil(ctx, func(ctx context.Context) error {
		_, err := d.GetInfo(ctx)
		return err
	})
}

// RestartDeriver kills the deriver at index if it runs, and starts it again.
func (n *Network) RestartDeriver(ctx context.Context, index int) error {
	n.Derivers[index].Kill()
	if err := n.startDeriver(index); err != nil {
		return err
	}
	return n.Derivers[index].waitUntilServing(ctx)
}

// GetRPCURL returns geth's public endpoint.
func (n *Network) GetRPCURL() string { return fmt.Sprint("http://127.0.0.1:", n.geth.Port) }

// BuildManifest returns devnet.json without its nodes.
func (n *Network) BuildManifest() *devnet.Manifest {
	manifest := &devnet.Manifest{
		NetworkID: n.Genesis.DescribeNetwork().ComputeID(), LedgerURL: n.Derivers[0].URL, LedgerPID: n.Derivers[0].GetPID(),
		CustodyAddress: ledger.Address(n.Deployment.Custody),
		EVM: &devnet.ManifestEVM{
			RPCURL: n.GetRPCURL(), Custody: n.Deployment.Custody.Hex(), Coins: map[string]string{},
			WalletKeyFile: n.JoinLedgerPath(walletKeyFileName), GethPID: n.Geth.GetPID(),
		},
	}
	for _, coin := range n.Deployment.Coins {
		manifest.EVM.Coins[coin.Symbol] = coin.Token.Hex()
	}
	for index, started := range n.Derivers {
		entry := devnet.ManifestNode{Index: index, APIURL: started.URL, PID: started.GetPID(), Directory: started.Directory}
		manifest.LedgerReplicas = append(manifest.LedgerReplicas, entry)
	}
	for index := range n.Network.Traders {
		address := n.DeriveAddress(RoleTrader, index)
		manifest.Traders, manifest.EVM.Traders = append(manifest.Traders, ledger.Address(address)), append(manifest.EVM.Traders, address.Hex())
	}
	return manifest
}

func (n *Network) listOperatorWallets() []common.Address {
	wallets := []common.Address{n.DeriveAddress(roleDeployer, 0), n.DeriveAddress(RoleUser, 0)}
	for index := range n.Nodes() {
		wallets = append(wallets, n.DeriveAddress(RoleOwner, index), n.DeriveAddress(RoleBundleRelay, index), n.DeriveAddress(RoleBatchRelay, index))
	}
	return wallets
}

func (n *Network) listWallets() []common.Address {
	wallets := n.listOperatorWallets()
	for index := range n.Network.Traders {
		wallets = append(wallets, n.DeriveAddress(RoleTrader, index))
	}
	return wallets
}

// Close stops every process.
func (n *Network) Close() error {
	if n.Chain != nil {
		n.Chain.Close()
	}
	err := n.EVMCluster.Close()
	if n.geth.SocketPath != "" {
		err = errors.Join(err, os.RemoveAll(filepath.Dir(n.geth.SocketPath)))
	}
	return err
}

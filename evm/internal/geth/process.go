package geth

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

const (
	// ChainNumber is the EVM chain id of geth's development chains.
	ChainNumber = 1337

	blockGasLimit  = 60_000_000
	configFileName = "geth.toml"
	peersMax       = 16
)

// Options describes one geth process.
type Options struct {
	Executable string
	Directory  string
	// SocketPath is the Unix socket with every API. The kernel limits it to about 100 bytes.
	SocketPath string
	// Port, unless 0, serves the public API on loopback, over HTTP and WebSocket.
	Port int
	// PeerPort, unless 0, accepts the peers of Consensus.AddPeer.
	PeerPort int
	// Host is the loopback address of both ports. It defaults to 127.0.0.1.
	Host string
	// GasLimit, unless 0, is the value toward which each block moves its gas limit.
	GasLimit uint64
	// Flags changes geth's default limits.
	Flags []string
}

func (o Options) getHost() string { return cmp.Or(o.Host, "127.0.0.1") }

// formatConfig holds the listener for peers. No flag keeps that from binding every interface.
func (o Options) formatConfig() string {
	if o.PeerPort == 0 {
		return "[Node.P2P]\nListenAddr = \"\"\nNoDial = true\nMaxPeers = 0\n"
	}
	return fmt.Sprintf("[Node.P2P]\nListenAddr = \"%s:%d\"\nMaxPeers = %d\n", o.getHost(), o.PeerPort, peersMax)
}

// NewGenesis returns a chain with the Osaka rules, on which each of accounts can pay any fee.
func NewGenesis(accounts []common.Address) *core.Genesis {
	genesis := core.DeveloperGenesisBlock(blockGasLimit, nil)
	genesis.Config.BogotaTime = nil
	for _, account := range accounts {
		genesis.Alloc[account] = types.Account{Balance: new(big.Int).Lsh(big.NewInt(1), 100)}
	}
	return genesis
}

// Initialize creates a chain in options.Directory.
func Initialize(options Options, genesis *core.Genesis) error {
	encoded, err := json.Marshal(genesis)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	genesisPath := filepath.Join(options.Directory, "genesis.json")
	if err := fileio.Save(genesisPath, encoded, 0o644); err != nil {
		return err
	}
	if err := fileio.Save(filepath.Join(options.Directory, configFileName), []byte(options.formatConfig()), 0o644); err != nil {
		return err
	}
	output, err := exec.Command(options.Executable, "init", "--datadir", options.Directory, "--state.scheme", "hash", genesisPath).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s init: %w: %s", options.Executable, err, output)
	}
	return nil
}

// BuildCommand returns the command that runs an initialized chain on loopback and without discovery.
func BuildCommand(options Options) *exec.Cmd {
	command := exec.Command(options.Executable,
		"--config", filepath.Join(options.Directory, configFileName), "--datadir", options.Directory,
		"--networkid", strconv.Itoa(ChainNumber), "--syncmode", "full", "--cache", "256",
		// An archive writes the state of every block, so a killed process has the state of each block that it still has.
		"--gcmode", "archive", "--state.scheme", "hash", "--history.logs.disable",
		"--nodiscover", "--netrestrict", "127.0.0.0/8", "--nat", "none",
		"--ipcpath", options.SocketPath, "--authrpc.addr", "127.0.0.1", "--authrpc.port", "0",
		"--datadir.minfreedisk", "0", "--verbosity", "2")
	command.Args = append(command.Args, options.Flags...)
	if options.GasLimit != 0 {
		command.Args = append(command.Args, "--miner.gaslimit", strconv.FormatUint(options.GasLimit, 10))
	}
	if port := strconv.Itoa(options.Port); options.Port != 0 {
		command.Args = append(command.Args, "--http", "--http.addr", options.getHost(), "--http.port", port, "--ws", "--ws.addr", options.getHost(), "--ws.port", port)
	}
	return command
}

// CheckPort returns an error unless geth serves options.Port, which it opens after the socket.
func CheckPort(ctx context.Context, options Options) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint(options.getHost(), ":", options.Port))
	if err != nil {
		return err
	}
	return connection.Close()
}

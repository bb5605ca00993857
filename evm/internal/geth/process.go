package geth

import (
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
	// No flag turns off the listener for peers, which would otherwise bind every interface.
	configText = "[Node.P2P]\nListenAddr = \"\"\nNoDial = true\n"
)

// Options describes one geth process.
type Options struct {
	Executable string
	Directory  string
	// SocketPath is the Unix socket with every API. The kernel limits it to about 100 bytes.
	SocketPath string
	// Port, unless 0, serves the public API on loopback, over HTTP and WebSocket.
	Port int
	// GasLimit, unless 0, is the value toward which each block moves its gas limit.
	GasLimit uint64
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
	if err := fileio.Save(filepath.Join(options.Directory, configFileName), []byte(configText), 0o644); err != nil {
		return err
	}
	output, err := exec.Command(options.Executable, "init", "--datadir", options.Directory, "--state.scheme", "hash", genesisPath).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s init: %w: %s", options.Executable, err, output)
	}
	return nil
}

// BuildCommand returns the command that runs an initialized chain without peers and without discovery.
func BuildCommand(options Options) *exec.Cmd {
	command := exec.Command(options.Executable,
		"--config", filepath.Join(options.Directory, configFileName), "--datadir", options.Directory,
		"--networkid", strconv.Itoa(ChainNumber), "--syncmode", "full", "--cache", "256",
		// An archive writes the state of every block, so a killed process has the state of each block that it still has.
		"--gcmode", "archive", "--state.scheme", "hash", "--history.logs.disable",
		"--nodiscover", "--maxpeers", "0", "--nat", "none",
		"--ipcpath", options.SocketPath, "--authrpc.addr", "127.0.0.1", "--authrpc.port", "0",
		"--rpc.txfeecap", "0", "--datadir.minfreedisk", "0", "--verbosity", "2")
	if options.GasLimit != 0 {
		command.Args = append(command.Args, "--miner.gaslimit", strconv.FormatUint(options.GasLimit, 10))
	}
	if port := strconv.Itoa(options.Port); options.Port != 0 {
		command.Args = append(command.Args, "--http", "--http.addr", "127.0.0.1", "--http.port", port, "--ws", "--ws.addr", "127.0.0.1", "--ws.port", port)
	}
	return command
}

// CheckPort returns an error unless geth serves Options.Port, which it opens after the socket.
func CheckPort(ctx context.Context, port int) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return err
	}
	return connection.Close()
}

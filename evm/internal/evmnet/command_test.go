package evmnet_test

import (
	"encoding/json"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// startCommand returns once "kaldera devnet --evm" has printed its manifest.
func startCommand(t *testing.T, arguments ...string) (*exec.Cmd, devnet.Manifest) {
	command := exec.Command(filepath.Join(binaryDirectory, "kaldera"), append([]string{"devnet", "--evm", "--json"}, arguments...)...)
	command.Stderr, command.Env = t.Output(), append(os.Environ(), "TMPDIR="+binaryDirectory)
	output := require.Value(command.StdoutPipe())
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // Both fail if the test has stopped it.
	var manifest devnet.Manifest
	require.NoError(t, json.NewDecoder(output).Decode(&manifest))
	return command, manifest
}

// waitForPayout reads geth's token logs from the next block on, until custody has paid a demo trader.
func waitForPayout(t *testing.T, manifest *devnet.ManifestEVM) {
	endpoint := require.Value(ethclient.Dial(manifest.RPCURL))
	defer endpoint.Close()
	number := require.Value(endpoint.BlockNumber(t.Context())) + 1
	waittest.WaitUntil(t, "custody pays a trader", func() bool {
		if _, err := endpoint.HeaderByNumber(t.Context(), new(big.Int).SetUint64(number)); err != nil {
			return false
		}
		number++
		for _, receipt := range require.Value(endpoint.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(number-1)))) {
			for _, entry := range receipt.Logs {
				if transfer, isTransfer := contracts.DecodeTransferLog(entry); isTransfer && transfer.From == common.HexToAddress(manifest.Custody) {
					if !slices.Contains(manifest.Traders, transfer.To.Hex()) {
						t.Fatalf("custody has paid %s, which is no trader's wallet", transfer.To)
					}
					return true
				}
			}
		}
		return false
	})
}

func TestDevnetCommandTradesPaysAndResumes(t *testing.T) {
	directory := t.TempDir()
	command, first := startCommand(t, "--dir", directory, "--nodes", "3", "--block-interval", "500ms", "--fork-probability", "0")
	waitForPayout(t, first.EVM)
	node := require.Value(client.New(first.Nodes[0].APIURL))
	waittest.WaitUntil(t, "a trade has happened", func() bool {
		trades, err := node.ListTrades(t.Context(), "KAL/COIN", client.PageRequest{})
		return err == nil && len(trades.Items) > 0
	})
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())

	require.ErrorContains(t, runKaldera(t.Context(), "devnet", "--dir", directory), "add or omit --evm")
	require.ErrorContains(t, runKaldera(t.Context(), "devnet", "--dir", directory, "--evm", "--profile", "fast"), "standard profile")
	command, second := startCommand(t, "--dir", directory, "--fork-probability", "0")
	require.Equal(t, first.NetworkID, second.NetworkID)
	waitForPayout(t, second.EVM)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

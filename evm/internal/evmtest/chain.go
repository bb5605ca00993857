package evmtest

import (
	"bytes"
	"crypto/ecdsa"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// WalletCount is the number of funded wallets of a Chain.
const WalletCount = 24

// FindGeth returns the path of the geth that go.mod pins. The go command builds it into its cache if necessary.
var FindGeth = sync.OnceValue(func() string {
	return strings.TrimSpace(string(require.Value(exec.Command("go", "tool", "-n", "geth").Output())))
})

// Chain is a geth process that runs until its test ends.
type Chain struct {
	*geth.Consensus
	// SocketPath serves every API, and subscriptions.
	SocketPath  string
	Wallets     [WalletCount]*wallet.Wallet
	t           testing.TB
	options     geth.Options
	command     *exec.Cmd
	chainNumber uint64
}

// DeriveWalletKey returns the key of the wallet at index of every Chain.
func DeriveWalletKey(index int) *ecdsa.PrivateKey {
	return require.Value(crypto.ToECDSA(crypto.Keccak256(fmt.Append(nil, "evmtest/wallet/", index))))
}

// StartChain returns a chain that has only its genesis block.
func StartChain(t testing.TB, modifiers ...func(*core.Genesis)) *Chain {
	t.Helper()
	return StartChainWith(t, geth.Options{}, modifiers...)
}

// StartChainWith is StartChain with the ports of options.
func StartChainWith(t testing.TB, options geth.Options, modifiers ...func(*core.Genesis)) *Chain {
	t.Helper()
	// The path of t.TempDir can exceed the limit of a Unix socket.
	directory := require.Value(os.MkdirTemp("", "geth")) //nolint:usetesting // See above.
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	options.Executable, options.Directory, options.SocketPath = FindGeth(), directory, filepath.Join(directory, "geth.ipc")
	var accounts []common.Address
	for index := range WalletCount {
		accounts = append(accounts, crypto.PubkeyToAddress(DeriveWalletKey(index).PublicKey))
	}
	genesis := geth.NewGenesis(accounts)
	for _, modify := range modifiers {
		modify(genesis)
	}
	require.NoError(t, geth.Initialize(options, genesis))
	c := &Chain{SocketPath: options.SocketPath, t: t, options: options, chainNumber: genesis.Config.ChainID.Uint64()}
	c.startGeth()
	return c
}

func (c *Chain) startGeth() {
	c.t.Helper()
	command, output := geth.BuildCommand(c.options), new(bytes.Buffer)
	command.Stderr, command.SysProcAttr = output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait() // Wait reports the signal.
		if c.t.Failed() {
			c.t.Logf("geth's log:\n%s", output)
		}
	})
	c.command = command
	waittest.WaitUntil(c.t, "geth answers", func() bool {
		c.Consensus, _ = geth.Connect(c.t.Context(), c.SocketPath)
		return c.Consensus != nil
	})
	c.t.Cleanup(c.Close)
	for index := range c.Wallets {
		c.Wallets[index] = c.NewWallet(index)
	}
}

// RestartGeth stops geth cleanly, calls modify with its directory, and starts it again.
func (c *Chain) RestartGeth(modify func(directory string)) {
	c.t.Helper()
	require.NoError(c.t, c.command.Process.Signal(syscall.SIGTERM))
	require.NoError(c.t, c.command.Wait())
	modify(c.options.Directory)
	c.startGeth()
}

// CrashGeth kills geth, which loses its mempool and may lose its last blocks, and starts it again.
func (c *Chain) CrashGeth() {
	c.t.Helper()
	require.NoError(c.t, c.command.Process.Kill())
	_ = c.command.Wait() // It reports the signal.
	c.startGeth()
}

// NewWallet returns the wallet at index without the nonces that it has used but no block has.
func (c *Chain) NewWallet(index int) *wallet.Wallet {
	return wallet.New(c.Client, c.chainNumber, DeriveWalletKey(index), wallet.DevelopmentFees)
}

// SignCall returns a transaction of sender with the highest gas limit, and does not broadcast it.
func (c *Chain) SignCall(sender *wallet.Wallet, recipient common.Address, input []byte) *types.Transaction {
	return require.Value(sender.SignCall(c.t.Context(), &recipient, params.MaxTxGas, input))
}

// MineTransactions appends a block with exactly transactions, and returns their receipts.
func (c *Chain) MineTransactions(transactions ...*types.Transaction) []*types.Receipt {
	c.t.Helper()
	require.NoError(c.t, c.ProduceBlockWith(c.t.Context(), transactions...))
	return require.Value(c.LoadHeadReceipts(c.t.Context()))
}

// MineCall appends a block with one call, which must succeed.
func (c *Chain) MineCall(sender *wallet.Wallet, recipient common.Address, input []byte) *types.Receipt {
	c.t.Helper()
	receipt := c.MineTransactions(c.SignCall(sender, recipient, input))[0]
	require.Equal(c.t, types.ReceiptStatusSuccessful, receipt.Status)
	return receipt
}

// MineEmptyBlocks appends count blocks without transactions.
func (c *Chain) MineEmptyBlocks(count int) {
	c.t.Helper()
	for range count {
		require.NoError(c.t, c.ProduceBlockWith(c.t.Context()))
	}
}

// ReplaceBlocks replaces the top depth blocks by depth+1 empty ones.
func (c *Chain) ReplaceBlocks(depth int) {
	c.t.Helper()
	require.NoError(c.t, c.RemoveBlocks(c.t.Context(), uint64(depth)))
	c.MineEmptyBlocks(depth + 1)
}

// RaiseSuggestedTip mines calls that pay tip wei, until eth_maxPriorityFeePerGas suggests that.
func (c *Chain) RaiseSuggestedTip(tip uint64) {
	payer := c.NewWallet(2)
	payer.Fees = wallet.Fees{Tip: tip, Cap: 2 * tip}
	for require.Value(c.SuggestGasTipCap(c.t.Context())).Uint64() < tip {
		c.MineTransactions(require.Value(payer.SignCall(c.t.Context(), &payer.Address, params.TxGas, nil)))
	}
}

package evmnet_test

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	nodeCount = 4
	// blockInterval sets the relays' and the nodes' timers. Blocks are stepped manually.
	blockInterval = 300 * time.Millisecond
	// hangBlocksMax only ends a test that would hang.
	hangBlocksMax = 200

	usdAsset, kalAsset = protocol.AssetID(1), protocol.AssetID(2)
	kalUSDMarket       = protocol.MarketID(1)
	usd                = 1_000_000
)

// binaryDirectory holds kaldera, kaldera-evm and geth, as after "make build-evm".
var binaryDirectory string

func TestMain(m *testing.M) {
	binaryDirectory = require.Value(os.MkdirTemp("", "kaldera-evm-test"))
	defer os.RemoveAll(binaryDirectory) //nolint:errcheck // The tests have ended.
	for _, arguments := range [][]string{{"-C", "../../..", "build", "./cmd/kaldera"}, {"-C", "../..", "build", "./cmd/kaldera-evm"}} {
		arguments = slices.Insert(arguments, 3, "-ldflags=-s", "-o", binaryDirectory)
		if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
			panic(fmt.Errorf("go %v: %w: %s", arguments, err, output))
		}
	}
	if err := os.Symlink(evmtest.FindGeth(), filepath.Join(binaryDirectory, "geth")); err != nil {
		panic(err)
	}
	m.Run()
}

type network struct {
	*evmnet.Network
	t    *testing.T
	user *wallet.Wallet
	// Close may be called again.
	Close func() error
}

func startNetwork(t *testing.T, directory string) *network {
	return startNetworkWithInterval(t, directory, blockInterval)
}

func startNetworkWithInterval(t *testing.T, directory string, interval time.Duration) *network {
	started, err := evmnet.Start(t.Context(), evmnet.Options{
		Executables: evmnet.Executables{DeriverExecutable: filepath.Join(binaryDirectory, "kaldera-evm"), GethExecutable: filepath.Join(binaryDirectory, "geth")},
		RunOptions: devnet.RunOptions{
			Directory: directory, Executable: filepath.Join(binaryDirectory, "kaldera"), NodeCount: nodeCount, BlockInterval: interval,
			OnCrash: func(err error) { t.Error(err) },
		},
	})
	require.NoError(t, err)
	n := &network{Network: started, t: t, user: started.NewWallet(evmnet.RoleUser, 0), Close: sync.OnceValue(started.Close)}
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	return n
}

func (n *network) getHeadRef() ledger.BlockRef {
	return ledger.BlockRef{Height: n.Chain.Head().Number.Uint64(), Hash: ledger.Hash(n.Chain.Head().Hash())}
}

func (n *network) waitForHead(node *client.Client) (status *api.Status) {
	n.t.Helper()
	waittest.WaitUntil(n.t, fmt.Sprint("a node has block ", n.getHeadRef()), func() bool {
		status, _ = node.GetStatus(n.t.Context())
		return status != nil && (status.Halt != nil || (status.State == api.StateLive && status.Height == n.getHeadRef().Height))
	})
	return status
}

// stepBlock lets the relays act, produces a block, and waits until the running nodes have the same state after it.
func (n *network) stepBlock() {
	n.t.Helper()
	time.Sleep(blockInterval)
	require.NoError(n.t, n.Chain.ProduceBlock(n.t.Context()))
	stateHashes := map[ledger.Hash]bool{}
	for _, node := range n.Nodes() {
		if node.IsRunning() {
			status := n.waitForHead(node.Client)
			require.Equal(n.t, n.Genesis.DescribeNetwork().ComputeID(), status.NetworkID)
			if status.Halt == nil {
				stateHashes[status.StateHash] = true
			}
		}
	}
	if len(stateHashes) > 1 {
		n.t.Fatalf("state hashes at block %v are %v", n.getHeadRef(), stateHashes)
	}
}

func (n *network) stepUntil(description string, condition func() bool) {
	n.t.Helper()
	for range hangBlocksMax {
		if n.stepBlock(); condition() {
			return
		}
	}
	n.t.Fatalf("%d blocks have passed while waiting until %s", hangBlocksMax, description)
}

// loadPaidUSD reads geth's own state.
func (n *network) loadPaidUSD(recipient ledger.Address) uint64 {
	view := contracts.View{Caller: n.Chain, Artifact: contracts.PlainToken, Address: n.Deployment.Coins[1].Token, BlockHash: n.Chain.Head().Hash()}
	return require.Value(contracts.ReadValue[*big.Int](n.t.Context(), view, "balanceOf", common.Address(recipient))).Uint64()
}

func (n *network) getBalance(node *client.Client, owner common.Address, asset protocol.AssetID) string {
	return require.Value(node.GetBalances(n.t.Context(), ledger.Address(owner))).Balances[asset].Total
}

func (n *network) sendCall(sender *wallet.Wallet, recipient common.Address, input []byte) {
	require.Value(sender.SendCall(n.t.Context(), &recipient, params.MaxTxGas/4, input))
}

func (n *network) sendOperation(sender *wallet.Wallet, operation protocol.Operation) {
	require.NoError(n.t, n.SendOperation(n.t.Context(), sender, operation))
}

func (n *network) depositUSD(amount uint64) {
	require.NoError(n.t, n.SendDeposit(n.t.Context(), n.user, usdAsset, amount))
}

// expectSettled waits until nothing is owed, and then compares custody's tokens with the exchange's claims.
func (n *network) expectSettled() {
	n.t.Helper()
	node := n.Nodes()[0].Client
	n.stepUntil("no payout is outstanding", func() bool {
		queue := require.Value(node.GetQueue(n.t.Context()))
		return queue.LimitRefundCount+queue.WithdrawalCount+queue.SealedCount == 0
	})
	owed := require.Value(node.GetReserves(n.t.Context())).Coins[1].Owed
	require.Equal(n.t, owed, n.Genesis.FormatAmount(usdAsset, n.loadPaidUSD(ledger.Address(n.Deployment.Custody))))
}

func (n *network) startGateway(directory string) (*client.Client, devnet.Process) {
	address := fmt.Sprint("127.0.0.1:", require.Value(n.ClaimPort(0)))
	command := exec.Command(filepath.Join(binaryDirectory, "kaldera"), "gateway", "--dir", directory, "--listen", address,
		"--genesis", n.GetGenesisPath(), "--ledger", n.Derivers[1].URL, "--producer-key", n.Derivers[1].ProducerKey.String())
	process := require.Value(n.StartProcess("the gateway", filepath.Join(n.t.TempDir(), "gateway.log"), command))
	return require.Value(client.New("http://" + address)), process
}

func TestGatewayShowsADepositAfterItAndItsDeriverRestart(t *testing.T) {
	t.Parallel()
	n, directory := startNetwork(t, t.TempDir()), t.TempDir()
	gateway, process := n.startGateway(directory)
	n.depositUSD(125 * usd)
	n.stepUntil("the gateway shows the deposit", func() bool {
		n.waitForHead(gateway)
		return n.getBalance(gateway, n.user.Address, usdAsset) == "125.000000"
	})
	for _, isStoreLost := range []bool{false, true} {
		process.Kill()
		n.Derivers[1].Kill()
		if isStoreLost {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Derivers[1].Directory, deriver.StoreDirectoryName)))
		}
		require.NoError(t, n.RestartDeriver(t.Context(), 1))
		gateway, process = n.startGateway(directory)
		n.stepBlock()
		n.waitForHead(gateway)
		require.Equal(t, "125.000000", n.getBalance(gateway, n.user.Address, usdAsset))
	}
	n.expectSettled()
}

func TestWalletsTradeAndWithdrawOnceAcrossReorgs(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	node, tradeKey, seller := n.Nodes()[0].Client, ledger.NewPrivateKey(ledger.Seed{1}), n.NewWallet(evmnet.RoleTrader, 0)
	n.depositUSD(1000 * usd)
	n.sendOperation(n.user, protocol.GrantTradeKey{Key: tradeKey.Address(), ExpiryHeight: 10_000})
	n.sendOperation(seller, protocol.PlaceOrder{ID: 1, Market: kalUSDMarket, Side: protocol.Sell, Price: usd, Quantity: 10_000})
	n.stepUntil("the grant has executed", func() bool {
		return len(require.Value(node.GetControls(t.Context(), ledger.Address(n.user.Address))).TradeKeys) == 1
	})
	order := protocol.Delegated{Account: ledger.Address(n.user.Address), Operation: protocol.PlaceOrder{ID: 1, Market: kalUSDMarket, Side: protocol.Buy, Price: usd, Quantity: 10_000}}
	n.stepUntil("the trade key's order has traded", func() bool {
		for _, relay := range n.Derivers[:2] { // One order through two relays executes once.
			require.Value(relay.SubmitTransactions(t.Context(), evmtest.SignOperations(n.Genesis.ChainID, tradeKey, 0, order)))
		}
		return n.getBalance(node, n.user.Address, kalAsset) != "0.000"
	})

	for index, reorg := range []struct{ blocksAfterRequest, depth uint64 }{{1, 1}, {2, 1}, {2, 2}, {3, 2}} {
		recipient := evmtest.DeriveAddress("recipient", index)
		n.sendOperation(n.user, protocol.Withdraw{Asset: usdAsset, Amount: 20 * usd, To: recipient})
		for range reorg.blocksAfterRequest {
			n.stepBlock()
		}
		require.NoError(t, n.Chain.RemoveBlocks(t.Context(), reorg.depth))
		for range reorg.depth {
			require.NoError(t, n.Chain.ProduceBlockWith(t.Context()))
		}
		n.stepUntil("the withdrawal is paid", func() bool {
			require.NoError(t, n.user.RepeatMissing(t.Context()))
			return n.loadPaidUSD(recipient) > 0
		})
	}

	// A refund goes to the wallet, also if the memo names the trade key's address.
	token, walletUSD := n.Deployment.Coins[1].Token, n.loadPaidUSD(ledger.Address(n.user.Address))
	n.sendCall(n.user, token, contracts.PlainToken.EncodeCall("approve", n.Deployment.Custody, big.NewInt(10*usd)))
	for _, memo := range []string{"withdraw 5 USD to " + tradeKey.Address().String(), "withdraw 6 USD"} {
		n.sendCall(n.user, n.Deployment.Custody, contracts.Custody.EncodeCall("depositWithMemo", token, big.NewInt(5*usd), []byte(memo)))
	}
	n.stepUntil("the refund and the memo's withdrawal are paid", func() bool { return n.loadPaidUSD(ledger.Address(n.user.Address)) == walletUSD+usd })
	n.expectSettled()
	require.Equal(t, 0, n.loadPaidUSD(tradeKey.Address()))
	require.Equal(t, "909.000000", n.getBalance(node, n.user.Address, usdAsset))
	for index := range 4 {
		require.Equal(t, 20*usd, n.loadPaidUSD(evmtest.DeriveAddress("recipient", index)))
	}
}

func TestOwnersRecoverCustodyAfterEveryKeyIsLost(t *testing.T) {
	t.Parallel()
	n, recipient := startNetwork(t, t.TempDir()), evmtest.DeriveAddress("recipient", 0)
	var keys []ledger.PublicKey
	replaceKey := func(index int) {
		owner, key := n.NewWallet(evmnet.RoleOwner, index), n.Nodes()[index].SigningKey.DeriveSigningKey(n.Genesis.ChainID)
		n.sendOperation(owner, protocol.NewSetSigningKey(n.Genesis.ChainID, ledger.Address(owner.Address), key))
		substitute := ledger.NewSetSubstituteKey(n.Genesis.ChainID, n.Genesis.Custody.Address, ledger.Address(owner.Address), key)
		n.sendCall(owner, n.Deployment.Custody, contracts.EncodeSubstituteCall(substitute))
		keys = append(keys, key.PublicKey())
	}
	for index, node := range n.Nodes() {
		require.NoError(t, node.ReplaceKey(ledger.NewPrivateKey(evmtest.DeriveSeed("replacement", index))))
		require.NoError(t, node.Restart())
	}
	n.depositUSD(10 * usd)
	n.sendOperation(n.user, protocol.Withdraw{Asset: usdAsset, Amount: 3 * usd, To: recipient})
	replaceKey(0)
	replaceKey(1)
	for range 6 {
		n.stepBlock()
	}
	require.Equal(t, 0, n.loadPaidUSD(recipient))
	replaceKey(2)
	replaceKey(3)
	n.stepUntil("the new keys are seated, and their substitutes have ended", func() bool {
		custody := require.Value(n.Derivers[0].GetAccount(t.Context(), n.Genesis.Custody.Address))
		return len(custody.Substitutes) == 0 && len(custody.ListKeys()) == nodeCount &&
			!slices.ContainsFunc(custody.ListKeys(), func(key ledger.PublicKey) bool { return !slices.Contains(keys, key) })
	})
	n.sendOperation(n.user, protocol.Withdraw{Asset: usdAsset, Amount: 2 * usd, To: recipient})
	n.stepUntil("the new set pays", func() bool { return n.loadPaidUSD(recipient) >= 5*usd })
	n.expectSettled()
	require.Equal(t, 5*usd, n.loadPaidUSD(recipient))
}

func TestUnsealedBatchHaltsEveryNode(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.depositUSD(10 * usd)
	n.stepUntil("the deposit is in custody", func() bool { return n.loadPaidUSD(n.Genesis.Custody.Address) > 0 })
	custody := require.Value(n.Derivers[0].GetAccount(t.Context(), n.Genesis.Custody.Address))
	var keys []*ledger.PrivateKey
	var thieves []ledger.Address
	for index, node := range n.Nodes()[1:] {
		keys = append(keys, node.SigningKey.DeriveSigningKey(n.Genesis.ChainID))
		thieves = append(thieves, ledger.Address(n.DeriveAddress(evmnet.RoleOwner, index+1)))
	}
	theft := ledger.SignTransaction(n.Genesis.ChainID, ledger.Transaction{
		Sender: custody.Address, Sequence: custody.Sequences[0], AuthorityVersion: custody.AuthorityVersion, Anchor: n.getHeadRef(),
		Operations: []ledger.Operation{{Transfer: &ledger.Transfer{To: thieves[0], Coin: "USD", Amount: 10 * usd, Memo: "\xff"}}},
	}, keys...)
	call := require.Value(n.user.SignCall(t.Context(), &n.Deployment.Custody, params.MaxTxGas, contracts.EncodeBatchCall(theft, custody.Authority)))
	require.NoError(t, n.Chain.ProduceBlockWith(t.Context(), call))
	require.Equal(t, 10*usd, n.loadPaidUSD(thieves[0]))
	slices.SortFunc(thieves, ledger.Address.Compare)
	for _, node := range n.Nodes() {
		n.stepUntil("the node halts", func() bool { return n.waitForHead(node.Client).Halt != nil })
		require.Equal(t, thieves, slices.SortedFunc(slices.Values(n.waitForHead(node.Client).Halt.Signers), ledger.Address.Compare))
	}
}

func runKaldera(ctx context.Context, arguments ...string) error {
	_, err := readKalderaOutput(ctx, arguments...)
	return err
}

func readKalderaOutput(ctx context.Context, arguments ...string) (string, error) {
	output, err := newKalderaCommand(ctx, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return string(output), nil
}

func (n *network) expectKalderaOutput(expected fmt.Stringer, arguments ...string) {
	n.t.Helper()
	if output := require.Value(readKalderaOutput(n.t.Context(), arguments...)); !strings.Contains(output, expected.String()) {
		n.t.Errorf("output of %v is %q, expected it to contain %s", arguments, output, expected)
	}
}

func TestNodeInitPrintsTheKeyOfAnEVMChain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	nodeDirectory := t.TempDir()
	require.NoError(t, keyfile.Save(filepath.Join(nodeDirectory, "signing.key"), ledger.NewPrivateKey(ledger.Seed{1})))
	n.expectKalderaOutput(ledger.NewEVMPrivateKey(ledger.Seed{1}).PublicKey(),
		"node", "init", "--dir", nodeDirectory, "--genesis", n.GetGenesisPath(), "--ledger", n.Derivers[0].URL)
}

func TestKilledGethLosesNoBlock(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	n := startNetwork(t, directory)
	n.depositUSD(125 * usd)
	n.stepUntil("the deposit is credited", func() bool { return n.getBalance(n.Nodes()[0].Client, n.user.Address, usdAsset) == "125.000000" })
	for range 2 {
		require.NoError(t, n.Chain.RemoveBlocks(t.Context(), 1))
		for range 2 * ledger.FinalityDepth {
			require.NoError(t, n.Chain.ProduceBlock(t.Context()))
		}
		n.stepBlock()
		expected := n.getHeadRef()
		n.Geth.Kill()
		require.NoError(t, n.Close())
		n = startNetwork(t, directory)
		require.Equal(t, expected, n.getHeadRef())
		n.stepBlock()
	}
}

package evmnet_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// launchChainNumber is a local chain, because two blocks of a second would be too short a height for any other.
	launchChainNumber = 31337
	// launchBlocksPerHeight is that of docs/evm-launch.md.
	launchBlocksPerHeight = 2
	// launchStepDelay lets the relays act between two heights.
	launchStepDelay = 400 * time.Millisecond
	// clockLeadMax leaves an order half of the 24 s until its deadline.
	clockLeadMax = 12 * time.Second
	// launchHeightsMax only ends a wait that would hang.
	launchHeightsMax = 600
	// heightsPerReorg is odd and prime, so the reorgs meet every phase of a payout.
	heightsPerReorg = 7
)

// launch is a shell in an empty directory, and geth processes that exchange transactions as peers and get their blocks
// through the Engine API. Blocks are stepped manually.
type launch struct {
	t *testing.T
	// host is a loopback address of this test alone, so the ports of the docs are free.
	host, directory string
	geths           []*evmtest.Chain
	coins           []deployment.Coin
	// honestCount geth processes share one chain, and the nodes with the same indexes must agree.
	honestCount int
	// isStopped marks the nodes that cannot follow the chain.
	isStopped [nodeCount]bool
	// Unless followsClock is set, each block follows its parent by a second, so the launch measures the same chain on a busy machine.
	followsClock bool
	// placesOrders keeps the chain near the clock, from which a client counts the deadline of an order. A block adds at least a second.
	placesOrders bool
	stepCount    int
	fundedPaths  map[string]bool

	input *os.File
	// statuses receives the exit status of each script.
	statuses       chan int
	transcriptPath string
}

func startLaunch(t *testing.T, gethCount int, modifiers ...func(*core.Genesis)) *launch {
	l := &launch{
		t: t, host: fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250)), directory: t.TempDir(), honestCount: gethCount, fundedPaths: map[string]bool{},
	}
	modifiers = append([]func(*core.Genesis){func(genesis *core.Genesis) {
		genesis.Config.ChainID, genesis.Timestamp = big.NewInt(launchChainNumber), uint64(time.Now().Add(-2*time.Minute).Unix())
	}}, modifiers...)
	var shared *core.Genesis
	var endpoints []string
	for index := range gethCount {
		options := geth.Options{Host: l.host, Port: 8540 + index, PeerPort: 8550 + index}
		l.geths = append(l.geths, evmtest.StartChainWith(t, options, func(genesis *core.Genesis) {
			if shared == nil {
				for _, modify := range modifiers {
					modify(genesis)
				}
				shared = genesis
			}
			*genesis = *shared
		}))
		l.connectGeth(index)
		endpoints = append(endpoints, fmt.Sprintf("ws://%s:%d", l.host, options.Port))
	}
	first := l.geths[0]
	l.coins = require.Value(deployment.Deployer{Chain: first.Consensus, Wallet: first.Wallets[0]}.DeployTestCoins(t.Context()))
	first.MineEmptyBlocks(11)
	l.spreadChain(first)
	l.openShell()
	// The blocks are stepped manually, and start behind the clock. A deriver runs in the background.
	l.runScript(`kaldera-evm() { if [ $1 = run ] && [ $BASHPID != $$ ]; then exec kaldera-evm "$@" --block-age-max 0; fi; command kaldera-evm "$@"; }`)
	l.runScript(fmt.Sprintf("ENDPOINTS=(%s); export KALDERA_EVM_WS=%s KALDERA_EVM_RPC=http://127.0.0.1:8540 KALDERA_NODE=http://127.0.0.1:8700; COIN_TOKEN=%s USD_TOKEN=%s",
		strings.Join(endpoints, " "), endpoints[0], l.coins[0].Token, l.coins[1].Token))
	return l
}

// connectGeth follows each start of a geth process.
func (l *launch) connectGeth(index int) {
	started := l.geths[index]
	started.GetTime = func() time.Time {
		if l.followsClock {
			return time.Now()
		}
		return time.Unix(0, 0)
	}
	waittest.WaitUntil(l.t, "geth serves its port", func() bool {
		return geth.CheckPort(l.t.Context(), geth.Options{Host: l.host, Port: 8540 + index}) == nil
	})
	for _, other := range l.geths {
		if other != started {
			require.NoError(l.t, started.AddPeer(l.t.Context(), other.Consensus))
		}
	}
}

func (l *launch) crashGeth(index int) {
	l.geths[index].CrashGeth()
	l.connectGeth(index)
	require.NoError(l.t, l.geths[index].FollowChain(l.t.Context(), l.geths[(index+1)%l.honestCount].Consensus))
}

func (l *launch) spreadChain(source *evmtest.Chain) {
	for _, target := range l.geths[:l.honestCount] {
		require.NoError(l.t, target.FollowChain(l.t.Context(), source.Consensus))
	}
}

func (l *launch) openShell() {
	l.transcriptPath, l.statuses = filepath.Join(l.t.TempDir(), "transcript"), make(chan int, 1)
	transcript := require.Value(os.Create(l.transcriptPath))
	shell := exec.Command("bash", "-x")
	shell.Dir, shell.Stderr, shell.SysProcAttr = l.directory, transcript, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = []string{"PATH=" + binaryDirectory + ":" + os.Getenv("PATH"), "HOME=" + l.directory, "GOMAXPROCS=2"}
	reader, writer, err := os.Pipe()
	require.NoError(l.t, err)
	shell.Stdin, l.input = reader, writer
	output := require.Value(shell.StdoutPipe())
	require.NoError(l.t, shell.Start())
	go func() {
		defer close(l.statuses)
		for status := 0; ; l.statuses <- status {
			if _, err := fmt.Fscanln(output, &status); err != nil {
				return
			}
		}
	}()
	l.t.Cleanup(func() {
		_, _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL), shell.Wait() // Wait reports the signal.
		_, _, _ = reader.Close(), writer.Close(), transcript.Close()
		if l.t.Failed() {
			for _, path := range append(require.Value(filepath.Glob(filepath.Join(l.directory, "*", "log"))), l.transcriptPath) {
				l.t.Logf("%s:\n%s", path, require.Value(os.ReadFile(path)))
			}
		}
	})
	// If the test's process dies, the shell reads the end of its input and stops its children.
	l.runScript(`trap 'kill $(jobs -p)' EXIT`)
}

// executeScript steps the chain until script has ended, and returns its status and its output.
func (l *launch) executeScript(script string) (status int, output string) {
	l.t.Helper()
	offset := require.Value(os.Stat(l.transcriptPath)).Size()
	require.Value(fmt.Fprintf(l.input, "{\n%s\n} >&2 </dev/null; echo $?\n", strings.ReplaceAll(script, "127.0.0.1:", l.host+":")))
	for range launchHeightsMax {
		select {
		case status, isOpen := <-l.statuses:
			if !isOpen {
				l.t.Fatal("a command has failed")
			}
			return status, string(require.Value(os.ReadFile(l.transcriptPath))[offset:])
		case <-time.After(launchStepDelay):
			l.produceHeight()
		}
	}
	l.t.Fatalf("%d heights have passed during the script %s", launchHeightsMax, script)
	return 0, ""
}

// runScript requires every command of script to succeed.
func (l *launch) runScript(script string) string {
	l.t.Helper()
	_, output := l.executeScript("set -e\n" + script + "\nset +e")
	return output
}

func (l *launch) expectFailure(expected, command string) {
	l.t.Helper()
	if status, output := l.executeScript(command); status == 0 || !strings.Contains(output, expected) {
		l.t.Errorf("status is %d and output is %s, expected a failure with %q", status, output, expected)
	}
}

var scriptPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// followPage runs the code blocks of docs/evm-launch.md from firstIndex up to endIndex, and funds new wallets as the page asks.
func (l *launch) followPage(firstIndex, endIndex int) {
	l.t.Helper()
	for _, match := range scriptPattern.FindAllSubmatch(require.Value(os.ReadFile("../../../docs/evm-launch.md")), -1)[firstIndex:endIndex] {
		l.runScript(string(match[1]))
		l.fundWallets()
	}
}

func (l *launch) loadAddress(path string) common.Address {
	return crypto.PubkeyToAddress(require.Value(deriver.LoadWalletKey(filepath.Join(l.directory, path))).PublicKey)
}

func (l *launch) fundWallets() {
	first := l.geths[0]
	nonce := require.Value(first.NonceAt(l.t.Context(), first.Wallets[1].Address, nil))
	signer := types.LatestSignerForChainID(require.Value(first.ChainID(l.t.Context())))
	var transactions []*types.Transaction
	addTransaction := func(recipient common.Address, value *big.Int, input []byte) {
		transactions = append(transactions, types.MustSignNewTx(evmtest.DeriveWalletKey(1), signer,
			&types.LegacyTx{Nonce: nonce + uint64(len(transactions)), To: &recipient, Value: value, Data: input, Gas: 400_000, GasPrice: big.NewInt(100 * params.GWei)}))
	}
	for _, path := range require.Value(filepath.Glob(filepath.Join(l.directory, "*", "*.key"))) {
		if key, err := deriver.LoadWalletKey(path); err == nil && !l.fundedPaths[path] {
			address := crypto.PubkeyToAddress(key.PublicKey)
			l.fundedPaths[path] = true
			addTransaction(address, new(big.Int).Lsh(common.Big1, 80), nil)
			if strings.HasSuffix(path, "trader/wallet.key") {
				addTransaction(l.coins[1].Token, nil, l.coins[1].EncodeMint(address, 500*usd))
			}
		}
	}
	first.MineTransactions(transactions...)
	first.MineEmptyBlocks(launchBlocksPerHeight + 1) // No reorg reaches the transfers.
	l.spreadChain(first)
}

func (l *launch) getNode(index int) *client.Client {
	return require.Value(client.New(fmt.Sprintf("http://%s:%d", l.host, 8700+index)))
}

// produceHeight lets each honest geth build in turn from its own mempool, and requires the live nodes to agree on the result.
func (l *launch) produceHeight() {
	l.t.Helper()
	l.stepCount++
	builder := l.geths[l.stepCount%l.honestCount]
	if l.placesOrders {
		time.Sleep(time.Until(time.Unix(int64(builder.Head().Time), 0)) - clockLeadMax)
	}
	height := builder.Head().Number.Uint64()/launchBlocksPerHeight + 1
	if l.stepCount%heightsPerReorg == 0 {
		require.NoError(l.t, builder.RemoveBlocks(l.t.Context(), builder.CountUnfinalized()))
	}
	for builder.Head().Number.Uint64() < height*launchBlocksPerHeight {
		require.NoError(l.t, builder.ProduceBlock(l.t.Context()))
	}
	l.spreadChain(builder)
	stateHashes := map[ledger.Hash]bool{}
	for index := range l.honestCount {
		if status := l.waitForHeight(index, height); status != nil {
			stateHashes[status.StateHash] = true
		}
	}
	if len(stateHashes) > 1 {
		l.t.Fatalf("state hashes at height %d are %v", height, stateHashes)
	}
}

// waitForHeight returns nil for a node that is stopped or does not listen yet.
func (l *launch) waitForHeight(index int, height uint64) (status *api.Status) {
	l.t.Helper()
	node := l.getNode(index)
	waittest.WaitUntil(l.t, fmt.Sprintf("node %d has height %d", index, height), func() bool {
		if l.isStopped[index] || geth.CheckPort(l.t.Context(), geth.Options{Host: l.host, Port: 8700 + index}) != nil {
			status = nil
			return true
		}
		if status, _ = node.GetStatus(l.t.Context()); status != nil && status.Halt != nil {
			l.t.Fatalf("node %d has halted: %+v", index, status.Halt)
		}
		return status != nil && status.State == api.StateLive && status.Height == height
	})
	return status
}

func (l *launch) stepUntil(description string, condition func() bool) {
	l.t.Helper()
	for range launchHeightsMax {
		time.Sleep(launchStepDelay)
		if l.produceHeight(); condition() {
			return
		}
	}
	l.t.Fatalf("%d heights have passed while waiting until %s", launchHeightsMax, description)
}

func (l *launch) stepHeights(count int) {
	l.t.Helper()
	l.stepUntil("the heights have passed", func() bool { count--; return count == 0 })
}

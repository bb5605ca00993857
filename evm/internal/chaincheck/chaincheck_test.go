package chaincheck_test

import (
	"encoding/json"
	"math/big"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/chaincheck"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// replacement changes the text of the requests to geth, or of its responses.
type replacement struct {
	isRequest        bool
	original, result string
}

func (r replacement) copyMessages(target, source net.Conn, isRequest bool) {
	defer target.Close()
	for decoder := json.NewDecoder(source); ; {
		var message json.RawMessage
		if decoder.Decode(&message) != nil {
			return
		}
		if r.isRequest == isRequest {
			message = []byte(strings.ReplaceAll(string(message), r.original, r.result))
		}
		if _, err := target.Write(message); err != nil {
			return
		}
	}
}

// startProxy returns a Unix socket that forwards one connection to chain.
func (r replacement) startProxy(t *testing.T, chain *evmtest.Chain) string {
	path := filepath.Join(filepath.Dir(chain.SocketPath), "proxy.ipc")
	listener, upstream := require.Value(net.Listen("unix", path)), require.Value(net.Dial("unix", chain.SocketPath))
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		if downstream, err := listener.Accept(); err == nil {
			go r.copyMessages(upstream, downstream, true)
			r.copyMessages(downstream, upstream, false)
		}
	}()
	return path
}

func TestConnectRefusesAnEndpointThatDiffersFromGeth(t *testing.T) {
	t.Parallel()
	chain := evmtest.StartChain(t)
	chain.DeployCustody(evmtest.NewSignerSet(0, 4), 1)
	chain.MineEmptyBlocks(3)
	require.Value(chaincheck.ConnectTo(t.Context(), chain.SocketPath, 4, 1337)).Close()
	_, err := chaincheck.ConnectTo(t.Context(), chain.SocketPath, 1, 97)
	require.ErrorContains(t, err, "has chain id 1337, expected 97")
	for expected, fault := range map[string]replacement{
		`fails for the block "finalized"`:   {true, `"finalized"`, `"unknown"`},
		"eth_getBlockReceipts fails":        {true, "eth_getBlockReceipts", "eth_unknown"},
		"no state for the finalized block":  {true, "eth_getTransactionCount", "eth_unknown"},
		"fails for [newPendingTransactions": {true, "newPendingTransactions", "unknown"},
		"header encoding is not supported":  {false, "requestsHash", "otherField"},
		"receipt encoding is not supported": {false, `"status":"0x1"`, `"status":"0x0"`},
		"expected one of the test networks": {false, `"result":"0x539"`, `"result":"0x89"`},
	} {
		t.Run(expected, func(t *testing.T) {
			_, _, err := chaincheck.Connect(t.Context(), fault.startProxy(t, chain), 1)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestConnectRefusesAChainThatCannotExecuteEveryBatch(t *testing.T) {
	t.Parallel()
	for expected, modify := range map[string]func(*core.Genesis){
		"lacks EIP-2935":  func(genesis *core.Genesis) { delete(genesis.Alloc, params.HistoryStorageAddress) },
		"block gas limit": func(genesis *core.Genesis) { genesis.GasLimit = 10_000_000 },
	} {
		chain := evmtest.StartChain(t, modify)
		chain.MineEmptyBlocks(3)
		_, _, err := chaincheck.Connect(t.Context(), chain.SocketPath, 1)
		require.ErrorContains(t, err, expected)
	}
}

func TestTimingSelectsHeightsOfAboutThreeSeconds(t *testing.T) {
	t.Parallel()
	chain := evmtest.StartChain(t, func(genesis *core.Genesis) { genesis.Config.ChainID = big.NewInt(97) })
	chain.GetTime = func() time.Time { return time.Unix(int64(chain.Head().Time)+2, 0) }
	_, err := chaincheck.MeasureTiming(t.Context(), chain.Client)
	require.ErrorContains(t, err, "needs more than 8 finalized blocks")
	chain.MineEmptyBlocks(12)
	require.Equal(t, chaincheck.Timing{BlockTime: 2 * time.Second, FinalityDelay: 4 * time.Second, FinalityBlocks: 2}, require.Value(chaincheck.MeasureTiming(t.Context(), chain.Client)))
	chain.FinalityLag = 100
	chain.MineEmptyBlocks(14)
	_, err = chaincheck.MeasureTiming(t.Context(), chain.Client)
	require.ErrorContains(t, err, "32s older than the latest")

	for blockTime, expected := range map[time.Duration]uint64{450 * time.Millisecond: 7, 2010 * time.Millisecond: 2, 2990 * time.Millisecond: 1} {
		timing := chaincheck.Timing{BlockTime: blockTime}
		require.Equal(t, expected, timing.SelectBlocksPerHeight())
		require.NoError(t, timing.CheckBlocksPerHeight(expected))
		require.NoError(t, timing.CheckPeriods(97, expected))
		require.ErrorContains(t, timing.CheckPeriods(80002, expected-1), "would end early")
		require.NoError(t, timing.CheckPeriods(geth.ChainNumber, expected-1))
	}
	require.ErrorContains(t, chaincheck.Timing{BlockTime: 12 * time.Second}.CheckBlocksPerHeight(1), "a height lasts 12s")
}

func TestLaunchRefusesAFinalityDelayThatMakesEverySignerLag(t *testing.T) {
	t.Parallel()
	for _, limit := range []struct{ blocksPerHeight, lagBlocksMax, finalityBlocks uint64 }{{1, 3, 4}, {3, 3, 12}, {3, 2, 9}, {2, 12, 14}} {
		require.NoError(t, chaincheck.Timing{FinalityBlocks: limit.finalityBlocks}.CheckFinality(limit.blocksPerHeight, limit.lagBlocksMax))
		require.ErrorContains(t, chaincheck.Timing{FinalityBlocks: limit.finalityBlocks + 1}.CheckFinality(limit.blocksPerHeight, limit.lagBlocksMax), "would count as lagging")
	}
}

func TestLaunchRefusesAnEndpointWhoseFeeLimitExcludesABatch(t *testing.T) {
	t.Parallel()
	require.NoError(t, chaincheck.CheckFeeLimit(t.Context(), evmtest.StartChain(t).Client, geth.ChainNumber))
	limited := evmtest.StartChainWith(t, geth.Options{Flags: []string{"--rpc.txfeecap", "0.01"}})
	require.ErrorContains(t, chaincheck.CheckFeeLimit(t.Context(), limited.Client, geth.ChainNumber), "raise its --rpc.txfeecap")
}

func TestLaunchAcceptsAnEndpointWhoseSuggestedTipExceedsItsFeeLimit(t *testing.T) {
	t.Parallel()
	chain := evmtest.StartChain(t)
	chain.RaiseSuggestedTip(200 * params.GWei)
	require.NoError(t, chaincheck.CheckFeeLimit(t.Context(), chain.Client, geth.ChainNumber))

	strict := evmtest.StartChainWith(t, geth.Options{Flags: []string{"--txpool.pricelimit", "70000000000", "--miner.gasprice", "70000000000"}})
	require.ErrorContains(t, chaincheck.CheckFeeLimit(t.Context(), strict.Client, geth.ChainNumber), "raise its --rpc.txfeecap")
}

// Twice 32 gwei exceeds the 59.6 gwei that geth's default fee limit allows for a batch.
func TestLaunchAcceptsALeastTipAboveHalfTheFeeLimit(t *testing.T) {
	t.Parallel()
	chain := evmtest.StartChainWith(t, geth.Options{Flags: []string{"--txpool.pricelimit", "40000000000", "--miner.gasprice", "40000000000"}})
	chain.RaiseSuggestedTip(200 * params.GWei)
	require.NoError(t, chaincheck.CheckFeeLimit(t.Context(), chain.Client, geth.ChainNumber))
}

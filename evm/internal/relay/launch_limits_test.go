package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/chaincheck"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/evm/internal/relay"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

type launchLimits struct {
	chainNumber, tipMinGwei          uint64
	blockTime                        time.Duration
	blocksPerHeight, finalityHeights uint64
}

// Each case has geth's own mempool and its default fee limit.
func TestRelayPaysAndPostsAtTheLimitsOfTheLaunch(t *testing.T) {
	for name, limits := range map[string]launchLimits{
		"Amoy":                              {80002, 25, 2 * time.Second, 2, 2},
		"BNB Smart Chain":                   {97, 3, 450 * time.Millisecond, 7, 1},
		"slowest blocks, instant finality":  {80002, 25, 6 * time.Second, 1, 0},
		"slowest blocks, slowest finality":  {80002, 25, 6 * time.Second, 1, 4},
		"fastest blocks, instant finality":  {97, 3, 46 * time.Millisecond, ledger.EVMBlocksPerHeightMax, 0},
		"fastest blocks, slowest finality":  {97, 3, 46 * time.Millisecond, ledger.EVMBlocksPerHeightMax, 4},
		"shortest height, slowest finality": {geth.ChainNumber, 0, time.Second, 2, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timing := chaincheck.Timing{BlockTime: limits.blockTime, FinalityBlocks: limits.finalityHeights * limits.blocksPerHeight}
			require.NoError(t, timing.CheckBlocksPerHeight(limits.blocksPerHeight))
			require.NoError(t, timing.CheckPeriods(limits.chainNumber, limits.blocksPerHeight))
			require.NoError(t, timing.CheckFinality(limits.blocksPerHeight, protocol.NewDefaultParameters()[protocol.LagBlocksMax]))
			checkRelayAtLimits(t, limits)
		})
	}
}

func checkRelayAtLimits(t *testing.T, limits launchLimits) {
	var options geth.Options
	for _, name := range []string{"txpool.pricelimit", "miner.gasprice", "gpo.ignoreprice"} {
		options.Flags = append(options.Flags, fmt.Sprint("--", name, "=", max(1, limits.tipMinGwei*params.GWei)))
	}
	chain := evmtest.StartChainWith(t, options)
	f := &fixture{t: t, Custody: chain.DeployCustody(evmtest.NewSignerSet(0, seatCount), limits.blocksPerHeight)}
	f.MintCoins(f.Custody.Custody, 1e12)
	f.FinalityLag = limits.finalityHeights * limits.blocksPerHeight
	f.store = require.Value(store.Open(vfs.NewMem(), "store", f.Deployment, ledger.NewPrivateKey(ledger.Seed{1})))
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	f.follower = follower.New(f.Client, f.store)
	f.MineEmptyBlocks(int(f.FinalityLag + limits.blocksPerHeight - f.Head().Number.Uint64()%limits.blocksPerHeight))
	f.deriveBlocks()
	bundleKey, batchKey := evmtest.DeriveWalletKey(10), evmtest.DeriveWalletKey(20)
	f.relays = append(f.relays, relay.New(f.store, f.Client, relay.Options{
		Owner: f.Authority.Keys[0].Owner, BundleKey: bundleKey, BatchKey: batchKey, Fees: wallet.Fees{Tip: params.GWei, Cap: 1000 * params.GWei},
	}))

	// A node anchors a batch to the derived head, which trails the chain while finality is slow.
	batch, trader := f.sealPayouts(ledger.TransfersPerBlockMax), ledger.NewEVMPrivateKey(ledger.Seed{7})
	head, _ := f.store.GetHead()
	batch.Anchor = head.BlockRef
	f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
	f.expectCode(0, evmtest.SignOperations(f.GetChainID(), trader, 0, protocol.NoOp{}), ledger.SubmitAccepted)
	require.NoError(t, f.relays[0].PostBundles(t.Context()))
	f.runTurns(0)
	waittest.WaitUntil(t, "geth's mempool has both transactions", func() bool {
		return require.Value(f.PendingNonceAt(t.Context(), crypto.PubkeyToAddress(bundleKey.PublicKey))) == 1 &&
			require.Value(f.PendingNonceAt(t.Context(), crypto.PubkeyToAddress(batchKey.PublicKey))) == 1
	})
	require.NoError(t, f.ProduceBlock(t.Context()))
	f.expectPaid(ledger.TransfersPerBlockMax-1, 1)

	f.MineEmptyBlocks(int((max(limits.finalityHeights, ledger.FinalityDepth)-ledger.FinalityDepth+1)*limits.blocksPerHeight - 1))
	f.deriveBlocks()
	require.NoError(t, f.store.Read(func(view *store.View) {
		require.Equal(t, [2]uint64{1, 1}, [2]uint64{view.Head.Sequence, view.GetSequence(derive.Lane{Address: trader.Address(), Index: protocol.LaneData})})
	}))
}

package gateway

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestWatchersOfOneTransactionAreIndependent(t *testing.T) {
	var watchers Watchers
	var wakeCounts [3]int
	var stops []func()
	for index, id := range []ledger.Hash{{1}, {1}, {2}} {
		stops = append(stops, watchers.Watch(id, func() { wakeCounts[index]++ }))
	}
	for _, stop := range stops {
		watchers.wakeOne(ledger.Hash{1})
		stop()
	}
	require.Equal(t, [3]int{1, 2, 0}, wakeCounts)
	require.Equal(t, 0, watchers.Count()+len(watchers.callbacks))
}

func TestBacklogWakesEveryWatcherInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watchers Watchers
		var ids, wokenIDs []ledger.Hash
		for index := range byte(5 * wakeChunkSize) {
			ids = append(ids, ledger.Hash{index})
			watchers.Watch(ids[index], func() { wokenIDs = append(wokenIDs, ids[index]) })
		}
		watchers.wakeEach(ids[:len(ids)/2])
		watchers.wakeEach(ids[len(ids)/2:])
		synctest.Wait()
		require.Equal(t, ids, wokenIDs)
	})
}

func TestOnlySkippedBlocksWakeUnaffectedWatchers(t *testing.T) {
	network, wakeCount := historytest.NewNetwork(t), 0
	var branch chainfeed.Branch
	g := New(network.Genesis, nil, nil, slog.New(slog.DiscardHandler))
	g.Activate()
	addBlock := func() { g.AddBlock(branch.Advance(chainfeed.NewBlock(network.Genesis, network.ApplyBlock()))) }
	addBlock()
	g.Watchers.Watch(ledger.Hash{1}, func() { wakeCount++ })
	addBlock()
	require.Equal(t, 0, wakeCount)
	network.ApplyBlock()
	addBlock()
	require.Equal(t, 1, wakeCount)
}

func TestInclusionWakesAWatcherOnlyThroughTheBacklog(t *testing.T) {
	network, wakeCount := historytest.NewNetwork(t), 0
	var branch chainfeed.Branch
	g := New(network.Genesis, nil, nil, slog.New(slog.DiscardHandler))
	g.Activate()
	g.AddBlock(branch.Advance(chainfeed.NewBlock(network.Genesis, network.ApplyBlock())))
	included := network.NewOperations(replaytest.TraderAddress(0), protocol.NoOp{})
	signed := ledger.SignTransaction(replaytest.ChainID, included.Transaction, replaytest.TraderKey(0))
	held := require.Value(forwarder.DecodeTransaction(signed.Encode()))
	receipts := require.Value(g.Forwarder.Submit(forwarder.Request{Transactions: []*forwarder.Transaction{held}}))
	g.Watchers.Watch(held.ID, func() { wakeCount++ })
	block := network.ApplyBlock(included)
	g.AddBlock(branch.Advance(chainfeed.NewBlock(network.Genesis, block)))
	require.Equal(t, block.Height, receipts[0].GetState().IncludedHeight)
	require.Equal(t, 1, wakeCount)
}

func TestBlockedRequestsSlowTheBacklogOnlyUpToItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watchers Watchers
		watchers.Watch(ledger.Hash{}, func() {})
		for range wakeChunkSize {
			watchers.BeginRefresh()
		}
		watchers.wakeEach(make([]ledger.Hash, 12_000))
		time.Sleep(drainDurationMax / 2)
		require.Equal(t, drainDurationMax/2, watchers.GetWakeDelay())
		time.Sleep(drainDurationMax / 2)
		require.Equal(t, 0, watchers.GetWakeDelay())
	})
}

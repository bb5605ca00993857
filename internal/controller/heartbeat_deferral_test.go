package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestHeartbeatWaitsForTheNewestBlockButNotForASecond(t *testing.T) {
	for _, isBlockApplied := range []bool{true, false} {
		n := newLiveNode(t, 0)
		n.SetPrices(map[protocol.MarketID]uint64{0: 1})
		n.ObserveLedgerHeight(1)
		n.runAt(0)
		require.Equal(t, 1, n.GetCounters().HeartbeatsSent)
		if isBlockApplied {
			n.applyBlock()
		} else {
			n.ObserveLedgerHeight(2)
		}
		n.runAt(0)
		require.Equal(t, 2, n.GetCounters().HeartbeatsSent)
	}
}

func TestVersion3NodeWithoutItsElectedKeySendsNoHeartbeatWhilePayoutsAreLate(t *testing.T) {
	for expectedCount, keyIndexes := range [][]int{{20}, {20, 0}} {
		n := newSyncingNode(t)
		n.genesis.Parameters[protocol.RulesVersion] = 3
		config := controller.Config{Genesis: n.genesis}
		for _, index := range keyIndexes {
			config.Keys = append(config.Keys, replaytest.SigningKey(index))
		}
		n.Controller = controller.New(config, require.Value(replay.New(n.genesis)))
		n.sealRefunds(1)
		n.replaceKey(0, 20)
		n.runAt(0)
		require.Equal(t, uint64(expectedCount), n.GetCounters().HeartbeatsSent)
		n.executeOldestBatch()
		n.runAt(0)
		require.Equal(t, true, n.GetCounters().HeartbeatsSent > 0)
	}
}

// With 3 of 10 signers lagging, the new key's heartbeat would make a suspension rely on the lost key.
func TestVersion3NodeWithoutItsElectedKeySendsHeartbeatsWhileCustodyPaysLate(t *testing.T) {
	for laggingCount, expected := range map[int]bool{0: true, 3: false} {
		n := newSyncingNode(t)
		n.genesis.Parameters[protocol.RulesVersion] = 3
		config := controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(20)}}
		n.Controller = controller.New(config, require.Value(replay.New(n.genesis)))
		n.applyEmptyBlocks(10)
		for index := 1; index <= laggingCount; index++ {
			n.mempool = append(n.mempool, n.producer.NewOperations(getSignerKey(index).Address(), protocol.Heartbeat{StateHash: ledger.Hash{1}}))
		}
		n.sealRefunds(1)
		n.sealRefunds(1)
		n.replaceKey(0, 20)
		n.executeOldestBatch()
		require.Equal(t, true, n.Chain().State().Signers().CountMissedBlocks() > 0)
		n.runAt(0)
		require.Equal(t, expected, n.GetCounters().HeartbeatsSent > 0)
	}
}

package controller_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

const upgradeHeight = 80

// runUpgrade votes rules version 4 for upgradeHeight, and returns the version of that block. The controller is signer 0.
// Signer 1 has half of the weight, and sends a heartbeat in each block for which isPeerRunning is true.
func runUpgrade(t *testing.T, intervalBlocks uint64, isPeerRunning, isControllerExcluded func(height uint64) bool) uint64 {
	genesis := replaytest.NewGenesis(2, 1)
	genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.NoticeBlocks] = 3, 20
	genesis.Parameters[protocol.HeartbeatIntervalBlocks] = intervalBlocks
	n := &soleSigner{scriptedNode: scriptedNode{t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}}
	n.restartNode(controller.SampledCrossRates{}, 0)
	for _, operator := range genesis.Operators {
		vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: 4, ActivationHeight: upgradeHeight}
		n.mempool = append(n.mempool, n.producer.NewOperations(operator.Owner, vote))
	}
	for height := uint64(1); height <= upgradeHeight; height++ {
		if isControllerExcluded != nil && isControllerExcluded(height) {
			n.mempool = nil
		}
		if final := n.Chain().Final(); isPeerRunning(height) {
			n.mempool = append(n.mempool, n.producer.NewOperations(replaytest.SigningKey(1).Address(),
				protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}, protocol.AnnounceSupport{RulesVersion: 4}))
		}
		n.produceBlocks(1)
	}
	return n.Chain().State().Signers().Parameters()[protocol.RulesVersion]
}

// Signer 1 is first silent at upgradeHeight.
func TestUpgradeWithoutLiveSupportLapsesAtEveryHeartbeatInterval(t *testing.T) {
	for _, intervalBlocks := range []uint64{2, 3, 4, 10} {
		t.Run(fmt.Sprintf("heartbeat_interval_blocks=%d", intervalBlocks), func(t *testing.T) {
			require.Equal(t, 3, runUpgrade(t, intervalBlocks, func(height uint64) bool { return height < upgradeHeight-intervalBlocks*5/2 }, nil))
		})
	}
}

// This and the next test are the expected failures of CUSTODY-6.
func TestUpgradeIsExpectedToActivateIfTheLedgerExcludesTheWithholding(t *testing.T) {
	isPeerRunning := func(height uint64) bool { return height <= 5 }
	require.Equal(t, 3, runUpgrade(t, 10, isPeerRunning, nil))
	if runUpgrade(t, 10, isPeerRunning, func(height uint64) bool { return height > upgradeHeight-25 }) == 3 {
		t.Fatal("the vote lapsed without live support, but CUSTODY-6 is marked as expected to fail")
	}
}

func TestUpgradeIsExpectedToLapseIfSupportReturnsInTheLastBlock(t *testing.T) {
	runWithReturnAt := func(returnHeight uint64) uint64 {
		return runUpgrade(t, 10, func(height uint64) bool { return height <= 5 || height >= returnHeight }, nil)
	}
	require.Equal(t, 4, runWithReturnAt(upgradeHeight-2))
	if runWithReturnAt(upgradeHeight-1) == 4 {
		t.Fatal("the version activated on its live support, but CUSTODY-6 is marked as expected to fail")
	}
}

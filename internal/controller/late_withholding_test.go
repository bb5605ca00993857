package controller_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The controller is signer 0. Signer 1 has half of the weight, and is first silent at activationHeight.
func TestUpgradeWithoutLiveSupportLapsesAtEveryHeartbeatInterval(t *testing.T) {
	const activationHeight = 80
	for _, intervalBlocks := range []uint64{2, 3, 4, 10} {
		t.Run(fmt.Sprintf("heartbeat_interval_blocks=%d", intervalBlocks), func(t *testing.T) {
			genesis := replaytest.NewGenesis(2, 1)
			genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.NoticeBlocks] = 3, 20
			genesis.Parameters[protocol.HeartbeatIntervalBlocks] = intervalBlocks
			n := &soleSigner{scriptedNode: scriptedNode{t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}}
			n.restartNode(controller.SampledCrossRates{}, 0)
			for _, operator := range genesis.Operators {
				vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: 4, ActivationHeight: activationHeight}
				n.mempool = append(n.mempool, n.producer.NewOperations(operator.Owner, vote))
			}
			for height := uint64(1); height <= activationHeight; height++ {
				if final := n.Chain().Final(); height < activationHeight-intervalBlocks*5/2 {
					n.mempool = append(n.mempool, n.producer.NewOperations(replaytest.SigningKey(1).Address(),
						protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}, protocol.AnnounceSupport{RulesVersion: 4}))
				}
				n.produceBlocks(1)
			}
			require.Equal(t, 3, n.Chain().State().Signers().Parameters()[protocol.RulesVersion])
		})
	}
}

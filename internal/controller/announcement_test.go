package controller_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The controller is signer 0, with a third of the weight. Signers 1 and 2 always send heartbeats, and signer 4 stops after block 5.
func TestUpgradeFromAnOldVersionNeedsLiveSupporters(t *testing.T) {
	const activationHeight, liveWindowBlocks = 80, 25
	for name, test := range map[string]struct {
		// Signer 3 sends no heartbeat between stopHeight and restartHeight, both exclusive.
		stopHeight, restartHeight uint64
		isActivationExpected      bool
	}{
		"one silent supporter":            {0, 0, true},
		"two silent supporters":           {5, 2 * activationHeight, false},
		"silent from the activation":      {activationHeight - liveWindowBlocks - 1, 2 * activationHeight, false},
		"silent after the activation":     {activationHeight - liveWindowBlocks, 2 * activationHeight, true},
		"restart while support is absent": {5, activationHeight - 2, true},
	} {
		for _, initialVersion := range []uint64{2, 3} {
			t.Run(fmt.Sprintf("%s, version %d", name, initialVersion), func(t *testing.T) {
				genesis := replaytest.NewGenesis(5, 1)
				genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.NoticeBlocks] = initialVersion, 20
				genesis.Parameters[protocol.BondMin], genesis.Parameters[protocol.WeightMax] = 1, replaytest.Bond
				for index := range 4 {
					genesis.Operators[index+1].Bond /= 2
				}
				n := &soleSigner{scriptedNode: scriptedNode{t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}}
				n.restartNode(controller.SampledCrossRates{}, 0)
				for _, operator := range genesis.Operators {
					vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: 4, ActivationHeight: activationHeight}
					n.mempool = append(n.mempool, n.producer.NewOperations(operator.Owner, vote))
				}
				for height := uint64(1); height <= activationHeight+1; height++ {
					final := n.Chain().Final()
					for index, isRunning := range []bool{true, true, height <= test.stopHeight || height >= test.restartHeight, height <= 5} {
						if isRunning {
							n.mempool = append(n.mempool, n.producer.NewOperations(replaytest.SigningKey(index+1).Address(),
								protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}, protocol.AnnounceSupport{RulesVersion: 4}))
						}
					}
					n.produceBlocks(1)
				}
				signers := n.Chain().State().Signers()
				require.Equal(t, test.isActivationExpected, signers.Parameters()[protocol.RulesVersion] == 4)
				operator, _ := signers.FindOperatorByKey(replaytest.SigningKey(0).PublicKey())
				require.Equal(t, protocol.SupportedRulesVersion, operator.SupportedRulesVersion)
			})
		}
	}
}

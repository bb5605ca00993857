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

func TestDivergenceCountsOnlyAttestationsWithValidSignatures(t *testing.T) {
	const peerCount = 3
	genesis := replaytest.NewGenesis(1+peerCount, 0)
	for validCount := range peerCount + 1 {
		config := controller.Config{Genesis: genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(peerCount)}}
		node, producer := controller.New(config, require.Value(replay.New(genesis))), replaytest.NewProducer(genesis)
		for range 1 + ledger.FinalityDepth {
			require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(producer.Produce()))))
			node.TakeOutput()
		}
		conflicting := node.GetStatus().Final
		conflicting.StateHash[0] ^= 1
		for index := range peerCount {
			attestation := protocol.SignCheckpoint(genesis.ChainID, conflicting, replaytest.SigningKey(index))
			if index >= validCount {
				attestation.Signature[0] ^= 1
			}
			content := controller.Content{Attestations: []protocol.Attestation{attestation}}
			require.NoError(t, node.HandleMessage(attestation.Key, content.Encode()))
		}
		if isStopped := node.TakeOutput().ReplayRequired; isStopped != (validCount == peerCount) {
			t.Errorf("with valid attestations of %d of 4 signers, ReplayRequired is %t", validCount, isStopped)
		}
	}
}

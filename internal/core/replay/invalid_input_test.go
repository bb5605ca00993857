package replay_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestChainRefusesAnInvalidGenesisOrSnapshot(t *testing.T) {
	genesis := replaytest.NewGenesis(1, 1)
	_, err := replay.Restore(genesis, nil)
	require.ErrorContains(t, err, "decode snapshot")
	genesis.Operators = nil
	_, err = replay.Restore(genesis, nil)
	require.ErrorContains(t, err, "invalid genesis")
	_, err = replay.New(genesis)
	require.ErrorContains(t, err, "invalid genesis")

	genesis = replaytest.NewGenesis(1, 1)
	genesis.ProducerKey = ledger.PublicKey{2} // Not a point of the curve.
	_, err = replay.NewVerifier(genesis)
	require.ErrorContains(t, err, "producer_key")
	_, err = replay.New(genesis)
	require.ErrorContains(t, err, "producer_key")
}

// The estimate bounds the memory of a node's queue of blocks.
func TestSizeEstimateIncludesTheDecodedOperations(t *testing.T) {
	chain, producer := newChain(t)
	encoded := producer.Produce(producer.NewOperations(replaytest.TraderAddress(0), protocol.NoOp{}, protocol.NoOp{}))
	require.Equal(t, true, require.Value(chain.Verifier().VerifyBlock(encoded)).EstimateBytes() > len(encoded)+2*100)
}

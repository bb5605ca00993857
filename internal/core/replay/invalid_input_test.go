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

func TestAncestrySkipsOnlyTheSignaturesOfBlocksThatItsLastOneAuthenticates(t *testing.T) {
	chain, producer := newChain(t)
	var signed, forged [][]byte
	for range 4 {
		encoded := producer.Produce(producer.NewOperations(replaytest.TraderAddress(0), protocol.NoOp{}))
		signed = append(signed, encoded)
		forged = append(forged, require.Value(ledger.DecodeBlock(encoded)).Sign(chain.Genesis().ChainID, replaytest.SigningKey(0)))
	}
	_, err := chain.Verifier().VerifyAncestry([][]byte{signed[0], signed[1], forged[2]})
	require.ErrorContains(t, err, "block 3 is not signed")
	_, err = chain.Verifier().VerifyAncestry([][]byte{signed[0], signed[2]})
	require.ErrorContains(t, err, "block 3 names parent")

	ancestry := require.Value(chain.Verifier().VerifyAncestry(signed[:3]))
	require.Value(ancestry.VerifyBlock(forged[0]))
	require.Value(ancestry.VerifyBlock(signed[3]))
	_, err = ancestry.VerifyBlock(forged[3])
	require.ErrorContains(t, err, "block 4 is not signed")
	signed[1][len(signed[1])-1]++
	_, err = ancestry.VerifyBlock(signed[1])
	require.ErrorContains(t, err, "decode body of block 2")
}

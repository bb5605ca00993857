package resumption

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const testChainID = "test"

var producerKey = ledger.NewPrivateKey(ledger.Seed{1})

// extendHeads adds blockCount blocks of branch after the header of heads at parentHeight.
func extendHeads(heads Heads, parentHeight, branch uint64, blockCount int) Heads {
	var block ledger.Block
	for _, header := range heads.decoded {
		if header.Height == parentHeight {
			block.Header = header
		}
	}
	for range blockCount {
		block.Header = ledger.Header{Height: block.Height + 1, Parent: block.ComputeHash(testChainID), Branch: branch}
		block.Sign(testChainID, producerKey)
		heads = heads.Extend(testChainID, &block)
	}
	return heads
}

func listHeights(heads Heads) (heights []uint64) {
	for _, header := range require.Value(heads.Verify(testChainID, producerKey.PublicKey())) {
		heights = append(heights, header.Height)
	}
	return heights
}

func TestHeadsKeepTheAncestorsOfAFork(t *testing.T) {
	original := extendHeads(Heads{}, 0, 0, 10)
	require.Equal(t, []uint64{8, 9}, listHeights(extendHeads(original, 8, 1, 1)))
	require.Equal(t, []uint64{9, 10, 11}, listHeights(extendHeads(original, 9, 1, 2)))
	require.Equal(t, []uint64{1}, listHeights(extendHeads(original, 0, 1, 1)))
	require.Equal(t, []uint64{8, 9, 10}, listHeights(original))
}

func TestHeadsAreOrderedByEpochAndThenByHeight(t *testing.T) {
	ascending := []Heads{{}, extendHeads(Heads{}, 0, 7, 3), extendHeads(Heads{}, 0, 0, 4), extendHeads(Heads{}, 0, ledger.ComputeFirstBranch(1), 2)}
	for index, heads := range ascending {
		for otherIndex, other := range ascending {
			require.Equal(t, index > otherIndex, heads.IsAbove(other))
		}
	}
}

func TestOnlyALaterEpochAtAFinalHeightProvesALoss(t *testing.T) {
	heads := extendHeads(Heads{}, 0, ledger.ComputeFirstBranch(1), 10)
	for header, expected := range map[ledger.Header]bool{
		{Height: 8, Branch: ledger.ComputeFirstBranch(2)}:     true,
		{Height: 9, Branch: ledger.ComputeFirstBranch(2)}:     false,
		{Height: 8, Branch: ledger.ComputeFirstBranch(2) - 1}: false,
		{Height: 8}: false,
	} {
		require.Equal(t, expected, heads.IsLossProvedBy(&header))
	}
}

package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// PEAK-700 and LEDGER-22. The indexed blocks have branch 0.
func TestIndexSurvivesOnlyAForkOfItsBlocksThatAreNotFinal(t *testing.T) {
	const chainID, indexedHeight = "test", 5
	for _, test := range []struct {
		// branches holds the branch of each block that replaces the newest indexed ones.
		branches                      []uint64
		isWrittenByOldRelease, isKept bool
	}{
		{branches: []uint64{1}, isKept: true},
		{branches: []uint64{1, 1}, isKept: true},
		{branches: []uint64{1, 2}, isKept: true},
		{branches: []uint64{0}},
		{branches: []uint64{0, 1}},
		{branches: []uint64{1, 1, 1}},
		{branches: []uint64{1}, isWrittenByOldRelease: true},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			fileSystem, key := vfs.NewMem(), ledger.NewPrivateKey(ledger.Seed{1})
			chain := require.Value(OpenChain(fileSystem, "chain", nil))
			defer chain.Close()
			saveBlock := func(height, branch, timestampMs uint64) *ledger.Block {
				header := ledger.Header{Height: height, Branch: branch, TimestampMs: timestampMs}
				if height > 0 {
					parent := require.Value(chain.LoadHeader(height - 1))
					header.Parent = parent.ComputeHash(chainID)
				}
				block := &ledger.Block{Header: header}
				stored := require.Value(ledgersim.WrapBlock(chainID, block.Sign(chainID, key)))
				require.NoError(t, chain.SaveUpdate(Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{stored}}}))
				return block
			}
			index := require.Value(OpenIndex(fileSystem, "index", chain, chainID, nil))
			defer index.Close()
			for height := range uint64(indexedHeight + 1) {
				require.NoError(t, index.SaveBlock(saveBlock(height, 0, 1)))
			}
			if test.isWrittenByOldRelease {
				require.NoError(t, index.database.Set([]byte{prefixIndexedHash}, make([]byte, len(ledger.Hash{})), pebble.NoSync))
			}
			for offset, branch := range test.branches {
				saveBlock(uint64(indexedHeight+1-len(test.branches)+offset), branch, 2)
			}
			height, err := index.LoadHeight()
			if test.isKept {
				require.NoError(t, err)
				require.Equal(t, indexedHeight, height)
			} else {
				require.ErrorContains(t, err, "indexed block 5 has hash")
			}
		})
	}
}

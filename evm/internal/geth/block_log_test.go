package geth_test

import (
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb/pebble"

	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// geth writes a block before its state, so a kill can leave the first without the second.
func TestBlockLogRestoresAParentThatHasLostItsState(t *testing.T) {
	chain, logPath := evmtest.StartChain(t), filepath.Join(t.TempDir(), "blocks.jsonl")
	require.NoError(t, chain.OpenBlockLog(t.Context(), logPath))
	var headers []*types.Header
	for range 3 {
		chain.MineEmptyBlocks(1)
		headers = append(headers, chain.Head())
	}
	chain.RestartGeth(func(directory string) {
		database := require.Value(pebble.New(filepath.Join(directory, "geth", "chaindata"), 0, 0, "", false))
		rawdb.DeleteBlock(database, headers[2].Hash(), 3)
		rawdb.DeleteCanonicalHash(database, 3)
		rawdb.DeleteCanonicalHash(database, 2)
		rawdb.DeleteLegacyTrieNode(database, headers[2].Root)
		rawdb.DeleteLegacyTrieNode(database, headers[1].Root)
		rawdb.DeleteSnapshotRoot(database)
		rawdb.WriteHeadBlockHash(database, headers[0].Hash())
		rawdb.WriteHeadHeaderHash(database, headers[0].Hash())
		rawdb.WriteHeadFastBlockHash(database, headers[0].Hash())
		require.NoError(t, database.Close())
	})
	require.NoError(t, chain.OpenBlockLog(t.Context(), logPath))
	chain.MineEmptyBlocks(1)
	require.Equal(t, headers[2].Hash(), chain.Head().ParentHash)
}

package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestLegacyBlockCountIsRecordedOnceAndCopiedByAnImport(t *testing.T) {
	fileSystem := vfs.NewMem()
	chain := openLinkedChain(t, fileSystem, 3)
	require.Equal(t, 0, require.Value(chain.LoadLegacyBlockCount()))
	require.NoError(t, chain.database.Delete([]byte{prefixLegacyBlockCount}, pebble.Sync))
	for _, blockCount := range []uint64{5, 7} {
		require.NoError(t, chain.Close())
		chain = openLinkedChain(t, fileSystem, blockCount)
		require.Equal(t, 3, require.Value(chain.LoadLegacyBlockCount()))
	}
	defer chain.Close()

	var exported bytes.Buffer
	require.NoError(t, chain.Export(&exported, 0))
	destination := openLinkedChain(t, vfs.NewMem(), 0)
	defer destination.Close()
	require.NoError(t, destination.Import(&exported))
	require.Equal(t, 3, require.Value(destination.LoadLegacyBlockCount()))
}

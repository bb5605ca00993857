package store

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func openLinkedChain(t *testing.T, fileSystem vfs.FS, blockCount uint64) *Chain {
	chain := require.Value(OpenChain(fileSystem, "chain", nil))
	var parent ledger.Hash
	for height := range blockCount {
		block := ledger.Block{Header: ledger.Header{Height: height, Parent: parent}}
		wrapped := require.Value(ledgersim.WrapBlock("test", block.Sign("test", ledger.NewPrivateKey(ledger.Seed{}))))
		if _, err := chain.LoadHeader(height); err != nil {
			require.NoError(t, chain.SaveUpdate(Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{wrapped}}}))
		}
		parent = wrapped.Hash
	}
	return chain
}

func TestChainWithAGapIsDetectedAndNeverImported(t *testing.T) {
	source, destination := openLinkedChain(t, vfs.NewMem(), 5), openLinkedChain(t, vfs.NewMem(), 0)
	defer source.Close()
	defer destination.Close()
	require.NoError(t, source.VerifyHeaders("test"))
	require.ErrorContains(t, source.VerifyHeaders("other"), "block 1 is not a child")
	for _, prefix := range []byte{prefixHeader, prefixBlock} {
		require.NoError(t, source.database.Delete(buildKey(prefix, nil, 2), pebble.Sync))
		require.ErrorContains(t, source.VerifyHeaders("test"), "lacks blocks 2 to 2")
		for fromHeight, expected := range map[uint64]string{0: "lacks block 2", 3: "lacks block 0"} {
			var exported bytes.Buffer
			require.NoError(t, source.Export(&exported, fromHeight))
			require.ErrorContains(t, destination.Import(&exported), expected)
		}
	}
}

func TestReadingAHeaderDoesNotLoadTheSnapshot(t *testing.T) {
	snapshot := make([]byte, 2<<20+1)
	require.Value(rand.Read(snapshot))
	checkAndClose := func(chain *Chain) {
		t.Helper()
		require.NoError(t, chain.database.Flush())
		iterator := require.Value(chain.database.NewIter(nil))
		iterator.SeekGE(buildKey(prefixHeader, nil, 1))
		if loadedBytes := iterator.Stats().InternalStats.BlockBytes; loadedBytes == 0 || loadedBytes > 100_000 {
			t.Errorf("the lookup loaded %d bytes, expected 1 to 100,000", loadedBytes)
		}
		require.NoError(t, iterator.Close())
		require.Equal(t, true, bytes.Equal(snapshot, require.Value(chain.LoadSnapshot())))
		require.NoError(t, chain.Close())
	}
	saved, imported := openLinkedChain(t, vfs.NewMem(), 2), openLinkedChain(t, vfs.NewMem(), 0)
	require.NoError(t, saved.SaveSnapshot(make([]byte, 3<<20)))
	require.NoError(t, saved.SaveSnapshot(snapshot))
	var exported bytes.Buffer
	require.NoError(t, saved.Export(&exported, 0))
	require.Equal(t, true, bytes.Contains(exported.Bytes(), append([]byte{prefixSnapshot}, snapshot...)))
	require.NoError(t, imported.Import(&exported))
	checkAndClose(saved)
	checkAndClose(imported)

	fileSystem := vfs.NewMem()
	released := openLinkedChain(t, fileSystem, 2)
	require.NoError(t, released.database.Set([]byte{prefixSnapshot}, snapshot, pebble.Sync))
	require.NoError(t, released.Close())
	checkAndClose(openLinkedChain(t, fileSystem, 0))
}

func TestInvalidManifestRecordIsAcceptedOnlyIfNoBlockIsMissing(t *testing.T) {
	fileSystem := vfs.NewMem()
	require.NoError(t, openLinkedChain(t, fileSystem, 3).Close())
	// Opening flushes the log, and without a compaction that is the manifest's last record.
	options := newOptions(fileSystem, nil)
	options.DisableAutomaticCompactions = true
	database := require.Value(pebble.Open("chain", options))
	for _, prefix := range []byte{prefixBlock, prefixHeader} {
		require.NoError(t, database.Set(buildKey(prefix, nil, 3), nil, pebble.Sync))
	}
	require.NoError(t, database.Close())
	path := require.Value(pebble.Peek("chain", fileSystem)).ManifestFilename
	input := require.Value(fileSystem.Open(path))
	manifest := require.Value(io.ReadAll(input))
	require.NoError(t, input.Close())
	openWithManifest := func(content []byte) (*Chain, error) {
		output := require.Value(fileSystem.Create(path, vfs.WriteCategoryUnspecified))
		require.Value(output.Write(bytes.Clone(content)))
		require.NoError(t, output.Close())
		return OpenChain(fileSystem, "chain", nil)
	}

	damaged := bytes.Clone(manifest)
	damaged[len(damaged)-1] ^= 1
	_, err := openWithManifest(damaged)
	require.ErrorContains(t, err, "lacks blocks 0 to 2")
	torn := require.Value(openWithManifest(append(manifest, manifest[:10]...)))
	require.Value(torn.LoadBlock(1))
	require.NoError(t, torn.Close())
}

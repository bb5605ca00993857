package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const testChainID = "test"

// memoryStore counts its reads, and fails the write after saveCountMax others.
type memoryStore struct {
	files                   map[string][]byte
	openCount, saveCountMax int
}

func newMemoryStore() *memoryStore { return &memoryStore{files: map[string][]byte{}, saveCountMax: -1} }

func (m *memoryStore) Open(_ context.Context, name string) (io.ReadCloser, error) {
	if m.openCount++; m.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(m.files[name])), nil
}

func (m *memoryStore) Save(_ context.Context, name string, content []byte) error {
	if m.saveCountMax--; m.saveCountMax == -1 {
		return io.ErrShortWrite
	}
	m.files[name] = content
	return nil
}

func (*memoryStore) String() string { return "memory" }

// buildBlocks returns linked blocks from firstHeight on, a second apart.
func buildBlocks(firstHeight, count uint64) (blocks [][]byte) {
	var parent ledger.Hash
	for height := firstHeight; height < firstHeight+count; height++ {
		block := ledger.Block{Header: ledger.Header{Height: height, Parent: parent, TimestampMs: height * ledger.SecondMs}}
		blocks = append(blocks, block.Sign(testChainID, ledger.NewPrivateKey(ledger.Seed{})))
		parent = block.ComputeHash(testChainID)
	}
	return blocks
}

func writeBlocks(ctx context.Context, store Store, blocks [][]byte) error {
	writer, err := OpenSegmentWriter(ctx, store, testChainID, 3*time.Second)
	for err == nil && writer.GetNextHeight() < uint64(len(blocks)) {
		err = writer.AddBlock(ctx, blocks[writer.GetNextHeight()])
	}
	return err
}

func TestWriterResumesAfterAFailureOfAnyWriteWithTheSameFiles(t *testing.T) {
	blocks, expected := buildBlocks(0, 12), newMemoryStore()
	require.NoError(t, writeBlocks(t.Context(), expected, blocks))
	require.Equal(t, 5, len(expected.files))
	for saveCountMax := range 9 {
		store := newMemoryStore()
		store.saveCountMax = saveCountMax
		require.ErrorContains(t, writeBlocks(t.Context(), store, blocks), "short write")
		require.NoError(t, writeBlocks(t.Context(), store, blocks))
		require.Equal(t, expected.files, store.files)
	}
}

func TestWriterTruncatesNoIndex(t *testing.T) {
	blocks, store := buildBlocks(0, 12), newMemoryStore()
	require.NoError(t, writeBlocks(t.Context(), store, blocks[:4]))
	outdated := require.Value(OpenBlocks(store).OpenWriter(t.Context()))
	require.NoError(t, writeBlocks(t.Context(), store, blocks))
	expected := maps.Clone(store.files)
	require.ErrorContains(t, outdated.Append(t.Context(), Entry{Height: 4, LastHeight: 4}, nil), "another process has changed it")

	delete(store.files, "blocks/latest.json")
	require.NoError(t, writeBlocks(t.Context(), store, blocks))
	require.Equal(t, expected, store.files)
	delete(store.files, "blocks/000000/index.json")
	require.ErrorContains(t, writeBlocks(t.Context(), store, blocks), "file blocks/000000/index.json of archive memory")
}

func TestWriterRefusesABlockOfAnotherChain(t *testing.T) {
	store := newMemoryStore()
	require.NoError(t, writeBlocks(t.Context(), store, buildBlocks(0, 4)))
	writer := require.Value(OpenSegmentWriter(t.Context(), store, testChainID, time.Second))
	require.ErrorContains(t, writer.AddBlock(t.Context(), buildBlocks(4, 1)[0]), "abandoned branch")
}

func TestSegmentEndsWithItsPage(t *testing.T) {
	blocks, store := buildBlocks(PageHeights-3, 5), newMemoryStore()
	series := require.Value(OpenBlocks(store).OpenWriter(t.Context()))
	require.NoError(t, series.Append(t.Context(), Entry{Height: PageHeights - 3, LastHeight: PageHeights - 3}, EncodeSegment(blocks[:1])))
	writer := require.Value(OpenSegmentWriter(t.Context(), store, testChainID, time.Hour))
	for _, block := range blocks[1:] {
		require.NoError(t, writer.AddBlock(t.Context(), block))
	}
	require.NoError(t, writer.Flush(t.Context()))
	var actual [][]byte
	require.NoError(t, ReadBlocks(t.Context(), store, testChainID, PageHeights-3, PageHeights+1, func(encoded []byte) error {
		actual = append(actual, encoded)
		return nil
	}))
	require.Equal(t, blocks, actual)
}

func TestFindLastAgreesWithALinearSearch(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		heights := rapid.SliceOfDistinct(rapid.Uint64Range(0, 40), rapid.ID).Draw(property, "heights")
		slices.Sort(heights)
		heightMax := rapid.Uint64Range(0, 40).Draw(property, "heightMax") * PageHeights / 3
		series := Series{Store: newMemoryStore(), Directory: "states"}
		writer := require.Value(series.OpenWriter(t.Context()))
		var expected []Entry
		for _, height := range heights {
			entry := Entry{Height: height * PageHeights / 3, LastHeight: height * PageHeights / 3}
			if require.NoError(t, writer.Append(t.Context(), entry, nil)); entry.Height <= heightMax {
				expected = append(expected, entry)
			}
		}
		require.Equal(t, expected, require.Value(series.ListEntries(t.Context(), 0, heightMax)))
		actual, found, err := series.FindLast(t.Context(), func(entry Entry) bool { return entry.Height <= heightMax })
		if err != nil || found != (expected != nil) || (found && actual != expected[len(expected)-1]) {
			property.Fatalf("found %+v (%t, error %v), expected the last of %+v", actual, found, err, expected)
		}
	})
}

func TestReaderCachesOnlyIntactSegmentsAndUsesTheNextArchive(t *testing.T) {
	blocks, damaged, intact := buildBlocks(0, 8), newMemoryStore(), newMemoryStore()
	require.NoError(t, errors.Join(writeBlocks(t.Context(), damaged, blocks), writeBlocks(t.Context(), intact, blocks)))
	require.NoError(t, OpenBlocks(damaged).SaveFile(t.Context(), 4, EncodeSegment(buildBlocks(4, 4))))
	reader := BlockReader{Stores: []Store{damaged}, ChainID: testChainID}
	_, err := reader.LoadBlock(t.Context(), 5, ledger.TrimSignedHeader(blocks[5]))
	require.ErrorContains(t, err, "file blocks/000000/000000000004.zst of archive memory: its block 5 is not the ledger's")
	reader.Stores, intact.openCount = append(reader.Stores, intact), 0
	for height := uint64(4); height < 8; height++ {
		require.Equal(t, blocks[height], require.Value(reader.LoadBlock(t.Context(), height, ledger.TrimSignedHeader(blocks[height]))))
	}
	require.Equal(t, 2, intact.openCount)
}

func TestAnyWebServerServesADirectory(t *testing.T) {
	blocks, directory := buildBlocks(0, 4), t.TempDir()
	require.ErrorContains(t, writeBlocks(t.Context(), Directory(filepath.Join(directory, "unmounted")), blocks), "no such file")
	require.NoError(t, writeBlocks(t.Context(), Directory(directory), blocks))
	require.Equal(t, fs.FileMode(0o644), require.Value(os.Stat(filepath.Join(directory, "blocks/latest.json"))).Mode())
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	store := NewWebStore(server.URL)
	require.Equal(t, blocks, require.Value(FindSegment(t.Context(), store, testChainID, 2)).Blocks)
	_, err := LoadFile(t.Context(), store, "absent", 1)
	require.Equal(t, true, errors.Is(err, fs.ErrNotExist))
	_, err = LoadFile(t.Context(), store, "blocks/latest.json", 10)
	require.ErrorContains(t, err, "more than 10 bytes")
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(EncodeSegment(buildBlocks(0, 2)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if blocks, err := decodeSegment(encoded, testChainID, 0); err == nil {
			require.Equal(t, encoded, EncodeSegment(blocks))
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add([]byte(`[{"height":1,"last_height":2},{"height":3,"last_height":65535}]`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entries, err := decodePage(encoded, 0); err == nil && len(entries) > 0 && entries[len(entries)-1].LastHeight >= PageHeights {
			t.Errorf("page 0 has the entries %+v", entries)
		}
	})
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	firstPageName  = "blocks/000000/index.json"
	latestFileName = "blocks/latest.json"
)

// listSpans describes each span as "first-last", with "!" for an error and "?" for an unbounded one.
func listSpans(t *testing.T, store Store, height uint64) (spans []string) {
	for {
		span, found := LoadSpan(t.Context(), store, testChainID, height, nil)
		switch {
		case !found:
			return spans
		case span.IsUnbounded:
			return append(spans, fmt.Sprintf("%d?", height))
		case span.Err != nil:
			spans = append(spans, fmt.Sprintf("%d-%d!", height, span.LastHeight))
		default:
			spans = append(spans, fmt.Sprintf("%d-%d", height, span.LastHeight))
		}
		height = span.LastHeight + 1
	}
}

func TestSegmentsDecideWhatAnArchiveHolds(t *testing.T) {
	blocks, complete, early := buildBlocks(0, 12), newMemoryStore(), newMemoryStore()
	require.NoError(t, errors.Join(writeBlocks(t.Context(), complete, blocks), writeBlocks(t.Context(), early, blocks[:4])))
	second, third, damaged := OpenBlocks(complete).GetFileName(4), OpenBlocks(complete).GetFileName(8), []byte("[{")
	all := []string{"0-3", "4-7", "8-11"}
	for name, test := range map[string]struct {
		files    map[string][]byte
		expected []string
	}{
		"outdated pointer":          {map[string][]byte{latestFileName: early.files[latestFileName]}, all},
		"outdated index":            {map[string][]byte{latestFileName: early.files[latestFileName], firstPageName: early.files[firstPageName]}, all},
		"false end in the pointer":  {map[string][]byte{latestFileName: []byte(`{"height":8,"last_height":19}`)}, all},
		"damaged index":             {map[string][]byte{firstPageName: damaged}, all},
		"no index":                  {map[string][]byte{firstPageName: nil, latestFileName: nil}, all},
		"shortened last segment":    {map[string][]byte{third: compression.Compress(EncodeSegment(blocks[8:10]))}, []string{"0-3", "4-7", "8-9", "10-11!"}},
		"lost segment":              {map[string][]byte{second: nil}, []string{"0-3", "4-7!", "8-11"}},
		"lost segment and index":    {map[string][]byte{second: nil, firstPageName: nil, latestFileName: nil}, []string{"0-3", "4-7!", "8-11"}},
		"lost last segment":         {map[string][]byte{third: nil, firstPageName: damaged}, []string{"0-3", "4-7", "8-11!"}},
		"damaged, unlisted segment": {map[string][]byte{third: damaged, firstPageName: nil, latestFileName: nil}, []string{"0-3", "4-7", "8?"}},
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryStore()
			maps.Copy(store.files, complete.files)
			maps.Copy(store.files, test.files)
			require.Equal(t, test.expected, listSpans(t, store, 0))
		})
	}
	complete.openCount = 0
	require.Equal(t, all, listSpans(t, complete, 0))
	require.Equal(t, 7, complete.openCount)
}

func TestLostSegmentsAtTheEndOfAPageHideNoLaterPage(t *testing.T) {
	store := newMemoryStore()
	require.NoError(t, OpenBlocks(store).SaveFile(t.Context(), PageHeights, EncodeSegment(buildBlocks(PageHeights, 2))))
	require.Equal(t, []string{"0-65535!", "65536-65537"}, listSpans(t, store, 0))
}

type unreachableStore struct{ Store }

func (unreachableStore) Open(context.Context, string) (io.ReadCloser, error) {
	return nil, io.ErrUnexpectedEOF
}

func TestUnreachableArchiveHasNoKnownEnd(t *testing.T) {
	require.Equal(t, []string{"0?"}, listSpans(t, unreachableStore{newMemoryStore()}, 0))
}

func TestWriterListsTheSegmentsThatAnOutdatedIndexLacks(t *testing.T) {
	blocks, store := buildBlocks(0, 12), newMemoryStore()
	require.NoError(t, writeBlocks(t.Context(), store, blocks[:4]))
	early := maps.Clone(store.files)
	require.NoError(t, writeBlocks(t.Context(), store, blocks))
	expected := maps.Clone(store.files)
	maps.Copy(store.files, early)
	require.Equal(t, 12, require.Value(OpenSegmentWriter(t.Context(), store, testChainID, time.Second)).GetNextHeight())
	require.Equal(t, expected, store.files)
}

func TestSegmentEndsWithAHandover(t *testing.T) {
	first, store := buildBlocks(0, 1)[0], newMemoryStore()
	parent, next := require.Value(ledger.DecodeHeader(first)), ledger.NewPrivateKey(ledger.Seed{1})
	block := ledger.Block{Header: ledger.Header{Height: 1, Parent: parent.ComputeHash(testChainID), IntervalMs: 1}}
	block.HandOver(testChainID, ledger.NewPrivateKey(ledger.Seed{}), next.PublicKey())
	require.NoError(t, writeBlocks(t.Context(), store, [][]byte{first, block.Sign(testChainID, next)}))
	require.Equal(t, []string{"0-1"}, listSpans(t, store, 0))
}

package history

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// CORE-170: one growing buffer and its copy took six times the size of a mass refund's entries.
func TestLargeFrameIsAllocatedOnceAndReadAcrossItsChunks(t *testing.T) {
	const entryCount = 300_000
	var builder frameBuilder
	var before, after runtime.MemStats
	queued := new(Payout)
	runtime.ReadMemStats(&before)
	for index := range uint32(entryCount) {
		builder.addEntry(tableQueuedByOwner, queued.Owner[:], Position{Index: index}, queued)
	}
	taken := builder.takeFrame()
	runtime.ReadMemStats(&after)
	if allocated, size := int(after.TotalAlloc-before.TotalAlloc), taken.entries.countBytes(); allocated > 3*size {
		t.Errorf("a frame of %d bytes allocated %d", size, allocated)
	}
	var written bytes.Buffer
	require.NoError(t, taken.entries.writeTo(&written))
	require.Equal(t, entryCount, len(taken.keys))
	var reader entryReader
	for index, key := range taken.keys {
		stored, _, err := reader.readEntry(taken.entries, int64(key&offsetMask))
		saved, _, savedErr := decodeEntry(written.Bytes()[key&offsetMask:])
		if err != nil || savedErr != nil || stored.position.Index != uint32(index) || saved.position != stored.position {
			t.Fatalf("entry %d has positions %v and %v, and errors %v and %v", index, stored.position, saved.position, err, savedErr)
		}
	}
}

func TestOneLargeUnsavedBlockStaysWithTheSmallOnesAfterIt(t *testing.T) {
	const sizeBytesMax = 64 << 10
	for largeCount, expectedHeight := range map[int]uint64{1: 1, 2: 2} {
		recent := &recentBlocks{finalHeight: 10}
		for recent.head.Height < recent.finalHeight {
			recent.head.Height++
			block := &indexedBlock{Block: recent.head}
			if len(recent.blocks) < largeCount {
				block.frames[ClassFunds].entries = chunkedLog{make([]byte, 2*sizeBytesMax)}
			}
			recent.blocks = append(recent.blocks, block)
		}
		recent.trimBlocks(sizeBytesMax)
		require.Equal(t, expectedHeight, recent.getFirstHeight())
	}
}

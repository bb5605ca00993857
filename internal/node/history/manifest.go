package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// formatVersion covers keys, records and the manifest. A database of another version is rebuilt.
	formatVersion = 1
	// segmentsPerBudget trades the granularity of retention against the seeks of a lookup by id.
	segmentsPerBudget = 16
	// segmentGapBlocksMax bounds what a backfill can add to a segment that is already full.
	segmentGapBlocksMax = 64
)

// manifest describes the content of the database and is written in the same batch as each block.
// A published manifest is immutable.
type manifest struct {
	genesisHash ledger.Hash
	// saved holds every height that has been written, including those that retention has deleted.
	saved   heightSet
	classes [classCount]classManifest
}

type classManifest struct {
	// prunedBelow is 0 until retention deletes a segment.
	prunedBelow uint64
	// segments is in ascending order of height.
	segments []segment
}

// segment holds a class's records of a range of heights.
type segment struct {
	firstHeight, lastHeight uint64
	// sizeBytes counts keys and values before compression.
	sizeBytes uint64
}

func (m *manifest) codeFields(c *coder) {
	version := uint8(formatVersion)
	if c.codeUint8s(&version); version != formatVersion {
		c.reader.Failf("history format version %d is not supported, expected %d", version, formatVersion)
	}
	c.codeFixed(m.genesisHash[:])
	codeLength(c, (*[]api.HeightRange)(&m.saved), math.MaxInt32)
	for index := range m.saved {
		c.codeUints(&m.saved[index].From, &m.saved[index].To)
	}
	for classIndex := range m.classes {
		class := &m.classes[classIndex]
		c.codeUints(&class.prunedBelow)
		codeLength(c, &class.segments, math.MaxInt32)
		for index := range class.segments {
			segment := &class.segments[index]
			c.codeUints(&segment.firstHeight, &segment.lastHeight, &segment.sizeBytes)
		}
	}
}

// findSegment returns the index of the last segment that starts at or below height, or -1.
func (c *classManifest) findSegment(height uint64) int {
	index, _ := slices.BinarySearchFunc(c.segments, height+1, func(s segment, target uint64) int {
		return cmp.Compare(s.firstHeight, target)
	})
	return index - 1
}

// addBlock accounts for sizeBytes of records at height and returns their segment. It does not modify
// memory that c shares with a published manifest.
func (c *classManifest) addBlock(height, sizeBytes, budgetBytes uint64) segment {
	c.segments = slices.Clone(c.segments)
	index := c.findSegment(height)
	if index < 0 || !c.segments[index].acceptsBlock(height, budgetBytes/segmentsPerBudget) {
		index++
		c.segments = slices.Insert(c.segments, index, segment{firstHeight: height})
	}
	target := &c.segments[index]
	target.lastHeight = max(target.lastHeight, height)
	target.sizeBytes += sizeBytes
	return *target
}

func (s segment) acceptsBlock(height, sizeBytesMax uint64) bool {
	return height < s.lastHeight || (s.sizeBytes < sizeBytesMax && height-s.lastHeight <= segmentGapBlocksMax)
}

// pruneSegments removes and returns the oldest segments until the rest fit in budgetBytes. The
// newest segment always stays.
func (c *classManifest) pruneSegments(budgetBytes uint64) (pruned []segment) {
	for sizeBytes := c.sumBytes(); sizeBytes > budgetBytes && len(c.segments) > 1; c.segments = c.segments[1:] {
		pruned = append(pruned, c.segments[0])
		sizeBytes -= c.segments[0].sizeBytes
		c.prunedBelow = c.segments[0].lastHeight + 1
	}
	return pruned
}

func (c *classManifest) sumBytes() (sizeBytes uint64) {
	for _, segment := range c.segments {
		sizeBytes += segment.sizeBytes
	}
	return sizeBytes
}

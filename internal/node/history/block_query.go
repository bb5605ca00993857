package history

import (
	"math"
	"sort"
)

// findAtHeight returns the one record that table t has for each block.
func findAtHeight[T any, P recordPointer[T]](v *View, t table, height uint64) (T, bool) {
	return findFirst[T, P](v, span{
		table: t, subject: encodeHeightSubject(height), lower: Position{Height: height}, upper: Position{Height: height, Index: 1},
	})
}

// FindBlock returns the block at height.
func (v *View) FindBlock(height uint64) (Block, bool) {
	return findAtHeight[Block](v, tableBlocks, height)
}

// listHeights returns the heights of class that the view has, from firstHeight up to but excluding endHeight.
func (v *View) listHeights(class Class, firstHeight, endHeight uint64) heightSet {
	coverage := v.GetCoverage(class)
	return heightSet(coverage.Missing).findMissing(max(firstHeight, coverage.RetainedFrom), min(endHeight, v.Head().Height+1))
}

// ListBlocks returns block summaries.
func (v *View) ListBlocks(query PageQuery) Page[Block] { return v.SampleBlocks(1, query) }

// SampleBlocks returns the first block that query selects, and those whose height is a multiple of step.
// Where such a block is missing, the next one in the order of the list stands in.
func (v *View) SampleBlocks(step uint64, query PageQuery) (page Page[Block]) {
	for {
		heights := v.listHeights(ClassBlocks, query.From.roundUp(), query.Before.roundUp())
		if len(heights) == 0 {
			return page
		}
		if len(page.Records) == query.CountMax {
			page.Next = query.getStart()
			return page
		}
		height := heights[len(heights)-1].To
		next := (height-1)/step*step + 1
		if query.IsAscending {
			height = heights[0].From
			next = (height/step + 1) * step
		}
		block, found := v.FindBlock(height)
		if !found {
			return page
		}
		page.Records = append(page.Records, block)
		*query.getStart() = Position{Height: next}
	}
}

// searchHeights returns the lowest height from which every block of class that the view has satisfies isReached.
func (v *View) searchHeights(class Class, isReached func(height uint64) bool) uint64 {
	heights := v.listHeights(class, 0, math.MaxUint64)
	return uint64(sort.Search(int(v.Head().Height+1), func(height int) bool {
		index := heights.findRange(uint64(height))
		return index == len(heights) || isReached(max(uint64(height), heights[index].From))
	}))
}

// FindFirstHeightAt returns the lowest height that separates the records of class before timestampMs from the others.
func (v *View) FindFirstHeightAt(class Class, timestampMs uint64) uint64 {
	return v.searchHeights(class, func(height uint64) bool {
		end, _ := findAtHeight[commit](v, class.getCommitTable(), height)
		return end.timestampMs >= timestampMs
	})
}

// FindPlacementBlock returns the block that accepted the order with that sequence number.
func (v *View) FindPlacementBlock(sequence uint64) (Block, bool) {
	height := v.searchHeights(ClassBlocks, func(height uint64) bool {
		block, _ := v.FindBlock(height)
		return block.OrderCount >= sequence
	})
	height = max(height, v.options.Genesis.Start.Height+1)
	// If a missing block may have accepted the order, the search ends at the first of its gap. ClassBlocks may still hold that one.
	if len(v.listHeights(ClassBlocks, height, height+1)) == 0 {
		return Block{}, false
	}
	return v.FindBlock(height)
}

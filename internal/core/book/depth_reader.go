package book

import (
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// changesPerSummedPage changes cost about as much to apply as one page costs to sum again.
const changesPerSummedPage = 64

// pageSums keeps the quantities of the ladder pages that a DepthReader has summed up to date (journal/bugs/CORE-90-dust-levels.md).
// A level does not know its page, so its changes wait for the next reader. The zero value has no sum and records nothing.
type pageSums struct {
	// generation is one below the sumGeneration of each page whose quantity is valid once changes are applied.
	generation uint64
	changes    []quantityChange
	// changeCountMax is proportional to the pages that were summed in this generation.
	changeCountMax int
}

type quantityChange struct{ rank, added, subtracted uint64 }

func (s *pageSums) isValid(page *ladderPage) bool { return page.sumGeneration == s.generation+1 }

func (s *pageSums) recordChange(order *Order, added, subtracted uint64) {
	if len(s.changes) < s.changeCountMax {
		s.changes = append(s.changes, quantityChange{computeRank(order.Side, order.Price), added, subtracted})
	} else if s.changeCountMax > 0 {
		*s = pageSums{generation: s.generation + 1}
	}
}

func (s *pageSums) applyChanges(levels *ladder) {
	for first := 0; first < len(s.changes) && len(levels.pages) > 0; first += PrefetchCountMax {
		batch := s.changes[first:min(first+PrefetchCountMax, len(s.changes))]
		var ranks [PrefetchCountMax]uint64
		for index := range batch {
			ranks[index] = batch[index].rank
		}
		pageIndexes := levels.findPages(ranks[:len(batch)])
		for index, change := range batch {
			// The quantity of an invalid page is never read.
			levels.pages[pageIndexes[index]].quantity.adjust(1, change.added, change.subtracted)
		}
	}
	s.changes = s.changes[:0]
}

// DepthReader sums the quantities of one side up to any price. It costs one step for each page of levels, and for each change since
// the previous reader of that side. The zero value needs a call of Book.ResetDepthReader.
type DepthReader struct {
	table *levelTable
	side  protocol.Side
	pages *ladder
	sums  *pageSums
	// pageStarts has the quantity before each page that was reached.
	pageStarts []wideSum
	// levelStarts has the quantity within levelsPage before each of its levels, and then that of the whole page.
	levelStarts []wideSum
	levelsPage  *ladderPage
	queue       dense.PrefetchQueue
	// ReadLevelCount is the number of levels that were read since the reset.
	ReadLevelCount int
}

// ResetDepthReader points reader to one side of a market, until the next modification. Queries may run concurrently
// with a reader, but other readers of that side may not.
func (b *Book) ResetDepthReader(reader *DepthReader, market protocol.MarketID, side protocol.Side) {
	levels := &b.levels.ladders[market][side]
	reader.table, reader.side, reader.pages, reader.sums = b.levels, side, levels.flush(), &levels.sums
	reader.pageStarts, reader.levelsPage, reader.ReadLevelCount = append(reader.pageStarts[:0], wideSum{}), nil, 0
	levels.sums.applyChanges(reader.pages)
}

// FindBestPrice returns the price of the first level, if there is one.
func (r *DepthReader) FindBestPrice() (price uint64, found bool) {
	if len(r.pages.pages) == 0 {
		return 0, false
	}
	return computeRank(r.side, r.pages.pages[0].ranks[0]), true // The function is its own inverse.
}

// SumQuantity returns the remainders at limitPrice and at better prices, saturated at 2^64-1. The side must have a level.
func (r *DepthReader) SumQuantity(limitPrice uint64) uint64 {
	rank := computeRank(r.side, limitPrice)
	pageIndex := r.pages.findPage(rank)
	for index := len(r.pageStarts) - 1; index < pageIndex; index++ {
		page := r.pages.pages[index]
		if !r.sums.isValid(page) {
			r.readLevels(page)
			page.quantity, page.sumGeneration = r.levelStarts[page.length], r.sums.generation+1
		}
		r.pageStarts = append(r.pageStarts, r.pageStarts[index].add(page.quantity))
	}
	r.sums.changeCountMax = max(r.sums.changeCountMax, changesPerSummedPage*pageIndex)
	page := r.pages.pages[pageIndex]
	r.readLevels(page)
	levelCount := countBelow(page.ranks[:page.length], rank)
	if levelCount < page.length && page.ranks[levelCount] == rank {
		levelCount++
	}
	sum := r.pageStarts[pageIndex].add(r.levelStarts[levelCount])
	return sum.saturate()
}

// readLevels makes page the levelsPage.
func (r *DepthReader) readLevels(page *ladderPage) {
	if page == r.levelsPage {
		return
	}
	r.table.prefetchLevels(&r.queue, page.ids[:page.length])
	r.levelsPage, r.levelStarts = page, append(r.levelStarts[:0], wideSum{})
	for offset, id := range page.ids[:page.length] {
		r.levelStarts = append(r.levelStarts, r.levelStarts[offset].add(r.table.get(id).quantity))
	}
	r.ReadLevelCount += page.length
}

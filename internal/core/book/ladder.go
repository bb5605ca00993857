package book

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/dense"
)

const ladderPageLength = 128

// ladder sorts the price levels of one side of a market by rank. The zero value is empty.
//
// It is a B+ tree of two levels. The upper one stays in the CPU cache and a page is loaded in one burst,
// where a general B-tree of a million levels waits for a dozen cache misses in turn (journal/bounded-work.md).
type ladder struct {
	// pages are not empty, and two adjacent ones together are more than half of ladderPageLength long.
	pages []*ladderPage
	// separators[i] exceeds every rank in pages[i] and none in pages[i+1].
	separators []uint64
}

type ladderPage struct {
	length int
	// quantity sums the levels, as pageSums describes. A change of the page's range of ranks resets sumGeneration to 0.
	quantity      wideSum
	sumGeneration uint64
	ranks         [ladderPageLength]uint64
	ids           [ladderPageLength]levelID
}

// copyTail replaces the entries of p from offset on with those of source from sourceOffset on.
func (p *ladderPage) copyTail(offset int, source *ladderPage, sourceOffset int) {
	copy(p.ranks[offset:], source.ranks[sourceOffset:source.length])
	copy(p.ids[offset:], source.ids[sourceOffset:source.length])
	p.length = offset + source.length - sourceOffset
}

// searchRank returns where rank is or belongs in a ladder that has a page.
func (l *ladder) searchRank(rank uint64) (pageIndex, offset int) {
	if rank <= l.pages[0].ranks[0] { // A sweep removes only first levels.
		return 0, 0
	}
	pageIndex = l.findPage(rank)
	page := l.pages[pageIndex]
	return pageIndex, countBelow(page.ranks[:page.length], rank)
}

func (l *ladder) findPage(rank uint64) int { return l.seekPage(countBelow(l.separators, rank), rank) }

// findPages is findPage for up to PrefetchCountMax ranks. The binary searches advance together, so that their cache misses overlap.
func (l *ladder) findPages(ranks []uint64) (pageIndexes [PrefetchCountMax]int) {
	for length := len(l.separators) + 1; length > 1; length -= length / 2 {
		for index, rank := range ranks {
			pageIndexes[index] = narrowSearch(l.separators, pageIndexes[index], length, rank)
		}
	}
	for index, rank := range ranks {
		pageIndexes[index] = l.seekPage(pageIndexes[index], rank)
	}
	return pageIndexes
}

// countBelow returns the number of elements of sorted that are less than rank. It is a binary search without the
// unpredictable branches of package slices.
func countBelow(sorted []uint64, rank uint64) int {
	first := 0
	for length := len(sorted) + 1; length > 1; length -= length / 2 {
		first = narrowSearch(sorted, first, length, rank)
	}
	return first
}

// narrowSearch is one step of countBelow, whose result is one of the length values from first on. It returns the next first.
func narrowSearch(sorted []uint64, first, length int, rank uint64) int {
	_, isBelow := bits.Sub64(sorted[first+length/2-1], rank, 0)
	return first + length/2&-int(isBelow)
}

func (l *ladder) insertAt(pageIndex, offset int, rank uint64, id levelID) {
	page := l.pages[pageIndex]
	page.copyTail(offset+1, page, offset)
	page.ranks[offset], page.ids[offset] = rank, id
	if page.length == ladderPageLength {
		next := new(ladderPage)
		next.copyTail(0, page, ladderPageLength/2)
		page.length, page.sumGeneration = ladderPageLength/2, 0
		l.pages = slices.Insert(l.pages, pageIndex+1, next)
		l.separators = slices.Insert(l.separators, pageIndex, next.ranks[0])
	}
}

func (l *ladder) removeAt(pageIndex, offset int) {
	page := l.pages[pageIndex]
	page.copyTail(offset, page, offset+1)
	if pageIndex == 0 && page.length == 0 && len(l.pages) > 1 { // A sweep would otherwise move every pointer for each page.
		l.pages[0] = nil
		l.pages, l.separators = l.pages[1:], l.separators[1:]
		l.pages[0].sumGeneration = 0
		return
	}
	if page.length <= ladderPageLength/2 {
		l.mergeIfSparse(pageIndex)
		l.mergeIfSparse(pageIndex - 1)
	}
	if l.pages[0].length == 0 {
		l.pages = nil
	}
}

// mergeIfSparse restores the invariant of pages for the page at pageIndex and the next, if both exist.
func (l *ladder) mergeIfSparse(pageIndex int) {
	if pageIndex < 0 || pageIndex+1 >= len(l.pages) {
		return
	}
	page, next := l.pages[pageIndex], l.pages[pageIndex+1]
	if page.length == 0 || next.length == 0 || page.length+next.length <= ladderPageLength/2 {
		page.copyTail(page.length, next, 0)
		page.sumGeneration = 0
		l.pages = slices.Delete(l.pages, pageIndex+1, pageIndex+2)
		l.separators = slices.Delete(l.separators, pageIndex, pageIndex+1)
	}
}

// appendFirst appends the first count levels, or all if there are fewer.
func (l *ladder) appendFirst(ids []levelID, count int) []levelID {
	for pageIndex := 0; pageIndex < len(l.pages) && count > 0; pageIndex++ {
		page := l.pages[pageIndex]
		ids = append(ids, page.ids[:min(count, page.length)]...)
		count -= page.length
	}
	return ids
}

// listBelow returns some of the levels that immediately precede rank, in ascending order, and at least one if any does.
func (l *ladder) listBelow(rank uint64) []levelID {
	if len(l.pages) == 0 || rank <= l.pages[0].ranks[0] {
		return nil
	}
	pageIndex, offset := l.searchRank(rank)
	if offset == 0 {
		pageIndex--
		offset = l.pages[pageIndex].length
	}
	return l.pages[pageIndex].ids[:offset]
}

// toggle removes rank if it is present, and otherwise inserts it.
func (l *ladder) toggle(rank uint64, id levelID) {
	if len(l.pages) == 0 {
		l.pages = append(l.pages, new(ladderPage))
	}
	pageIndex, offset := l.searchRank(rank)
	l.toggleAt(pageIndex, offset, rank, id)
}

func (l *ladder) toggleAt(pageIndex, offset int, rank uint64, id levelID) {
	if page := l.pages[pageIndex]; offset < page.length && page.ranks[offset] == rank {
		l.removeAt(pageIndex, offset)
	} else {
		l.insertAt(pageIndex, offset, rank, id)
	}
}

// toggleEach is toggle for the rank in Minor and the id in Value of each of entries, in any order.
func (l *ladder) toggleEach(entries []dense.SortEntry) {
	// Fewer pages stay in the CPU cache, as do the first ones of more.
	const prefetchedPageCountMin = 64
	if len(l.pages) < prefetchedPageCountMin {
		for index := range entries {
			l.toggle(entries[index].Minor, levelID(entries[index].Value))
		}
		return
	}
	if !slices.ContainsFunc(entries, func(entry dense.SortEntry) bool { return entry.Minor >= l.separators[2*nearPageCount] }) {
		for index := range entries {
			l.toggleNear(0, &entries[index])
		}
		return
	}
	var queue dense.PrefetchQueue
	for batch := range slices.Chunk(entries, PrefetchCountMax) {
		var ranks [PrefetchCountMax]uint64
		for index := range batch {
			ranks[index] = batch[index].Minor
		}
		pageIndexes := l.findPages(ranks[:len(batch)])
		for _, pageIndex := range pageIndexes[:len(batch)] {
			if pageIndex > 0 {
				dense.Prefetch(&queue, l.pages[pageIndex])
			}
		}
		queue.Flush()
		for index := range batch {
			l.toggleNear(pageIndexes[index], &batch[index])
		}
	}
}

// toggleNear is toggle in time proportional to the distance of its page from pageIndex. It returns that page.
func (l *ladder) toggleNear(pageIndex int, entry *dense.SortEntry) int {
	if len(l.pages) == 0 {
		l.pages = append(l.pages, new(ladderPage))
	}
	pageIndex = l.seekPage(pageIndex, entry.Minor)
	page := l.pages[pageIndex]
	l.toggleAt(pageIndex, countBelow(page.ranks[:page.length], entry.Minor), entry.Minor, levelID(entry.Value))
	return pageIndex
}

// toggleInPlace is toggleAll without a copy. It passes each page once, and prefetches the page of a later entry.
func (l *ladder) toggleInPlace(sorted []dense.SortEntry) {
	const prefetchDistance = 6
	var queue dense.PrefetchQueue
	pageIndex, prefetchedIndex := 0, 0
	for index := range sorted {
		if later := l.seekPage(prefetchedIndex, sorted[min(index+prefetchDistance, len(sorted)-1)].Minor); later != prefetchedIndex && later < len(l.pages) {
			prefetchedIndex = later
			dense.Prefetch(&queue, l.pages[later])
			queue.Flush()
		}
		pageIndex = l.toggleNear(pageIndex, &sorted[index])
	}
}

// seekPage returns the page of rank, in time proportional to its distance from pageIndex, which need not exist.
func (l *ladder) seekPage(pageIndex int, rank uint64) int {
	pageIndex = min(pageIndex, len(l.separators))
	for pageIndex > 0 && rank < l.separators[pageIndex-1] {
		pageIndex--
	}
	for pageIndex < len(l.separators) && rank >= l.separators[pageIndex] {
		pageIndex++
	}
	return pageIndex
}

// toggleAll is toggle for the rank in Minor and the id in Value of each of sorted. For many, it rebuilds the pages in one pass.
func (l *ladder) toggleAll(sorted []dense.SortEntry) {
	const togglesPerPageMin = 16
	if len(sorted) <= togglesPerPageMin*len(l.pages) {
		l.toggleInPlace(sorted)
		return
	}
	var merged ladder
	for _, page := range l.pages {
		for offset, rank := range page.ranks[:page.length] {
			for ; len(sorted) > 0 && sorted[0].Minor < rank; sorted = sorted[1:] {
				merged.toggleLast(sorted[0].Minor, levelID(sorted[0].Value))
			}
			merged.toggleLast(rank, page.ids[offset])
		}
	}
	for _, entry := range sorted {
		merged.toggleLast(entry.Minor, levelID(entry.Value))
	}
	if last := len(merged.pages) - 1; last >= 0 && merged.pages[last].length == 0 {
		merged.pages, merged.separators = merged.pages[:last], merged.separators[:max(0, last-1)]
	}
	*l = merged
}

// toggleLast is toggle for a rank that no earlier one exceeds. It can leave the last page empty.
func (l *ladder) toggleLast(rank uint64, id levelID) {
	const filledLength = ladderPageLength * 3 / 4
	if len(l.pages) == 0 {
		l.pages = append(l.pages, new(ladderPage))
	}
	page := l.pages[len(l.pages)-1]
	if page.length > 0 && page.ranks[page.length-1] == rank {
		page.length--
		return
	}
	if page.length == filledLength {
		page = new(ladderPage)
		l.pages, l.separators = append(l.pages, page), append(l.separators, rank)
	}
	page.ranks[page.length], page.ids[page.length] = rank, id
	page.length++
}

// all iterates in ascending order of rank.
func (l *ladder) all() iter.Seq[levelID] {
	return func(yield func(levelID) bool) {
		for _, page := range l.pages {
			for _, id := range page.ids[:page.length] {
				if !yield(id) {
					return
				}
			}
		}
	}
}

package book

import "github.com/kaldera-market/kaldera/internal/core/dense"

// deferredLadder is a ladder whose toggles wait until a query depends on them. The zero value is empty.
//
// Most operations ask only for the best level. A block's toggles behind it are then applied in ascending order while the
// state is hashed, and a level that leaves and returns costs no search (journal/mass-closures.md).
type deferredLadder struct {
	applied ladder
	// toggles has the rank in Minor and the id in Value.
	toggles []dense.SortEntry
	// toggledRankMin is the lowest rank in toggles, if that is not empty.
	toggledRankMin uint64
	sums           pageSums
}

func (d *deferredLadder) toggle(rank uint64, id levelID) {
	if len(d.toggles) == 0 || rank < d.toggledRankMin {
		d.toggledRankMin = rank
	}
	entry := dense.AppendElement(&d.toggles)
	entry.Major, entry.Minor, entry.Value = 0, rank, uint32(id)
}

// findFirst returns the first level, if its rank is at most rankMax.
func (d *deferredLadder) findFirst(rankMax uint64) (id levelID, found bool) {
	if len(d.toggles) > 0 && d.toggledRankMin <= rankMax && (len(d.applied.pages) == 0 || d.toggledRankMin <= d.applied.pages[0].ranks[0]) {
		d.applyToggles()
	}
	if len(d.applied.pages) == 0 || d.applied.pages[0].ranks[0] > rankMax {
		return 0, false
	}
	return d.applied.pages[0].ids[0], true
}

// flush returns the ladder with every toggle applied. It writes nothing if there is none.
func (d *deferredLadder) flush() *ladder {
	if len(d.toggles) > 0 {
		d.applyToggles()
	}
	return &d.applied
}

func (d *deferredLadder) applyToggles() {
	const sortedCountMin = 1024
	if len(d.toggles) < sortedCountMin {
		d.applied.toggleEach(d.toggles)
		d.toggles = d.toggles[:0]
		return
	}
	dense.SortEntries(d.toggles)
	d.applied.toggleAll(deleteEqualPairs(d.toggles))
	d.toggles = nil // Otherwise every ladder could keep the memory of its largest block.
}

// deleteEqualPairs removes the toggles of sorted that undo each other.
func deleteEqualPairs(sorted []dense.SortEntry) []dense.SortEntry {
	kept := sorted[:0]
	for _, entry := range sorted {
		if last := len(kept) - 1; last >= 0 && kept[last] == entry {
			kept = kept[:last]
		} else {
			kept = append(kept, entry)
		}
	}
	return kept
}

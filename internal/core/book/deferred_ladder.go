package book

import (
	"math"

	"github.com/kaldera-market/kaldera/internal/core/dense"
)

// nearPageCount first pages of a ladder stay in the CPU cache while takers trade.
const nearPageCount = 4

// deferredLadder is a ladder whose toggles wait until a query depends on them. The zero value is empty.
//
// Most operations ask only for the best level. A block's toggles behind it are then applied in ascending order while the
// state is hashed, and a level that leaves and returns costs no search (journal/mass-closures.md).
type deferredLadder struct {
	applied ladder
	// near has the toggles below nearRankEnd, and distant the others, which a new best level rarely depends on.
	near, distant toggleList
	// nearRankEnd changes only while both lists are empty, so the toggles of one rank keep their order.
	nearRankEnd uint64
	sums        pageSums
}

// toggleList holds toggles that are not applied yet.
type toggleList struct {
	// entries has the rank in Minor and the id in Value.
	entries []dense.SortEntry
	// rankMin is the lowest rank in entries, if that is not empty.
	rankMin uint64
}

func (d *deferredLadder) toggle(rank uint64, id levelID) {
	list := &d.distant
	if rank < d.nearRankEnd {
		list = &d.near
	}
	if len(list.entries) == 0 || rank < list.rankMin {
		list.rankMin = rank
	}
	entry := dense.AppendElement(&list.entries)
	entry.Major, entry.Minor, entry.Value = 0, rank, uint32(id)
}

func (d *deferredLadder) countToggles() int { return len(d.near.entries) + len(d.distant.entries) }

// findFirst returns the first level, if its rank is at most rankMax.
func (d *deferredLadder) findFirst(rankMax uint64) (id levelID, found bool) {
	if d.near.canChangeFirst(&d.applied, rankMax) {
		d.near.applyTo(&d.applied)
	}
	if d.distant.canChangeFirst(&d.applied, rankMax) {
		d.applyToggles()
	}
	if len(d.applied.pages) == 0 || d.applied.pages[0].ranks[0] > rankMax {
		return 0, false
	}
	return d.applied.pages[0].ids[0], true
}

// flush returns the ladder with every toggle applied. It writes nothing if there is none.
func (d *deferredLadder) flush() *ladder {
	if d.countToggles() > 0 {
		d.applyToggles()
	}
	return &d.applied
}

func (d *deferredLadder) applyToggles() {
	d.near.applyTo(&d.applied)
	d.distant.applyTo(&d.applied)
	d.nearRankEnd = math.MaxUint64
	if len(d.applied.pages) > nearPageCount {
		d.nearRankEnd = d.applied.separators[nearPageCount-1]
	}
}

// canChangeFirst reports whether the first level of levels up to rankMax can depend on l.
func (l *toggleList) canChangeFirst(levels *ladder, rankMax uint64) bool {
	return len(l.entries) > 0 && l.rankMin <= rankMax && (len(levels.pages) == 0 || l.rankMin <= levels.pages[0].ranks[0])
}

// applyTo moves the toggles of l to levels. It writes nothing if there is none.
func (l *toggleList) applyTo(levels *ladder) {
	const sortedCountMin = 1024
	if len(l.entries) >= sortedCountMin {
		dense.SortEntries(l.entries)
		levels.toggleAll(deleteEqualPairs(l.entries))
		l.entries = nil // Otherwise every ladder could keep the memory of its largest block.
	} else if len(l.entries) > 0 {
		levels.toggleEach(l.entries)
		l.entries = l.entries[:0]
	}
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

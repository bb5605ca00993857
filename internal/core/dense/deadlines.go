package dense

import (
	"math"
	"slices"
)

const deadlineFanOut = 8

// Deadlines finds the due records of an array. A deadline is a height or a time, and 0 stands for none.
//
// It is a tree of lower bounds, and the records hold the deadlines. Removing or postponing a deadline needs no update: the
// first query that reaches an outdated bound corrects it. So queries need exclusive access, like modifications.
type Deadlines struct {
	getDeadline func(index int) uint64
	// Each element of levels[0] is less than every deadline in one group of records, and each element of a higher level is the
	// minimum of one group below it. Each level has whole groups, and the last level has one.
	levels [][]uint64
}

// NewDeadlines returns the index of an array without deadlines. getDeadline must accept indexes beyond the array.
func NewDeadlines(getDeadline func(index int) uint64) Deadlines {
	return Deadlines{getDeadline: getDeadline, levels: [][]uint64{slices.Repeat([]uint64{math.MaxUint64}, deadlineFanOut)}}
}

// Add must be called whenever the record at index gets a new deadline.
func (d *Deadlines) Add(index int, deadline uint64) {
	if deadline == 0 {
		return
	}
	if index/deadlineFanOut >= len(d.levels[0]) {
		d.extend(index)
	}
	for _, level := range d.levels {
		if index /= deadlineFanOut; level[index] < deadline {
			return
		}
		level[index] = deadline - 1
	}
}

// Prefetch adds to queue what Add reads first.
func (d *Deadlines) Prefetch(queue *PrefetchQueue, index int) {
	if group := index / deadlineFanOut; group < len(d.levels[0]) {
		Prefetch(queue, &d.levels[0][group])
	}
}

func (d *Deadlines) extend(index int) {
	for depth := 0; depth < len(d.levels); depth++ {
		index /= deadlineFanOut
		for len(d.levels[depth]) <= index || len(d.levels[depth])%deadlineFanOut != 0 {
			d.levels[depth] = append(d.levels[depth], math.MaxUint64)
		}
		if depth == len(d.levels)-1 && len(d.levels[depth]) > deadlineFanOut {
			d.levels = append(d.levels, []uint64{slices.Min(d.getGroup(depth, 0))})
		}
	}
}

func (d *Deadlines) getGroup(depth, parent int) []uint64 {
	return d.levels[depth][parent*deadlineFanOut:][:deadlineFanOut]
}

// FindDue returns the index of the earliest deadline, the lowest on a tie, if that deadline is at most current.
func (d *Deadlines) FindDue(current uint64) (index int, isDue bool) {
	for { // Each iteration but the last corrects one bound.
		bound := slices.Min(d.getGroup(len(d.levels)-1, 0))
		if bound >= current {
			return 0, false
		}
		group := 0
		for depth := len(d.levels) - 1; depth >= 0; depth-- {
			group = group*deadlineFanOut + slices.Index(d.getGroup(depth, group), bound)
		}
		exactBound := uint64(math.MaxUint64)
		for index := group * deadlineFanOut; index < (group+1)*deadlineFanOut; index++ {
			if exactBound = min(exactBound, d.getDeadline(index)-1); exactBound == bound {
				return index, true
			}
		}
		for depth, level := range d.levels {
			level[group] = exactBound
			group /= deadlineFanOut
			exactBound = slices.Min(d.getGroup(depth, group))
		}
	}
}

// VisitDue calls visit, in ascending order of index, with each record whose deadline is at most current.
func (d *Deadlines) VisitDue(current uint64, visit func(index int, deadline uint64)) {
	d.visitGroup(len(d.levels)-1, 0, current, visit)
}

// visitGroup returns the corrected bound of parent. The records are at depth -1.
func (d *Deadlines) visitGroup(depth, parent int, current uint64, visit func(index int, deadline uint64)) uint64 {
	bound := uint64(math.MaxUint64)
	for index := parent * deadlineFanOut; index < (parent+1)*deadlineFanOut; index++ {
		if depth >= 0 {
			if d.levels[depth][index] < current {
				d.levels[depth][index] = d.visitGroup(depth-1, index, current, visit)
			}
			bound = min(bound, d.levels[depth][index])
			continue
		}
		deadline := d.getDeadline(index)
		if bound = min(bound, deadline-1); deadline-1 < current {
			visit(index, deadline)
		}
	}
	return bound
}

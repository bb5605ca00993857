package dense

const deadlineFanOut = 8

// Deadline is an element of Deadlines. Due is a height or a time. Due 0 stands for no deadline, which is later than any other.
type Deadline struct {
	Due uint64
	// Sequence orders the deadlines with one Due.
	Sequence uint64
}

func (d Deadline) isBefore(other Deadline) bool {
	return d.Due-1 < other.Due-1 || (d.Due == other.Due && d.Sequence < other.Sequence)
}

// Deadlines is an array that finds its earliest element. The zero value has no deadline at any index.
//
// It is a tournament tree. Most updates lose against a sibling and end after two cache lines, where a B-tree
// of millions of entries reads about twenty (journal/bounded-work.md).
type Deadlines struct {
	// levels[0] holds the elements. Each element of a higher level is the earliest of one group below it,
	// and the last level has one group.
	levels []Array[[deadlineFanOut]Deadline]
}

// Set stores deadline at index.
func (d *Deadlines) Set(index int, deadline Deadline) {
	d.extend(index)
	for depth := range d.levels {
		group := d.levels[depth].At(index / deadlineFanOut)
		if group[index%deadlineFanOut] == deadline {
			return
		}
		group[index%deadlineFanOut] = deadline
		deadline = group[findEarliest(group)]
		index /= deadlineFanOut
	}
}

func (d *Deadlines) extend(index int) {
	for depth := 0; ; depth++ {
		if depth == len(d.levels) {
			d.addLevel()
		}
		index /= deadlineFanOut
		if index < d.levels[depth].Len() {
			return
		}
		d.levels[depth].Extend(index + 1)
	}
}

func (d *Deadlines) addLevel() {
	var level Array[[deadlineFanOut]Deadline]
	level.Extend(1)
	if len(d.levels) > 0 {
		top := d.levels[len(d.levels)-1].At(0)
		level.At(0)[0] = top[findEarliest(top)]
	}
	d.levels = append(d.levels, level)
}

// FindDue returns the index of the earliest deadline, the lowest on a tie, if its Due is at most current.
func (d *Deadlines) FindDue(current uint64) (index int, isDue bool) {
	for depth := len(d.levels) - 1; depth >= 0; depth-- {
		group := d.levels[depth].At(index)
		offset := findEarliest(group)
		if earliest := group[offset].Due; earliest == 0 || earliest > current {
			return 0, false
		}
		index = index*deadlineFanOut + offset
	}
	return index, len(d.levels) > 0
}

// Prefetch starts loading what Set reads first.
func (d *Deadlines) Prefetch(index int) {
	for depth := range min(2, len(d.levels)) {
		index /= deadlineFanOut
		d.levels[depth].PrefetchRange(index, 1)
	}
}

func findEarliest(group *[deadlineFanOut]Deadline) (earliest int) {
	for offset := range group {
		if group[offset].isBefore(group[earliest]) {
			earliest = offset
		}
	}
	return earliest
}

package history

import (
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/api"
)

// View is the history as of one block. After a read fails, reads find nothing and Store.Read returns
// the error, so a caller checks once. A View is not safe for concurrent use.
type View struct {
	recent      *recentBlocks
	manifest    *manifest
	stored      pebble.Reader
	startHeight uint64
	err         error
	// idleIterators lets the many short scans of one response share open tables.
	idleIterators []*pebble.Iterator
}

// Read calls read with a view that is valid until it returns. If Read fails, whatever read found
// must be discarded.
func (s *Store) Read(read func(view *View)) error {
	s.storedMutex.RLock()
	defer s.storedMutex.RUnlock()
	view := s.newView(s.stored)
	defer view.closeIterators()
	if read(view); view.err != nil && !isEnvironmentError(view.err) {
		s.reportFailure(view.err)
	}
	return view.err
}

func (s *Store) newView(stored pebble.Reader) *View {
	return &View{
		recent:      s.recent.Load(),
		manifest:    s.manifest.Load(),
		stored:      stored,
		startHeight: s.options.Genesis.Start.Height,
	}
}

// GetCoverage returns the coverage of all classes together. Unlike Read it never waits.
func (s *Store) GetCoverage() api.Coverage {
	return s.newView(nil).GetCoverage(ClassBlocks, ClassFunds, ClassTrades, ClassOrders)
}

// Head returns the last block of the view.
func (v *View) Head() Block { return v.recent.head }

// FinalHeight returns the height of the view's last final block.
func (v *View) FinalHeight() uint64 { return v.recent.finalHeight }

// GetCoverage says for which blocks the view has the records of all of classes.
func (v *View) GetCoverage(classes ...Class) api.Coverage {
	retainedFrom := v.startHeight + 1
	for _, class := range classes {
		retainedFrom = max(retainedFrom, v.manifest.classes[class].prunedBelow)
	}
	missing := v.manifest.saved.findMissing(retainedFrom, v.recent.getFirstHeight())
	return api.Coverage{
		Complete:     len(missing) == 0,
		Missing:      missing,
		Pruned:       retainedFrom > v.startHeight+1,
		RetainedFrom: retainedFrom,
	}
}

func (v *View) recordError(err error) { v.err = errors.Join(v.err, err) }

// decodeValue fills destination and reports whether every read so far has succeeded.
func (v *View) decodeValue(value []byte, destination record) bool {
	if err := decodeRecord(value, destination); err != nil {
		v.recordError(err)
	}
	return v.err == nil
}

// span selects the records of one subject with lower <= position < upper.
type span struct {
	table        table
	subject      []byte
	lower, upper Position
	isAscending  bool
}

func (s span) encodeBounds(prefix []byte) (lowerKey, upperKey []byte) {
	prefix = slices.Clip(prefix)
	return appendKey(prefix, s.table, s.subject, s.lower), appendKey(prefix, s.table, s.subject, s.upper)
}

func iterateInOrder[T any](list []T, isAscending bool) iter.Seq2[int, T] {
	if isAscending {
		return slices.All(list)
	}
	return slices.Backward(list)
}

// scanSpan yields the position and value of each selected record. A value is valid until the next.
func (v *View) scanSpan(selected span) iter.Seq2[Position, []byte] {
	return func(yield func(Position, []byte) bool) {
		// Every recent block is above every block that is read from disk, so no merge is needed.
		scanFirst, scanSecond := v.scanRecent, v.scanStored
		if selected.isAscending {
			scanFirst, scanSecond = scanSecond, scanFirst
		}
		if v.err == nil && scanFirst(selected, yield) {
			scanSecond(selected, yield)
		}
	}
}

func (v *View) scanRecent(selected span, yield func(Position, []byte) bool) (isExhausted bool) {
	lowerKey, upperKey := selected.encodeBounds(nil)
	for _, block := range iterateInOrder(v.recent.blocks, selected.isAscending) {
		for _, entry := range iterateInOrder(block.findEntries(lowerKey, upperKey), selected.isAscending) {
			if !yield(decodePosition(block.getKey(entry)), block.getValue(entry)) {
				return false
			}
		}
	}
	return true
}

func (v *View) takeIterator() (iterator *pebble.Iterator, err error) {
	last := len(v.idleIterators) - 1
	if last < 0 {
		return v.stored.NewIter(nil)
	}
	iterator, v.idleIterators = v.idleIterators[last], v.idleIterators[:last]
	return iterator, nil
}

func (v *View) closeIterators() {
	for _, iterator := range v.idleIterators {
		_ = iterator.Close() // scanStored has recorded the iterator's error.
	}
}

func (v *View) scanStored(selected span, yield func(Position, []byte) bool) (isExhausted bool) {
	if firstRecent := v.recent.getFirstHeight(); selected.upper.Height >= firstRecent {
		selected.upper = Position{Height: firstRecent}
		if selected.lower.Height >= firstRecent {
			return true
		}
	}
	if v.stored == nil {
		return true
	}
	iterator, err := v.takeIterator()
	if err != nil {
		v.recordError(err)
		return false
	}
	defer func() { v.idleIterators = append(v.idleIterators, iterator) }()
	start, advance := iterator.Last, iterator.Prev
	if selected.isAscending {
		start, advance = iterator.First, iterator.Next
	}
	class := selected.table.getClass()
	for _, segment := range iterateInOrder(v.manifest.classes[class].segments, selected.isAscending) {
		if segment.lastHeight < selected.lower.Height || segment.firstHeight > selected.upper.Height {
			continue
		}
		iterator.SetBounds(selected.encodeBounds(encodeSegmentPrefix(class, segment.firstHeight)))
		for isValid := start(); isValid; isValid = advance() {
			if !yield(decodePosition(iterator.Key()), iterator.Value()) {
				return false
			}
		}
		if err := iterator.Error(); err != nil {
			v.recordError(err)
			return false
		}
	}
	return true
}

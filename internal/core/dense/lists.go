package dense

import "math/bits"

// poolChunkShift makes a chunk of a listPool hold at most 32,768 elements, so that the table of chunks stays in the CPU cache.
const poolChunkShift = 15

// Lists holds a header and a short list for each of millions of owners. The lists take memory in proportion to their total
// length, after any sequence of modifications. The zero value has no owner.
//
// The lists of each length are adjacent in one pool. A list that changes its length moves to another pool, and the last
// list of its old pool fills the gap. So Insert, Delete and Set invalidate every list returned before. A header never moves.
type Lists[Header, T any] struct {
	records Array[listRecord[Header]]
	// pools is indexed by length.
	pools []listPool[T]
}

// listRecord lets one cache miss load a header and the position of its list.
type listRecord[Header any] struct {
	header Header
	handle listHandle
}

type listHandle struct{ position, length uint32 }

type listPool[T any] struct {
	// Each chunk holds 1<<shift lists, but the first starts shorter.
	chunks [][]T
	shift  uint8
	// owners is indexed by position.
	owners Log[uint32]
}

func (l *Lists[Header, T]) getValues(handle listHandle) []T {
	if handle.length == 0 {
		return nil
	}
	pool := &l.pools[handle.length]
	shift := pool.shift & 31
	first := (handle.position & (1<<shift - 1)) * handle.length
	return pool.chunks[handle.position>>shift][first : first+handle.length]
}

// CountOwners returns the number of owners.
func (l *Lists[Header, T]) CountOwners() int { return l.records.Len() }

// Extend adds owners with zero headers and empty lists until there are at least count.
func (l *Lists[Header, T]) Extend(count int) { l.records.Extend(count) }

// Truncate removes the owners from count on, whose lists must be empty.
func (l *Lists[Header, T]) Truncate(count int) { l.records.Truncate(count) }

// GetHeader returns the header of an existing owner.
func (l *Lists[Header, T]) GetHeader(owner int) *Header { return &l.records.At(owner).header }

// Get returns the list of owner, who need not exist. The caller may modify its elements.
func (l *Lists[Header, T]) Get(owner int) []T {
	if owner >= l.records.Len() {
		return nil
	}
	return l.getValues(l.records.At(owner).handle)
}

// Insert adds value at offset in the list of an existing owner, and returns its address.
func (l *Lists[Header, T]) Insert(owner, offset int, value T) *T {
	previous := l.Get(owner)
	handle := l.allocate(owner, len(previous)+1)
	values := l.getValues(handle)
	copy(values, previous[:offset])
	values[offset] = value
	copy(values[offset+1:], previous[offset:])
	l.replaceHandle(owner, handle)
	return &values[offset]
}

// Delete removes the element at offset from the list of owner.
func (l *Lists[Header, T]) Delete(owner, offset int) {
	previous := l.Get(owner)
	handle := l.allocate(owner, len(previous)-1)
	values := l.getValues(handle)
	copy(values, previous[:offset])
	copy(values[offset:], previous[offset+1:])
	l.replaceHandle(owner, handle)
}

// Set replaces the list of an existing owner with a copy of values.
func (l *Lists[Header, T]) Set(owner int, values []T) {
	l.replaceHandle(owner, listHandle{})
	handle := l.allocate(owner, len(values))
	copy(l.getValues(handle), values)
	l.replaceHandle(owner, handle)
}

func (l *Lists[Header, T]) allocate(owner, length int) listHandle {
	if length == 0 {
		return listHandle{}
	}
	for len(l.pools) <= length {
		l.pools = append(l.pools, listPool[T]{shift: uint8(max(0, poolChunkShift-bits.Len(uint(len(l.pools)))))})
	}
	pool := &l.pools[length]
	position := pool.owners.Len()
	*pool.owners.Append() = uint32(owner)
	switch {
	case len(pool.chunks) == 0:
		pool.chunks = append(pool.chunks, make([]T, length))
	case position>>pool.shift == len(pool.chunks):
		pool.chunks = append(pool.chunks, make([]T, length<<pool.shift))
	case position>>pool.shift == 0 && position*length == len(pool.chunks[0]):
		pool.chunks[0] = append(make([]T, 0, 2*position*length), pool.chunks[0]...)[:2*position*length]
	}
	return listHandle{uint32(position), uint32(length)}
}

// replaceHandle frees the current list of owner, whose length differs from that of handle.
func (l *Lists[Header, T]) replaceHandle(owner int, handle listHandle) {
	stored := &l.records.At(owner).handle
	freed := *stored
	*stored = handle
	if freed.length == 0 {
		return
	}
	pool := &l.pools[freed.length]
	last := pool.owners.Len() - 1
	if int(freed.position) != last {
		movedOwner := *pool.owners.At(last)
		copy(l.getValues(freed), l.getValues(listHandle{uint32(last), freed.length}))
		*pool.owners.At(int(freed.position)) = movedOwner
		l.records.At(int(movedOwner)).handle = freed
	}
	pool.owners.Truncate(last)
	// One spare chunk stays, so that a list that alternates between two lengths allocates nothing.
	if usedCount := last>>pool.shift + 2; usedCount < len(pool.chunks) {
		pool.chunks[usedCount] = nil
		pool.chunks = pool.chunks[:usedCount]
	}
}

// PrefetchHeaders loads the headers of count owners from first on, and is the first stage of loading their lists.
func (l *Lists[Header, T]) PrefetchHeaders(queue *PrefetchQueue, first, count int) {
	l.records.PrefetchRange(queue, first, count)
}

// PrefetchValues is the second stage of loading the list of owner. It skips all but the start of a long list.
func (l *Lists[Header, T]) PrefetchValues(queue *PrefetchQueue, owner int) {
	const prefetchedCountMax = 16
	if values := l.Get(owner); len(values) > 0 {
		PrefetchSlice(queue, values[:min(len(values), prefetchedCountMax)])
	}
}

package dense

import "math/bits"

// poolChunkShift makes a chunk of a listPool hold at most 1,024 elements.
const poolChunkShift = 10

// Lists holds one short list for each of millions of owners. Its memory is proportional to the total length, after any
// sequence of modifications. The zero value has only empty lists.
//
// The lists of each length are adjacent in one pool. A list that changes its length moves to another pool, and the last
// list of its old pool fills the gap. So Insert, Delete and Set invalidate every slice and pointer returned before.
type Lists[T any] struct {
	handles Array[listHandle]
	// pools is indexed by length.
	pools []listPool[T]
}

type listHandle struct{ position, length uint32 }

type listPool[T any] struct {
	// Each chunk holds 1<<shift lists.
	chunks [][]T
	shift  uint8
	// owners is indexed by position.
	owners Log[uint32]
}

func (l *Lists[T]) getValues(handle listHandle) []T {
	if handle.length == 0 {
		return nil
	}
	pool := &l.pools[handle.length]
	shift := pool.shift & 31
	first := (handle.position & (1<<shift - 1)) * handle.length
	return pool.chunks[handle.position>>shift][first : first+handle.length]
}

// Len returns the length of the list of owner.
func (l *Lists[T]) Len(owner int) int {
	if owner >= l.handles.Len() {
		return 0
	}
	return int(l.handles.At(owner).length)
}

// Get returns the list of owner. The caller may modify its elements.
func (l *Lists[T]) Get(owner int) []T {
	if owner >= l.handles.Len() {
		return nil
	}
	return l.getValues(*l.handles.At(owner))
}

// Insert adds value at offset in the list of owner, and returns its address.
func (l *Lists[T]) Insert(owner, offset int, value T) *T {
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
func (l *Lists[T]) Delete(owner, offset int) {
	previous := l.Get(owner)
	handle := l.allocate(owner, len(previous)-1)
	values := l.getValues(handle)
	copy(values, previous[:offset])
	copy(values[offset:], previous[offset+1:])
	l.replaceHandle(owner, handle)
}

// Set replaces the list of owner with a copy of values.
func (l *Lists[T]) Set(owner int, values []T) {
	l.replaceHandle(owner, listHandle{})
	handle := l.allocate(owner, len(values))
	copy(l.getValues(handle), values)
	l.replaceHandle(owner, handle)
}

func (l *Lists[T]) allocate(owner, length int) listHandle {
	if length == 0 {
		return listHandle{}
	}
	for len(l.pools) <= length {
		l.pools = append(l.pools, listPool[T]{shift: uint8(max(0, poolChunkShift-bits.Len(uint(len(l.pools)))))})
	}
	pool := &l.pools[length]
	position := pool.owners.Len()
	*pool.owners.Append() = uint32(owner)
	if position>>pool.shift == len(pool.chunks) {
		pool.chunks = append(pool.chunks, make([]T, length<<pool.shift))
	}
	return listHandle{uint32(position), uint32(length)}
}

// replaceHandle frees the current list of owner, whose length differs from that of handle.
func (l *Lists[T]) replaceHandle(owner int, handle listHandle) {
	l.handles.Extend(owner + 1)
	stored := l.handles.At(owner)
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
		*l.handles.At(int(movedOwner)) = freed
	}
	pool.owners.Truncate(last)
	// One spare chunk stays, so that a list that alternates between two lengths allocates nothing.
	if usedCount := last>>pool.shift + 2; usedCount < len(pool.chunks) {
		pool.chunks[usedCount] = nil
		pool.chunks = pool.chunks[:usedCount]
	}
}

// PrefetchHandles is the first stage of loading the lists of count owners from first on.
func (l *Lists[T]) PrefetchHandles(first, count int) { l.handles.PrefetchRange(first, count) }

// PrefetchValues is the second stage of loading the list of owner. It skips all but the start of a long list.
func (l *Lists[T]) PrefetchValues(owner int) {
	const prefetchedCountMax = 16
	if values := l.Get(owner); len(values) > 0 {
		PrefetchSlice(values[:min(len(values), prefetchedCountMax)])
	}
}

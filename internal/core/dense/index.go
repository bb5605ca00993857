package dense

import (
	"math/bits"
	"unsafe"
)

const indexLengthMin = 16

// Index finds the position of a record by its key. It stores no keys, since the records hold them,
// so an entry takes 8 bytes and a lookup reads one cache line, whose address is known in advance.
//
// It is a hash table with linear probing, at most half full. Its seed is private to the process, so
// no input can provoke collisions. It offers no iteration, so no result depends on that seed.
type Index[Key comparable] struct {
	entries     []indexEntry
	count       int
	getKey      func(position uint32) Key
	computeHash func(Key) KeyHash
}

type indexEntry struct {
	// hash is 0 only in an empty entry.
	hash     KeyHash
	position uint32
}

// NewIndex returns an empty index of the records whose keys getKey returns. computeHash calls ComputeHash or HashWords.
func NewIndex[Key comparable](getKey func(position uint32) Key, computeHash func(Key) KeyHash) Index[Key] {
	return Index[Key]{entries: make([]indexEntry, indexLengthMin), getKey: getKey, computeHash: computeHash}
}

// Len returns the number of keys.
func (x *Index[Key]) Len() int { return x.count }

// getEntry returns the entry at probe modulo the table length.
func (x *Index[Key]) getEntry(probe KeyHash) *indexEntry {
	return &x.entries[probe&KeyHash(len(x.entries)-1)]
}

// Find returns the position of the record with key, or 0 and false.
func (x *Index[Key]) Find(key Key) (position uint32, found bool) {
	hash := x.computeHash(key)
	for probe := hash; ; probe++ {
		if entry := x.getEntry(probe); entry.hash == 0 || (entry.hash == hash && x.getKey(entry.position) == key) {
			return entry.position, entry.hash != 0
		}
	}
}

// Insert adds key, which must be absent.
func (x *Index[Key]) Insert(key Key, position uint32) {
	x.count++
	x.Reserve(x.count)
	x.insertEntry(indexEntry{x.computeHash(key), position})
}

// Reserve makes the table large enough for count keys.
func (x *Index[Key]) Reserve(count int) {
	if 2*count <= len(x.entries) {
		return
	}
	previous := x.entries
	x.entries = make([]indexEntry, 1<<bits.Len(uint(2*count-1)))
	for _, entry := range previous {
		if entry.hash != 0 {
			x.insertEntry(entry)
		}
	}
}

func (x *Index[Key]) insertEntry(entry indexEntry) {
	probe := entry.hash
	for x.getEntry(probe).hash != 0 {
		probe++
	}
	*x.getEntry(probe) = entry
}

// Delete removes key, which must be present with position.
func (x *Index[Key]) Delete(key Key, position uint32) {
	deleted := indexEntry{x.computeHash(key), position}
	gap := deleted.hash
	for ; *x.getEntry(gap) != deleted; gap++ {
		if x.getEntry(gap).hash == 0 {
			panic("dense: Delete of an absent key")
		}
	}
	// Each later entry whose probe sequence passes the gap moves into it, so no tombstone is needed.
	mask := KeyHash(len(x.entries) - 1)
	for probe := gap + 1; x.getEntry(probe).hash != 0; probe++ {
		if entry := x.getEntry(probe); (probe-entry.hash)&mask >= probe-gap {
			*x.getEntry(gap) = *entry
			gap = probe
		}
	}
	*x.getEntry(gap) = indexEntry{}
	x.count--
}

// Prefetch adds to queue the entry of the key with hash, and the next two, which a collision or a deletion reads.
func (x *Index[Key]) Prefetch(queue *PrefetchQueue, hash KeyHash) {
	queue.add(unsafe.Pointer(x.getEntry(hash)), 3*unsafe.Sizeof(indexEntry{}))
}

// Predict is Find without reading the record, so that the caller can prefetch it. With a
// probability of about Len in 2^31 the position is that of another key.
func (x *Index[Key]) Predict(hash KeyHash) (position uint32, found bool) {
	if hash == 0 {
		return 0, false
	}
	for probe := hash; ; probe++ {
		if entry := x.getEntry(probe); entry.hash == 0 || entry.hash == hash {
			return entry.position, entry.hash != 0
		}
	}
}

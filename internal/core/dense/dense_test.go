package dense

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIndexAgreesWithAMap(t *testing.T) {
	for _, keyCount := range []uint32{12, 5_000} {
		random, isPresent := rand.New(rand.NewPCG(1, 2)), map[uint32]bool{}
		index := NewIndex(func(position uint32) uint32 { return ^position }, ComputeHash)
		for range 100_000 {
			position := random.Uint32N(keyCount)
			actual, found := index.Find(^position)
			if found != isPresent[position] || (found && actual != position) || index.Len() != len(isPresent) {
				t.Fatalf("Find = %d, %t with %d keys; expected %d, %t with %d",
					actual, found, index.Len(), position, isPresent[position], len(isPresent))
			}
			if found {
				index.Delete(^position, position)
				delete(isPresent, position)
			} else {
				index.Insert(^position, position)
				isPresent[position] = true
			}
		}
	}
}

// 300,000 keys have about 20 pairs with the same 31-bit hash.
func TestIndexDistinguishesKeysWithEqualHashes(t *testing.T) {
	index := NewIndex(func(position uint32) uint32 { return position }, ComputeHash)
	for key := range uint32(300_000) {
		if position, found := index.Find(key); found {
			t.Fatalf("absent key %d was found at position %d", key, position)
		}
		index.Insert(key, key)
	}
}

func TestArrayKeepsPointersAndClearsTruncatedElements(t *testing.T) {
	var array Array[int]
	array.Extend(1)
	first := array.At(0)
	array.Extend(2*chunkLength + 1)
	*first, *array.At(chunkLength), *array.At(2 * chunkLength) = 1, 2, 3
	array.Truncate(2 * chunkLength)
	array.Extend(2*chunkLength + 1)
	if actual := [3]int{*array.At(0), *array.At(chunkLength), *array.At(2 * chunkLength)}; actual != [3]int{1, 2, 0} {
		t.Errorf("first elements of the chunks are %v, expected 1, 2 and 0", actual)
	}
}

func TestListsAgreeWithSlicesAndFreeTheirMemory(t *testing.T) {
	const ownerCount = 30_000
	random, model := rand.New(rand.NewPCG(1, 2)), make([][]int, ownerCount)
	var lists Lists[struct{}, int]
	lists.Extend(ownerCount)
	for owner := range model {
		model[owner] = random.Perm(3)
		lists.Set(owner, model[owner])
	}
	for value := range 10_000 {
		owner := random.IntN(ownerCount >> random.IntN(14))
		switch offset := random.IntN(len(model[owner]) + 1); {
		case random.IntN(500) == 0:
			model[owner] = random.Perm(offset)
			lists.Set(owner, model[owner])
		case offset < len(model[owner]) && random.IntN(2) == 0:
			model[owner] = slices.Delete(model[owner], offset, offset+1)
			lists.Delete(owner, offset)
		default:
			model[owner] = slices.Insert(model[owner], offset, value)
			lists.Insert(owner, offset, value)
		}
	}
	if !slices.ContainsFunc(lists.pools, func(pool listPool[int]) bool { return len(pool.chunks) > 2 }) {
		t.Fatal("no pool has three chunks")
	}
	for owner, expected := range model {
		if actual := lists.Get(owner); !slices.Equal(actual, expected) {
			t.Fatalf("list of owner %d is %v, expected %v", owner, actual, expected)
		}
		lists.Set(owner, nil)
	}
	for length, pool := range lists.pools {
		if len(pool.chunks) > 2 {
			t.Errorf("the empty pool of length %d keeps %d chunks", length, len(pool.chunks))
		}
	}
}

func TestSortEntriesIsAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, mask := range []uint64{0, 1, 1 << 63, 0xff00ff, math.MaxUint64} {
		for _, count := range []int{0, 100, 2 * radixSortLengthMin} {
			actual := make([]SortEntry, count)
			for index := range actual {
				actual[index] = SortEntry{Major: random.Uint64() & mask & 0xf00000000000000f, Minor: random.Uint64() & mask, Value: uint32(index)}
			}
			expected := slices.SortedFunc(slices.Values(actual), func(a, b SortEntry) int {
				return cmp.Or(cmp.Compare(a.Major, b.Major), cmp.Compare(a.Minor, b.Minor), cmp.Compare(a.Value, b.Value))
			})
			if SortEntries(actual); !slices.Equal(slices.Concat(SplitByMajor(actual)...), expected) {
				t.Errorf("%d entries with mask %x are not in stable order", count, mask)
			}
		}
	}
}

func TestLogKeepsEntriesAcrossChunksAndFreesAnExceptionalLength(t *testing.T) {
	var log Log[int32]
	for value := range int32(2 * retainedChunksMax * logChunkLength) {
		*log.Append() = value
	}
	log.Truncate(logChunkLength + 1)
	if entries := slices.Collect(log.All()); len(entries) != logChunkLength+1 || *entries[logChunkLength] != logChunkLength {
		t.Errorf("the truncated log has %d entries, and the last is %d", len(entries), *entries[len(entries)-1])
	}
	if log.Reset(); log.Len() != 0 || len(log.chunks) != retainedChunksMax {
		t.Errorf("the reset log has %d entries in %d chunks", log.Len(), len(log.chunks))
	}
}

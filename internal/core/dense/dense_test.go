package dense

import (
	"math/rand/v2"
	"testing"
)

func TestIndexAgreesWithAMap(t *testing.T) {
	for _, keyCount := range []uint32{12, 5_000} {
		random, isPresent := rand.New(rand.NewPCG(1, 2)), map[uint32]bool{}
		index := NewIndex(func(position uint32) uint32 { return ^position })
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
	index := NewIndex(func(position uint32) uint32 { return position })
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

package stream

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

var ownerSeed = maphash.MakeSeed()

// ownerIndex finds the records of an address in one list. It is a chained hash table that stores no address, because a map
// takes 120 bytes for each of the million owners of an eviction.
type ownerIndex[T any] struct {
	records   []T
	getOwners func(*T) (first, second ledger.Address)
	runs      []ownerRun
	// firstNumbers has, for each bucket, the index plus one of its first run, or 0.
	firstNumbers []int32
}

// ownerRun is consecutive records with the same owners, such as the quotes of a ladder.
type ownerRun struct {
	start, end, nextNumber int32
	hash                   uint32
}

func hashOwner(owner ledger.Address) uint32 { return uint32(maphash.Comparable(ownerSeed, owner)) }

// indexByOwner lists each record under the two addresses of getOwners, which may be equal.
func indexByOwner[T any](records []T, getOwners func(*T) (first, second ledger.Address)) ownerIndex[T] {
	x := ownerIndex[T]{records: records, getOwners: getOwners}
	for start, end := 0, 1; start < len(records); start, end = end, end+1 {
		first, second := getOwners(&records[start])
		for ; end < len(records); end++ {
			if nextFirst, nextSecond := getOwners(&records[end]); nextFirst != first || nextSecond != second {
				break
			}
		}
		run := ownerRun{start: int32(start), end: int32(end), hash: hashOwner(first)}
		if x.runs = append(x.runs, run); second != first && hashOwner(second) != run.hash {
			run.hash = hashOwner(second)
			x.runs = append(x.runs, run)
		}
	}
	x.firstNumbers = make([]int32, 1<<bits.Len(uint(len(x.runs))))
	for index := len(x.runs) - 1; index >= 0; index-- {
		firstNumber := x.locateBucket(x.runs[index].hash)
		x.runs[index].nextNumber, *firstNumber = *firstNumber, int32(index+1)
	}
	return x
}

func (x *ownerIndex[T]) locateBucket(hash uint32) *int32 {
	return &x.firstNumbers[hash&uint32(len(x.firstNumbers)-1)]
}

// selectRecords returns copies of the records of owner, in their order. It allocates once, because the block feed waits for it.
func (x *ownerIndex[T]) selectRecords(owner ledger.Address) []T {
	var runs [][]T
	hash := hashOwner(owner)
	for number := *x.locateBucket(hash); number > 0; number = x.runs[number-1].nextNumber {
		if run := &x.runs[number-1]; run.hash == hash {
			if first, second := x.getOwners(&x.records[run.start]); first == owner || second == owner {
				runs = append(runs, x.records[run.start:run.end])
			}
		}
	}
	return slices.Concat(runs...)
}

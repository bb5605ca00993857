package dense

import (
	"cmp"
	"slices"
	"sort"
)

const (
	digitBits = 10
	// radixSortLengthMin is the length from which counting digits is faster than comparing.
	radixSortLengthMin = 1 << digitBits
)

// SortEntry is a value with a key of two words, of which Major is the more significant.
type SortEntry struct {
	Major, Minor uint64
	Value        uint32
}

// CompareKeys compares like cmp.Compare.
func CompareKeys(a, b SortEntry) int {
	if a.Major != b.Major {
		return cmp.Compare(a.Major, b.Major)
	}
	return cmp.Compare(a.Minor, b.Minor)
}

// SortEntries sorts by key, and keeps the order of equal keys. For a million entries, its radix sort is several
// times faster than package slices.
func SortEntries(entries []SortEntry) {
	if len(entries) < radixSortLengthMin {
		slices.SortStableFunc(entries, CompareKeys)
		return
	}
	if slices.IsSortedFunc(entries, CompareKeys) {
		return
	}
	var varying SortEntry
	for _, entry := range entries {
		varying.Major |= entry.Major ^ entries[0].Major
		varying.Minor |= entry.Minor ^ entries[0].Minor
	}
	source, destination := entries, make([]SortEntry, len(entries))
	for _, isMajor := range []bool{false, true} {
		for shift := uint(0); shift < 64; shift += digitBits {
			if varying.getDigit(isMajor, shift) != 0 {
				sortByDigit(destination, source, isMajor, shift)
				source, destination = destination, source
			}
		}
	}
	copy(entries, source)
}

// SplitByMajor returns the runs of sorted that have one Major.
func SplitByMajor(sorted []SortEntry) (runs [][]SortEntry) {
	for len(sorted) > 0 {
		length := sort.Search(len(sorted), func(index int) bool { return sorted[index].Major > sorted[0].Major })
		runs, sorted = append(runs, sorted[:length]), sorted[length:]
	}
	return runs
}

func (e *SortEntry) getDigit(isMajor bool, shift uint) uint64 {
	word := e.Minor
	if isMajor {
		word = e.Major
	}
	return word >> (shift & 63) % (1 << digitBits)
}

func sortByDigit(destination, source []SortEntry, isMajor bool, shift uint) {
	var offsets [1 << digitBits]int
	for index := range source {
		offsets[source[index].getDigit(isMajor, shift)]++
	}
	total := 0
	for digit, count := range offsets {
		offsets[digit] = total
		total += count
	}
	for index := range source {
		offset := &offsets[source[index].getDigit(isMajor, shift)]
		destination[*offset] = source[index]
		*offset++
	}
}

package registry

import (
	"cmp"
	"math"
	"slices"
)

// noQuantile is the result of findQuantile for too little weight. It exceeds every value.
const noQuantile = math.MaxUint64

type weightedValue struct{ value, weight uint64 }

// findQuantile returns the smallest value such that the values up to it have at least weightMin, or
// noQuantile. It sorts values in place.
func findQuantile(values []weightedValue, weightMin uint64) uint64 {
	slices.SortFunc(values, func(a, b weightedValue) int { return cmp.Compare(a.value, b.value) })
	var weight uint64
	for _, entry := range values {
		weight += entry.weight
		if weight >= weightMin {
			return entry.value
		}
	}
	return noQuantile
}

package history

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/api"
)

// heightSet is a set of heights as ascending ranges that neither overlap nor touch. It is immutable.
type heightSet []api.HeightRange

// findRange returns the index of the first range that ends at or above height.
func (s heightSet) findRange(height uint64) int {
	index, _ := slices.BinarySearchFunc(s, height, func(heights api.HeightRange, target uint64) int {
		return cmp.Compare(heights.To, target)
	})
	return index
}

func (s heightSet) contains(height uint64) bool {
	index := s.findRange(height)
	return index < len(s) && s[index].From <= height
}

func (s heightSet) countHeights() (count uint64) {
	for _, heights := range s {
		count += heights.To - heights.From + 1
	}
	return count
}

// add returns s with height, which s does not contain.
func (s heightSet) add(height uint64) heightSet {
	index := s.findRange(height)
	below, merged, above := s[:index], api.HeightRange{From: height, To: height}, s[index:]
	if index > 0 && below[index-1].To == height-1 {
		merged.From, below = below[index-1].From, below[:index-1]
	}
	if len(above) > 0 && above[0].From == height+1 {
		merged.To, above = above[0].To, above[1:]
	}
	return slices.Concat(below, heightSet{merged}, above)
}

// findMissing returns the heights from firstHeight up to but excluding endHeight that s lacks.
func (s heightSet) findMissing(firstHeight, endHeight uint64) (missing heightSet) {
	for _, present := range s[s.findRange(firstHeight):] {
		if present.From >= endHeight {
			break
		}
		if firstHeight < present.From {
			missing = append(missing, api.HeightRange{From: firstHeight, To: present.From - 1})
		}
		firstHeight = present.To + 1
	}
	if firstHeight < endHeight {
		missing = append(missing, api.HeightRange{From: firstHeight, To: endHeight - 1})
	}
	return missing
}

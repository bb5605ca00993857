package history

import (
	"cmp"
	"math"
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

func (s *heightSet) codeFields(c *coder) {
	codeLength(c, (*[]api.HeightRange)(s), math.MaxInt32)
	for index := range *s {
		c.codeUints(&(*s)[index].From, &(*s)[index].To)
	}
}

// add returns the union of s and added, which ends below the highest uint64.
func (s heightSet) add(added api.HeightRange) heightSet {
	start := s.findRange(max(added.From, 1) - 1)
	end := start
	for ; end < len(s) && s[end].From <= added.To+1; end++ {
		added = api.HeightRange{From: min(added.From, s[end].From), To: max(added.To, s[end].To)}
	}
	return slices.Concat(s[:start], heightSet{added}, s[end:])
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

func (s heightSet) countHeights() (count uint64) {
	for _, heights := range s {
		count += heights.To - heights.From + 1
	}
	return count
}

package dense_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestDeadlinesAgreeWithAScan(t *testing.T) {
	for seed := range uint64(40) {
		random, model := rand.New(rand.NewPCG(seed, 0)), map[int]uint64{}
		deadlines := dense.NewDeadlines(func(index int) uint64 { return model[index] })
		drawDeadline := func() uint64 { return []uint64{0, 0, 1, 2, 3, 4, math.MaxUint64}[random.IntN(7)] }
		for range 200 {
			index := random.IntN(1 << random.IntN(1+int(seed)/2))
			model[index] = drawDeadline()
			deadlines.Add(index, model[index])
			current := drawDeadline()
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(index int) bool { return model[index] == 0 || model[index] > current })
			if random.IntN(2) == 0 {
				actual := []int{}
				deadlines.VisitDue(current, func(index int, _ uint64) { actual = append(actual, index) })
				require.Equal(t, expected, actual)
				continue
			}
			earliest, isDue := deadlines.FindDue(current)
			require.Equal(t, len(expected) > 0, isDue)
			if isDue {
				require.Equal(t, slices.MinFunc(expected, func(a, b int) int { return int(min(model[a], 9)) - int(min(model[b], 9)) }), earliest)
				model[earliest] = 0
			}
		}
	}
}

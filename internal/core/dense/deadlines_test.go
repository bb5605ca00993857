package dense_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/dense"
)

func TestDeadlinesAgreeWithASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var deadlines dense.Deadlines
		model := map[int]dense.Deadline{}
		for range 200 {
			index := rapid.IntRange(0, 5_000).Draw(t, "index")
			model[index] = dense.Deadline{Due: rapid.Uint64Max(5).Draw(t, "height"), Sequence: rapid.Uint64Max(2).Draw(t, "sequence")}
			deadlines.Set(index, model[index])
		}
		maps.DeleteFunc(model, func(_ int, deadline dense.Deadline) bool { return deadline.Due == 0 || deadline.Due > 4 })
		expected := slices.SortedFunc(maps.Keys(model), func(a, b int) int {
			return cmp.Or(cmp.Compare(model[a].Due, model[b].Due), cmp.Compare(model[a].Sequence, model[b].Sequence), a-b)
		})
		var actual []int
		for index, isDue := deadlines.FindDue(4); isDue; index, isDue = deadlines.FindDue(4) {
			actual = append(actual, index)
			deadlines.Set(index, dense.Deadline{})
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("due indexes are %v, expected %v", actual, expected)
		}
	})
}

package history

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/api"
)

func TestHeightSetMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		heights := rapid.Uint64Range(1, 30)
		var set heightSet
		model := make(map[uint64]bool)
		for _, height := range rapid.SliceOfDistinct(heights, rapid.ID).Draw(t, "heights") {
			set, model[height] = set.add(api.HeightRange{From: height, To: height}), true
		}
		firstHeight, endHeight := heights.Draw(t, "first"), heights.Draw(t, "end")
		missing, rangeCount := set.findMissing(firstHeight, endHeight), 0
		for height := range uint64(32) {
			isMissing := firstHeight <= height && height < endHeight && !model[height]
			if set.contains(height) != model[height] || missing.contains(height) != isMissing {
				t.Fatalf("set %v with missing %v is wrong at height %d", set, missing, height)
			}
			if model[height] && !model[height-1] {
				rangeCount++
			}
		}
		if len(set) != rangeCount {
			t.Fatalf("set %v has %d ranges, expected %d", set, len(set), rangeCount)
		}
	})
}

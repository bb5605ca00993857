package book

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A level's id is its rank. The longest runs of toggles between two queries are sorted, and rebuild the pages.
func TestDeferredLadderAgreesWithImmediateToggles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rankCount := range []uint64{3, 40, 200 * ladderPageLength} {
		var actual deferredLadder
		var expected ladder
		for range 300 {
			rankMin := random.Uint64N(rankCount)
			for range random.IntN(1 << random.IntN(13)) {
				rank := rankMin + random.Uint64N(rankCount-rankMin)
				actual.toggle(rank, levelID(rank))
				expected.toggle(rank, levelID(rank))
			}
			rankMax := random.Uint64N(rankCount)
			first := slices.DeleteFunc(expected.appendFirst(nil, 1), func(id levelID) bool { return uint64(id) > rankMax })
			if id, found := actual.findFirst(rankMax); found != (len(first) > 0) || (found && id != first[0]) {
				t.Fatalf("findFirst(%d) = %d, %t; expected %v", rankMax, id, found, first)
			}
			if random.IntN(4) == 0 {
				checkLadder(t, actual.flush(), slices.Collect(expected.all()))
			}
		}
	}
}

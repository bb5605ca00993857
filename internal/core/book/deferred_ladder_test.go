package book

import (
	"math"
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

// After a fork, the rank of a buy stop can return with another id, so the toggles of one rank must keep their order.
func TestDeferredLadderKeepsTheLatestIDWhileItsFirstLevelsAreRemoved(t *testing.T) {
	const rankCount = 40 * ladderPageLength
	random := rand.New(rand.NewPCG(3, 4))
	var actual deferredLadder
	var expected ladder
	idsByRank, ranksByID := map[uint64]levelID{}, map[levelID]uint64{}
	toggleRank := func(rank uint64) {
		id, isPresent := idsByRank[rank]
		if delete(idsByRank, rank); !isPresent {
			id = levelID(len(ranksByID))
			idsByRank[rank], ranksByID[id] = id, rank
		}
		actual.toggle(rank, id)
		expected.toggle(rank, id)
	}
	for range 400 {
		for range random.IntN(1 << random.IntN(13)) {
			toggleRank(random.Uint64N(1 + random.Uint64N(rankCount)))
		}
		for range random.IntN(1 << random.IntN(11)) {
			first := expected.appendFirst(nil, 1)
			id, found := actual.findFirst(math.MaxUint64)
			if found != (len(first) > 0) || (found && id != first[0]) {
				t.Fatalf("findFirst = %d, %t; expected %v", id, found, first)
			}
			if found {
				toggleRank(ranksByID[id])
			}
		}
		if random.IntN(8) == 0 {
			checkLadder(t, actual.flush(), slices.Collect(expected.all()))
		}
	}
}

func TestNewFirstLevelAppliesNoDistantToggle(t *testing.T) {
	const levelCount, distantCount = 20 * ladderPageLength, 100
	var levels deferredLadder
	for rank := range uint64(levelCount) {
		levels.toggle(1+rank, levelID(1+rank))
	}
	levels.flush()
	for offset := range uint64(distantCount) {
		levels.toggle(levelCount-offset, levelID(levelCount-offset))
	}
	levels.toggle(0, 0)
	if id, found := levels.findFirst(math.MaxUint64); id != 0 || !found || levels.countToggles() != distantCount {
		t.Fatalf("findFirst = %d, %t and left %d toggles; expected 0, true and %d", id, found, levels.countToggles(), distantCount)
	}
}

func TestRankKeepsItsLatestIDWhileTheFirstLevelApproachesIt(t *testing.T) {
	const toggledRank = 10*ladderPageLength + 20
	var levels deferredLadder
	for rank := range uint64(2 * toggledRank) {
		levels.toggle(rank, 0)
	}
	levels.flush()
	for rank := range uint64(toggledRank) {
		levels.toggle(toggledRank, levelID(rank))
		levels.toggle(toggledRank, levelID(rank+1))
		levels.toggle(rank, 0)
		levels.findFirst(math.MaxUint64)
	}
	if id := levels.flush().appendFirst(nil, 1)[0]; id != toggledRank {
		t.Fatalf("the first level has id %d, expected %d", id, toggledRank)
	}
}

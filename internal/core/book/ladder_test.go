package book

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func checkLadder(t *testing.T, actual *ladder, expected []levelID) {
	t.Helper()
	if !slices.Equal(slices.Collect(actual.all()), expected) {
		t.Fatalf("ladder has %v, expected %v", slices.Collect(actual.all()), expected)
	}
	for index, page := range actual.pages {
		if page.length == 0 || (index > 0 && page.length+actual.pages[index-1].length <= ladderPageLength/2) {
			t.Fatalf("page %d of %d has only %d entries", index, len(actual.pages), page.length)
		}
	}
}

// Each pass inserts every absent rank and removes every present one. A level's id is its rank.
func TestLadderAgreesWithASortedList(t *testing.T) {
	const rankCount = 8 * ladderPageLength
	random := rand.New(rand.NewPCG(1, 2))
	ascending := slices.Sorted(slices.Values(random.Perm(rankCount)))
	descending := slices.Clone(ascending)
	slices.Reverse(descending)
	var actual ladder
	var expected []levelID
	for _, rank := range slices.Concat(random.Perm(rankCount), random.Perm(rankCount), ascending, descending, descending,
		ascending, random.Perm(rankCount)[:rankCount/2], random.Perm(rankCount)) {
		index, isPresent := slices.BinarySearch(expected, levelID(rank))
		if below, found := actual.findBelow(uint64(rank)); found != (index > 0) || (found && below != expected[index-1]) {
			t.Fatalf("findBelow(%d) returned %d and %t in %v", rank, below, found, expected)
		}
		if isPresent {
			actual.remove(uint64(rank))
			expected = slices.Delete(expected, index, index+1)
		} else {
			actual.insert(uint64(rank), levelID(rank))
			expected = slices.Insert(expected, index, levelID(rank))
		}
		checkLadder(t, &actual, expected)
	}
}

func TestEmptyPageIsRemovedBesideAPageThatIsMoreThanHalfFull(t *testing.T) {
	const rankCount = ladderPageLength + 2
	for _, rankMask := range []uint64{0, 0xff} { // The second mask reverses the order.
		var actual ladder
		for rank := range uint64(rankCount) {
			actual.insert(rank^rankMask, 0)
		}
		for rank := range uint64(ladderPageLength / 2) {
			actual.remove(rank ^ rankMask)
		}
		checkLadder(t, &actual, make([]levelID, rankCount-ladderPageLength/2))
	}
}

package book

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/dense"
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
		if below := actual.listBelow(uint64(rank)); (len(below) > 0) != (index > 0) || !slices.Equal(below, expected[index-len(below):index]) {
			t.Fatalf("listBelow(%d) returned %v in %v", rank, below, expected)
		}
		actual.toggle(uint64(rank), levelID(rank))
		if isPresent {
			expected = slices.Delete(expected, index, index+1)
		} else {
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
			actual.toggle(rank^rankMask, 0)
		}
		for rank := range uint64(ladderPageLength / 2) {
			actual.toggle(rank^rankMask, 0)
		}
		checkLadder(t, &actual, make([]levelID, rankCount-ladderPageLength/2))
	}
}

func TestToggleAllAgreesWithSingleToggles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rankCount := range []uint64{2, ladderPageLength, 8 * ladderPageLength} {
		var actual, expected ladder
		for range 100 {
			var toggles []dense.SortEntry
			if random.IntN(4) == 0 {
				for id := range expected.all() {
					toggles = append(toggles, dense.SortEntry{Minor: uint64(id), Value: uint32(id)})
				}
			}
			for range random.IntN(1 << random.IntN(10)) {
				rank := random.Uint64N(rankCount)
				toggles = append(toggles, dense.SortEntry{Minor: rank, Value: uint32(rank)})
			}
			for _, toggle := range toggles {
				expected.toggle(toggle.Minor, levelID(toggle.Value))
			}
			dense.SortEntries(toggles)
			actual.toggleAll(toggles)
			checkLadder(t, &actual, slices.Collect(expected.all()))
		}
	}
}

// The first pass inserts every rank, and the second removes them all.
func TestToggleEachAgreesWithSingleTogglesAcrossManyPages(t *testing.T) {
	const rankCount = 200 * ladderPageLength
	random := rand.New(rand.NewPCG(1, 2))
	var actual, expected ladder
	for ranks := range slices.Chunk(slices.Concat(random.Perm(rankCount), random.Perm(rankCount)), 1_000) {
		var toggles []dense.SortEntry
		for _, rank := range ranks {
			toggles = append(toggles, dense.SortEntry{Minor: uint64(rank), Value: uint32(rank)})
			expected.toggle(uint64(rank), levelID(rank))
		}
		actual.toggleEach(toggles)
		checkLadder(t, &actual, slices.Collect(expected.all()))
	}
	checkLadder(t, &actual, nil)
}

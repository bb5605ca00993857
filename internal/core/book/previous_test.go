package book

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPreviousAnswersLikeAnUnmodifiedCopy(t *testing.T) {
	const sequenceMax = 40
	for seed := range uint64(50) {
		original, modified := New(testMarketCount), New(testMarketCount)
		for _, b := range []*Book{original, modified} {
			b.StartUndoLog(new(UndoLog))
			modifyRandomly(b, rand.New(rand.NewPCG(seed, 0)), 1, sequenceMax)
		}
		modified.StartUndoLog(new(UndoLog))
		modifyRandomly(modified, rand.New(rand.NewPCG(seed, 1)), sequenceMax+1, sequenceMax)
		previous := Previous{Book: modified, SequenceMax: sequenceMax}
		for _, market := range []protocol.MarketID{0, 1, protocol.AllMarkets} {
			require.Equal(t, len(original.ListByAccount(0, market, math.MaxUint64, math.MaxInt)), previous.CountInMarket(0, market))
			for sequence := range uint64(2 * sequenceMax) {
				expected := append(original.ListByAccount(0, market, sequence, 3), original.Find(0, sequence))
				actual := append(previous.ListByAccount(0, market, sequence, 3), previous.Find(0, sequence))
				isEqual := func(slot Slot, order *Order) bool {
					return (order == nil) == (slot == NoSlot) && (order == nil || *order == *original.Get(slot))
				}
				if !slices.EqualFunc(expected, actual, isEqual) {
					t.Fatalf("seed %d: the page of market %d before sequence %d, or that order, differs", seed, market, sequence)
				}
			}
		}
	}
}

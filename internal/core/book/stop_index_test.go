package book

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkStopIndex compares both indexes of the stops with a scan of the slots.
func checkStopIndex(t *testing.T, b *Book) {
	t.Helper()
	var expected [2][]Slot
	for slot, order := range b.All() {
		expected[order.Side] = append(expected[order.Side], slot)
	}
	slices.SortFunc(expected[protocol.Buy], func(first, second Slot) int { return cmp.Compare(b.Get(second).Sequence, b.Get(first).Sequence) })
	require.Equal(t, expected[protocol.Buy], slices.Collect(b.ScanBuyStops()))
	for side, reachingPrice := range map[protocol.Side]uint64{protocol.Buy: protocol.AmountMax, protocol.Sell: 1} {
		computeKey := func(slot Slot) uint64 { return computeRank(side.Opposite(), b.Get(slot).TriggerPrice) }
		slices.SortFunc(expected[side], func(first, second Slot) int {
			return cmp.Or(cmp.Compare(computeKey(first), computeKey(second)), cmp.Compare(b.Get(first).Sequence, b.Get(second).Sequence))
		})
		var actual []Slot
		for _, stop := range b.AppendStopsInRanges(nil, 0, side, []StopRange{{Price: reachingPrice, SequenceMax: math.MaxUint64}}) {
			require.Equal(t, b.Get(Slot(stop.Value)).Sequence, stop.Minor)
			actual = append(actual, Slot(stop.Value))
		}
		require.Equal(t, expected[side], actual)
	}
}

// The numbers of changes between two queries are on both sides of the thresholds for sorting and for rebuilding. An undone
// round frees its sequence numbers, so the next one puts them into other slots before any query.
func TestStopIndexAgreesWithTheSlotsAfterModificationsAndUndos(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	b := New(1)
	var sequence uint64
	for range 120 {
		log, firstSequence, insertionPercent := new(UndoLog), sequence, 20+random.IntN(70)
		b.StartUndoLog(log)
		for range random.IntN(1 << (4 + random.IntN(10))) {
			if slot := Slot(random.IntN(b.CountSlots())); random.IntN(100) < insertionPercent {
				sequence++
				b.Insert(&Order{
					ID: sequence, Sequence: sequence, Price: 1, Remaining: 1, Side: protocol.Side(random.IntN(2)),
					Type: protocol.StopOrder, Stop: protocol.Stop{TriggerPrice: 1 + random.Uint64N(500)},
				})
			} else if !b.Get(slot).isEmpty() {
				b.Remove(slot)
			}
		}
		if random.IntN(2) == 0 {
			checkStopIndex(t, b)
		}
		if random.IntN(2) == 0 {
			b.Revert(log, 0)
			sequence = firstSequence
		}
	}
	checkStopIndex(t, b)
}

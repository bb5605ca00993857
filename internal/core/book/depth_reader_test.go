package book

import (
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The rounds split, merge, drop and rebuild pages, and some have more changes than the sums record.
func TestDepthReaderAgreesWithTheLevels(t *testing.T) {
	t.Parallel()
	const priceCount = 20_000
	random, b := rand.New(rand.NewPCG(5, 6)), New(1)
	var reader DepthReader
	var log UndoLog
	var sequence uint64
	for range 1_500 {
		b.StartUndoLog(&log)
		side, action := protocol.Side(random.IntN(2)), random.IntN(5)
		firstPrice, width := 1+random.Uint64N(priceCount), uint64(1)<<random.IntN(15)
		for range random.IntN(1 << random.IntN(13)) {
			switch slot := Slot(random.IntN(b.CountSlots())); {
			case action < 2 && b.Len() < priceCount:
				sequence++
				b.Insert(&Order{ID: sequence, Sequence: sequence, Side: side, Price: firstPrice + random.Uint64N(width), Remaining: 1 + random.Uint64N(99)})
			case action == 2 && b.FindBest(0, side) != NoSlot:
				b.Remove(b.FindBest(0, side))
			case action == 3 && b.Get(slot).Remaining > 1:
				b.Reduce(slot, 1)
			case b.Get(slot).Remaining > 0:
				b.Remove(slot)
			}
		}
		if random.IntN(4) == 0 {
			b.Revert(&log, random.IntN(log.Len()+1))
		}
		b.FinishModifications()
		levels := b.GetDepth(0, side, random.IntN(2*priceCount))
		b.ResetDepthReader(&reader, 0, side)
		var expected uint64
		for index, level := range levels {
			if expected += level.Quantity; random.IntN(50) == 0 {
				require.Equal(t, expected, reader.SumQuantity(level.Price))
				require.Equal(t, expected-level.Quantity, reader.SumQuantity(level.Price+1-2*uint64(side)))
			}
			if price, _ := reader.FindBestPrice(); index == 0 {
				require.Equal(t, level.Price, price)
			}
		}
	}
}

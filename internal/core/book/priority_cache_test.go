package book

import (
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

func scanForFillingOrder(b *Book, taker *Order, visitedCountMax int) (slot Slot, unfilledQuantity uint64, visitedCount int) {
	unfilledQuantity = taker.Remaining
	for maker := range b.ScanByPriority(taker.Market, taker.Side.Opposite()) {
		if visitedCount == visitedCountMax || (taker.Side == protocol.Buy && maker.Price > taker.Price) ||
			(taker.Side == protocol.Sell && maker.Price < taker.Price) {
			break
		}
		visitedCount++
		if maker.Account != taker.Account {
			if maker.Remaining >= unfilledQuantity {
				return b.Find(maker.Account, maker.ID), unfilledQuantity, visitedCount
			}
			unfilledQuantity -= maker.Remaining
		}
	}
	return NoSlot, unfilledQuantity, visitedCount
}

func TestFindFillingOrderMatchesAScanAfterModificationsAndReverts(t *testing.T) {
	for seed := range uint64(12) {
		random, b, log := rand.New(rand.NewPCG(seed, 0)), New(testMarketCount), new(UndoLog)
		b.StartUndoLog(log)
		for round := range uint64(1_000) {
			taker := Order{
				Account: AccountID(random.IntN(testAccountCount + 1)), Market: protocol.MarketID(random.IntN(testMarketCount)),
				Side: protocol.Side(random.IntN(2)), Price: random.Uint64N(7), Remaining: 1 + random.Uint64N(2<<seed),
			}
			switch random.IntN(20) {
			case 0:
				b.Revert(log, max(0, log.Len()-random.IntN(1<<random.IntN(11))))
			case 1:
				for range random.IntN(2 * priorityCacheSpareCount) {
					if best := b.FindBest(taker.Market, taker.Side.Opposite()); best != NoSlot {
						b.Remove(best)
					}
				}
			default:
				modifyRandomly(b, random, 1+200*round, random.IntN(200))
			}
			visitedCountMax := 1 + random.IntN(1<<seed)
			slot, quantity, count := b.FindFillingOrder(&taker, visitedCountMax)
			expectedSlot, expectedQuantity, expectedCount := scanForFillingOrder(b, &taker, visitedCountMax)
			if slot != expectedSlot || quantity != expectedQuantity || count != expectedCount {
				t.Fatalf("seed %d, round %d: the result is (%d, %d, %d), expected (%d, %d, %d)",
					seed, round, slot, quantity, count, expectedSlot, expectedQuantity, expectedCount)
			}
		}
	}
}

package book

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

const testAccountCount, testMarketCount = 2, 4

// listIndexes returns the content of every index, as seen through the exported methods.
func listIndexes(b *Book) (orders []Order) {
	for market := range protocol.MarketID(testMarketCount) {
		for side := range protocol.Sell + 1 {
			for order := range b.ScanByPriority(market, side) {
				orders = append(orders, *b.Get(b.Find(order.Account, order.ID)))
			}
			orders = append(orders, *b.Get(b.FindBest(market, side)), *b.Get(b.FindWorst(market, side)))
			for _, slot := range b.AppendNextBetter(make([]Slot, 0, b.Len()), b.FindWorst(market, side)) {
				orders = append(orders, *b.Get(slot))
			}
			for _, level := range b.GetDepth(market, side, b.Len()) {
				orders = append(orders, Order{Price: level.Price, Quantity: level.Quantity, ID: uint64(level.OrderCount)})
			}
			orders = append(orders, Order{Quantity: b.SumBidValues(market, 1), ID: uint64(b.CountSideOrders(market, side))})
		}
	}
	for account := range AccountID(testAccountCount) {
		for _, slot := range b.ListByAccount(account, protocol.AllMarkets, math.MaxUint64, math.MaxInt) {
			orders = append(orders, *b.Get(slot))
		}
	}
	for _, slot := range b.AppendByAccount(b.ListExpired(2), 0, protocol.AllMarkets) {
		orders = append(orders, *b.Get(slot))
	}
	return orders
}

// modifyRandomly makes count modifications, of which more insert than remove.
func modifyRandomly(b *Book, random *rand.Rand, firstSequence uint64, count int) {
	for sequence := firstSequence; sequence < firstSequence+uint64(count); sequence++ {
		slot := Slot(random.IntN(b.nodes.Len()))
		switch existing := b.Get(slot); {
		case existing.isEmpty() || random.IntN(2) == 0:
			b.Insert(&Order{
				ID: sequence, Sequence: sequence, Price: 1 + random.Uint64N(5),
				Quantity: 3, Remaining: 3, ExpiryHeight: random.Uint64N(4),
				Account: AccountID(random.IntN(testAccountCount)), Market: protocol.MarketID(random.IntN(testMarketCount)),
				Side: protocol.Side(random.IntN(2)),
			})
		case existing.Remaining > 1 && random.IntN(3) == 0:
			b.Reduce(slot, 1)
		default:
			b.Remove(slot)
		}
	}
}

func TestRevertAndReadRestoreEveryIndexAndTheNextSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var first, second UndoLog
		reverted := New(testMarketCount)
		reverted.StartUndoLog(&first)
		modifyRandomly(reverted, random, 1, rapid.IntRange(0, 500).Draw(t, "kept count"))
		indexes, root, nextSlot := listIndexes(reverted), reverted.ComputeRoot(), reverted.allocator.lowestEmpty

		snapshot := reverted.CaptureSnapshot(rapid.IntRange(1, 50).Draw(t, "slots per part"))
		reverted.StartUndoLog(&second)
		modifyRandomly(reverted, random, 1_000, rapid.IntRange(0, 500).Draw(t, "reverted count"))
		reverted.ComputeRoot()
		snapshot.TrackModifications(&second)
		var encoded []byte
		for part := range snapshot.CountParts() {
			encoded = snapshot.AppendPart(encoded, part)
		}
		reverted.Revert(&second, 0)
		reader := codec.NewReader(encoded)
		decoded := Read(reader, testAccountCount, testMarketCount)
		if err := reader.Finish(); err != nil {
			t.Fatal(err)
		}
		for name, b := range map[string]*Book{"reverted": reverted, "decoded": decoded} {
			if !slices.Equal(listIndexes(b), indexes) || b.ComputeRoot() != root ||
				b.allocator.lowestEmpty != nextSlot {
				t.Fatalf("%s book differs from the original", name)
			}
		}
	})
}

// The counts cross the threshold of concurrent passes.
func TestRemoveAllAndItsUndoAgreeWithSingleRemovals(t *testing.T) {
	for seed, count := range []int{0, 1, 2, 30, 30, 30, 900, 6_000, 6_000} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		single, batched := New(testMarketCount), New(testMarketCount)
		for _, b := range []*Book{single, batched} {
			b.StartUndoLog(new(UndoLog))
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			for sequence := uint64(1); sequence <= uint64(count); sequence++ {
				b.Insert(&Order{
					ID: sequence, Sequence: sequence, Price: 1 + random.Uint64N(uint64(count)/8+1), Quantity: 3, Remaining: 3,
					Account: AccountID(random.IntN(testAccountCount) * random.IntN(count)), Market: protocol.MarketID(random.IntN(testMarketCount)),
				})
			}
			b.StartUndoLog(new(UndoLog))
		}
		initialIndexes, initialRoot := listIndexes(batched), batched.ComputeRoot()
		for round := range uint64(3) {
			var slots []Slot
			for _, slot := range random.Perm(single.CountSlots()) {
				if !single.Get(Slot(slot)).isEmpty() && random.IntN(3) <= int(round) {
					slots = append(slots, Slot(slot))
				}
			}
			var expected, observed []Order
			for _, slot := range slots {
				expected = append(expected, *single.Get(slot))
				single.Remove(slot)
			}
			batched.RemoveAll(slots, func(removed *RemovedOrders) {
				for index := range removed.Len() {
					observed = append(observed, *removed.At(index))
				}
			})
			require.Equal(t, expected, observed)
			for _, b := range []*Book{single, batched} {
				modifyRandomly(b, rand.New(rand.NewPCG(uint64(seed), round)), (round+1)*10_000, count/4)
			}
			require.Equal(t, listIndexes(single), listIndexes(batched))
			require.Equal(t, single.ComputeRoot(), batched.ComputeRoot())
		}
		batched.Revert(batched.undoLog, 0)
		require.Equal(t, initialIndexes, listIndexes(batched))
		require.Equal(t, initialRoot, batched.ComputeRoot())
	}
}

func TestListByAccountStartsAtAnySequence(t *testing.T) {
	const modificationCount, pageLength = 10_000, 3
	b := New(testMarketCount)
	b.StartUndoLog(new(UndoLog))
	modifyRandomly(b, rand.New(rand.NewPCG(1, 2)), 1, modificationCount)
	for _, market := range []protocol.MarketID{1, protocol.AllMarkets} {
		var expected []Slot
		for sequence := range uint64(modificationCount + 2) {
			if actual := b.ListByAccount(1, market, sequence, pageLength); !slices.Equal(actual, expected) {
				t.Fatalf("page of market %d before sequence %d is %v, expected %v", market, sequence, actual, expected)
			}
			if slot := b.Find(1, sequence); slot != NoSlot &&
				(market == protocol.AllMarkets || b.Get(slot).Market == market) {
				expected = slices.Insert(expected[:min(len(expected), pageLength-1)], 0, slot)
			}
		}
	}
}

func TestAllocatorReturnsTheLowestEmptySlot(t *testing.T) {
	const slotCount = 64*64*64 + 5
	var allocator slotAllocator
	allocateSlot := func(expected Slot) {
		if actual := allocator.lowestEmpty; actual != expected {
			t.Fatalf("lowest empty slot is %d, expected %d", actual, expected)
		}
		allocator.markOccupied(expected)
	}
	for slot := range Slot(slotCount) {
		allocateSlot(slot)
	}
	freed := []Slot{64 * 64 * 64, 63, 4_096, 64, 100_000, 4_095}
	for _, slot := range freed {
		allocator.markEmpty(slot)
	}
	for _, slot := range append(slices.Sorted(slices.Values(freed)), slotCount) {
		allocateSlot(slot)
	}
}

func TestLevelQuantitySaturatesAndRecovers(t *testing.T) {
	b := New(testMarketCount)
	b.StartUndoLog(new(UndoLog))
	for sequence := uint64(1); sequence <= 16; sequence++ {
		b.Insert(&Order{ID: sequence, Sequence: sequence, Price: 1, Remaining: protocol.AmountMax})
	}
	saturated := b.GetDepth(0, protocol.Buy, 1)[0].Quantity
	b.Remove(b.FindBest(0, protocol.Buy))
	if recovered := b.GetDepth(0, protocol.Buy, 1)[0].Quantity; saturated != math.MaxUint64 || recovered != 15*protocol.AmountMax {
		t.Errorf("quantity is %d with 16 orders, and %d after removing one", saturated, recovered)
	}
}

func TestEmptyLevelIsReusedUnlessItWasFilledAgain(t *testing.T) {
	b := New(testMarketCount)
	b.StartUndoLog(new(UndoLog))
	var sequence uint64
	insertBid := func(price uint64) {
		sequence++
		b.Insert(&Order{ID: sequence, Sequence: sequence, Price: price, Remaining: 1})
	}
	insertBid(1)
	for _, price := range []uint64{1, 1, 2, 3, 3, 4} {
		b.Remove(b.FindBest(0, protocol.Buy))
		insertBid(price)
		b.FinishModifications()
		require.Equal(t, []Level{{Price: price, Quantity: 1, OrderCount: 1}}, b.GetDepth(0, protocol.Buy, 2))
		require.Equal(t, 1, b.levels.levels.Len()-len(b.levels.freeIDs))
	}
	require.Equal(t, 2, b.levels.levels.Len())
}

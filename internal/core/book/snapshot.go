package book

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/dense"
)

// Snapshot is a view of the slots of a Book as they were at CaptureSnapshot, up to the last order.
type Snapshot struct {
	slots *dense.View[node, Order]
}

// CaptureSnapshot returns a Snapshot that is encoded in parts of slotsPerPart slots.
func (b *Book) CaptureSnapshot(slotsPerPart int) Snapshot {
	lastSlot := Slot(b.nodes.Len() - 1)
	for lastSlot != NoSlot && b.Get(lastSlot).isEmpty() {
		lastSlot--
	}
	return Snapshot{dense.NewView(&b.nodes, int(lastSlot)+1, slotsPerPart, func(node *node) Order { return node.Order })}
}

// TrackModifications must be given every log since the capture, oldest first, before AppendPart. It returns the number of
// slots that it has copied, each of which it copies only once.
func (s Snapshot) TrackModifications(log *UndoLog) (copiedCount int) {
	for entry := range log.entries.All() {
		if s.slots.NeedsRecord(int(entry.slot)) {
			s.slots.RecordPrevious(int(entry.slot), entry.getPrevious())
			copiedCount++
		}
	}
	return copiedCount
}

// CountParts returns the number of parts of the encoding.
func (s Snapshot) CountParts() int { return s.slots.CountParts() }

// AppendPart reads the Book and appends one part of the encoding: a count and every slot after NoSlot.
// An empty slot is written in full, so that the memory that Read allocates is proportional to its input.
func (s Snapshot) AppendPart(buffer []byte, part int) []byte {
	orders := s.slots.ReadPart(part)
	if part == 0 {
		buffer = codec.AppendCount(buffer, s.slots.Len()-1)
		orders = orders[NoSlot+1:]
	}
	for index := range orders {
		buffer = orders[index].appendTo(buffer)
	}
	return buffer
}

// Read decodes the parts of a Snapshot and rebuilds every index. It reports errors through
// reader, and the result is then unusable.
func Read(reader *codec.Reader, accountCount, marketCount int) *Book {
	book := New(marketCount)
	lastSlot := reader.ReadCount("order slots", reader.Len()/orderBytesMin)
	occupied := make([]dense.SortEntry, 0, lastSlot)
	for slot := Slot(1); int(slot) <= lastSlot && reader.Err() == nil; slot++ {
		if order := readOrder(reader, accountCount, marketCount); !order.isEmpty() && reader.Err() == nil {
			book.nodes.Extend(int(slot) + 1)
			book.fillSlot(slot, &order)
			occupied = append(occupied, dense.SortEntry{Minor: order.Sequence, Value: uint32(slot)})
		} else if int(slot) == lastSlot {
			reader.Failf("last order slot %d is empty", slot)
		}
	}
	if reader.Err() != nil {
		return book
	}
	dense.SortEntries(occupied)
	if repeated := book.buildIndexes(occupied); repeated != NoSlot {
		reader.Failf("order %+v repeats a sequence number or an id", *book.Get(repeated))
	}
	return book
}

// buildIndexes indexes the slots in bySequence. It returns an order that repeats a sequence number or an id, or NoSlot.
func (b *Book) buildIndexes(bySequence []dense.SortEntry) (repeated Slot) {
	runPass := func(prefetch func(*dense.PrefetchQueue, *Order), add func(index int, slot Slot, order *Order)) {
		var queue dense.PrefetchQueue
		queue.ProcessInStages(0, len(bySequence),
			func(index int) { dense.Prefetch(&queue, b.getNode(Slot(bySequence[index].Value))) },
			func(index int) { prefetch(&queue, b.Get(Slot(bySequence[index].Value))) },
			func(index int) { add(index, Slot(bySequence[index].Value), b.Get(Slot(bySequence[index].Value))) })
	}
	dense.RunTasks(len(bySequence), func() {
		runPass(func(queue *dense.PrefetchQueue, order *Order) {
			b.levels.idByKey.Prefetch(queue, order.getLevelKey().computeHash())
		},
			func(_ int, slot Slot, order *Order) { b.appendToLevel(slot, order) })
		b.levels.flushLadders()
	}, func() {
		b.stops.flushTriggers()
		b.stops.buys.flush()
	}, func() {
		runPass(func(queue *dense.PrefetchQueue, order *Order) {
			b.accounts.lists.PrefetchHeaders(queue, int(order.Account), 1)
		},
			func(_ int, slot Slot, order *Order) { b.appendToAccount(slot, order) })
	}, func() {
		b.slotByID.Reserve(len(bySequence))
		runPass(func(queue *dense.PrefetchQueue, order *Order) {
			b.slotByID.Prefetch(queue, order.getKey().computeHash())
		},
			func(index int, slot Slot, order *Order) {
				if (index > 0 && order.Sequence == bySequence[index-1].Minor) || b.Find(order.Account, order.ID) != NoSlot {
					repeated = slot
					return
				}
				b.slotByID.Insert(order.getKey(), uint32(slot))
			})
	})
	return repeated
}

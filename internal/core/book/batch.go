package book

import "github.com/kaldera-market/kaldera/internal/core/dense"

// The slots and the three indexes of a Book share no field: each has its own links in a node. Many modifications are
// therefore applied in four passes over their undo entries, which run on different cores and prefetch far ahead
// (journal/mass-closures.md).

// batch is a range of an UndoLog: removals to apply, or modifications of any kind to revert.
type batch struct {
	entries      *dense.Log[undoEntry]
	first, count int
	isUndo       bool
}

// getEntry returns the entry that a pass processes at step.
func (b *batch) getEntry(step int) *undoEntry {
	if b.isUndo {
		step = b.count - 1 - step
	}
	return b.entries.At(b.first + step)
}

// RemovedOrders lists the orders of one call of RemoveAll.
type RemovedOrders struct{ batch batch }

// Len returns the number of orders.
func (r *RemovedOrders) Len() int { return r.batch.count }

// At returns the order that was in slots[index]. The caller must not modify it.
func (r *RemovedOrders) At(index int) *Order { return &r.batch.entries.At(r.batch.first + index).Order }

// RemoveAll has the result of Remove for each of slots. It also calls each of observers once, possibly concurrently. They
// must not read the Book.
func (b *Book) RemoveAll(slots []Slot, observers ...func(removed *RemovedOrders)) {
	const slotsPerTask = 4096
	removed := &RemovedOrders{batch{entries: &b.undoLog.entries, first: b.undoLog.Len(), count: len(slots)}}
	b.undoLog.entries.Grow(len(slots))
	dense.ProcessInParallel(len(slots), slotsPerTask, func(first, end int) {
		var queue dense.PrefetchQueue
		queue.ProcessInStages(first, end,
			func(index int) { dense.Prefetch(&queue, b.getNode(slots[index])) },
			func(index int) { removed.batch.getEntry(index).set(removal, slots[index], b.getNode(slots[index])) })
	})
	tasks := make([]func(), len(observers))
	for index, observe := range observers {
		tasks[index] = func() { observe(removed) }
	}
	b.runBatch(removed.batch, tasks...)
}

func (b *Book) runBatch(work batch, otherTasks ...func()) {
	tasks := append([]func(){
		func() { b.runLevelPass(&work) },
		func() { b.runAccountPass(&work) },
	}, otherTasks...)
	dense.RunTasks(work.count, append(tasks, func() { b.runIDPass(&work) }, func() { b.runSlotPass(&work) })...)
}

func (b *Book) runLevelPass(work *batch) {
	const flushedCountMin = 1024
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, work.count,
		func(step int) {
			entry := work.getEntry(step)
			b.prefetchLinks(&queue, entry.slot, entry.inLevel)
			if work.isUndo {
				b.levels.idByKey.Prefetch(&queue, entry.getLevelKey().computeHash())
			}
		},
		func(step int) {
			entry := work.getEntry(step)
			if entry.kind != removal || !work.isUndo {
				b.levels.levels.PrefetchRange(&queue, int(b.getNode(entry.slot).level), 1)
			} else if id, found := b.levels.idByKey.Predict(entry.getLevelKey().computeHash()); found {
				dense.Prefetch(&queue, b.levels.get(levelID(id)))
			}
		},
		func(step int) { b.updateLevels(work.getEntry(step), work.isUndo) })
	if work.count >= flushedCountMin { // The other passes run meanwhile.
		b.levels.flushLadders()
	}
}

func (b *Book) runAccountPass(work *batch) {
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, work.count,
		func(step int) {
			entry := work.getEntry(step)
			b.accounts.lists.PrefetchHeaders(&queue, int(entry.Account), 1)
			if work.isUndo || entry.inAccount != (links{}) {
				b.prefetchLinks(&queue, entry.slot, entry.inAccount)
			}
		},
		func(step int) { b.accounts.lists.PrefetchValues(&queue, int(work.getEntry(step).Account)) },
		func(step int) { b.updateAccountLists(work.getEntry(step), work.isUndo) })
}

func (b *Book) prefetchLinks(queue *dense.PrefetchQueue, slot Slot, neighbours links) {
	for _, linked := range [...]Slot{slot, neighbours.older, neighbours.newer} {
		if linked != NoSlot {
			dense.Prefetch(queue, &b.getNode(linked).nodeLinks)
		}
	}
}

func (b *Book) runIDPass(work *batch) {
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, work.count,
		func(step int) { b.slotByID.Prefetch(&queue, work.getEntry(step).getKey().computeHash()) },
		func(step int) { b.updateIDIndex(work.getEntry(step), work.isUndo) })
}

func (b *Book) runSlotPass(work *batch) {
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, work.count,
		func(step int) {
			dense.Prefetch(&queue, b.Get(work.getEntry(step).slot))
			b.prefetchSlotRecords(&queue, work.getEntry(step).slot)
		},
		func(step int) { b.updateSlots(work.getEntry(step), work.isUndo) })
}

// isDetaching reports whether e takes its order out of the Book. Only a removal is ever applied from its entry.
func (e *undoEntry) isDetaching(isUndo bool) bool { return !isUndo || e.kind == insertion }

func (b *Book) updateLevels(entry *undoEntry, isUndo bool) {
	switch {
	case !entry.hasLevel():
	case entry.isDetaching(isUndo):
		b.unlinkFromLevel(entry.slot, &entry.Order)
	case entry.kind == removal:
		b.linkToLevel(entry.slot, &entry.Order, b.levels.findOrCreate(&entry.Order), entry.inLevel)
	default:
		b.levels.adjustQuantity(b.getNode(entry.slot).level, &entry.Order, entry.reducedQuantity, 0)
	}
}

func (b *Book) updateAccountLists(entry *undoEntry, isUndo bool) {
	if entry.isDetaching(isUndo) {
		b.unlinkFromAccount(entry.slot, &entry.Order)
	} else if entry.kind == removal {
		b.linkToAccount(entry.slot, &entry.Order, b.accounts.findOrCreateList(&entry.Order), entry.inAccount)
	}
}

func (b *Book) updateIDIndex(entry *undoEntry, isUndo bool) {
	if entry.isDetaching(isUndo) {
		b.slotByID.Delete(entry.getKey(), uint32(entry.slot))
	} else if entry.kind == removal {
		b.slotByID.Insert(entry.getKey(), uint32(entry.slot))
	}
}

func (b *Book) updateSlots(entry *undoEntry, isUndo bool) {
	if entry.isDetaching(isUndo) {
		b.clearSlot(entry.slot)
	} else {
		b.fillSlot(entry.slot, &entry.Order)
	}
}

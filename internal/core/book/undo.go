package book

import "github.com/kaldera-market/kaldera/internal/core/dense"

// UndoLog records the modifications of a Book so that they can be reverted. The zero value is empty.
type UndoLog struct {
	entries dense.Log[undoEntry]
}

type modification uint8

const (
	insertion modification = iota
	reduction
	removal
)

// undoEntry describes one modification completely, so each index can revert it without reading another index.
type undoEntry struct {
	// Order is the inserted order, or the order before its reduction or removal.
	Order
	// inLevel and inAccount are the links of a removed order. Entries are reverted newest first, so those neighbours are
	// adjacent again when it is reinserted, or RemoveAll removed them with it and they are reinserted too.
	inLevel, inAccount links
	reducedQuantity    uint64
	slot               Slot
	kind               modification
}

func (e *undoEntry) set(kind modification, slot Slot, node *node) {
	e.Order, e.inLevel, e.inAccount = node.Order, node.inLevel, node.inAccount
	e.reducedQuantity, e.slot, e.kind = 0, slot, kind
}

// getPrevious returns the content of the slot before the modification.
func (e *undoEntry) getPrevious() Order {
	if e.kind == insertion {
		return Order{}
	}
	return e.Order
}

// Len returns the number of recorded modifications.
func (l *UndoLog) Len() int { return l.entries.Len() }

// StartUndoLog empties log and records every later modification in it. It must be called before
// the first modification.
func (b *Book) StartUndoLog(log *UndoLog) {
	log.entries.Reset()
	b.undoLog = log
	b.clearPriorityCaches()
}

func (b *Book) clearPriorityCaches() {
	if b.hasPriorityCache {
		clear(b.priorityCaches[:])
		b.hasPriorityCache = false
	}
}

// Revert undoes the modifications in log after the first length. Every newer log must already be reverted.
func (b *Book) Revert(log *UndoLog, length int) {
	if count := log.Len() - length; count > 1 {
		if count > priorityCacheSpareCount { // Refilling a cache is then faster than inserting into it.
			b.clearPriorityCaches()
		}
		b.runBatch(batch{entries: &log.entries, first: length, count: count, isUndo: true})
	} else if count == 1 { // A failed replace, for which a batch would cost more than its work.
		entry := log.entries.At(length)
		b.updateLevels(entry, true)
		b.updateAccountLists(entry, true)
		b.updateIDIndex(entry, true)
		b.updateSlots(entry, true)
	}
	log.entries.Truncate(length)
}

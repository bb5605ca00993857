package book

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/dense"
)

// UndoLog records the modifications of a Book so that they can be reverted. The zero value is empty.
type UndoLog struct {
	entries []undoEntry
}

// undoEntry is a slot before one modification. Entries are reverted newest first, so the
// neighbours that previous names are adjacent again when it is reinserted.
type undoEntry struct {
	previous node
	slot     Slot
}

// Len returns the number of recorded modifications.
func (l *UndoLog) Len() int { return len(l.entries) }

// Grow reserves memory for count more modifications.
func (l *UndoLog) Grow(count int) { l.entries = slices.Grow(l.entries, count) }

func (l *UndoLog) record(slot Slot, previous *node) {
	entry := dense.AppendElement(&l.entries)
	entry.previous = *previous
	entry.slot = slot
}

// StartUndoLog empties log and records every later modification in it. It must be called before
// the first modification.
func (b *Book) StartUndoLog(log *UndoLog) {
	log.entries = dense.Recycle(log.entries)
	b.undoLog = log
	clear(b.priorityCaches[:])
}

// Revert undoes the modifications in log after the first length. Every newer log must already be reverted.
func (b *Book) Revert(log *UndoLog, length int) {
	for index := len(log.entries) - 1; index >= length; index-- {
		previous, slot := &log.entries[index].previous, log.entries[index].slot
		switch current := b.getNode(slot); {
		case previous.isEmpty():
			b.detach(slot)
		case current.isEmpty():
			*current = *previous
			current.level = b.levels.findOrCreate(&current.Order)
			b.attach(slot)
		default:
			b.setRemaining(slot, previous.Remaining)
			current.Quantity = previous.Quantity
		}
	}
	log.entries = log.entries[:length]
}

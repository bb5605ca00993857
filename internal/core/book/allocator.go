package book

import (
	"math/bits"

	"github.com/kaldera-market/kaldera/internal/core/dense"
)

// allocatorDepth levels of 64-bit words cover every 32-bit Slot.
const allocatorDepth = 6

// slotAllocator finds the lowest empty slot in constant time. A bit of level 0 is set if its slot
// is occupied, and a bit of a higher level is set if the word below it has every bit set.
type slotAllocator struct {
	levels      [allocatorDepth][]uint64
	lowestEmpty Slot
}

// searchLowestEmpty follows the occupation of lowestEmpty.
func (a *slotAllocator) searchLowestEmpty() Slot {
	if wordIndex := a.lowestEmpty / 64; ^a.levels[0][wordIndex] != 0 { // Every lower word is full.
		return wordIndex*64 + Slot(bits.TrailingZeros64(^a.levels[0][wordIndex]))
	}
	index := 0
	for depth := allocatorDepth - 1; depth >= 0; depth-- {
		offset := 0
		if words := a.levels[depth]; index < len(words) {
			offset = bits.TrailingZeros64(^words[index])
		}
		index = index*64 + offset
	}
	return Slot(index)
}

func (a *slotAllocator) markOccupied(slot Slot) {
	for depth, index := 0, uint(slot); depth < allocatorDepth; depth, index = depth+1, index/64 {
		for uint(len(a.levels[depth])) <= index/64 {
			a.levels[depth] = append(a.levels[depth], 0)
		}
		word := &a.levels[depth][index/64]
		*word |= 1 << (index % 64)
		if ^*word != 0 {
			break
		}
	}
	if slot == a.lowestEmpty {
		a.lowestEmpty = a.searchLowestEmpty()
	}
}

func (a *slotAllocator) markEmpty(slot Slot) {
	a.lowestEmpty = min(a.lowestEmpty, slot)
	for depth, index := 0, uint(slot); depth < allocatorDepth; depth, index = depth+1, index/64 {
		word := &a.levels[depth][index/64]
		wasFull := ^*word == 0
		*word &^= 1 << (index % 64)
		if !wasFull {
			return
		}
	}
}

// prefetchSlot loads what markEmpty reads first.
func (a *slotAllocator) prefetchSlot(queue *dense.PrefetchQueue, slot Slot) {
	dense.Prefetch(queue, &a.levels[0][slot/64])
}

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

// findEmpty returns the lowest empty slot from first on. It climbs only until a word has one.
func (a *slotAllocator) findEmpty(first Slot) Slot {
	depth, index := 0, uint(first)
	emptyBits := ^a.getWord(0, index/64) >> (index % 64)
	for emptyBits == 0 {
		depth, index = depth+1, index/64+1
		emptyBits = ^a.getWord(depth, index/64) >> (index % 64)
	}
	for index += uint(bits.TrailingZeros64(emptyBits)); depth > 0; depth-- {
		index = index*64 + uint(bits.TrailingZeros64(^a.getWord(depth-1, index)))
	}
	return Slot(index)
}

func (a *slotAllocator) getWord(depth int, wordIndex uint) uint64 {
	if words := a.levels[depth]; wordIndex < uint(len(words)) {
		return words[wordIndex]
	}
	return 0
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
		a.lowestEmpty = a.findEmpty(slot)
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

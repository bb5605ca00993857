package ledgersim

import (
	"cmp"
	"slices"
)

// interleaveLanes returns the items of byAge that a small share can hold together with their unselected predecessors. It keeps the
// order of the senders. A sender's lanes alternate, from the least recently selected one, so a backlog in one lane costs another
// at most one of the sender's turns.
func (s *selection) interleaveLanes(byAge []uint32) []uint32 {
	order := make([]uint32, 0, len(byAge))
	// endOffsets holds the bytes of each item and its unselected predecessors.
	endOffsets := make([]int, len(s.items))
	getOffset := func(index uint32) int {
		return max(endOffsets[s.items[index].lanePredecessor], endOffsets[s.items[index].authorityChange])
	}
	getLaneTurn := func(index uint32) uint64 {
		pending := s.items[index].entry
		return pending.sender.laneTurns[pending.Lane]
	}
	compareItems := func(a, b uint32) int {
		if difference := getOffset(a) - getOffset(b); difference != 0 {
			return difference
		}
		return cmp.Or(cmp.Compare(getLaneTurn(a), getLaneTurn(b)), cmp.Compare(a, b))
	}
	senderStart := 0
	for position, index := range byAge {
		item := &s.items[index]
		if endOffsets[index] = getOffset(index) + item.size.bytes; endOffsets[index] <= smallShareBytes {
			order = append(order, index)
		}
		if position+1 == len(byAge) || s.items[byAge[position+1]].sender != item.sender {
			slices.SortFunc(order[senderStart:], compareItems)
			senderStart = len(order)
		}
	}
	return order
}

// recordLaneTurns moves the lane of each selected item of order behind its sender's other lanes.
func (s *selection) recordLaneTurns(order []uint32) {
	for _, index := range order {
		if item := &s.items[index]; item.isSelected {
			sender := item.entry.sender
			sender.turnCount++
			sender.laneTurns[item.entry.Lane] = sender.turnCount
		}
	}
}

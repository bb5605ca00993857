package ledgersim

// laneHeap implements heap.Interface for the pending entries of one lane, with the highest sequence number on top.
type laneHeap []*entry

func (h *laneHeap) Len() int { return len(*h) }

func (h *laneHeap) Less(a, b int) bool { return (*h)[a].Sequence > (*h)[b].Sequence }

func (h *laneHeap) Swap(a, b int) {
	entries := *h
	entries[a], entries[b] = entries[b], entries[a]
	entries[a].laneIndex, entries[b].laneIndex = a, b
}

func (h *laneHeap) Push(value any) {
	added := value.(*entry)
	added.laneIndex, *h = len(*h), append(*h, added)
}

// Pop returns nil, because every caller has the removed element already.
func (h *laneHeap) Pop() any {
	lastIndex := len(*h) - 1
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return nil
}

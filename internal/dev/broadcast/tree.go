package main

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	fanOut        = 2
	chunkBytes    = 32 << 10
	repairTimeout = 750 * time.Millisecond
)

// A message is a kind, a height, a block size, an offset and the data of a chunk. A subscription beyond the size ends it.
const (
	kindAnnouncement = iota
	kindChunk
	kindSubscription
)

// tree forwards each chunk to two children as it arrives, within one region. It verifies only the whole block. A node
// that gets no chunk of an announced block for repairTimeout subscribes to its parent's parent from then on.
type tree struct {
	*host
	// members is the tree in heap order, with the replica as its root.
	members        []int
	parentPosition int
	// sentBytes holds each child's position in the block at height.
	sentBytes        map[int]int
	height, size     int
	received         []byte
	lastProgressTime time.Time
}

func newTree(h *host) strategy {
	t := &tree{host: h, members: append([]int{h.nodeCount + h.getRegion(h.index)}, h.listRegionNodes()...), sentBytes: map[int]int{}}
	position := slices.Index(t.members, h.index)
	t.parentPosition = (position - 1) / fanOut
	for child := fanOut*position + 1; child <= fanOut*(position+1) && child < len(t.members); child++ {
		t.sentBytes[t.members[child]] = 0
	}
	return t
}

func (t *tree) prepareBlock(encoded []byte) func() {
	return func() {
		t.startBlock(t.height+1, len(encoded))
		t.received = encoded
		for _, index := range t.members[1:] {
			t.sendMessage(index, encodeUints(kindAnnouncement, t.height, t.size, 0))
		}
		t.forwardChunks()
	}
}

func (t *tree) startBlock(height, size int) {
	t.height, t.size, t.received, t.lastProgressTime = height, size, make([]byte, 0, size), time.Now()
	for child := range t.sentBytes {
		t.sentBytes[child] = 0
	}
	t.checkParent(height)
}

func (t *tree) checkParent(height int) {
	if height != t.height || len(t.received) == t.size {
		return
	}
	if time.Since(t.lastProgressTime) >= repairTimeout && t.parentPosition > 0 {
		t.sendMessage(t.members[t.parentPosition], encodeUints(kindSubscription, t.height, t.size, t.size+1))
		t.parentPosition, t.lastProgressTime = (t.parentPosition-1)/fanOut, time.Now()
		t.sendMessage(t.members[t.parentPosition], encodeUints(kindSubscription, t.height, t.size, len(t.received)))
	}
	// An empty chunk tells the children that this node is alive, so only those of a dead node move.
	for child := range t.sentBytes {
		t.sendMessage(child, encodeUints(kindChunk, t.height, t.size, 0))
	}
	t.scheduleEvent(t.phase, repairTimeout/10, func() { t.checkParent(height) })
}

func (t *tree) handleMessage(from int, payload []byte) {
	readField := func(index int) int { return int(binary.BigEndian.Uint32(payload[4*index:])) }
	kind, height, size, offset, data := readField(0), readField(1), readField(2), readField(3), payload[16:]
	if height > t.height {
		t.startBlock(height, size)
	}
	switch {
	case height < t.height:
	case kind == kindSubscription && offset > size:
		delete(t.sentBytes, from)
	case kind == kindSubscription:
		t.sentBytes[from] = offset
	case kind == kindChunk:
		t.lastProgressTime = time.Now()
		if offset != len(t.received) || len(data) == 0 {
			return
		}
		if t.received = append(t.received, data...); len(t.received) == size {
			defer func() { t.reportBlock(require.Value(ledger.DecodeBlock(t.received)).Height) }()
		}
	}
	t.forwardChunks()
}

func (t *tree) forwardChunks() {
	for child, offset := range t.sentBytes {
		for ; offset < len(t.received); offset += chunkBytes {
			t.sendMessage(child, append(encodeUints(kindChunk, t.height, t.size, offset), t.received[offset:min(offset+chunkBytes, t.size)]...))
		}
		t.sentBytes[child] = offset
	}
}

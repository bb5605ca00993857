package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// leavesPerBucket slots are hashed together into one node of level 0, and childrenPerNode nodes
	// into one node of the next level. Both are part of the state hash; see journal/state-hash.md.
	leavesPerBucket = 4
	childrenPerNode = 4
	// hashesPerTask is the number of hashes that take about as long as waking another core.
	hashesPerTask = 192
	// markedBucketsMax exceeds the marks of an ordinary block.
	markedBucketsMax = 1 << 17
)

// The first byte of each preimage separates the three kinds of hash.
const (
	prefixBucket = iota
	prefixNode
	prefixRoot
)

// AppendLeaf appends the encoding of slot index to buffer, or nothing if the slot is empty.
// It must be safe for concurrent calls.
type AppendLeaf = func(buffer []byte, index int) []byte

// Tree is a Merkle tree over a slot array. The zero value is the tree of an array of empty slots.
type Tree struct {
	// PrefetchLeaves, if set, is called shortly before count slots from first on are encoded. Some of
	// them may be beyond the end of the array. It must be safe for concurrent calls.
	PrefetchLeaves func(queue *dense.PrefetchQueue, first, count int)
	// PrefetchReferents, if set, is called likewise a little later, for the memory to which those slots refer.
	PrefetchReferents func(queue *dense.PrefetchQueue, first, count int)

	// levels[0] holds the buckets, and the last level holds one node. The hash of a subtree
	// without a non-empty slot is zero.
	levels []level
	// markedBuckets has the latest arguments of MarkDirty. A busy block evicts the bitmap of level 0 from the CPU cache, so
	// setting each bit at once would wait for main memory.
	markedBuckets []uint32
	// dirty is a buffer for the dirty nodes of one level.
	dirty []uint32
}

// MarkDirty records that slot index has changed since the last call of ComputeRoot.
func (t *Tree) MarkDirty(index int) {
	bucket, count := uint32(uint(index)/leavesPerBucket), len(t.markedBuckets)
	if count > 0 && t.markedBuckets[count-1] == bucket {
		return
	}
	if count == markedBucketsMax {
		t.flushMarks()
	}
	t.markedBuckets = append(t.markedBuckets, bucket)
}

func (t *Tree) flushMarks() {
	if len(t.levels) == 0 && len(t.markedBuckets) > 0 {
		t.levels = make([]level, 1)
	}
	for _, bucket := range t.markedBuckets {
		t.levels[0].markDirty(uint(bucket))
	}
	t.markedBuckets = t.markedBuckets[:0]
}

// EstimateDirtyCount returns a rough measure of the number of buckets that ComputeRoot will rehash.
func (t *Tree) EstimateDirtyCount() int {
	if len(t.levels) == 0 {
		return len(t.markedBuckets)
	}
	return len(t.markedBuckets) + len(t.levels[0].dirtyWords)
}

// ComputeRoot rehashes the dirty slots and returns the root, which is zero if every slot is empty.
// Slots at or above leafCount are empty.
func (t *Tree) ComputeRoot(leafCount int, appendLeaf AppendLeaf) ledger.Hash {
	t.flushMarks()
	for depth := 0; depth < len(t.levels); depth++ {
		if depth == len(t.levels)-1 && len(t.levels[depth].hashes) > 1 {
			t.levels = append(t.levels, level{})
			t.levels[depth+1].markDirty(0) // The previous top node gets a parent even if it is clean.
		}
		t.dirty = t.levels[depth].drainDirty(t.dirty[:0])
		dense.ProcessInParallel(len(t.dirty), hashesPerTask, func(first, end int) {
			if depth == 0 {
				t.hashBuckets(t.dirty[first:end], leafCount, appendLeaf)
			} else {
				t.hashNodes(t.dirty[first:end], depth)
			}
		})
		if depth+1 < len(t.levels) {
			for _, index := range t.dirty {
				t.levels[depth+1].markDirty(uint(index) / childrenPerNode)
			}
		}
	}
	return t.hashRoot()
}

// bucketBuffers is the memory of one call of hashBuckets, which would otherwise escape to the heap.
type bucketBuffers struct {
	queue    dense.PrefetchQueue
	preimage []byte
}

var bucketBufferPool = sync.Pool{New: func() any { return new(bucketBuffers) }}

func (t *Tree) hashBuckets(buckets []uint32, leafCount int, appendLeaf AppendLeaf) {
	buffers := bucketBufferPool.Get().(*bucketBuffers)
	defer bucketBufferPool.Put(buffers)
	queue, preimage := &buffers.queue, buffers.preimage
	queue.ProcessInStages(0, len(buckets), func(position int) {
		dense.Prefetch(queue, &t.levels[0].hashes[buckets[position]])
		if t.PrefetchLeaves != nil {
			t.PrefetchLeaves(queue, int(buckets[position])*leavesPerBucket, leavesPerBucket)
		}
	}, func(position int) {
		if t.PrefetchReferents != nil {
			t.PrefetchReferents(queue, int(buckets[position])*leavesPerBucket, leavesPerBucket)
		}
	}, func(position int) {
		bucket := buckets[position]
		preimage = append(preimage[:0], prefixBucket)
		preimage = appendLeaves(preimage, int(bucket)*leavesPerBucket, leavesPerBucket, leafCount, appendLeaf)
		var hash ledger.Hash
		if len(preimage) > 1+leavesPerBucket {
			hash = sha256.Sum256(preimage)
		}
		t.levels[0].hashes[bucket] = hash
	})
	buffers.preimage = preimage
}

// appendLeaves appends count slots from first on, each after its length.
func appendLeaves(buffer []byte, first, count, leafCount int, appendLeaf AppendLeaf) []byte {
	for index := first; index < first+count; index++ {
		buffer = append(buffer, 0)
		if index < leafCount {
			buffer = setLeafLength(appendLeaf(buffer, index), len(buffer))
		}
	}
	return buffer
}

// setLeafLength replaces the byte before preimage[start:] with the length of that leaf.
func setLeafLength(preimage []byte, start int) []byte {
	length := len(preimage) - start
	if length >= 0x80 {
		var encoded [binary.MaxVarintLen64]byte
		return slices.Replace(preimage, start-1, start, codec.AppendCount(encoded[:0], length)...)
	}
	preimage[start-1] = byte(length)
	return preimage
}

func (t *Tree) hashNodes(nodes []uint32, depth int) {
	below := &t.levels[depth-1]
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, len(nodes), func(position int) {
		dense.PrefetchSlice(&queue, below.getChildren(nodes[position]))
		dense.Prefetch(&queue, &t.levels[depth].hashes[nodes[position]])
	}, func(position int) {
		node := nodes[position]
		var hash ledger.Hash
		if children := below.getChildren(node); !areAllZero(children) {
			preimage := [1 + childrenPerNode*sha256.Size]byte{prefixNode}
			for offset := range children {
				*(*ledger.Hash)(preimage[1+offset*sha256.Size:]) = children[offset]
			}
			hash = sha256.Sum256(preimage[:])
		}
		t.levels[depth].hashes[node] = hash
	})
}

// findRootDepth returns the depth of the lowest first node that covers every non-empty slot. Levels above it
// exist only because the array was once longer, so they must not count.
func (t *Tree) findRootDepth() int {
	depth := max(0, len(t.levels)-1)
	for depth > 0 && areAllZero(t.levels[depth-1].getChildren(0)[1:]) {
		depth--
	}
	return depth
}

// hashRoot commits to the first node at the root depth, and to that depth.
func (t *Tree) hashRoot() ledger.Hash {
	depth := t.findRootDepth()
	if len(t.levels) == 0 || t.levels[depth].hashes[0].IsZero() {
		return ledger.Hash{}
	}
	preimage := [2 + sha256.Size]byte{prefixRoot, byte(depth)}
	copy(preimage[2:], t.levels[depth].hashes[0][:])
	return sha256.Sum256(preimage[:])
}

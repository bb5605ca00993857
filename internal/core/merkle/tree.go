package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// leavesPerBucket slots are hashed together into one node of level 0, and childrenPerNode nodes
	// into one node of the next level. Both are part of the state hash; see journal/state-hash.md.
	leavesPerBucket = 4
	childrenPerNode = 4
	// prefetchDistance is the number of hashes that take about as long as one cache miss.
	prefetchDistance = 3
	// hashesPerTask is the number of hashes that take about as long as waking another core.
	hashesPerTask = 192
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
	PrefetchLeaves func(first, count int)
	// PrefetchReferents, if set, is called likewise a little later, for the memory to which those slots refer.
	PrefetchReferents func(first, count int)

	// levels[0] holds the buckets, and the last level holds one node. The hash of a subtree
	// without a non-empty slot is zero.
	levels []level
	// dirty is a buffer for the dirty nodes of one level.
	dirty []uint32
}

// MarkDirty records that slot index has changed since the last call of ComputeRoot.
func (t *Tree) MarkDirty(index int) {
	if len(t.levels) == 0 {
		t.levels = make([]level, 1)
	}
	t.levels[0].markDirty(uint(index) / leavesPerBucket)
}

// CountDirtyWords returns a lower bound of the number of buckets that ComputeRoot will rehash.
func (t *Tree) CountDirtyWords() int {
	if len(t.levels) == 0 {
		return 0
	}
	return len(t.levels[0].dirtyWords)
}

// ComputeRoot rehashes the dirty slots and returns the root, which is zero if every slot is empty.
// Slots at or above leafCount are empty.
func (t *Tree) ComputeRoot(leafCount int, appendLeaf AppendLeaf) ledger.Hash {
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

func (t *Tree) hashBuckets(buckets []uint32, leafCount int, appendLeaf AppendLeaf) {
	preimage := make([]byte, 0, 512)
	for position, bucket := range buckets {
		if ahead := position + 2*prefetchDistance; ahead < len(buckets) && t.PrefetchLeaves != nil {
			t.PrefetchLeaves(int(buckets[ahead])*leavesPerBucket, leavesPerBucket)
			dense.Prefetch(&t.levels[0].hashes[buckets[ahead]])
		}
		if ahead := position + prefetchDistance; ahead < len(buckets) && t.PrefetchReferents != nil {
			t.PrefetchReferents(int(buckets[ahead])*leavesPerBucket, leavesPerBucket)
		}
		preimage = append(preimage[:0], prefixBucket)
		preimage = appendLeaves(preimage, int(bucket)*leavesPerBucket, leavesPerBucket, leafCount, appendLeaf)
		var hash ledger.Hash
		if len(preimage) > 1+leavesPerBucket {
			hash = sha256.Sum256(preimage)
		}
		t.levels[0].hashes[bucket] = hash
	}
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
	for position, node := range nodes {
		if ahead := position + prefetchDistance; ahead < len(nodes) {
			dense.PrefetchSlice(below.getChildren(nodes[ahead]))
			dense.Prefetch(&t.levels[depth].hashes[nodes[ahead]])
		}
		var hash ledger.Hash
		if children := below.getChildren(node); !areAllZero(children) {
			preimage := [1 + childrenPerNode*sha256.Size]byte{prefixNode}
			for offset := range children {
				*(*ledger.Hash)(preimage[1+offset*sha256.Size:]) = children[offset]
			}
			hash = sha256.Sum256(preimage[:])
		}
		t.levels[depth].hashes[node] = hash
	}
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

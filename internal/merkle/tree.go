package merkle

import (
	"crypto/sha256"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// leavesPerBucket slots are hashed together into one node of level 0, and childrenPerNode nodes
	// into one node of the next level. Both are part of the state hash; see journal/state-hash.md.
	leavesPerBucket = 4
	childrenPerNode = 4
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
	// levels[0] holds the buckets, and the last level holds one node. The hash of a subtree
	// without a non-empty slot is zero.
	levels []level
}

type level struct {
	hashes []ledger.Hash
	// dirty lists the nodes to recompute, and dirtyBits is the same set as a bitmap.
	dirty     []uint32
	dirtyBits []uint64
}

func (l *level) markDirty(index int) {
	if index >= len(l.hashes) {
		l.hashes = append(l.hashes, make([]ledger.Hash, index+1-len(l.hashes))...)
		l.dirtyBits = append(l.dirtyBits, make([]uint64, index/64+1-len(l.dirtyBits))...)
	}
	if word, bit := &l.dirtyBits[index/64], uint64(1)<<(index%64); *word&bit == 0 {
		*word |= bit
		l.dirty = append(l.dirty, uint32(index))
	}
}

// MarkDirty records that slot index has changed since the last call of ComputeRoot.
func (t *Tree) MarkDirty(index int) {
	if len(t.levels) == 0 {
		t.levels = make([]level, 1)
	}
	t.levels[0].markDirty(index / leavesPerBucket)
}

// ComputeRoot rehashes the dirty slots and returns the root, which is zero if every slot is empty.
// Slots at or above leafCount are empty.
func (t *Tree) ComputeRoot(leafCount int, appendLeaf AppendLeaf) ledger.Hash {
	for depth := 0; depth < len(t.levels); depth++ {
		if depth == len(t.levels)-1 && len(t.levels[depth].hashes) > 1 {
			t.levels = append(t.levels, level{})
			t.levels[depth+1].markDirty(0) // The previous top node gets a parent even if it is clean.
		}
		current := &t.levels[depth]
		if depth == 0 {
			current.hashBuckets(current.dirty, leafCount, appendLeaf)
		} else {
			current.hashNodes(current.dirty, t.levels[depth-1].hashes)
		}
		for _, index := range current.dirty {
			current.dirtyBits[index/64] = 0
			if depth+1 < len(t.levels) {
				t.levels[depth+1].markDirty(int(index) / childrenPerNode)
			}
		}
		current.dirty = current.dirty[:0]
	}
	return t.hashRoot()
}

func (l *level) hashBuckets(buckets []uint32, leafCount int, appendLeaf AppendLeaf) {
	var preimage, leaf []byte
	for _, bucket := range buckets {
		preimage = append(preimage[:0], prefixBucket)
		for offset := range leavesPerBucket {
			leaf = leaf[:0]
			if index := int(bucket)*leavesPerBucket + offset; index < leafCount {
				leaf = appendLeaf(leaf, index)
			}
			preimage = codec.AppendBytes(preimage, leaf)
		}
		if len(preimage) == 1+leavesPerBucket {
			l.hashes[bucket] = ledger.Hash{}
		} else {
			l.hashes[bucket] = sha256.Sum256(preimage)
		}
	}
}

func (l *level) hashNodes(nodes []uint32, children []ledger.Hash) {
	empty := [1 + childrenPerNode*sha256.Size]byte{prefixNode}
	for _, node := range nodes {
		preimage := empty
		first := int(node) * childrenPerNode
		for offset := range min(childrenPerNode, len(children)-first) {
			copy(preimage[1+offset*sha256.Size:], children[first+offset][:])
		}
		if preimage == empty {
			l.hashes[node] = ledger.Hash{}
		} else {
			l.hashes[node] = sha256.Sum256(preimage[:])
		}
	}
}

// hashRoot commits to the lowest first node that covers every non-empty slot, and to its depth.
// Levels above it exist only because the array was once longer, so they must not count.
func (t *Tree) hashRoot() ledger.Hash {
	depth := len(t.levels) - 1
	if depth < 0 || t.levels[depth].hashes[0].IsZero() {
		return ledger.Hash{}
	}
	for depth > 0 && !t.levels[depth-1].hasSiblingOfFirstNode() {
		depth--
	}
	preimage := [2 + sha256.Size]byte{prefixRoot, byte(depth)}
	copy(preimage[2:], t.levels[depth].hashes[0][:])
	return sha256.Sum256(preimage[:])
}

func (l *level) hasSiblingOfFirstNode() bool {
	for _, hash := range l.hashes[1:min(childrenPerNode, len(l.hashes))] {
		if !hash.IsZero() {
			return true
		}
	}
	return false
}

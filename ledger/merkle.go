package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// MerklePathLengthMax caps the siblings of a Merkle path.
const MerklePathLengthMax = 32

// The first byte of a preimage separates leaves from inner nodes.
const (
	prefixLeaf byte = iota
	prefixNode
)

// HashLeaf returns the hash of the Merkle leaf that is the concatenation of parts. The tree sorts the children of each
// node, so a path needs no directions, and a leaf whose position matters must start with its own index.
func HashLeaf(parts ...[]byte) Hash {
	hasher := sha256.New()
	hasher.Write([]byte{prefixLeaf})
	for _, part := range parts {
		hasher.Write(part)
	}
	var hash Hash
	hasher.Sum(hash[:0])
	return hash
}

// ComputeMerkleRoot returns the root of the tree over leafHashes, or the zero hash if there is none.
func ComputeMerkleRoot(leafHashes []Hash) Hash {
	if len(leafHashes) == 0 {
		return Hash{}
	}
	level := slices.Clone(leafHashes)
	for len(level) > 1 {
		level = reduceLevel(level)
	}
	return level[0]
}

// BuildMerklePath returns the siblings from the leaf at index to the root.
func BuildMerklePath(leafHashes []Hash, index int) []Hash {
	path := []Hash{}
	for level := slices.Clone(leafHashes); len(level) > 1; level, index = reduceLevel(level), index/2 {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
	}
	return path
}

// FoldMerklePath returns the root that leaf and path imply.
func FoldMerklePath(leaf []byte, path []Hash) Hash {
	hash := HashLeaf(leaf)
	for _, sibling := range path {
		hash = hashNode(hash, sibling)
	}
	return hash
}

// reduceLevel overwrites level with its parents. A last node without a sibling moves up unchanged.
func reduceLevel(level []Hash) []Hash {
	for index := 0; index < len(level); index += 2 {
		if index+1 < len(level) {
			level[index/2] = hashNode(level[index], level[index+1])
		} else {
			level[index/2] = level[index]
		}
	}
	return level[:(len(level)+1)/2]
}

func hashNode(first, second Hash) Hash {
	if bytes.Compare(first[:], second[:]) > 0 {
		first, second = second, first
	}
	preimage := [1 + 2*sha256.Size]byte{prefixNode}
	copy(preimage[1:], first[:])
	copy(preimage[1+sha256.Size:], second[:])
	return sha256.Sum256(preimage[:])
}

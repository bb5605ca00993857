package shard

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// The first byte of a preimage separates leaves from inner nodes.
const (
	prefixLeaf byte = iota
	prefixNode
)

// Shard is one part of a block, with its Merkle proof. It is immutable.
type Shard struct {
	Index int
	Data  []byte
	// Proof holds the sibling of each node on the path from the leaf to the root.
	Proof []ledger.Hash
}

// VerifyShard returns an error unless m's root commits to shard's index and data.
func (m *Manifest) VerifyShard(shard *Shard) error {
	if shard.Index >= m.ShardCount || len(shard.Data) != m.ComputeShardBytes() || len(shard.Proof) != computeDepth(m.ShardCount) {
		return fmt.Errorf("shard has index %d, %d bytes and %d proof hashes, expected an index below %d, %d bytes and %d hashes",
			shard.Index, len(shard.Data), len(shard.Proof), m.ShardCount, m.ComputeShardBytes(), computeDepth(m.ShardCount))
	}
	hash := hashLeaf(shard.Data)
	for level, sibling := range shard.Proof {
		if shard.Index>>level&1 == 0 {
			hash = hashNode(hash, sibling)
		} else {
			hash = hashNode(sibling, hash)
		}
	}
	if hash != m.Root {
		return fmt.Errorf("shard %d proves root %s, expected %s", shard.Index, hash, m.Root)
	}
	return nil
}

func computeDepth(leafCount int) int { return bits.Len(uint(leafCount - 1)) }

func hashLeaf(data []byte) ledger.Hash {
	dataHash := sha256.Sum256(data)
	return sha256.Sum256(slices.Concat([]byte{prefixLeaf}, dataHash[:]))
}

func hashNode(left, right ledger.Hash) ledger.Hash {
	return sha256.Sum256(slices.Concat([]byte{prefixNode}, left[:], right[:]))
}

// merkleTree is a perfect binary tree in heap order: the root has index 1. Unused leaves are zero.
type merkleTree []ledger.Hash

func buildTree(data [][]byte) merkleTree {
	leafCount := 1 << computeDepth(len(data))
	tree := make(merkleTree, 2*leafCount)
	for index := range data {
		tree[leafCount+index] = hashLeaf(data[index])
	}
	for index := leafCount - 1; index > 0; index-- {
		tree[index] = hashNode(tree[2*index], tree[2*index+1])
	}
	return tree
}

func (t merkleTree) buildProof(leafIndex int) (proof []ledger.Hash) {
	for index := len(t)/2 + leafIndex; index > 1; index /= 2 {
		proof = append(proof, t[index^1])
	}
	return proof
}

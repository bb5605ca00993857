package proof

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// arity is the number of leaves in a bucket, and of children of a node.
	arity = 4
	// depthMax covers 2^32 accounts.
	depthMax = 15
)

// The first byte of each preimage separates the three kinds of hash.
const (
	prefixBucket = iota
	prefixNode
	prefixRoot
)

// computeAccountsRoot returns the root of the account tree that claim's path implies.
func computeAccountsRoot(claim *api.BalanceProof) (ledger.Hash, error) {
	if len(claim.Leaves) != arity || len(claim.Siblings) > depthMax {
		return ledger.Hash{}, fmt.Errorf("the path has %d leaves and %d levels, expected %d and at most %d",
			len(claim.Leaves), len(claim.Siblings), arity, depthMax)
	}
	preimage := []byte{prefixBucket}
	for _, leaf := range claim.Leaves {
		preimage = codec.AppendBytes(preimage, leaf)
	}
	hash := ledger.Hash(sha256.Sum256(preimage))
	index := claim.BucketIndex
	for level, siblings := range claim.Siblings {
		if len(siblings) != arity-1 {
			return ledger.Hash{}, fmt.Errorf("level %d has %d siblings, expected %d", level, len(siblings), arity-1)
		}
		preimage = []byte{prefixNode}
		for _, child := range slices.Insert(slices.Clone(siblings), int(index%arity), hash) {
			preimage = append(preimage, child[:]...)
		}
		hash = sha256.Sum256(preimage)
		index /= arity
	}
	if index != 0 {
		return ledger.Hash{}, fmt.Errorf("bucket_index %d is outside a tree of %d levels", claim.BucketIndex, len(claim.Siblings))
	}
	return sha256.Sum256(append([]byte{prefixRoot, byte(len(claim.Siblings))}, hash[:]...)), nil
}

package ledger

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
)

// LeafBytesMin is the size of entries that ends a leaf of a version 2 body. Smaller leaves shorten a receipt, and
// take longer to hash (journal/receipts.md).
const LeafBytesMin = 4096

// BodyTree is the Merkle tree of a version 2 body. A leaf is the index of its first transaction, and then whole entries
// of the body, so a verifier that reads it from its start cannot mistake the inside of a memo for a transaction.
// It is immutable.
type BodyTree struct {
	leaves     []bodyLeaf
	leafHashes []Hash
}

type bodyLeaf struct {
	firstIndex int
	entries    []byte
}

// LeafEntry is one transaction of a leaf.
type LeafEntry struct {
	// Index is the transaction's index in its block.
	Index int
	// Encoded is the input of DecodeTransaction and ComputeTransactionID.
	Encoded []byte
}

// newBodyTree ignores everything after the first malformed entry. Decoding such a body fails whatever its hash.
func newBodyTree(body []byte) *BodyTree {
	tree, reader := new(BodyTree), codec.NewReader(body)
	reader.ReadUint()
	var index int
	for reader.Len() > 0 {
		leaf := bodyLeaf{firstIndex: index, entries: body[len(body)-reader.Len():]}
		for ; reader.Len() > 0 && len(leaf.entries)-reader.Len() < LeafBytesMin; index++ {
			readEntry(reader)
		}
		leaf.entries = leaf.entries[:len(leaf.entries)-reader.Len()]
		tree.leaves = append(tree.leaves, leaf)
		tree.leafHashes = append(tree.leafHashes, HashLeaf(codec.AppendCount(nil, leaf.firstIndex), leaf.entries))
	}
	return tree
}

func readEntry(reader *codec.Reader) (transaction []byte) {
	transaction = reader.ReadBytes("transaction", TransactionBytesMax)
	reader.ReadBytes("signer bitmap", len(SignerBitmap{}))
	return transaction
}

// OpenBodyTree returns the tree of an encoded version 2 block, without decoding its transactions.
// It checks the body against the header. The tree aliases encoded.
func OpenBodyTree(encoded []byte) (*BodyTree, error) {
	block, body, err := splitBlock(encoded)
	if err != nil {
		return nil, err
	}
	if block.Version() != Version2 {
		return nil, fmt.Errorf("block %d has header version %d, expected %d", block.Height, block.Version(), Version2)
	}
	tree := newBodyTree(body)
	if actual := ComputeMerkleRoot(tree.leafHashes); actual != block.BodyHash {
		return nil, newBodyHashError(actual, block.BodyHash)
	}
	return tree, nil
}

// BuildPath returns the leaf that holds the block's transaction at transactionIndex, and its Merkle path.
func (t *BodyTree) BuildPath(transactionIndex int) (leaf []byte, path []Hash) {
	leafIndex, isFirst := slices.BinarySearchFunc(t.leaves, transactionIndex, func(leaf bodyLeaf, index int) int {
		return leaf.firstIndex - index
	})
	if !isFirst {
		leafIndex--
	}
	found := t.leaves[leafIndex]
	return append(codec.AppendCount(nil, found.firstIndex), found.entries...), BuildMerklePath(t.leafHashes, leafIndex)
}

// ListEntries returns the block's transactions in order.
func (t *BodyTree) ListEntries() (entries []LeafEntry) {
	for _, leaf := range t.leaves {
		for reader := codec.NewReader(leaf.entries); reader.Len() > 0; {
			entries = append(entries, LeafEntry{Index: len(entries), Encoded: readEntry(reader)})
		}
	}
	return entries
}

// DecodeLeaf returns the transactions of a leaf, which alias it.
func DecodeLeaf(leaf []byte) ([]LeafEntry, error) {
	reader := codec.NewReader(leaf)
	firstIndex := reader.ReadUint()
	if firstIndex >= OperationsPerBlockMax {
		reader.Failf("first index is %d, expected less than %d", firstIndex, OperationsPerBlockMax)
	}
	var entries []LeafEntry
	for lengthBefore := reader.Len(); reader.Len() > 0 && lengthBefore-reader.Len() < LeafBytesMin; {
		entries = append(entries, LeafEntry{Index: int(firstIndex) + len(entries), Encoded: readEntry(reader)})
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode leaf: %w", err)
	}
	return entries, nil
}

package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func newTimedTransaction() ledger.Transaction {
	transaction := newTransaction()
	transaction.ExpiryTimeMs = 1_700_000_000_000
	return transaction
}

// newBlockV2 returns a version 2 block with one transaction for each payload size.
func newBlockV2(payloadSizes ...int) *ledger.Block {
	block := &ledger.Block{Header: ledger.Header{Height: 5, Branch: 1, IntervalMs: 250}, Transactions: []ledger.IncludedTransaction{}}
	for index, size := range payloadSizes {
		included := ledger.IncludedTransaction{Transaction: newTimedTransaction()}
		included.Sequence, included.Operations = uint64(index), []ledger.Operation{{Data: make([]byte, size)}}
		included.Signers.Add(index % ledger.AuthorityKeysMax)
		block.Transactions = append(block.Transactions, included)
	}
	return block
}

func TestTransactionVersionFollowsItsFields(t *testing.T) {
	for version, transaction := range map[uint8]ledger.Transaction{1: newTransaction(), 2: newTimedTransaction()} {
		signed := ledger.SignTransaction(chainID, transaction, testKey)
		encoded := signed.Encode()
		require.Equal(t, version, encoded[0])
		require.Equal(t, signed, require.Value(ledger.DecodeSignedTransaction(encoded)))
		encoded[0] = 3 - version
		_, err := ledger.DecodeSignedTransaction(encoded)
		require.ErrorContains(t, err, "its fields are those of version")
	}
}

func TestVersion1BlockRefusesLaterTransactions(t *testing.T) {
	withOwner, withSubstitute := newTransaction(), newTransaction()
	withOwner.Operations[2].Authority.Keys[0].Owner = ledger.Address{1}
	withSubstitute.Operations[2] = ledger.Operation{Substitute: ledger.NewSetSubstituteKey(chainID, ledger.Address{1}, ledger.Address{2}, testKey)}
	for _, transaction := range []ledger.Transaction{newTimedTransaction(), withOwner, withSubstitute} {
		block := &ledger.Block{Transactions: []ledger.IncludedTransaction{{Transaction: transaction}}}
		_, err := ledger.DecodeBlock(block.Sign(chainID, testKey))
		require.ErrorContains(t, err, "requires header version 2")
		block.IntervalMs = 1
		encoded := block.Sign(chainID, testKey)
		require.Equal(t, block, require.Value(ledger.DecodeBlock(encoded)))
	}
}

func TestEveryByteOfVersion2BlockIsAuthenticated(t *testing.T) {
	for _, block := range []*ledger.Block{newBlockV2(), newBlockV2(4000, 10, 10, 0)} {
		encoded := block.Sign(chainID, testKey)
		require.Equal(t, block, require.Value(ledger.DecodeBlock(encoded)))
		require.Equal(t, block.Header, require.Value(ledger.VerifyHeader(ledger.CutSignedHeader(encoded), chainID, testKey.PublicKey())))
		for index := range encoded {
			altered := slices.Clone(encoded)
			altered[index] ^= 1
			if _, err := ledger.DecodeBlock(altered); err != nil {
				continue
			}
			if _, err := ledger.VerifyHeader(altered, chainID, testKey.PublicKey()); err == nil {
				t.Errorf("byte %d of %d is not authenticated", index, len(encoded))
			}
		}
	}
}

func TestLargestSignedHeaderFitsItsBound(t *testing.T) {
	const maximum = 1<<64 - 1
	block := ledger.Block{Header: ledger.Header{Height: maximum, TimestampMs: maximum, Branch: maximum, IntervalMs: maximum}}
	if size := len(block.EncodeHeader()); size > ledger.SignedHeaderBytesMax {
		t.Errorf("the signed header has %d bytes, the maximum is %d", size, ledger.SignedHeaderBytesMax)
	}
}

func TestEveryTransactionHasAPathToTheBodyHash(t *testing.T) {
	for count := 1; count < 40; count++ {
		block := newBlockV2(slices.Repeat([]int{1900, 0, 4096, 2100, 7}, 8)[:count]...)
		encoded := block.Sign(chainID, testKey)
		require.Equal(t, block.EncodeHeader(), ledger.TrimSignedHeader(encoded))
		tree := require.Value(ledger.OpenBodyTree(encoded))
		allEntries := tree.ListEntries()
		require.Equal(t, count, len(allEntries))
		for index, included := range block.Transactions {
			leaf, path := tree.BuildPath(index)
			require.Equal(t, block.BodyHash, ledger.FoldMerklePath(leaf, path))
			entries := require.Value(ledger.DecodeLeaf(leaf))
			require.Equal(t, ledger.LeafEntry{Index: index, Encoded: included.AppendTo(nil)}, entries[index-entries[0].Index])
			require.Equal(t, allEntries[index], entries[index-entries[0].Index])
		}
	}
}

// The tree sorts the children of a node, so only the index in each leaf fixes the order of the transactions.
func TestBodyHashCommitsToTheOrderOfLeaves(t *testing.T) {
	block := newBlockV2(4096, 4096)
	block.Sign(chainID, testKey)
	original := block.BodyHash
	slices.Reverse(block.Transactions)
	block.Sign(chainID, testKey)
	if block.BodyHash == original {
		t.Error("swapping two leaves kept the body hash")
	}
}

func TestBodyTreeRefusesOtherBodies(t *testing.T) {
	_, err := ledger.OpenBodyTree(newBlock().Sign(chainID, testKey))
	require.ErrorContains(t, err, "has header version 1")
	encoded := newBlockV2(10).Sign(chainID, testKey)
	encoded[len(encoded)-5] ^= 1
	_, err = ledger.OpenBodyTree(encoded)
	require.ErrorContains(t, err, "but the header names")
}

func FuzzDecodeLeaf(f *testing.F) {
	tree, err := ledger.OpenBodyTree(newBlockV2(1, 2).Sign(chainID, testKey))
	require.NoError(f, err)
	leaf, _ := tree.BuildPath(0)
	f.Add(leaf)
	f.Fuzz(func(t *testing.T, leaf []byte) {
		entries, _ := ledger.DecodeLeaf(leaf)
		for _, entry := range entries {
			if transaction, err := ledger.DecodeTransaction(entry.Encoded); err == nil && !bytes.Equal(transaction.AppendTo(nil), entry.Encoded) {
				t.Errorf("transaction %d has a second encoding", entry.Index)
			}
		}
	})
}

// BenchmarkFullBlock measures a block of about 4 MiB of small transactions in each header version.
func BenchmarkFullBlock(b *testing.B) {
	for name, intervalMs := range map[string]uint64{"v1": 0, "v2": 3000} {
		block := &ledger.Block{Header: ledger.Header{IntervalMs: intervalMs}}
		transaction := ledger.Transaction{Operations: []ledger.Operation{{Data: make([]byte, 20)}}}
		block.Transactions = slices.Repeat([]ledger.IncludedTransaction{{Transaction: transaction}}, 80_000)
		encoded := block.Sign(chainID, testKey)
		b.Run("sign/"+name, func(b *testing.B) {
			for b.Loop() {
				block.Sign(chainID, testKey)
			}
		})
		b.Run("decode/"+name, func(b *testing.B) {
			for b.Loop() {
				require.Value(ledger.DecodeBlock(encoded))
			}
		})
	}
}

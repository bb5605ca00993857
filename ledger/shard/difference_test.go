package shard_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// encodeTransactions returns a block with one transaction of 1 KiB for each of seeds.
func encodeTransactions(branch uint64, seeds ...byte) []byte {
	block := ledger.Block{Header: ledger.Header{Branch: branch}}
	for _, seed := range seeds {
		data := make([]byte, 1<<10)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
		block.Transactions = append(block.Transactions, ledger.IncludedTransaction{Transaction: ledger.Transaction{Operations: []ledger.Operation{{Data: data}}}})
	}
	return block.Sign("difference", ledger.NewPrivateKey(ledger.Seed{1}))
}

func FuzzDifferenceRebuildsTheBlockFromItsOrphans(f *testing.F) {
	f.Add([]byte{1, 2, 3}, []byte{4, 5}, []byte{5, 1, 2, 9, 4, 4})
	f.Add([]byte{1, 2}, []byte{}, []byte{1, 2})
	f.Add([]byte{}, []byte{1}, []byte{})
	f.Fuzz(func(t *testing.T, first, second, replacement []byte) {
		orphans, encoded := [][]byte{encodeTransactions(0, first...), encodeTransactions(0, second...)}, encodeTransactions(1, replacement...)
		difference := require.Value(shard.ComputeDifference("difference", encoded, orphans...))
		require.Equal(t, true, bytes.Equal(encoded, require.Value(difference.RebuildBlock(len(encoded), orphans...))))
		bytesMax := 256
		for _, seed := range replacement {
			if bytesMax += 16; !bytes.Contains(first, []byte{seed}) && !bytes.Contains(second, []byte{seed}) {
				bytesMax += 1200
			}
		}
		require.Equal(t, true, difference.CountBytes() <= bytesMax)
	})
}

func TestDifferenceCannotExceedTheBlockOrItsBases(t *testing.T) {
	orphan, encoded := encodeTransactions(0, 1, 2), encodeTransactions(1, 2, 1)
	difference := require.Value(shard.ComputeDifference("difference", encoded, orphan))
	_, err := difference.RebuildBlock(len(encoded)-1, orphan)
	require.ErrorContains(t, err, "copy length")
	_, err = difference.RebuildBlock(len(encoded), orphan[:1])
	require.ErrorContains(t, err, "copy offset")
}

// encodeShuffledBlocks returns a version 2 block of small transactions with many sizes, and a replacement with another order.
func encodeShuffledBlocks(transactionCount int) (orphan, replacement []byte) {
	source := rand.NewChaCha8([32]byte{1})
	block, random := ledger.Block{Header: ledger.Header{IntervalMs: 250}}, rand.New(source)
	for range transactionCount {
		transaction := ledger.Transaction{Operations: []ledger.Operation{{Data: make([]byte, 4+random.IntN(30))}}}
		_, _ = source.Read(transaction.Sender[:])
		block.Transactions = append(block.Transactions, ledger.IncludedTransaction{Transaction: transaction})
	}
	key := ledger.NewPrivateKey(ledger.Seed{1})
	orphan = block.Sign("difference", key)
	random.Shuffle(transactionCount, reflect.Swapper(block.Transactions))
	return orphan, block.Sign("difference", key)
}

func TestDifferenceCopiesEveryTransactionOfAVersion2Block(t *testing.T) {
	const transactionCount, copyBytesMax = 5000, 5
	orphan, replacement := encodeShuffledBlocks(transactionCount)
	difference := require.Value(shard.ComputeDifference("difference", replacement, orphan))
	require.Equal(t, true, bytes.Equal(replacement, require.Value(difference.RebuildBlock(len(replacement), orphan))))
	if bytesMax := ledger.SignedHeaderBytesMax + copyBytesMax*transactionCount; difference.CountBytes() > bytesMax {
		t.Errorf("the difference of a block of %d bytes has %d, expected at most %d", len(replacement), difference.CountBytes(), bytesMax)
	}
}

func BenchmarkComputeDifference(b *testing.B) {
	orphan, replacement := encodeShuffledBlocks(5000)
	other, _ := encodeShuffledBlocks(4000)
	for b.Loop() {
		require.Value(shard.ComputeDifference("difference", replacement, orphan, other))
	}
}

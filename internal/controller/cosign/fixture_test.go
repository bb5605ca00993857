package cosign

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
)

// signerSet is an authority of equal weights and its keys, in the authority's order.
type signerSet struct {
	keys      []*ledger.PrivateKey
	authority *ledger.Authority
}

func newSignerSet(keyCount int) signerSet {
	set := signerSet{authority: &ledger.Authority{Threshold: uint64(keyCount*7/10 + 1)}}
	for index := range keyCount {
		set.keys = append(set.keys, replaytest.SigningKey(index))
	}
	slices.SortFunc(set.keys, func(a, b *ledger.PrivateKey) int { return a.PublicKey().Compare(b.PublicKey()) })
	for _, key := range set.keys {
		set.authority.Keys = append(set.authority.Keys, ledger.WeightedKey{Key: key.PublicKey(), Weight: 1})
	}
	return set
}

func computeBlockHash(height uint64) ledger.Hash {
	return ledger.ComputeDigest("test/block", "", codec.AppendUint(nil, height))
}

// sealBatches returns count full batches of block 1, with sequence numbers from 0.
func (s signerSet) sealBatches(count int) []*payout.Batch {
	batches := make([]*payout.Batch, count)
	payouts := make([]payout.Payout, ledger.TransfersPerBlockMax)
	for sequence := range batches {
		transaction := ledger.Transaction{Sequence: uint64(sequence), Anchor: ledger.BlockRef{Height: 1, Hash: computeBlockHash(1)}}
		transaction.Operations = []ledger.Operation{{Transfer: new(ledger.Transfer)}}
		batches[sequence] = &payout.Batch{
			ID: transaction.ComputeID(replaytest.ChainID), Transaction: transaction, Authority: s.authority, Payouts: payouts,
		}
	}
	return batches
}

// newPool returns the pool of key keyIndex after it has signed batches.
func (s signerSet) newPool(keyIndex int, batches []*payout.Batch) *Pool {
	pool := NewPool(replaytest.ChainID, s.keys[keyIndex:keyIndex+1])
	pool.SetBatches(batches, 0)
	pool.TakeDeliveries()
	return pool
}

// findCollector returns the first collector that the block at height draws.
func (s signerSet) findCollector(height uint64) int {
	return listIndexes(SelectCollectors(s.authority, computeBlockHash(height)))[0]
}

// listOthers returns every key index but excluded.
func (s signerSet) listOthers(excluded int) (indexes []int) {
	for index := range s.keys {
		if index != excluded {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s signerSet) signShare(keyIndex int, batch *payout.Batch) Share {
	return Share{
		Sequence: batch.Transaction.Sequence, BatchID: batch.ID, KeyIndex: uint8(keyIndex), Signature: s.keys[keyIndex].Sign(batch.ID),
	}
}

func (s signerSet) addShares(pool *Pool, keyIndexes []int, batches ...*payout.Batch) {
	for _, batch := range batches {
		for _, index := range keyIndexes {
			pool.AddShare(s.keys[index].PublicKey(), s.signShare(index, batch))
		}
	}
}

func (s signerSet) addInvalidShares(pool *Pool, keyIndexes []int, batch *payout.Batch) {
	for _, index := range keyIndexes {
		share := s.signShare(index, batch)
		share.Signature[32] ^= 1
		pool.AddShare(s.keys[index].PublicKey(), share)
	}
}

// requireSubmission takes the pool's transactions and checks their sequence numbers and signatures.
func (s signerSet) requireSubmission(t *testing.T, pool *Pool, nowMs uint64, expectedSequences ...uint64) {
	t.Helper()
	transactions, _ := pool.TakeTransactions(nowMs)
	var sequences []uint64
	for _, signed := range transactions {
		sequences = append(sequences, signed.Transaction.Sequence)
		validKeys := map[ledger.PublicKey]bool{}
		for _, signature := range signed.Signatures {
			if signature.Key.Verify(signed.ComputeID(), signature.Signature) {
				validKeys[signature.Key] = true
			}
		}
		if len(validKeys) != len(signed.Signatures) || uint64(len(validKeys)) != s.authority.Threshold {
			t.Fatalf("%d signatures have %d valid distinct keys, expected %d",
				len(signed.Signatures), len(validKeys), s.authority.Threshold)
		}
	}
	if !slices.Equal(sequences, expectedSequences) {
		t.Fatalf("submitted sequences %v, expected %v", sequences, expectedSequences)
	}
}

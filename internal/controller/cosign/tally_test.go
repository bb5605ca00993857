package cosign

import (
	"crypto/rand"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/kaldera-market/kaldera/ledger"
)

func TestVerifiesOnlyWhatTheThresholdNeeds(t *testing.T) {
	set := newSignerSet(100)
	batches, collector := set.sealBatches(1), set.findCollector(1)
	pool, others := set.newPool(collector, batches), set.listOthers(collector)

	set.addShares(pool, others[:69], batches...)
	set.requireSubmission(t, pool, 0)
	if count := pool.GetCounters().SignaturesVerified; count != 0 {
		t.Errorf("verified %d signatures below the threshold", count)
	}
	set.addShares(pool, others[69:], batches...)
	set.requireSubmission(t, pool, 0, 0)
	if count := pool.GetCounters().SignaturesVerified; count != 70 {
		t.Errorf("verified %d signatures, expected 70 besides the own", count)
	}
}

func TestInvalidSignaturesCostOneVerificationEach(t *testing.T) {
	set := newSignerSet(100)
	batches, collector := set.sealBatches(2), set.findCollector(1)
	pool, others := set.newPool(collector, batches), set.listOthers(collector)
	for sequence, batch := range batches {
		for range 3 {
			set.addInvalidShares(pool, others[:29], batch)
		}
		set.addShares(pool, others[29:], batch)
		set.requireSubmission(t, pool, 0, uint64(sequence))
	}
	// The second batch is complete without the suspect senders, so their signatures are not verified.
	if counters := pool.GetCounters(); counters.SignaturesInvalid != 29 || counters.SignaturesVerified != 29+2*70 {
		t.Errorf("counters are %+v, expected 29 invalid of 169 verified signatures", counters)
	}
}

func TestKeyCountsOnceWithDifferentSignatureBytes(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(1)
	pool, first := set.newPool(0, batches), set.signShare(1, batches[0])
	seed := set.keys[1].Seed()
	randomized, err := ed25519.NewKeyFromSeed(seed[:]).Sign(rand.Reader, first.BatchID[:], &ed25519.Options{AddedRandomness: true})
	if err != nil {
		t.Fatal(err)
	}
	second := first
	second.Signature = ledger.Signature(randomized)
	if second == first || !set.keys[1].PublicKey().Verify(second.BatchID, second.Signature) {
		t.Fatal("the test needs a second valid signature")
	}

	pool.AddShare(set.keys[1].PublicKey(), first)
	pool.AddShare(set.keys[1].PublicKey(), second)
	pool.AddShare(set.keys[2].PublicKey(), second)
	set.requireSubmission(t, pool, 0)
	set.addShares(pool, []int{3}, batches...)
	set.requireSubmission(t, pool, 0, 0)
}

func TestPeerCannotDisplaceAnotherKeysSignature(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(1)
	pool, forged := set.newPool(0, batches), set.signShare(3, batches[0])
	for _, claimedIndex := range []uint8{255, 1} {
		forged.KeyIndex = claimedIndex
		pool.AddShare(set.keys[3].PublicKey(), forged)
	}
	set.addShares(pool, []int{1, 2}, batches...)
	set.requireSubmission(t, pool, 0, 0)
}

func TestSuspectSenderCountsAgainInTheNextRound(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(1)
	pool := set.newPool(0, batches)
	set.addShares(pool, []int{1}, batches...)
	set.addInvalidShares(pool, []int{2}, batches[0])
	set.requireSubmission(t, pool, 0)

	pool.OpenRecoveryRound(computeBlockHash(2))
	set.addShares(pool, []int{2}, batches...)
	set.requireSubmission(t, pool, 0, 0)
}

// BenchmarkCollectBatch times one collector's work on one batch of 100 signers.
func BenchmarkCollectBatch(b *testing.B) {
	set := newSignerSet(100)
	batches, collector := set.sealBatches(1), set.findCollector(1)
	for _, variant := range []struct {
		name                       string
		invalidCount, suspectCount int
	}{
		{"valid", 0, 0}, {"valid_verified_singly", 0, 99}, {"29_invalid_first_time", 29, 0}, {"29_invalid_again", 29, 29},
	} {
		var shares []Share
		for position, index := range set.listOthers(collector) {
			shares = append(shares, set.signShare(index, batches[0]))
			if position < variant.invalidCount {
				shares[position].Signature[32] ^= 1
			}
		}
		b.Run(variant.name, func(b *testing.B) {
			for b.Loop() {
				pool := set.newPool(collector, batches)
				for position, share := range shares {
					key := set.keys[share.KeyIndex].PublicKey()
					pool.AddShare(key, share)
					pool.senders[key][direct].isSuspect = position < variant.suspectCount
					pool.TakeTransactions(0)
				}
				if pool.GetCounters().BatchesSubmitted != 1 {
					b.Fatal("the batch was not submitted")
				}
			}
		})
	}
}

package cosign

import (
	"maps"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ownedSet has 7 seats with a threshold of 5, so every seat collects. Each owner has named a substitute.
type ownedSet struct {
	signerSet
	substituteKeys []*ledger.PrivateKey
	substitutes    ledger.Substitutes
	batch          *payout.Batch
}

func newOwnedSet() *ownedSet {
	set := &ownedSet{signerSet: newSignerSet(7), substitutes: ledger.Substitutes{}}
	for seat := range set.keys {
		set.authority.Keys[seat].Owner = ledger.Address{1, byte(seat)}
		set.substituteKeys = append(set.substituteKeys, nil)
		set.setSubstitute(seat, replaytest.TraderKey(seat))
	}
	set.batch = set.sealBatches(1)[0]
	return set
}

func (s *ownedSet) setSubstitute(seat int, key *ledger.PrivateKey) {
	s.substitutes = maps.Clone(s.substitutes)
	s.substituteKeys[seat], s.substitutes[s.authority.Keys[seat].Owner] = key, key.PublicKey()
}

func (s *ownedSet) newPoolWith(keys ...*ledger.PrivateKey) *Pool {
	pool := NewPool(replaytest.ChainID, keys)
	pool.SetSubstitutes(s.substitutes)
	pool.SetBatches([]*payout.Batch{s.batch}, 0)
	return pool
}

// addSubstituteShares gives collector the shares that the seats' substitutes send.
func (s *ownedSet) addSubstituteShares(collector *Pool, seats ...int) {
	for _, seat := range seats {
		collector.AddShare(s.substituteKeys[seat].PublicKey(), s.newPoolWith(s.substituteKeys[seat]).TakeDeliveries()[0].Shares[0])
	}
}

// expectSubmittedKeys accepts collector's submission, which must have valid signatures of exactly the expected keys.
func (s *ownedSet) expectSubmittedKeys(t *testing.T, collector *Pool, expected ...*ledger.PrivateKey) {
	t.Helper()
	collector.TakeDeliveries()
	transactions, _ := collector.TakeTransactions(0)
	var actual []ledger.KeySignature
	for _, signed := range transactions {
		actual = append(actual, signed.Signatures...)
	}
	collector.HandleSubmitResult(0, s.batch.ID, ledger.SubmitAccepted, 0)
	compareKeys := func(a, b ledger.KeySignature) int { return a.Key.Compare(b.Key) }
	require.Equal(t, slices.SortedFunc(slices.Values(ledger.SignTransaction(replaytest.ChainID, s.batch.Transaction, expected...).Signatures), compareKeys),
		slices.SortedFunc(slices.Values(actual), compareKeys))
}

func TestSubstitutesCountOnlyAfterABatchHasMissedABlock(t *testing.T) {
	set := newOwnedSet()
	collector := set.newPoolWith(set.substituteKeys[0])
	set.addSubstituteShares(collector, 1, 2, 3, 4, 5, 6)
	set.expectSubmittedKeys(t, collector)
	collector.OpenRecoveryRound(computeBlockHash(2))
	set.expectSubmittedKeys(t, collector, set.substituteKeys...)
	set.expectSubmittedKeys(t, collector)
}

func TestThresholdOfSeatKeysIsSubmittedWithoutSubstitutes(t *testing.T) {
	set := newOwnedSet()
	collector := set.newPoolWith(set.substituteKeys[0], set.keys[0])
	set.addSubstituteShares(collector, 5, 6)
	set.addShares(collector, []int{1, 2, 3, 4}, set.batch)
	collector.OpenRecoveryRound(computeBlockHash(2))
	set.expectSubmittedKeys(t, collector, set.keys[:5]...)
}

func TestSeatCountsOnceIfBothOfItsKeysSign(t *testing.T) {
	set := newOwnedSet()
	collector := set.newPoolWith(set.keys[0])
	collector.OpenRecoveryRound(computeBlockHash(2))
	set.addShares(collector, []int{1, 2, 3}, set.batch)
	set.addSubstituteShares(collector, 0, 1, 2, 3)
	set.expectSubmittedKeys(t, collector)
	set.addSubstituteShares(collector, 4)
	set.expectSubmittedKeys(t, collector, append(set.keys[:4:4], set.substituteKeys[4])...)
}

func TestBatchThatNeedsSubstitutesIsSubmittedAgainWhenItsSignaturesChange(t *testing.T) {
	set := newOwnedSet()
	collector := set.newPoolWith(set.substituteKeys[0])
	collector.OpenRecoveryRound(computeBlockHash(2))
	set.addSubstituteShares(collector, 1, 2, 3, 4)
	set.expectSubmittedKeys(t, collector, set.substituteKeys[:5]...)

	set.setSubstitute(4, replaytest.TraderKey(20))
	collector.SetSubstitutes(set.substitutes)
	set.expectSubmittedKeys(t, collector)
	set.addSubstituteShares(collector, 4)
	set.expectSubmittedKeys(t, collector, set.substituteKeys[:5]...)
	set.addSubstituteShares(collector, 5)
	set.expectSubmittedKeys(t, collector, set.substituteKeys[:6]...)
}

func TestInvalidShareOfASubstituteDoesNotCount(t *testing.T) {
	set := newOwnedSet()
	collector := set.newPoolWith(set.substituteKeys[0])
	collector.OpenRecoveryRound(computeBlockHash(2))
	set.addSubstituteShares(collector, 1, 2, 3)
	forged := set.signShare(4, set.batch)
	forged.KeyIndex += substituteOffset
	collector.AddShare(set.keys[4].PublicKey(), forged)
	set.expectSubmittedKeys(t, collector)
	set.addSubstituteShares(collector, 4)
	set.expectSubmittedKeys(t, collector, set.substituteKeys[:5]...)
}

func TestKeySignsAndPostsOutstandingBatchesOnceItIsASubstitute(t *testing.T) {
	set := newOwnedSet()
	key := replaytest.TraderKey(20)
	signer := set.newPoolWith(key)
	require.Equal(t, 0, len(signer.TakeDeliveries()))
	set.setSubstitute(3, key)
	signer.SetSubstitutes(set.substitutes)
	require.Equal(t, len(set.keys)-1, len(signer.TakeDeliveries()))
	signer.RequestPosts()
	posted := signer.TakePost(key, 2).Signatures
	require.Equal(t, []protocol.PostedSignature{{BatchID: set.batch.ID, Signature: key.Sign(set.batch.ID)}}, posted)

	collector := set.newPoolWith(set.keys[0])
	collector.OpenRecoveryRound(computeBlockHash(2))
	set.addShares(collector, []int{1, 2, 4}, set.batch)
	collector.AddPostedSignature(collector.IndexSigners()[key.Address()], posted[0], 3)
	set.expectSubmittedKeys(t, collector, set.keys[0], set.keys[1], set.keys[2], key, set.keys[4])
}

// No rate limit applies to substitutes, so nothing may remain of a former one.
func TestPostsOfFormerSubstitutesLeaveNoSenderOrCandidate(t *testing.T) {
	set := newOwnedSet()
	collector := set.newPoolWith(set.keys[0])
	for index := range 20 {
		key := replaytest.TraderKey(20 + index)
		set.setSubstitute(3, key)
		collector.SetSubstitutes(set.substitutes)
		collector.AddPostedSignature(key.PublicKey(), protocol.PostedSignature{BatchID: set.batch.ID, Signature: key.Sign(set.batch.ID)}, 3)
	}
	require.Equal(t, []int{1, 1}, []int{len(collector.senders), len(collector.entries[0].candidates)})

	collector.OpenRecoveryRound(computeBlockHash(2))
	set.addShares(collector, []int{1, 2, 4}, set.batch)
	collector.AddPostedSignature(set.keys[3].PublicKey(), protocol.PostedSignature{BatchID: set.batch.ID}, 3)
	set.expectSubmittedKeys(t, collector, set.keys[0], set.keys[1], set.keys[2], set.substituteKeys[3], set.keys[4])
}

package cosign

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// requirePost takes the due post of key 0 at ledgerHeight and checks its sequence numbers.
func (s signerSet) requirePost(t *testing.T, pool *Pool, ledgerHeight uint64, expected ...uint64) protocol.PostSignatures {
	t.Helper()
	operation := pool.TakePost(s.keys[0], ledgerHeight)
	var sequences []uint64
	for _, posted := range operation.Signatures {
		sequences = append(sequences, posted.Sequence)
	}
	if !slices.Equal(sequences, expected) {
		t.Fatalf("posted sequences %v, expected %v", sequences, expected)
	}
	return operation
}

func TestSignaturesArePostedOnlyWhenTheMempoolIsAboutToRunOut(t *testing.T) {
	set := newSignerSet(4)
	pool := set.newPool(0, set.sealBatches(4))
	pool.HandleOverdueBatches(0, 2)
	set.requirePost(t, pool, 1)
	pool.HandleOverdueBatches(1, 2)
	set.requirePost(t, pool, 2, 2, 3)
}

func TestPostIsRepeatedOnlyAfterItIsRefusedLostOrOrphaned(t *testing.T) {
	set := newSignerSet(4)
	pool := set.newPool(0, set.sealBatches(1))
	applyMissedBlock := func(height uint64) {
		pool.ForgetLostPosts(ledger.Header{Height: height})
		pool.RequestPosts()
	}
	applyMissedBlock(2)
	pool.HandlePostFailure(set.requirePost(t, pool, 2, 0))
	set.requirePost(t, pool, 2, 0)
	pool.HandleLedgerConnect()
	set.requirePost(t, pool, 2, 0)
	applyMissedBlock(4)
	set.requirePost(t, pool, 4)
	applyMissedBlock(5)
	pool.AddPostedSignature(set.keys[0].PublicKey(), set.requirePost(t, pool, 5, 0).Signatures[0], 6)
	pool.HandleLedgerConnect()
	applyMissedBlock(7)
	set.requirePost(t, pool, 7)
	applyMissedBlock(6)
	pool.AddPostedSignature(set.keys[0].PublicKey(), set.requirePost(t, pool, 8, 0).Signatures[0], 9)
	applyMissedBlock(100)
	set.requirePost(t, pool, 100)
}

func TestPendingPostIsRepeatedOnceAfterAFork(t *testing.T) {
	set := newSignerSet(4)
	pool := set.newPool(0, set.sealBatches(1))
	pool.RequestPosts()
	set.requirePost(t, pool, 5, 0)
	for offset, expected := range [][]uint64{{0}, nil} {
		pool.ForgetLostPosts(ledger.Header{Height: 5 + uint64(offset), Branch: 1})
		pool.RequestPosts()
		set.requirePost(t, pool, 6, expected...)
	}
}

func TestNodeThatIsNoCollectorAssemblesPostsOfAnOverdueBatch(t *testing.T) {
	set := newSignerSet(4)
	batches, pool := set.sealBatches(1), NewPool(replaytest.ChainID, nil)
	pool.SetBatches(batches, 0)
	for index, key := range set.keys {
		pool.AddPostedSignature(key.PublicKey(), new(set.signShare(index, batches[0])).RemoveKeyIndex(), 2)
	}
	set.requireSubmission(t, pool, 0)
	pool.HandleOverdueBatches(0, 0)
	set.requireSubmission(t, pool, 0, 0)
}

func TestForwarderOfForgedSharesCostsOneVerification(t *testing.T) {
	set := newSignerSet(8)
	batches := set.sealBatches(1)
	pool := set.newPool(0, nil)
	for _, index := range set.listOthers(0) {
		share := set.signShare(index, batches[0])
		pool.AddForwardedShare(set.keys[2].PublicKey(), share)
		share.Signature[32] ^= 1
		pool.AddForwardedShare(set.keys[1].PublicKey(), share)
	}
	pool.SetBatches(batches, 0)
	pool.TakeDeliveries()
	set.requireSubmission(t, pool, 0, 0)
	if count := pool.GetCounters().SignaturesInvalid; count != 1 {
		t.Errorf("verified %d invalid signatures, expected 1", count)
	}
}

func TestInvalidSharesDoNotHideTheSendersValidPost(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(1)
	pool := set.newPool(0, batches)
	set.addInvalidShares(pool, []int{1, 2}, batches[0])
	pool.AddPostedSignature(set.keys[1].PublicKey(), new(set.signShare(1, batches[0])).RemoveKeyIndex(), 2)
	set.addInvalidShares(pool, []int{1}, batches[0])
	set.addShares(pool, []int{2}, batches[0])
	set.requireSubmission(t, pool, 0, 0)
}

func TestPostIsRepeatedIfTheBlockHoldsAnotherSignatureOfTheOwnKey(t *testing.T) {
	set := newSignerSet(4)
	pool := set.newPool(0, set.sealBatches(1))
	pool.RequestPosts()
	posted := set.requirePost(t, pool, 2, 0).Signatures[0]
	posted.Signature[32] ^= 1
	pool.AddPostedSignature(set.keys[0].PublicKey(), posted, 3)
	pool.RequestPosts()
	set.requirePost(t, pool, 3, 0)
}

func TestInvalidPostDoesNotHideTheSignersValidPost(t *testing.T) {
	for _, bitMasks := range [][]byte{{1, 0}, {0, 1}} {
		set := newSignerSet(4)
		batches := set.sealBatches(1)
		pool := set.newPool(0, batches)
		for index, bitMask := range bitMasks {
			posted := new(set.signShare(1, batches[0])).RemoveKeyIndex()
			posted.Signature[32] ^= bitMask
			pool.AddPostedSignature(set.keys[1].PublicKey(), posted, uint64(2+index))
			pool.OpenRecoveryRound(batches[0].ID)
		}
		set.addShares(pool, []int{2}, batches[0])
		set.requireSubmission(t, pool, 0, 0)
	}
}

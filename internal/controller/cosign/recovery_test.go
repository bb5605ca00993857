package cosign

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newOutsiderPool returns a pool with every share of batches, whose key neither block 1 nor block 2 draws.
func (s signerSet) newOutsiderPool(batches []*payout.Batch) *Pool {
	first, second := SelectCollectors(s.authority, computeBlockHash(1)), SelectCollectors(s.authority, computeBlockHash(2))
	outsider := slices.DeleteFunc(slices.DeleteFunc(s.listOthers(0), first.Has), second.Has)[0]
	return s.newCompletePool(outsider, batches)
}

func (s signerSet) newCompletePool(keyIndex int, batches []*payout.Batch) *Pool {
	pool := s.newPool(keyIndex, batches)
	s.addShares(pool, s.listOthers(keyIndex), batches...)
	return pool
}

// sealSmallBatches returns batches that the bound on transfers in flight does not pace.
func (s signerSet) sealSmallBatches(count int) []*payout.Batch {
	batches := s.sealBatches(count)
	for _, batch := range batches {
		batch.Payouts = batch.Payouts[:1]
	}
	return batches
}

func TestOnlyDrawnCollectorsTryOneBatchBehindAMissingRotation(t *testing.T) {
	set := newSignerSet(25)
	batches, collector := set.sealSmallBatches(3), set.findCollector(1)
	outsider := set.newOutsiderPool(batches).entries[0].ownKeyIndex
	rotation, transfer, payouts := []ledger.Operation{{Authority: set.authority}}, batches[0].Transaction.Operations, batches[0].Payouts
	for _, test := range []struct {
		first           []ledger.Operation
		keyIndex        int
		firstComplete   int
		pendingSequence uint64
		// expected lists the sequence numbers of two submissions. The ledger accepts the first.
		expected [2][]uint64
	}{
		{rotation, collector, 1, 0, [2][]uint64{{1}, {2}}},
		{rotation, outsider, 1, 0, [2][]uint64{}},
		{rotation, outsider, 0, 0, [2][]uint64{{0, 1, 2}}},
		{rotation, outsider, 1, 1, [2][]uint64{{1, 2}}},
		{transfer, outsider, 1, 0, [2][]uint64{{1, 2}}},
	} {
		batches[0].Transaction.Operations, batches[0].Payouts = test.first, payouts
		if test.first[0].Authority != nil {
			batches[0].Payouts = nil
		}
		batches[0].ID = batches[0].Transaction.ComputeID(replaytest.ChainID)
		pool := set.newPool(test.keyIndex, batches)
		set.addShares(pool, set.listOthers(test.keyIndex), batches[test.firstComplete:]...)
		pool.HandlePendingSequence(test.pendingSequence)
		pool.HandleOverdueBatches(0, test.pendingSequence)
		set.requireSubmission(t, pool, 0, test.expected[0]...)
		pool.HandleSubmitResult(1, batches[1].ID, ledger.SubmitAccepted, 0)
		set.requireSubmission(t, pool, 0, test.expected[1]...)
	}
}

func TestNodeThatIsNotDrawnOnlySendsItsSharesInARecoveryRound(t *testing.T) {
	set := newSignerSet(25)
	batches := set.sealBatches(1)
	pool := set.newOutsiderPool(batches)
	pool.HandleOverdueBatches(0, 0)
	pool.SetBatches(batches, 0)
	pool.OpenRecoveryRound(computeBlockHash(2))
	set.requireSubmission(t, pool, 0)
	require.Equal(t, CollectorCount, len(pool.TakeDeliveries()))
	require.Equal(t, false, pool.TakeMempoolQuery())
	require.Equal(t, Counters{BatchesSigned: 1, RecoveryRounds: 1}, pool.GetCounters())
}

func TestKeyOutsideTheAuthorityOnlyAssemblesPosts(t *testing.T) {
	set, nonMember := newSignerSet(2), replaytest.TraderKey(0)
	batches, pool := set.sealBatches(1), NewPool(replaytest.ChainID, []*ledger.PrivateKey{nonMember})
	pool.SetBatches(batches, 0)
	pool.OpenRecoveryRound(computeBlockHash(2))
	pool.HandleOverdueBatches(0, 0)
	require.Equal(t, false, pool.TakeMempoolQuery())
	require.Equal(t, protocol.PostSignatures{}, pool.TakePost(pool.GetPostingKey(), 1))
	for index, key := range set.keys {
		pool.AddPostedSignature(key.PublicKey(), new(set.signShare(index, batches[0])).RemoveKeyIndex(), 2)
	}
	set.requireSubmission(t, pool, 0, 0)

	member := set.newPool(1, batches)
	member.ResendShares(nonMember.PublicKey())
	member.AddPostedSignature(nonMember.PublicKey(), new(set.signShare(0, batches[0])).RemoveKeyIndex(), 2)
	member.AddShare(nonMember.PublicKey(), Share{BatchID: batches[0].ID, KeyIndex: 2})
	set.requireSubmission(t, member, 0)
	require.Equal(t, 0, len(member.TakeDeliveries()))
}

func TestStaleLedgerRepliesRepeatNothing(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(1)
	pool := set.newCompletePool(0, batches)
	set.requireSubmission(t, pool, 0, 0)
	pool.HandlePendingSequence(0)
	set.requireSubmission(t, pool, 0)
	pool.HandleSubmitResult(0, batches[0].ID, ledger.SubmitAccepted, 0)
	pool.RequestPosts()
	operation := set.requirePost(t, pool, 5, 0)
	pool.ForgetLostPosts(ledger.Header{Height: 2}) // The node lags, so this block is older than the post.
	pool.AddPostedSignature(set.keys[0].PublicKey(), operation.Signatures[0], 6)
	pool.RequestPosts()
	for _, outstanding := range [][]*payout.Batch{batches, nil} {
		pool.SetBatches(outstanding, 0)
		pool.HandleSubmitResult(0, batches[0].ID, "", 0)
		pool.HandlePostFailure(operation)
		set.requireSubmission(t, pool, retryDelayMsMax)
		set.requirePost(t, pool, 6)
	}
}

func TestEarliestRetryAlsoSubmitsTheLaterBatches(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealSmallBatches(3)
	pool := set.newCompletePool(0, batches)
	set.requireSubmission(t, pool, 0, 0, 1, 2)
	for sequence, nowMs := range []uint64{2, 1, 3} {
		pool.HandleSubmitResult(uint64(sequence), batches[sequence].ID, "", nowMs)
	}
	require.Equal(t, []uint64{11, 12, 3}, []uint64{pool.GetRetryTimeMs(3), pool.GetRetryTimeMs(11), pool.GetCounters().BatchesRefused})
	set.requireSubmission(t, pool, 11, 1, 2)
}

func TestCollectorOfAnyBatchQueriesTheMempoolAfterALedgerRestart(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(2)
	batches[1].Authority = &ledger.Authority{Threshold: 1, Keys: set.authority.Keys[1:]}
	pool := set.newPool(0, batches)
	pool.HandleLedgerConnect()
	require.Equal(t, true, pool.TakeMempoolQuery())
}

func TestPostHoldsABoundedNumberOfSignaturesOfOneKey(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(protocol.PostedSignaturesMax + 2)
	batches[0].Authority = &ledger.Authority{Threshold: 1, Keys: set.authority.Keys[1:]}
	pool := NewPool(replaytest.ChainID, set.keys[:2])
	pool.SetBatches(batches, 0)
	pool.RequestPosts()
	for _, expectedCount := range []int{1, protocol.PostedSignaturesMax, 1} {
		require.Equal(t, expectedCount, len(pool.TakePost(pool.GetPostingKey(), 1).Signatures))
	}
	require.Equal(t, uint64(len(batches)), pool.GetCounters().SignaturesPosted)
}

func TestRepeatedSignaturesCostNeitherMemoryNorVerification(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(1)
	pool, peer, share := set.newPool(0, batches), set.keys[1].PublicKey(), set.signShare(1, batches[0])
	for range 3 {
		pool.AddShare(peer, Share{Sequence: 1})
		pool.AddShare(peer, set.signShare(2, batches[0]))
		pool.AddShare(peer, share)
		pool.AddForwardedShare(peer, share)
		pool.AddPostedSignature(peer, share.RemoveKeyIndex(), 2)
	}
	set.requireSubmission(t, pool, 0)
	require.Equal(t, []int{int(onLedger) + 1, 1}, []int{len(pool.entries[0].candidates), len(pool.senders[peer][direct].early)})
	require.Equal(t, 0, pool.GetCounters().SignaturesVerified)
}

// The state credits a signer with its first post, so that one must count toward the threshold.
func TestSecondPostDoesNotReplaceTheFirst(t *testing.T) {
	set := newSignerSet(2)
	batches := set.sealBatches(1)
	pool, signer := set.newPool(0, batches), set.keys[1].PublicKey()
	pool.AddPostedSignature(signer, new(set.signShare(1, batches[0])).RemoveKeyIndex(), 2)
	pool.AddPostedSignature(signer, protocol.PostedSignature{BatchID: batches[0].ID}, 2)
	set.requireSubmission(t, pool, 0, 0)
}

// After a restart, a peer can deliver the node's own signature before the node signs again.
func TestOwnSignatureCountsOnceIfAPeerDeliversItFirst(t *testing.T) {
	set := newSignerSet(2)
	batches, pool := set.sealBatches(1), set.newPool(0, nil)
	pool.SetBatches(batches, 0)
	pool.AddForwardedShare(set.keys[1].PublicKey(), set.signShare(0, batches[0]))
	set.addInvalidShares(pool, []int{1}, batches[0])
	set.requireSubmission(t, pool, 0)
	pool.TakeDeliveries()
	set.requireSubmission(t, pool, 0)
}

func TestOwnSignatureCompletesTheThresholdLast(t *testing.T) {
	set := newSignerSet(2)
	batches, pool := set.sealBatches(1), set.newPool(0, nil)
	pool.SetBatches(batches, 0)
	set.addShares(pool, []int{1}, batches...)
	set.requireSubmission(t, pool, 0)
	pool.TakeDeliveries()
	set.requireSubmission(t, pool, 0, 0)
}

func TestLastKeyOfUnitWeightCanBeDrawn(t *testing.T) {
	set, drawCount := newSignerSet(CollectorCount+1), 0
	for height := range uint64(20) {
		if collectors := SelectCollectors(set.authority, computeBlockHash(height)); collectors.Has(CollectorCount) {
			drawCount++
		}
	}
	require.Equal(t, true, drawCount > 10)
}

func TestRemovedPeerLeavesNoEarlyShares(t *testing.T) {
	set := newSignerSet(2)
	batches, pool := set.sealBatches(1), set.newPool(0, nil)
	set.addShares(pool, []int{1}, batches...)
	pool.RemovePeer(set.keys[1].PublicKey())
	pool.SetBatches(batches, 0)
	pool.TakeDeliveries()
	set.requireSubmission(t, pool, 0)
}

// A batch behind a missing rotation is not verified, so its invalid shares can outlast their round.
func TestInvalidShareOfAnEarlierRoundDoesNotExcludeItsRepairedSender(t *testing.T) {
	set := newSignerSet(2)
	batches := set.sealBatches(1)
	pool := set.newPool(0, batches)
	set.addInvalidShares(pool, []int{1}, batches[0])
	pool.OpenRecoveryRound(computeBlockHash(2))
	set.requireSubmission(t, pool, 0)
	require.Equal(t, 1, pool.GetCounters().SignaturesInvalid)
	set.addShares(pool, []int{1}, batches...)
	set.requireSubmission(t, pool, 0, 0)
}

func TestSenderOfAStaleInvalidShareGetsOneMoreVerificationInTheRound(t *testing.T) {
	set := newSignerSet(2)
	batches := set.sealBatches(1)
	pool := set.newPool(0, batches)
	set.addInvalidShares(pool, []int{1}, batches[0])
	pool.OpenRecoveryRound(computeBlockHash(2))
	for range 5 {
		set.requireSubmission(t, pool, 0)
		set.addInvalidShares(pool, []int{1}, batches[0])
	}
	require.Equal(t, 2, pool.GetCounters().SignaturesVerified)
}

package cosign

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSharesGoToEachCollectorOnceAndAgainAfterReconnection(t *testing.T) {
	set := newSignerSet(100)
	collectors := SelectCollectors(set.authority, computeBlockHash(1))
	pool := NewPool(replaytest.ChainID, []*ledger.PrivateKey{replaytest.TraderKey(0), set.keys[set.findCollector(1)]})
	pool.SetBatches(set.sealBatches(BatchesMax+1), 0)

	deliveries := pool.TakeDeliveries()
	for _, delivery := range deliveries {
		if index, _ := set.authority.FindKey(delivery.To); !collectors.Has(index) || len(delivery.Shares) != BatchesMax {
			t.Errorf("key %d is sent %d shares; the collectors are %v", index, len(delivery.Shares), listIndexes(collectors))
		}
	}
	if repeated := pool.TakeDeliveries(); len(deliveries) != CollectorCount-1 || repeated != nil {
		t.Errorf("found %d deliveries and then %d, expected %d and 0", len(deliveries), len(repeated), CollectorCount-1)
	}
	for _, key := range set.keys {
		pool.ResendShares(key.PublicKey())
	}
	if resent := pool.TakeDeliveries(); len(resent) != len(deliveries) || pool.GetCounters().BatchesSigned != BatchesMax {
		t.Errorf("found %d deliveries after reconnection and counters %+v", len(resent), pool.GetCounters())
	}
}

func TestSharesThatArriveBeforeTheirBlockCount(t *testing.T) {
	set := newSignerSet(4)
	batches, pool := set.sealBatches(1), set.newPool(0, nil)
	set.addShares(pool, []int{1, 2, 3}, batches...)
	for range 100 {
		pool.SetBatches(nil, 0)
	}
	if deliveries := pool.TakeDeliveries(); deliveries != nil {
		t.Fatal("the pool signed a batch that only its peers named")
	}
	set.requireSubmission(t, pool, 0)

	pool.SetBatches(batches, 0)
	pool.TakeDeliveries()
	set.requireSubmission(t, pool, 0, 0)
}

func TestEarlySharesAreBoundedForEachPeer(t *testing.T) {
	set := newSignerSet(4)
	batches, pool, flooder := set.sealBatches(1), set.newPool(0, nil), set.keys[3].PublicKey()
	set.addShares(pool, []int{1, 2}, batches...)
	for sequence := range uint64(3 * earlySharesMax) {
		pool.AddShare(flooder, Share{Sequence: sequence, BatchID: computeBlockHash(sequence)})
	}
	if count := len(pool.senders[flooder][direct].early); count != earlySharesMax {
		t.Errorf("the pool keeps %d shares of one peer, expected %d", count, earlySharesMax)
	}
	pool.SetBatches(batches, 0)
	pool.TakeDeliveries()
	set.requireSubmission(t, pool, 0, 0)
}

func TestLateSharesAreDroppedOnceTheExecutionIsFinal(t *testing.T) {
	set := newSignerSet(4)
	pool := set.newPool(0, nil)
	set.addShares(pool, []int{1}, set.sealBatches(1)...)
	for blockCount, expected := range []int{1, 1, 0} {
		pool.SetBatches(nil, 1)
		if count := len(pool.senders[set.keys[1].PublicKey()][direct].early); count != expected {
			t.Errorf("after %d blocks the pool keeps %d shares, expected %d", blockCount+1, count, expected)
		}
	}
}

func TestBacklogIsSubmittedOldestFirstAtThePaceOfReplies(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(5)
	pool := set.newPool(0, batches)
	for _, batch := range slices.Backward(batches) {
		set.addShares(pool, []int{1, 2}, batch)
	}
	set.requireSubmission(t, pool, 0, 0, 1)
	set.requireSubmission(t, pool, 0)
	for sequence, code := range []ledger.SubmitCode{ledger.SubmitAccepted, ledger.SubmitAlreadyPending, ledger.SubmitSequenceConsumed} {
		pool.HandleSubmitResult(uint64(sequence), batches[sequence].ID, code, 0)
		set.requireSubmission(t, pool, retryDelayMsMax, uint64(sequence)+2)
	}
}

func TestRefusedSubmissionIsRetriedWithBoundedBackoff(t *testing.T) {
	set := newSignerSet(4)
	batches := set.sealBatches(1)
	for _, code := range []ledger.SubmitCode{"", ledger.SubmitUnknownAnchor, ledger.SubmitWrongAuthority, ledger.SubmitMempoolFull} {
		pool, nowMs := set.newPool(0, batches), uint64(0)
		set.addShares(pool, []int{1, 2}, batches...)
		for _, expectedDelayMs := range []uint64{10, 20, 40, 80, 160, 320, 640, 1_000, 1_000} {
			set.requireSubmission(t, pool, nowMs, 0)
			pool.HandleSubmitResult(0, batches[0].ID, code, nowMs)
			if retryMs := pool.GetRetryTimeMs(nowMs); retryMs != nowMs+expectedDelayMs {
				t.Fatalf("code %q at %d ms is retried at %d ms, expected a delay of %d", code, nowMs, retryMs, expectedDelayMs)
			}
			nowMs += expectedDelayMs
			set.requireSubmission(t, pool, nowMs-1)
		}
	}
}

func TestRecoveryCollectorSubmitsOnlyWhatTheMempoolLacks(t *testing.T) {
	set := newSignerSet(25)
	batches, sealCollectors := set.sealBatches(3), SelectCollectors(set.authority, computeBlockHash(1))
	collector := slices.DeleteFunc(listIndexes(SelectCollectors(set.authority, computeBlockHash(2))), sealCollectors.Has)[0]
	pool := set.newPool(collector, batches)
	set.addShares(pool, set.listOthers(collector), batches...)
	pool.HandleLedgerConnect()
	set.requireSubmission(t, pool, 0)
	if pool.TakeMempoolQuery() {
		t.Fatal("a node that collects nothing queried the mempool")
	}

	pool.OpenRecoveryRound(computeBlockHash(2))
	set.requireSubmission(t, pool, 0)
	if !pool.TakeMempoolQuery() {
		t.Fatal("the recovery collector did not query the mempool")
	}
	pool.HandlePendingSequence(2)
	set.requireSubmission(t, pool, 0, 2)
	if count := pool.GetCounters().SignaturesVerified; count != set.authority.Threshold-1 {
		t.Errorf("verified %d signatures, expected only those of one batch", count)
	}
}

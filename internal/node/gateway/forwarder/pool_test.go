package forwarder

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// steppedPool is a Forwarder that does not run. The test takes its batches, and gives the ledger's answers.
type steppedPool struct {
	*pool
	forwarder   *Forwarder
	heights     map[ledger.Hash]uint64
	account     ledger.Account
	changeCount int
}

var senderKey, forgerKey = ledgertest.NewKey(1), ledgertest.NewKey(2)

func newSteppedPool() *steppedPool {
	p := &steppedPool{heights: map[ledger.Hash]uint64{}}
	p.forwarder = New(Options{
		ChainID: ledgertest.ChainID, FindHeight: func(id ledger.Hash, _ uint64) uint64 { return p.heights[id] },
		GetSequence:  func(_ ledger.Address, lane uint8) (uint64, bool) { return p.account.Sequences[lane], true },
		HandleChange: func(ledger.Hash, api.Stage) { p.changeCount++ },
	})
	p.pool = p.forwarder.pool
	return p
}

// submitAs submits a transaction of senderKey's account, which signer has signed.
func (p *steppedPool) submitAs(signer *ledger.PrivateKey, sequence uint64, operations []ledger.Operation) Receipt {
	signed := ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{Sender: senderKey.Address(), Sequence: sequence, Operations: operations}, signer)
	request := Request{Transactions: []*Transaction{require.Value(DecodeTransaction(signed.Encode()))}}
	return require.Value(p.forwarder.Submit(request))[0]
}

func (p *steppedPool) submitOrder(sequence uint64) Receipt {
	return p.submitAs(senderKey, sequence, order)
}

// startBatch returns a function that takes the ledger's code for each transaction of the next batch.
func (p *steppedPool) startBatch(t *testing.T) (answerBatch func(...ledger.SubmitCode)) {
	taken := p.takeBatch(batchTransactionsMax, batchBytesMax, time.Now())
	return func(codes ...ledger.SubmitCode) {
		t.Helper()
		require.Equal(t, len(codes), len(taken.entries))
		results := make([]ledger.SubmitResult, len(codes))
		for index, code := range codes {
			results[index].Code = code
		}
		p.recordResults(taken, results, time.Now())
	}
}

func (p *steppedPool) addBlocks(count int, included ...Receipt) {
	for _, receipt := range included {
		p.heights[receipt.entry.ID] = p.headHeight + 1
	}
	for range count {
		p.handleBlock(p.headHeight+1, p.headHeight+1, time.Now())
	}
}

func (p *steppedPool) dropHead() {
	maps.DeleteFunc(p.heights, func(_ ledger.Hash, height uint64) bool { return height == p.headHeight })
	p.handleBlock(p.headHeight, p.headHeight, time.Now())
}

func TestAnswerAfterAnInclusionChangesNothing(t *testing.T) {
	p := newSteppedPool()
	receipt := p.submitOrder(0)
	answerBatch := p.startBatch(t)
	require.Equal(t, "", receipt.GetResult().Code)
	p.addBlocks(1, receipt)
	answerBatch(ledger.SubmitMempoolFull)
	require.Equal(t, State{Stage: api.StageIncluded, IncludedHeight: 1}, receipt.GetState())
	require.Equal(t, ledger.SubmitAccepted, receipt.GetResult().Code)
	require.Equal(t, 1, p.changeCount)

	p.dropHead() // A transaction that a block has held outlasts a full mempool.
	p.startBatch(t)(ledger.SubmitMempoolFull)
	require.Equal(t, api.StageQueued, receipt.GetState().Stage)
}

func TestAnswerAfterExpiryChangesNothing(t *testing.T) {
	p := newSteppedPool()
	receipt := p.submitOrder(0)
	answerBatch := p.startBatch(t)
	p.resubmitAll(time.Now())
	p.removeExpired(receipt.entry.admittedTime.Add(holdTimeout))
	answerBatch(ledger.SubmitUnauthorized)
	require.Equal(t, api.StageUnknown, receipt.GetState().Stage)
	require.Equal(t, Stats{}, p.forwarder.GetStats())
}

func TestStatusQueryResolvesOnlyATransactionThatNoBlockHasResolved(t *testing.T) {
	p := newSteppedPool()
	final, skipped, overtaken, unanswered := p.submitOrder(0), p.submitOrder(1), p.submitOrder(2), p.submitOrder(3)
	p.startBatch(t)(slices.Repeat([]ledger.SubmitCode{ledger.SubmitSequenceConsumed}, 4)...)
	p.recordStatus(p.takeUnconfirmed(), ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: 2}, time.Now())
	require.Equal(t, 2, final.GetState().IncludedHeight)
	p.addBlocks(1, skipped)
	queried := p.takeUnconfirmed()
	p.addBlocks(1, overtaken) // The node's block 2 contradicts the ledger's answer about final.
	p.recordStatus(queried, ledgerapi.TransactionStatus{State: ledgerapi.StateIncluded, Height: 9}, time.Now())
	p.recordStatus(p.takeUnconfirmed(), ledgerapi.TransactionStatus{}, time.Now())
	for receipt, expected := range map[Receipt]uint64{final: 0, skipped: 1, overtaken: 2, unanswered: 0} {
		require.Equal(t, expected, receipt.GetState().IncludedHeight)
	}

	clear(p.heights)
	p.handleBlock(1, 1, time.Now())
	require.Equal(t, 4, p.forwarder.GetStats().QueuedCount)
}

func TestForgeryThatLedgerCallsPendingLeavesNoRefusalOfTheID(t *testing.T) {
	const pending, unauthorized = ledger.SubmitAlreadyPending, ledger.SubmitUnauthorized
	for _, isAuthenticHeld := range []bool{false, true} {
		p, expected := newSteppedPool(), api.StageUnknown
		forgery := p.submitAs(forgerKey, 0, order)
		p.startBatch(t)(pending)
		if isAuthenticHeld {
			p.submitOrder(0)
			p.startBatch(t)(ledger.SubmitAccepted)
			p.recordResult(forgery.entry, ledger.SubmitResult{Code: pending})
			expected = api.StageMempool
		}
		forgery.entry.refusedBlocks = standard.refusalBlocksMax
		p.recordResult(forgery.entry, ledger.SubmitResult{Code: unauthorized})
		require.Equal(t, expected, p.findState(forgery.entry.ID).Stage)
	}
}

func TestRefusalOfOnceAcceptedSignaturesIsReportedByID(t *testing.T) {
	p := newSteppedPool()
	refused := p.submitOrder(0).entry
	for _, code := range []ledger.SubmitCode{ledger.SubmitAccepted, ledger.SubmitAlreadyPending, ledger.SubmitUnauthorized} {
		refused.refusedBlocks = standard.refusalBlocksMax
		p.recordResult(refused, ledger.SubmitResult{Code: code})
	}
	require.Equal(t, api.StageRefused, p.findState(refused.ID).Stage)
}

func TestRefusedForgeryHidesNoTransactionThatAnotherNodeHasDelivered(t *testing.T) {
	p := newSteppedPool()
	p.submitAs(forgerKey, 0, order)
	authentic := p.submitOrder(0)
	p.startBatch(t)(ledger.SubmitUnauthorized, ledger.SubmitAlreadyPending)
	require.Equal(t, api.StageMempool, p.findState(authentic.entry.ID).Stage)
	p.submitAs(forgerKey, 0, order)
	p.startBatch(t)(ledger.SubmitUnauthorized)
	require.Equal(t, api.StageMempool, p.findState(authentic.entry.ID).Stage)
	require.Equal(t, 1, p.findFreeSequence(authentic.entry.getSlot()))
	require.Equal(t, map[string]int{"": entryOverheadBytes + 2*len(authentic.entry.Signed.Encode()) + operationOverheadBytes}, p.clientBytes)
}

func TestOnlyConsecutiveRefusalsEndAnAdmittedTransaction(t *testing.T) {
	for _, isIncluded := range []bool{false, true} {
		p := newSteppedPool()
		receipt := p.submitOrder(0)
		receipt.entry.refusedBlocks = standard.refusalBlocksMax
		if isIncluded {
			p.addBlocks(1, receipt)
		} else {
			p.startBatch(t)(ledger.SubmitAccepted)
			p.addBlocks(standard.refusalBlocksMax)
		}
		p.dropHead()
		p.startBatch(t)(ledger.SubmitInsufficientFunds)
		require.Equal(t, api.StageQueued, receipt.GetState().Stage)
		require.Equal(t, 0, p.forwarder.GetStats().QueuedCount)
		p.addBlocks(1)
		require.Equal(t, 1, p.forwarder.GetStats().QueuedCount)
	}
}

func TestForkResubmitsAPendingTransaction(t *testing.T) {
	p := newSteppedPool()
	p.submitOrder(0)
	p.addBlocks(standard.gapBlocksMax) // The ledger has not seen it, so these blocks omit nothing.
	p.startBatch(t)(ledger.SubmitAccepted)
	p.dropHead()
	require.Equal(t, 1, p.queue.entryCount)
}

func TestRepetitionThatDoesNotWaitEndsNoEarlierWaitForTheMempool(t *testing.T) {
	p := newSteppedPool()
	p.submitOrder(0).entry.isRetried = true
	repetition := p.submitOrder(0)
	p.startBatch(t)(ledger.SubmitMempoolFull)
	require.Equal(t, api.StageQueued, repetition.GetState().Stage)
}

func TestGapIsJudgedAnewInEachBlockAndOnlyForAdmittedTransactions(t *testing.T) {
	p := newSteppedPool()
	p.account.Sequences[0] = 1
	admitted, waiting := p.submitOrder(1), p.submitOrder(3)
	waiting.entry.isRetried = true
	p.startBatch(t)(ledger.SubmitAccepted, ledger.SubmitMempoolFull)
	p.addBlocks(standard.gapBlocksMax)
	require.Equal(t, 2, len(p.entries))
	p.account.Sequences[0] = 0
	p.addBlocks(standard.gapBlocksMax - 1)
	require.Equal(t, api.StageMempool, admitted.GetState().Stage)
	p.addBlocks(1)
	require.Equal(t, api.StageUnknown, admitted.GetState().Stage)
}

func TestOnlyTheFirstTransactionOfALaneMakesItOverdue(t *testing.T) {
	p := newSteppedPool()
	second := p.submitOrder(1)
	second.entry.isRetried = true
	p.startBatch(t)(ledger.SubmitMempoolFull)
	replacement := []*Transaction{second.GetTransaction()}
	require.NoError(t, p.checkOrders("", replacement))
	first := p.submitOrder(0)
	first.entry.isRetried = true
	p.startBatch(t)(ledger.SubmitMempoolFull)
	require.ErrorContains(t, p.checkOrders("", replacement), ErrLaneOverdue.Error())
	p.addBlocks(1)
	p.startBatch(t)(ledger.SubmitAlreadyPending, ledger.SubmitAlreadyPending)
	require.NoError(t, p.checkOrders("", replacement))
	p.addBlocks(standard.omissionBlocks)
	p.startBatch(t)(ledger.SubmitAccepted, ledger.SubmitAccepted) // The ledger had lost them.
	require.NoError(t, p.checkOrders("", replacement))
	p.addBlocks(1, first, second)
	require.Equal(t, 0, len(p.laneHeads))
}

func TestOneRequestCannotExceedAClientsShare(t *testing.T) {
	p := newSteppedPool()
	transaction := p.submitOrder(0).GetTransaction()
	added := slices.Repeat([]*Transaction{transaction}, memoryBytesMax/deferrableShareDivisor/transaction.GetMemoryBytes()+1)
	require.ErrorContains(t, p.checkOrders("other", added), ErrClientShare.Error())
}

func TestLaneIsUrgentOnlyWhileItHoldsACancelAndOtherwiseKeepsItsTurn(t *testing.T) {
	p := newSteppedPool()
	first, second := p.submitAs(forgerKey, 0, order), p.submitAs(ledgertest.NewKey(3), 0, order)
	p.submitAs(forgerKey, 1, order)
	predecessor, urgent := p.submitOrder(0), p.submitAs(senderKey, 1, cancel)
	p.submitOrder(2)
	for _, expected := range []Receipt{predecessor, urgent, first, second} {
		taken := p.takeBatch(1, batchBytesMax, time.Now())
		require.Equal(t, true, slices.Equal([]*entry{expected.entry}, taken.entries))
		taken.releaseLanes(time.Now())
	}
	require.Equal(t, 2, p.queue.deferrableLanes.Len())
}

func TestOverdueBudgetCountsOnlyIneffectiveRetriesWithinTheBatchSize(t *testing.T) {
	p := newSteppedPool()
	overdue := p.submitOrder(0)
	p.submitOrder(1)
	p.startBatch(t)(ledger.SubmitAccepted, ledger.SubmitAccepted)
	for _, held := range p.entries {
		held.waitedBlocks = standard.omissionBlocks + 1
	}
	p.resubmitAll(time.Now())
	prompt := p.submitAs(forgerKey, 0, cancel)
	taken := p.takeBatch(batchTransactionsMax, prompt.entry.EncodedBytes+overdue.entry.EncodedBytes, time.Now())
	p.recordResults(taken, []ledger.SubmitResult{{Code: ledger.SubmitAccepted}, {Code: ledger.SubmitAlreadyPending}}, time.Now())
	require.Equal(t, []int{overdue.entry.EncodedBytes, 1}, []int{p.overdueBytes, p.forwarder.GetStats().QueuedCount})
}

func TestFailedBatchIsRetriedAfterADelay(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.setFault(losesRequests)
		f.submitOne(f.signOperations(0, 0, order))
		time.Sleep(5*(roundTrip+standard.failureDelay) - 1)
		f.useLedger(func() { require.Equal(f.t, 5, f.batchCount) })
	})
}

func TestConcurrentCallsToASilentLedgerAreBounded(t *testing.T) {
	runWithFixture(t, 2*standard.inFlightBatchesMax, func(f *fixture) {
		f.useLedger(func() { f.statusDelay = callTimeout })
		block, receipts := f.resumeIncluded()
		// One more entry waits for its turn outside the queue.
		f.updatePool(func(time.Time) {
			require.Equal(f.t, len(f.keys)-statusQueriesMax-1, len(f.pool.unconfirmed.clientKeys))
		})
		f.useLedger(func() { f.extraDelay, f.batchCount = callTimeout, 0 })
		for keyIndex := range f.keys {
			f.submitOne(f.signOperations(keyIndex, 1, order))
			time.Sleep(2 * standard.batchInterval)
		}
		f.useLedger(func() { require.Equal(f.t, true, f.batchCount <= standard.inFlightBatchesMax) })
		f.applyBlocks(block) // The remaining queries become unnecessary.
		time.Sleep(callTimeout)
		f.expectStage(api.StageIncluded, receipts...)
	})
}

func (p *pool) checkOrders(clientKey string, added []*Transaction) error {
	return p.checkCapacity(&Request{ClientKey: clientKey, Transactions: added}, added)
}

func TestOnlyABacklogHasADelayAndOnlyACancelAnUrgentOne(t *testing.T) {
	p := newSteppedPool()
	p.submitOrder(0)
	p.lastAnswerTime = p.queue.deferrableLanes.Front().Value.(*lane).readyTime.Add(time.Second)
	expectDelays := func(expected ...time.Duration) {
		delay, urgentDelay := p.getDelays()
		require.Equal(t, expected, []time.Duration{delay, urgentDelay})
	}
	expectDelays(0, 0) // One round trip sends this queue.
	p.queue.encodedBytes += standard.inFlightBytesMax
	expectDelays(time.Second, 0)
	p.submitAs(forgerKey, 0, cancel)
	p.queue.urgentLanes.Front().Value.(*lane).readyTime = p.lastAnswerTime.Add(-time.Millisecond)
	expectDelays(time.Second, time.Millisecond)
}

func TestTransactionWithAConsumedNumberWaitsOnlyBrieflyForItsStatusQuery(t *testing.T) {
	p := newSteppedPool()
	queried, waiting := p.submitOrder(0), p.submitOrder(1)
	p.startBatch(t)(ledger.SubmitSequenceConsumed, ledger.SubmitSequenceConsumed)
	p.takeUnconfirmed()
	p.addBlocks(int(standard.confirmationBlocksMax) - 1)
	require.Equal(t, api.StageQueued, waiting.GetState().Stage)
	p.addBlocks(1)
	require.Equal(t, []api.Stage{api.StageQueued, api.StageUnknown}, []api.Stage{queried.GetState().Stage, waiting.GetState().Stage})
	require.Equal(t, []any{1, true}, []any{p.forwarder.GetStats().HeldCount, p.takeUnconfirmed() == nil})
}

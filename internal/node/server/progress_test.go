package server

import (
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestMissingOutcomeIsFinalOnlyForAKnownBlockThatWasPruned(t *testing.T) {
	source, ctx, submitted := startTestNode(t), newClientContext(t, "client"), &transactionWait{receipt: new(forwarder.Receipt)}
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	pruned, backfilling := startPrunedNode(t, source.Network, withIncludingLedger), newTestNode(t, source.Network)
	pruned.waitForCompleteHistory()
	require.Equal(t, api.TransactionIncluded, require.Value(pruned.server.findProgressInHistory(ctx, submitted, 1)).Outcome.Status)
	_, err := pruned.server.findProgressInHistory(ctx, submitted, 0)
	require.Equal(t, true, hasCode(err, api.CodeHistoryUnavailable))

	withIncludingLedger(&backfilling.options)
	backfilling.backfillMutex.Lock()
	defer backfilling.backfillMutex.Unlock()
	backfilling.startServer()
	backfilling.publishBlock()
	getJSON[api.Page[api.Ticker]](backfilling, "/v1/tickers") // It waits until the history has the block.
	_, err = backfilling.server.findProgressInHistory(ctx, submitted, 1)
	require.Equal(t, true, hasCode(err, api.CodeHistoryUnavailable))
	byID := new(transactionWait)
	require.Equal(t, api.StageUnknown, require.Value(backfilling.server.findProgress(ctx, byID)).Stage)
	require.Equal(t, true, byID.isPolled)
}

func TestHaltedNodeReportsAQueuedOrRefusedTransferAsSuch(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateHalted})
		n.base.code.Store(ledger.SubmitInsufficientFunds)
		n.startSubmission(api.StageMempool, signSellerTransfer(buyer)).expectUpdate(ledgerRoundTrip, api.StageRefused)
	})
}

func TestOutcomesOfAPayoutThatTheStateHasPaidAndOfItsBatch(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		getPayout := func(id ledger.Hash) *api.Payout {
			return require.Value(n.server.findProgress(newClientContext(t, "client"), &transactionWait{id: id})).Outcome.Operations[0].Payout
		}
		withdrawal := signSellerOperation(0, sellerWithdrawal)
		n.server.gateway.Activate()
		n.publishSigned(withdrawal)
		batches := n.GetOutstandingBatches()
		block := n.ApplyBlock(batches...)
		require.Equal(t, n.server.newRenderer(api.AsOf{Height: 2}).RenderQueuedPayout(history.ExtractBlock(n.Genesis, n.Events[1]).Queued[0]), *getPayout(withdrawal.ComputeID()))
		n.server.PublishBlock(block)
		synctest.Wait()
		require.Equal(t, api.PayoutPaid, getPayout(computeID(batches[0])).Status)
	})
}

// interruptingBackend runs interrupt before the next read of the chain.
type interruptingBackend struct {
	Backend
	interrupt atomic.Pointer[func()]
}

func (b *interruptingBackend) ReadChain(read func(*replay.Chain)) {
	if interrupt := b.interrupt.Swap(nil); interrupt != nil {
		(*interrupt)()
	}
	b.Backend.ReadChain(read)
}

func TestStagesAreReadAgainIfABlockArrivesBetweenThem(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal, backend := signSellerOperation(0, sellerWithdrawal), &interruptingBackend{Backend: n.testBackend}
		n.server.gateway.Activate()
		n.publishSigned(withdrawal)
		n.server.options.Backend = backend
		backend.interrupt.Store(new(func() {
			n.publishBlock(n.GetOutstandingBatches()...)
			time.Sleep(time.Millisecond)
		}))
		require.Equal(t, 3, n.startSubmission(api.StageFinal, withdrawal).expectUpdate(time.Millisecond, api.StagePaid).Height)
	})
}

func TestChangeOfTheFirstTransactionIsSentWhileTheLastIsUnchanged(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal, unsigned := signSellerOperation(0, sellerWithdrawal), signSellerOperation(1, protocol.NoOp{})
		unsigned.Signatures = nil
		response := n.startSubmission(api.StageFinal, withdrawal, unsigned)
		update := response.expectUpdate(ledgerRoundTrip, api.StageMempool, api.StageRefused)
		require.Equal(t, n.server.traders.hub.GetHeartbeat()-updateMargin, computeHeartbeatDelay(update))
		n.startSubmission(api.StageMempool, withdrawal).expectUpdate(0, api.StageMempool)
		n.publishSigned(withdrawal)
		response.expectUpdate(0, api.StageIncluded)

		w := &waiter{server: n.server, waits: make([]transactionWait, 1), until: api.StageFinal}
		require.ErrorContains(t, w.run(newClientContext(t, "client"), func(*api.SubmissionUpdate) error { return io.ErrClosedPipe }), "closed pipe")
	})
}

func TestInclusionThatTheHistoryContradictsIsNotFinal(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		ctx, submitted := newClientContext(t, "client"), &transactionWait{receipt: new(forwarder.Receipt)}
		for range ledger.FinalityDepth + 1 {
			n.publishSigned()
		}
		_, err := n.server.findProgressInHistory(ctx, submitted, 1)
		require.Equal(t, true, hasCode(err, api.CodeHistoryUnavailable))
		n.ledger.statuses.Store(submitted.id, ledgerapi.TransactionStatus{State: ledgerapi.StatePending})
		require.Equal(t, api.StageMempool, require.Value(n.server.findProgressInHistory(ctx, submitted, 1)).Stage)
	})
}

func TestLiveNodeReportsAWalletTransferFromItsOwnBlock(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		transfer := signSellerTransfer(buyer)
		n.server.gateway.Activate()
		n.publishSigned(transfer)
		update := n.startSubmission(api.StageIncluded, transfer).expectUpdate(0, api.StageIncluded)
		require.Equal(t, n.GetStatus().Head.BlockHash, update.Transactions[0].Outcome.BlockHash)
	})
}

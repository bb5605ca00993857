package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestResponsesOfAHaltedNodeAreStaleUnlessATheftHasHaltedEveryNode(t *testing.T) {
	n := startTestNode(t)
	n.publishTrade()
	for halt, isStale := range map[*api.Halt]bool{{Cause: "upgrade"}: true, {Cause: "theft", TransactionID: ledger.Hash{1}}: false} {
		n.status.Store(&NodeStatus{State: api.StateHalted, Halt: halt})
		require.Equal(t, isStale, getJSON[api.Balances](n, "/v1/accounts/%s/balances", buyer).Stale)
		require.Equal(t, isStale, getJSON[api.Page[api.Fill]](n, "/v1/accounts/%s/fills", buyer).Stale)
	}
}

func TestHaltedNodeReportsOnlyWhatTheLedgerSaysOfATransfer(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateHalted})
		changed := make(chan struct{})
		current := &transactionWait{id: ledger.Hash{1}, reportChange: func() { changed <- struct{}{} }}
		current.stage = api.StageIncluded
		getProgress := func() *api.TransactionProgress {
			ctx, cancel := context.WithCancel(newClientContext(t, "client"))
			defer cancel()
			n.server.startLedgerQuery(ctx, current, 0)
			<-changed
			return n.server.pollProgressOnLedger(ctx, current, api.StageMempool)
		}
		require.Equal(t, api.StageUnknown, getProgress().Stage)
		n.ledger.statuses.Store(current.id, ledgerapi.TransactionStatus{State: ledgerapi.StatePending})
		require.Equal(t, api.StageMempool, getProgress().Stage)

		// A failed query revokes no inclusion.
		n.server.options.Ledger = failingStatusLedger{n.ledger}
		require.Equal(t, nil, getProgress())
	})
}

func TestHaltedNodeSendsItsHeartbeatsWhileTheLedgerIsSilent(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{Cause: "upgrade"}})
		n.server.options.Ledger = silentStatusLedger{n.ledger, time.Now().Add(time.Minute)}
		transfer := signSellerTransfer(buyer)
		n.ledger.statuses.Store(transfer.ComputeID(), ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: 1})
		deadline := time.Now().Add(api.FirstUpdateMsMax * time.Millisecond)
		response := n.startSubmission(api.StageFinal, transfer)
		for {
			update := readNext[api.SubmissionUpdate](response)
			require.Equal(t, 0, max(0, time.Since(deadline)))
			if update.NextUpdateMs == 0 {
				require.Equal(t, api.StageFinal, update.Transactions[0].Stage)
				return
			}
			deadline = time.Now().Add(time.Duration(update.NextUpdateMs) * time.Millisecond)
		}
	})
}

func TestHaltedNodeFollowsATransferThatItsForwarderKeepsQueued(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateHalted})
		n.base.code.Store(ledger.SubmitMempoolFull)
		transfer := signSellerTransfer(buyer)
		response := n.startSubmission(api.StageFinal, transfer)
		response.expectUpdate(firstUpdateDelay, api.StageQueued)
		expectStages := func(state ledgerapi.TransactionState, expected ...api.Stage) {
			t.Helper()
			n.ledger.statuses.Store(transfer.ComputeID(), ledgerapi.TransactionStatus{State: state, Height: 7})
			var actual []api.Stage
			for startTime, isOpen := time.Now(), true; isOpen && time.Since(startTime) <= 2*ledgerPollInterval; {
				update := readNext[api.SubmissionUpdate](response)
				for _, progress := range update.Transactions {
					actual = append(actual, progress.Stage)
				}
				isOpen = update.NextUpdateMs != 0
			}
			require.Equal(t, expected, actual)
		}
		expectStages(ledgerapi.StateUnknown)
		expectStages(ledgerapi.StateIncluded, api.StageIncluded)
		expectStages(ledgerapi.StateFinal, api.StageFinal)
	})
}

func TestHaltedNodeIgnoresAnUnknownStatusThatMayPrecedeTheSubmission(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateHalted})
		ctx, cancel := context.WithCancel(newClientContext(t, "client"))
		defer cancel()
		current := &transactionWait{id: ledger.Hash{1}, reportChange: func() {}}
		current.stage = api.StageQueued
		n.server.startLedgerQuery(ctx, current, ledgerPollInterval)
		require.Equal(t, api.StageQueued, n.server.pollProgressOnLedger(ctx, current, api.StageQueued).Stage)
		for _, expected := range []api.Stage{api.StageMempool, api.StageUnknown} {
			time.Sleep(ledgerPollInterval + time.Second)
			require.Equal(t, expected, n.server.pollProgressOnLedger(ctx, current, api.StageMempool).Stage)
		}
	})
}

// silentStatusLedger answers no query for a transaction before answerTime.
type silentStatusLedger struct {
	Ledger
	answerTime time.Time
}

func (l silentStatusLedger) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	wait.Sleep(ctx, time.Until(l.answerTime))
	return l.Ledger.GetTransactionStatus(ctx, id)
}

type failingStatusLedger struct{ Ledger }

func (failingStatusLedger) GetTransactionStatus(context.Context, ledger.Hash) (ledgerapi.TransactionStatus, error) {
	return ledgerapi.TransactionStatus{}, errors.New("the ledger is unreachable")
}

func TestUnpaidPayoutHasNoPositionFromALaterBlock(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal := signSellerOperation(0, sellerWithdrawal)
		getPosition := func() int {
			progress := require.Value(n.server.findProgress(newClientContext(t, "client"), &transactionWait{id: withdrawal.ComputeID()}))
			return progress.Outcome.Operations[0].Payout.QueuePosition
		}
		n.server.gateway.Activate()
		n.publishSigned(withdrawal)
		require.Equal(t, 1, getPosition())
		block := n.ApplyBlock()
		require.Equal(t, 0, getPosition())
		n.server.PublishBlock(block)
		synctest.Wait()
		require.Equal(t, 1, getPosition())
	})
}

func TestHaltedNodeDoesNotCountATransactionThatTheLedgerDropped(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.status.Store(&NodeStatus{State: api.StateHalted})
		transfer := signSellerTransfer(buyer)
		n.startSubmission(api.StageMempool, transfer).expectUpdate(ledgerRoundTrip, api.StageMempool)
		// steppedLedger reports every sequence number as unused, as after a fork that dropped the transfer.
		account := readNext[api.LedgerAccount](n.startRequest("/v1/ledger/accounts/"+seller.String(), nil))
		require.Equal(t, ledgerAccountHeight, account.Height)
		require.Equal(t, 0, account.PendingSequences[transfer.Transaction.Lane])
	})
}

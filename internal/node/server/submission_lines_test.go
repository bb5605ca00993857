package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func signSellerTransfer(to ledger.Address) *ledger.SignedTransaction {
	transaction := ledger.Transaction{Sender: seller, Operations: ledgertest.NewTransfers(1, to, 1)}
	return ledger.SignTransaction(replaytest.ChainID, transaction, replaytest.TraderKey(1))
}

func computeHeartbeatDelay(update api.SubmissionUpdate) time.Duration {
	return time.Duration(update.NextUpdateMs)*time.Millisecond - updateMargin
}

func TestEachChangeIsSentAtOnceUntilEveryTransactionIsDone(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal, noOp := signSellerOperation(0, sellerWithdrawal), signSellerOperation(1, protocol.NoOp{})
		response := n.startSubmission(api.StagePaid, withdrawal, noOp)
		update := response.expectUpdate(ledgerRoundTrip, api.StageMempool, api.StageMempool)
		require.Equal(t, api.SubmissionContentType+" no", response.Header().Get("Content-Type")+" "+response.Header().Get("X-Accel-Buffering"))
		require.Equal(t, updateWriteTimeout+time.Duration(update.NextUpdateMs)*time.Millisecond, time.Duration(response.writeTimeout.Load()))
		require.Equal(t, 1, n.server.limits.heldConnections.Load())
		for range 2 {
			update = response.expectUpdate(computeHeartbeatDelay(update))
			n.publishSigned()
		}
		n.publishSigned(withdrawal, noOp)
		// Each transaction wakes the request separately, so the changes of one block may take two lines.
		includedCounts := map[ledger.Hash]int{}
		for blockTime := time.Now(); len(includedCounts) < 2; {
			changes := readNext[api.SubmissionUpdate](response).Transactions
			require.Equal(t, true, len(changes) > 0)
			for _, progress := range changes {
				require.Equal(t, api.StageIncluded, progress.Stage)
				includedCounts[progress.ID]++
			}
			require.Equal(t, 0, time.Since(blockTime))
		}
		require.Equal(t, map[ledger.Hash]int{withdrawal.ComputeID(): 1, noOp.ComputeID(): 1}, includedCounts)
		n.publishBlock(n.GetOutstandingBatches()...)
		require.Equal(t, 0, response.expectUpdate(0, api.StagePaid).NextUpdateMs)
		response.expectEnd()
	})
}

func TestForkThatChangesOnlyTheOutcomeIsReported(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		withdrawal := signSellerOperation(1, sellerWithdrawal)
		response := n.startRequest(fmt.Sprint(api.SubmissionsPath, "/", withdrawal.ComputeID(), "?until=final"), nil)
		require.Equal(t, 1, response.expectUpdate(0, api.StageUnknown).Height)
		n.publishSigned(withdrawal)
		require.Equal(t, api.OperationApplied, response.expectUpdate(0, api.StageIncluded).Transactions[0].Outcome.Operations[0].Status)
		n.Fork(1)
		n.publishSigned(signSellerOperation(0, sellerWithdrawal), withdrawal)
		require.Equal(t, api.OperationRejected, response.expectUpdate(0, api.StageIncluded).Transactions[0].Outcome.Operations[0].Status)
		response.cancel()
		response.expectEnd()
	})
}

func TestLinesReportASilentLedgerAStaleNodeAndStalledSettlement(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.base.code.Store(ledger.SubmitCode(""))
		n.status.Store(&NodeStatus{State: api.StateLive, Settlement: api.Settlement{State: api.SettlementPaying}})
		response := n.startSubmission(api.StageFinal, signSellerOperation(0, protocol.NoOp{}))
		update := response.expectUpdate(firstUpdateDelay, api.StageQueued)
		for _, isStale := range []bool{false, true} {
			update = response.expectUpdate(computeHeartbeatDelay(update))
			require.Equal(t, []any{isStale, api.Settlement{}}, []any{update.Stale, update.Settlement})
		}
		stalled := api.Settlement{State: api.SettlementStalled}
		n.status.Store(&NodeStatus{State: api.StateHalted, Settlement: stalled})
		n.base.code.Store(ledger.SubmitAccepted)
		update = readNext[api.SubmissionUpdate](response)
		require.Equal(t, []any{api.StageMempool, true, stalled}, []any{update.Transactions[0].Stage, update.Stale, update.Settlement})
		n.server.HandleLedgerConnect()
		response.expectUpdate(0, api.StageQueued)
	})
}

func TestSubmissionWithoutALedgersAnswerIsNeverDeclined(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		n.base.code.Store(ledger.SubmitCode(""))
		signed := signSellerOperation(0, protocol.NoOp{})
		response := n.startSubmission(api.StageFinal, signed)
		response.cancel()
		response.expectError(api.CodeLedgerUnavailable, "were submitted")
		n.startRequest("/v1/transactions", api.SubmitRequest{Transactions: [][]byte{signed.Encode()}}).expectError(api.CodeLedgerUnavailable, "")
	})
}

func TestOnlyAWaitOutlastsAFullMempoolAndOnlyALiveNodeAnswersARepetitionItself(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.NoOp{})
		expectCode := func(answer, expected ledger.SubmitCode) {
			t.Helper()
			n.base.code.Store(answer)
			response := n.startRequest("/v1/transactions", api.SubmitRequest{Transactions: [][]byte{signed.Encode()}})
			require.Equal(t, expected, readNext[api.SubmitResponse](response).Results[0].Code)
		}
		expectCode(ledger.SubmitMempoolFull, ledger.SubmitMempoolFull)
		expectCode(ledger.SubmitAccepted, ledger.SubmitAccepted)
		n.publishSigned(signed)
		expectCode(ledger.SubmitMempoolFull, ledger.SubmitSequenceConsumed)
		signed = signSellerOperation(1, protocol.NoOp{})
		n.startSubmission(api.StageFinal, signed).expectUpdate(firstUpdateDelay, api.StageQueued)
		n.status.Store(&NodeStatus{State: api.StateSyncing})
		expectCode(ledger.SubmitAccepted, ledger.SubmitAccepted)
	})
}

func TestOnlyAHaltedNodeFollowsOnlyAWalletTransferOnTheLedger(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		transactions := []*ledger.SignedTransaction{
			signSellerTransfer(buyer), signSellerTransfer(n.Genesis.Custody.Address), signSellerOperation(0, protocol.NoOp{}),
		}
		setStatuses := func(state ledgerapi.TransactionState) {
			for _, signed := range transactions {
				n.ledger.statuses.Store(signed.ComputeID(), ledgerapi.TransactionStatus{State: state, Height: 7})
			}
		}
		response := n.startSubmission(api.StageFinal, transactions...)
		update := response.expectUpdate(ledgerRoundTrip, api.StageMempool, api.StageMempool, api.StageMempool)
		setStatuses(ledgerapi.StateIncluded)
		update = response.expectUpdate(computeHeartbeatDelay(update))
		// Unlike a live node, a syncing one would pass a status query on to the ledger.
		n.status.Store(&NodeStatus{State: api.StateSyncing})
		for startTime := time.Now(); time.Since(startTime) <= 2*ledgerPollInterval; {
			update = response.expectUpdate(computeHeartbeatDelay(update))
		}

		setStatuses(ledgerapi.StatePending)
		n.status.Store(&NodeStatus{State: api.StateHalted})
		response = n.startSubmission(api.StageFinal, transactions...)
		response.expectUpdate(ledgerRoundTrip, api.StageMempool, api.StageMempool, api.StageMempool)
		for _, state := range []ledgerapi.TransactionState{ledgerapi.StateIncluded, ledgerapi.StateFinal} {
			setStatuses(state)
			update = response.expectUpdate(ledgerPollInterval, api.Stage(state))
			require.Equal(t, 7, update.Transactions[0].Outcome.Height)
		}
	})
}

func TestInclusionAboveTheNodesHeadIsReportedOnlyWithItsBlock(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.NoOp{})
		expected := api.LedgerTransaction{ID: signed.ComputeID(), Status: api.TransactionPending, Height: 1}
		expectStatus := func() {
			t.Helper()
			require.Equal(t, expected, readNext[api.LedgerTransaction](n.startRequest("/v1/ledger/transactions/"+expected.ID.String(), nil)))
		}
		n.base.code.Store(ledger.SubmitSequenceConsumed)
		response := n.startSubmission(api.StageIncluded, signed)
		expectStatus()
		n.ledger.statuses.Store(expected.ID, ledgerapi.TransactionStatus{State: ledgerapi.StateIncluded, Height: 2})
		response.expectUpdate(ledgerRoundTrip, api.StageMempool)
		expectStatus()
		n.ledger.statuses.Clear()
		n.publishSigned(signed)
		response.expectUpdate(0, api.StageIncluded)
		expected.Status, expected.IncludedHeight = api.TransactionIncluded, 2
		for depth := range uint64(ledger.FinalityDepth + 1) {
			expected.Height, expected.Final = 2+depth, depth == ledger.FinalityDepth
			expectStatus()
			n.publishSigned()
		}
	})
}

func TestWalletComesFromTheTableOnlyWhileThatIsCurrent(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		path, signed := "/v1/ledger/accounts/"+seller.String(), signSellerOperation(0, protocol.NoOp{})
		expectWallet := func(query string, expectedHeight uint64) {
			t.Helper()
			account := readNext[api.LedgerAccount](n.startRequest(path+query, nil))
			require.Equal(t, []any{expectedHeight, false, uint64(1)}, []any{account.Height, account.Exists, account.PendingSequences[0]})
		}
		n.startSubmission(api.StageMempool, signed).expectUpdate(ledgerRoundTrip, api.StageMempool)
		require.Equal(t, api.TransactionPending, readNext[api.LedgerTransaction](n.startRequest("/v1/ledger/transactions/"+signed.ComputeID().String(), nil)).Status)
		n.server.gateway.Accounts.Load(&ledgerapi.AccountTable{IsComplete: true})
		expectWallet("", ledgerAccountHeight)
		n.server.gateway.Accounts.Load(&ledgerapi.AccountTable{IsComplete: true, Block: ledger.BlockRef{Height: 1, Hash: n.GetStatus().Head.BlockHash}})
		expectWallet("?min_height=1", 1)
		expectWallet("?fresh=true", ledgerAccountHeight)
		n.startRequest(path+"?min_height=2", nil).expectError(api.CodeBehind, "")
		n.ApplyBlock()
		n.startRequest(path, nil).expectError(api.CodeBehind, "")
		n.status.Store(&NodeStatus{State: api.StateHalted})
		n.base.pendingSequence.Store(1) // The ledger has admitted signed.
		expectWallet("", ledgerAccountHeight)
	})
}

func TestOnlyNewTransactionsCountTowardAClientsRate(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		held, unsigned := signSellerOperation(0, protocol.NoOp{}), signSellerOperation(1, protocol.NoOp{})
		unsigned.Signatures = nil
		n.startSubmission(api.StageQueued, held, unsigned).expectUpdate(0, api.StageQueued, api.StageRefused)
		n.exhaustBalance(admission.ClassUrgent)
		n.exhaustBalance(admission.ClassOrder)
		n.startSubmission(api.StageQueued, unsigned).expectError(api.CodeRateLimited, "rate of transactions")
		n.startSubmission(api.StageQueued, slices.Repeat([]*ledger.SignedTransaction{held}, api.SubmitTransactionsMax)...).
			expectUpdate(0, slices.Repeat([]api.Stage{api.StageQueued}, api.SubmitTransactionsMax)...)
	})
}

func TestSubmissionThatIsTooLargeOrFindsNoRoomIsDeclined(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		n.base.code.Store(ledger.SubmitMempoolFull)
		n.startSubmission(api.StageFinal, signSellerOperation(0, protocol.NoOp{})).expectUpdate(firstUpdateDelay, api.StageQueued)
		n.startSubmission(api.StageFinal, signSellerOperation(1, protocol.ClaimFees{})).expectError(api.CodeOverloaded, "nothing was submitted")
		n.startRequest(api.SubmissionsPath, strings.Repeat("x", requestBytesMax)).expectError(api.CodeTooLarge, "")
		n.server.limits.requestRate = newClientRate(1, 2*costAdmission)
		n.startRequest(api.SubmissionsPath, strings.Repeat("x", requestBytesMax/2)).expectError(api.CodeRateLimited, "request rate")
	})
}

func TestTransactionOfTheHistoryBecomesFinalWithItsBlockAndOutlastsARateLimit(t *testing.T) {
	runWithSteppedNode(t, func(_ *testing.T, n *steppedNode) {
		path := fmt.Sprint(api.SubmissionsPath, "/", computeID(n.Events[0].Source.Transactions[0]), "?until=final")
		response := n.startRequest(path, nil)
		response.expectUpdate(0, api.StageIncluded)
		for isCharged := true; isCharged; {
			isCharged = n.server.limits.requestRate.tryCharge(client{key: "192.0.2.1"}, 1)
		}
		n.publishSigned()
		time.Sleep(time.Second)
		n.publishSigned()
		response.expectUpdate(0, api.StageFinal)
	})
}

// Otherwise concurrent requests with many old transactions use up the rate limit together, and all fail at each attempt.
func TestRateLimitPostponesTheFirstStageOfAnOldTransaction(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		for isCharged := true; isCharged; {
			isCharged = n.server.limits.requestRate.tryCharge(client{key: testClientKey}, 1)
		}
		current := &transactionWait{id: computeID(n.Events[0].Source.Transactions[0])}
		for _, expected := range []api.Stage{api.StageMempool, api.StageIncluded} {
			progress, err := n.server.findProgressInHistory(newClientContext(t, testClientKey), current, n.Events[0].Height)
			require.NoError(t, err)
			require.Equal(t, expected, progress.Stage)
			time.Sleep(time.Second)
		}
	})
}

func TestUnsentStageIsReadAgainAtANewHead(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.NoOp{})
		n.server.gateway.Activate()
		w := &waiter{server: n.server, waits: []transactionWait{{id: signed.ComputeID()}}, until: api.StageFinal}
		w.waits[0].mayHaveChanged.Store(true)
		require.Value(w.refreshAtOneHead(newClientContext(t, "client")))
		n.publishSigned(signed) // The watchers can be woken long after the index has the block.
		require.Value(w.refreshAtOneHead(newClientContext(t, "client")))
		require.Equal(t, api.StageIncluded, w.takeUpdate(0).Transactions[0].Stage)
		require.Equal(t, nil, postponeOutcome(&w.waits[0]))
	})
}

func TestStageOfATransactionIsThatOfItsSlowestPayout(t *testing.T) {
	unpaid, old := &api.Payout{Status: api.PayoutSealed}, &api.Payout{Status: api.PayoutPaid}
	recent := &api.Payout{Status: api.PayoutPaid, Payment: new(api.Inclusion)}
	for expected, payouts := range map[api.Stage][2]*api.Payout{api.StageIncluded: {old, unpaid}, api.StagePaid: {recent, old}, api.StageFinal: {old, old}} {
		lookup := api.TransactionLookup{Inclusion: &api.Inclusion{Final: true}, Operations: []api.OperationOutcome{{Payout: payouts[0]}, {Payout: payouts[1]}}}
		require.Equal(t, expected, newIncludedProgress(&lookup).Stage)
	}
}

func TestTransactionTopicsShareTheLimitOnWaits(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		ctx, cancel := context.WithCancel(newClientContext(t, "client"))
		cancel()
		for range waitsPerClientMax {
			require.Equal(t, false, hasCode(n.server.watchTransaction(ctx, ledger.Hash{}, nil), api.CodeInternal))
			require.Value(n.server.limits.admitWait(getClient(ctx)))
		}
		require.ErrorContains(t, n.server.watchTransaction(ctx, ledger.Hash{}, nil), "too many waiting requests")
	})
}

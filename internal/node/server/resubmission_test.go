package server

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// includingLedger reports that block 1 includes every transaction.
type includingLedger struct{ Ledger }

func (includingLedger) SubmitTransactions(_ context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	return render.MapList(transactions, func(signed *ledger.SignedTransaction) ledger.SubmitResult {
		return ledger.SubmitResult{ID: signed.Transaction.ComputeID(replaytest.ChainID), Code: ledger.SubmitSequenceConsumed}
	}), nil
}

func (includingLedger) GetTransactionStatus(_ context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	return ledgerapi.TransactionStatus{ID: id, State: ledgerapi.StateFinal, Height: 1}, nil
}

func withIncludingLedger(options *Options) { options.Ledger = includingLedger{options.Ledger} }

func TestResubmissionOfTransactionThatHistoryLacks(t *testing.T) {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	request := api.SubmissionRequest{Transactions: [][]byte{signSellerOperation(0, protocol.NoOp{}).Encode()}, Until: api.StageFinal}

	t.Run("is final if its block was pruned", func(t *testing.T) {
		n := startPrunedNode(t, source.Network, withIncludingLedger)
		n.waitForCompleteHistory()
		lines := bytes.Split(bytes.TrimSpace(n.postJSON(api.SubmissionsPath, request).body), []byte("\n"))
		var last api.SubmissionUpdate
		require.Equal(t, nil, json.Unmarshal(lines[len(lines)-1], &last))
		require.Equal(t, api.StageFinal, last.Transactions[0].Stage)
		require.Equal(t, "The transaction is in block 1 (final), but this node has deleted its outcome.", last.Transactions[0].Outcome.Summary)
	})

	t.Run("is not declined once it was forwarded", func(t *testing.T) {
		n := newTestNode(t, source.Network)
		withIncludingLedger(&n.options)
		n.backfillMutex.Lock()
		defer n.backfillMutex.Unlock()
		n.startServer()
		n.publishBlock()
		getJSON[api.Page[api.Ticker]](n, "/v1/tickers") // It waits until the history has the block.
		// A slow node has already sent a line, and then ends the response early.
		if response := n.postJSON(api.SubmissionsPath, request); response.statusCode != http.StatusOK {
			n.expectRefusal(response, http.StatusBadGateway, api.CodeLedgerUnavailable, api.HistoryUnavailablePrefix+"the transactions were submitted")
		}
	})
}

func TestRefusalIsFinalOnlyWithTheBlockOfTheOtherTransaction(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.server.gateway.Activate()
		n.publishSigned()
		head := n.GetStatus().Head
		n.server.gateway.Accounts.Load(&ledgerapi.AccountTable{
			Block: ledger.BlockRef{Height: head.Height, Hash: head.BlockHash}, Accounts: []ledgerapi.AccountState{{Address: seller}},
		})
		n.base.code.Store(ledger.SubmitSequenceConsumed)
		n.publishSigned(signSellerOperation(0, protocol.NoOp{}))
		for depth := range ledger.FinalityDepth + 1 {
			response := n.startSubmission(api.StageFinal, signSellerOperation(0, protocol.ClaimFees{}))
			update := response.expectUpdate(2*ledgerRoundTrip, api.StageRefused)
			require.Equal(t, depth == ledger.FinalityDepth, update.Transactions[0].Refusal.Final)
			n.publishSigned()
		}
	})
}

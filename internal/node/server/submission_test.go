package server

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func withGatewayRole(options *Options) { options.IsGateway = true }

func TestOutcomesOfWaitsEqualThoseOfLookups(t *testing.T) {
	n := startTestNode(t, withGatewayRole)
	random := rand.New(rand.NewPCG(3, 0))
	for range 12 {
		n.publishRandomBlocks(random, 1)
		n.waitForCompleteHistory()
		for _, transaction := range n.Events[len(n.Events)-1].Source.Transactions {
			if transaction.Sender == n.Genesis.Custody.Address {
				continue // Only the history knows the causes of a batch's payouts.
			}
			_, isIndexed := n.server.gateway.Outcomes.Find(computeID(transaction))
			progress := getJSON[api.SubmissionUpdate](n, "/v1/submissions/%s?until=included", computeID(transaction)).Transactions[0]
			require.Equal(t, true, isIndexed && progress.Done)
			require.Equal(t, getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(transaction)), *progress.Outcome)
		}
	}
}

func TestTransactionTopicReportsForkAndEndsWhenFinal(t *testing.T) {
	n := startTestNode(t, withGatewayRole)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9000, ""))
	withdrawal := n.NewOperations(buyer, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5000, To: buyer})
	stream := n.openStream()
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicTransactionPrefix + computeID(withdrawal).String()})
	require.Equal(t, api.MessageSubscribed, stream.readMessage().Type)
	previous := new(api.TransactionProgress)
	expectStage := func(expected api.Stage) {
		t.Helper()
		progress := stream.readMessage().Transaction
		for progress.Stage == previous.Stage {
			if progress.Outcome == nil || progress.Outcome.BlockHash == previous.Outcome.BlockHash {
				t.Fatalf("stage %s was repeated without an outcome as of another block", progress.Stage)
			}
			previous, progress = progress, stream.readMessage().Transaction
		}
		previous = progress
		require.Equal(t, expected, progress.Stage)
		require.Equal(t, expected == api.StageFinal, progress.Done)
	}
	expectStage(api.StageUnknown)
	n.publishBlock(withdrawal)
	expectStage(api.StageIncluded)
	n.Fork(1)
	n.publishBlock()
	expectStage(api.StageUnknown)
	n.publishBlock(withdrawal)
	expectStage(api.StageIncluded)
	n.publishBlock(n.GetOutstandingBatches()...)
	expectStage(api.StagePaid)
	n.Fork(1)
	n.publishBlock()
	expectStage(api.StageIncluded)
	n.publishBlock(n.GetOutstandingBatches()...)
	expectStage(api.StagePaid)
	n.publishBlock()
	n.publishBlock()
	expectStage(api.StageFinal)
	waittest.WaitUntil(t, "the wait has ended", func() bool { return n.server.gateway.Watchers.Count() == 0 })
}

func TestInvalidSubmissionNamesItsCause(t *testing.T) {
	n := startTestNode(t)
	signed := signSellerOperation(0, protocol.NoOp{})
	manySignatures := *signed
	manySignatures.Signatures = slices.Repeat(signed.Signatures, ledger.AuthorityKeysMax)
	for detail, body := range map[string]any{
		"body.until":      api.SubmissionRequest{Transactions: [][]byte{signed.Encode()}, Until: api.StageRefused},
		"0 entries":       api.SubmissionRequest{Until: api.StageFinal},
		"transactions[1]": api.SubmissionRequest{Transactions: [][]byte{signed.Encode(), {1}}, Until: api.StageFinal},
		"wait_for":        map[string]string{"wait_for": "final"},
	} {
		n.expectRefusal(n.postJSON(api.SubmissionsPath, body), http.StatusBadRequest, api.CodeInvalidRequest, detail)
	}
	tooLarge := api.SubmissionRequest{Transactions: [][]byte{manySignatures.Encode(), manySignatures.Encode()}, Until: api.StageFinal}
	n.expectRefusal(n.postJSON(api.SubmissionsPath, tooLarge), http.StatusRequestEntityTooLarge, api.CodeTooLarge, "256 signatures")
	n.expectError("/v1/submissions/12?until=final", http.StatusBadRequest, api.CodeInvalidRequest, "path.id")
	n.expectError(fmt.Sprintf("/v1/submissions/%s", ledger.Hash{}), http.StatusBadRequest, api.CodeInvalidRequest, "query.until")
	require.Equal(t, 0, n.server.gateway.Forwarder.GetStats().HeldCount)
}

func signSellerOperation(sequence uint64, operation protocol.Operation) *ledger.SignedTransaction {
	transaction := ledger.Transaction{Sender: seller, Sequence: sequence, Operations: protocol.WrapOperations(operation)}
	return ledger.SignTransaction(replaytest.ChainID, transaction, replaytest.TraderKey(1))
}

func TestHeightFallsOnlyInStaleResponses(t *testing.T) {
	n := startTestNode(t)
	expectAsOf := func(height uint64, isStale bool) {
		t.Helper()
		for _, actual := range []api.AsOf{
			getJSON[api.Status](n, "/v1/status").AsOf, getJSON[api.Balances](n, "/v1/accounts/%s/balances", buyer).AsOf,
			getJSON[api.Book](n, "/v1/markets/KAL-COIN/book").AsOf, getJSON[api.Page[api.Ticker]](n, "/v1/tickers").AsOf,
		} {
			require.Equal(t, []any{height, isStale}, []any{actual.Height, actual.Stale})
		}
	}
	n.publishBlock()
	n.publishBlock()
	expectAsOf(2, false)
	n.Fork(2)
	replacement := n.publishBlock()
	// Until the history has indexed the replacement, its routes answer as of the earlier block 2.
	waittest.WaitUntil(t, "the history has the fork", func() bool {
		head, _ := n.server.history.GetHead()
		return head.BlockHash == replacement.BlockHash
	})
	expectAsOf(1, true)
	n.publishBlock()
	expectAsOf(2, false)
}

func TestSubmissionForAnotherExchangeIsRefused(t *testing.T) {
	n := startTestNode(t)
	for genesisHash, expectedCode := range map[ledger.Hash]string{{1}: api.CodeOtherExchange, n.server.genesisHash: api.CodeInvalidRequest} {
		response := n.sendRequest(http.MethodPost, api.SubmissionsPath, "{}", api.GenesisHeader, genesisHash.String())
		statusCode := map[string]int{api.CodeOtherExchange: http.StatusConflict, api.CodeInvalidRequest: http.StatusBadRequest}[expectedCode]
		n.expectRefusal(response, statusCode, expectedCode, "")
	}
}

package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// startBranch returns a node whose head block has the orders of seller with ids, in that order.
func startBranch(t *testing.T, ids ...uint64) *testNode {
	n := startTestNode(t, withShortWaitTimeout)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 100_000, ""))
	var transactions []ledger.IncludedTransaction
	for _, id := range ids {
		transactions = append(transactions, n.NewOperations(seller, newOrder(id, protocol.Sell, 4_000, 1_000)))
	}
	n.publishBlock(transactions...)
	n.waitForCompleteHistory()
	return n
}

func (n *testNode) publishUntilFinal() {
	for range ledger.FinalityDepth {
		n.publishBlock()
	}
	n.waitForCompleteHistory()
}

// waitForPage is getJSON for a node whose requests may time out on a loaded machine.
func waitForPage[T any](n *testNode, path string) api.Page[T] {
	n.t.Helper()
	var response testResponse
	waittest.WaitUntil(n.t, "the page is served", func() bool {
		response = n.sendRequest(http.MethodGet, path, "")
		return response.statusCode != http.StatusServiceUnavailable
	})
	return decodeResponse[api.Page[T]](n, response, http.StatusOK)
}

func TestCursorOfAFinalBlockWaitsUntilThatHeightIsFinal(t *testing.T) {
	surviving, replaced := startBranch(t, 1, 2), startBranch(t, 2, 1)
	surviving.publishUntilFinal()
	for _, path := range []string{"/v1/blocks?to_ms=" + fmt.Sprint(surviving.Events[1].Source.TimestampMs) + "&limit=1", "/v1/attestations?limit=1"} {
		cursor := waitForPage[any](surviving, path).NextCursor
		require.Equal(t, "2.0", cursor)
		replaced.expectError(path+"&cursor="+cursor, http.StatusServiceUnavailable, api.CodeBehind, "")
		require.Equal(t, 1, len(waitForPage[any](surviving, path+"&cursor="+cursor).Items))
	}
}

func TestCursorOfOpenOrdersNeedsTheBlockOfItsPage(t *testing.T) {
	original, forked, lagging := startBranch(t, 1, 2), startBranch(t, 2, 1), startTestNode(t, withShortWaitTimeout)
	lagging.publishBlock(lagging.NewDeposit(buyer, replaytest.Coin, 100_000, ""))
	path := fmt.Sprintf("/v1/accounts/%s/orders?limit=1", seller)
	var cursors []string
	for _, firstPath := range []string{path, path + "&details=true"} {
		cursors = append(cursors, waitForPage[api.Order](original, firstPath).NextCursor)
	}
	for range 2 {
		for _, cursor := range cursors {
			lagging.expectError(path+"&cursor="+cursor, http.StatusServiceUnavailable, api.CodeBehind, "")
			forked.expectError(path+"&cursor="+cursor, http.StatusGone, api.CodeCursorExpired, "another branch")
			require.Equal(t, 1, waitForPage[api.Order](original, path+"&cursor="+cursor).Items[0].ID)
		}
		original.publishUntilFinal()
		forked.publishUntilFinal()
	}
}

func TestCursorOfCandlesNeedsTheBlockOfItsPage(t *testing.T) {
	original, lagging := startBranch(t, 1, 2), startBranch(t, 1, 2)
	original.publishBlock(original.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000)))
	for range 30 {
		original.publishBlock()
	}
	original.publishBlock(original.NewOperations(buyer, newOrder(2, protocol.Buy, 4_000, 1_000)))
	for _, sort := range []string{"newest", "oldest"} {
		path := "/v1/markets/KAL-COIN/candles?limit=1&sort=" + sort
		path += "&cursor=" + waitForPage[api.Candle](original, path).NextCursor
		lagging.expectError(path, http.StatusServiceUnavailable, api.CodeBehind, "")
		require.Equal(t, 1, len(waitForPage[api.Candle](original, path).Items))
	}
}

package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// CLIENT-212: a history cursor named no block hash. The two nodes hold the two branches of a fork.
func TestHistoryCursorOfAReplacedBlockRepeatsNoRecord(t *testing.T) {
	startBranch := func(firstAmount, secondAmount uint64) *testNode {
		n := startTestNode(t)
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, firstAmount, ""), n.NewDeposit(buyer, replaytest.Coin, secondAmount, ""))
		return n
	}
	path := "/v1/accounts/" + buyer.String() + "/deposits?limit=1"
	original, replacement := startBranch(9000, 5000), startBranch(5000, 9000)
	cursor := getJSON[api.Page[api.Deposit]](original, "%s", path).NextCursor
	replacement.expectError(path+"&cursor="+cursor, http.StatusGone, api.CodeCursorExpired, "another branch")

	for range ledger.FinalityDepth {
		original.publishBlock()
	}
	require.Equal(t, "9.000", getJSON[api.Page[api.Deposit]](original, "%s&cursor=%s", path, cursor).Items[0].Amount)
	// A node of an earlier release must accept the cursor of a final block.
	require.Equal(t, 1, strings.Count(getJSON[api.Page[api.Deposit]](original, "%s", path).NextCursor, "."))
}

package server

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
)

// Expected failure (CLIENT-212): a history cursor names no block hash. The two nodes hold the two branches of a fork.
func TestHistoryCursorOfAReplacedBlockRepeatsNoRecord(t *testing.T) {
	startBranch := func(firstAmount, secondAmount uint64) *testNode {
		n := startTestNode(t)
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, firstAmount, ""), n.NewDeposit(buyer, replaytest.Coin, secondAmount, ""))
		return n
	}
	path := "/v1/accounts/" + buyer.String() + "/deposits?limit=1"
	first := getJSON[api.Page[api.Deposit]](startBranch(9000, 5000), "%s", path)
	n := startBranch(5000, 9000)
	second := decodeResponse[api.Page[api.Deposit]](n, n.sendRequest(http.MethodGet, path+"&cursor="+first.NextCursor, ""), http.StatusOK)
	if second.Items[0].Amount != first.Items[0].Amount {
		t.Fatal("the second page repeats no deposit: CLIENT-212 is fixed, so make this a regression test and update the README")
	}
	t.Logf("expected failure (CLIENT-212): both pages list the deposit of %s", first.Items[0].Amount)
}

package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// CLIENT-193: a node that lacked the cursor's block skipped the rest of its records.
func TestHistoryListNeedsTheBlockOfItsCursor(t *testing.T) {
	n := startTestNode(t, withShortWaitTimeout)
	head := n.publishBlock()
	account := fmt.Sprint("/v1/accounts/", buyer)
	for _, list := range []string{"/v1/blocks?", account + "/transfers?", account + "/payouts?", account + "/orders?status=closed&"} {
		waittest.WaitUntil(t, "a cursor in the head block is served", func() bool {
			return n.sendRequest(http.MethodGet, fmt.Sprintf("%scursor=%d.5.%s", list, head.Height, formatBranch(head.BlockHash)), "").statusCode == http.StatusOK
		})
		n.expectError(fmt.Sprintf("%scursor=%d.5.%s", list, head.Height+1, formatBranch(head.BlockHash)), http.StatusServiceUnavailable, api.CodeBehind, "")
	}
}

package client

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// CLIENT-210: the first node answers not_found, and each other node behaves as its host name says.
func TestLookupAsksTheOtherNodesOnlyIfItsNodeHasPrunedRecords(t *testing.T) {
	respond := roundTripFunc(func(request *http.Request) (*http.Response, error) {
		switch host := request.URL.Host; {
		case host == "silent":
			<-request.Context().Done()
			return nil, request.Context().Err()
		case request.URL.Path == nodepool.StatusPath:
			return newJSONResponse(http.StatusOK, api.Status{State: api.StateLive, History: api.Coverage{Pruned: host == "pruned", RetainedFrom: 10}})
		case host == "pruned" || host == "unpruned":
			return newJSONResponse(http.StatusNotFound, api.Error{Code: api.CodeNotFound})
		default:
			block := map[string]any{"height": map[string]int{"inventing": 10}[host]}
			return newJSONResponse(http.StatusOK, map[string]any{
				"stale": host == "stale", "inclusion": block, "order": map[string]any{"closed": block}, "payout": map[string]any{"cause": block},
			})
		}
	})
	for _, test := range []struct {
		urls    []string
		isFound bool
	}{
		{[]string{"http://pruned", "http://retaining"}, true},
		{[]string{"http://pruned", "http://silent", "http://stale", "http://pruned", "http://retaining"}, true},
		{[]string{"http://pruned", "http://silent", "http://stale", "http://pruned"}, false},
		{[]string{"http://pruned", "http://inventing"}, false}, // CLIENT-196: the first node retains the block of that record.
		{[]string{"http://unpruned", "http://retaining"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := require.Value(New(test.urls...)).WithHTTPClient(&http.Client{Transport: respond})
			_, orderErr := nodes.LookupOrder(t.Context(), ledger.Address{1}, 7)
			_, payoutErr := nodes.LookupPayout(t.Context(), protocol.PayoutID{1})
			_, transactionErr := nodes.LookupTransaction(t.Context(), ledger.Hash{1})
			for _, err := range []error{orderErr, payoutErr, transactionErr} {
				require.Equal(t, []any{test.urls, test.isFound, !test.isFound}, []any{test.urls, err == nil, IsNotFound(err)})
			}
			require.Equal(t, 0, nodes.caller.GetSelected())
		})
	}
}

package client

import (
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestReadsAfterAFinalOutcomeExcludeAReplacedBranch(t *testing.T) {
	runWithScriptedNodes(t, 1, TraderOptions{}, func(t *testing.T, s *scriptedNodes) {
		s.base.produceBlocks(3)
		getError, report := s.startOrder(), newExecuted(api.StageFinal, true, appliedOutcome)
		report.Outcome.Height, report.Outcome.Inclusion.Height = 3, 3
		s.takeRequest(0).sendLine(api.SubmissionUpdate{Head: s.getSignedHead()}, report)
		require.NoError(t, getError())
		require.Equal(t, 3+ledger.FinalityDepth, s.Client().heightMin)
	})
}

func TestCollectPagesRestartsOpenOrdersAfterAnExpiredCursor(t *testing.T) {
	requestCount := 0
	nodes := require.Value(New("http://0")).WithHTTPClient(&http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		switch requestCount++; {
		case request.FormValue("cursor") != "":
			return newJSONResponse(http.StatusGone, api.Error{Status: http.StatusGone, Code: api.CodeCursorExpired})
		case requestCount == 1:
			return newJSONResponse(http.StatusOK, api.Page[api.Order]{Items: []api.Order{{ID: 1}}, NextCursor: "1", TotalCount: new(2)})
		default:
			return newJSONResponse(http.StatusOK, api.Page[api.Order]{Items: []api.Order{{ID: 2}}, TotalCount: new(1)})
		}
	})})
	collected := require.Value(CollectPages(10, func(page PageRequest) (*api.Page[api.Order], error) {
		return readPage[api.Order](t.Context(), nodes, "/orders", page.encodeQuery(), page.ancestor)
	}))
	require.Equal(t, []api.Order{{ID: 2}}, collected.Items)
}

func TestCollectPagesKeepsThePruningOfAnEarlierPage(t *testing.T) {
	collected := require.Value(CollectPages(10, func(page PageRequest) (*api.Page[api.Trade], error) {
		if page.Cursor == "" {
			return &api.Page[api.Trade]{NextCursor: "1", History: &api.Coverage{Complete: true, Pruned: true}}, nil
		}
		return &api.Page[api.Trade]{History: &api.Coverage{Complete: true}}, nil
	}))
	require.Equal(t, true, collected.History.Pruned)
}

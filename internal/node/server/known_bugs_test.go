package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureOutcomeOfAnAmendmentHasTheLastFill(t *testing.T) {
	var amended *api.Order
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 9_000_000, ""), n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, 5_000)))
		fillHeight := n.publishBlock(n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, 1_000))).Height
		amendment := signSellerOperation(1, newAmendment(1, 5_000))
		response := n.startSubmission(api.StageIncluded, amendment)
		readNext[api.SubmissionUpdate](response)
		n.publishSigned(amendment)
		amended = readNext[api.SubmissionUpdate](response).Transactions[0].Outcome.Operations[0].Order
		listed, _ := n.readDetails()
		require.Equal(t, []any{"1.000", fillHeight}, []any{amended.Filled, listed.LastFill.Height})
	})
	require.ExpectedFailure(t, "READ-4", amended.LastFill == nil)
}

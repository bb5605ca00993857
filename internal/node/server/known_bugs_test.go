package server

import (
	"encoding/json"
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

// A gateway carries 200,000 quotes a second. Each replaced quote is a closed and an open order in its maker's topic.
func TestExpectedFailureDefaultStreamRateCoversTheAccountTopicOfAFullGateway(t *testing.T) {
	const quotesPerSecond = 200_000
	n := startTestNode(t)
	ladders := newLadders(2)
	n.publishBlock(n.NewOperations(seller, ladders[0]))
	n.waitForCompleteHistory()
	stream := n.openStream()
	stream.connection.SetReadLimit(api.StreamUpdateBytesMax)
	stream.sendRequest(api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicAccountPrefix + seller.String()})
	require.Equal(t, api.MessageSubscribed, stream.readMessage().Type)
	n.publishBlock(n.NewOperations(seller, ladders[1]))
	update := stream.readMessage()
	require.Equal(t, 2*protocol.LadderQuotesMax, len(update.Account.Orders))
	quoteBytes := len(require.Value(json.Marshal(update))) / protocol.LadderQuotesMax
	require.ExpectedFailure(t, "LIMIT-14", quotesPerSecond*quoteBytes > DefaultRequestsPerSecondMax*streamBytesPerRequest)
}

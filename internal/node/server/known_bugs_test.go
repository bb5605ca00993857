package server

import (
	"encoding/json"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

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

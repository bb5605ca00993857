package relay

import (
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// startCall makes the local host start a call, and returns a pointer to its replies.
func (n *testNetwork) startCall(request Request) *[]Reply {
	replies := new([]Reply)
	n.local.StartCall(request, func(reply Reply) { *replies = append(*replies, reply) })
	n.advanceTime(1)
	return replies
}

func newSubmission(dataBytes int, senders ...ledger.Address) (request Request) {
	for _, sender := range senders {
		transaction := ledger.Transaction{Sender: sender, Lane: protocol.LaneSignatures, Operations: []ledger.Operation{{Data: make([]byte, dataBytes)}}}
		request.Transactions = append(request.Transactions, ledger.SignTransaction(replaytest.ChainID, transaction, replaytest.SigningKey(0)))
	}
	return request
}

func TestSubmissionOfAPeerIsServedOnlyIfEverySenderIs(t *testing.T) {
	n := newTestNetwork(t)
	for _, senders := range [][]ledger.Address{{n.custody, {1}}, {{1}, n.custody}} {
		n.deliverMessage(n.local, Message{n.first.key, (&callRequest{Request: newSubmission(1, senders...)}).appendTo(nil)})
		require.Equal(t, 0, len(n.first.TakeOutput().Calls))
	}
}

func TestCallsAndSharesAreChargedBySizeToTheSharedAndTheReservedBudget(t *testing.T) {
	call := &callRequest{Request: newSubmission(ledger.DataBytesMax, ledger.Address{1})}
	for content, costBytes := range map[message]int{
		call: callCostBytes + submissionCostFactor*len(call.appendTo(nil)),
		&forwardedShares{recipients: make([]ledger.PublicKey, 3), shares: make([]cosign.Share, 2)}: 3 * (messageCostBytes + 2*shareCostBytes),
	} {
		n := newTestNetwork(t)
		for range sharedRate.burstBytes/uint64(costBytes) + reservedRate.burstBytes/uint64(costBytes) + 1 {
			n.deliverMessage(n.local, Message{n.first.key, content.appendTo(nil)})
		}
		require.Equal(t, 1, n.first.GetCounters().RequestsDropped)
	}
}

func TestCallBetweenMutualSourcesEndsAndIsCopiedOnlyByItsAuthor(t *testing.T) {
	n := newTestNetwork(t)
	n.local.setDirectRoutes(n.first.key)
	n.first.setDirectRoutes(n.local.key)
	n.startCall(newSubmission(1, n.custody))
	n.advanceTime(2 * hopsMax)
	require.Equal(t, hopsMax, n.local.GetCounters().CallsRelayed+n.first.GetCounters().CallsRelayed)
	require.Equal(t, 1, len(n.second.directCalls))
}

func TestSourceIsKeptUntilItIsNoRouteOrDisconnects(t *testing.T) {
	n := newTestNetwork(t)
	first, second := n.first.key, n.second.key
	for index, routes := range [][]ledger.PublicKey{{first}, {second, first}, {second}, {first, second}} {
		n.local.setDirectRoutes(routes...)
		n.startCall(Request{Address: n.custody})
		require.Equal(t, min(index+1, 2), len(n.first.directCalls))
	}
	n.local.SetConnected(second, false)
	n.advanceTime(1)
	require.Equal(t, []int{4, 2}, []int{len(n.first.directCalls), len(n.second.directCalls)})

	n.local.RemovePeer(second)
	n.deliverMessage(n.second, Message{n.local.key, new(callRequest).appendTo(nil)})
	require.Equal(t, []int{1, 1}, []int{len(n.local.peers), len(n.local.peersByKey)})
}

func TestRelayedCallAsksForAWakeAtItsDeadline(t *testing.T) {
	n := newTestNetwork(t)
	n.local.setDirectRoutes(n.first.key)
	n.local.StartCall(Request{Address: n.custody}, func(Reply) {})
	require.Equal(t, []uint64{callTimeoutMs}, n.local.TakeOutput().WakeTimesMs)
	require.Equal(t, []uint64{callTimeoutMs}, n.local.TakeOutput().WakeTimesMs)
}

func TestUrgentCallEndsWithTheFirstAnswerOrTheLastRefusal(t *testing.T) {
	answer, malformed := Reply{Results: make([]ledger.SubmitResult, 1)}, Reply{Results: make([]ledger.SubmitResult, 2)}
	for _, test := range []struct{ peerReplies, expected []Reply }{
		{[]Reply{answer}, []Reply{answer}}, {[]Reply{malformed}, nil}, {[]Reply{malformed, malformed}, []Reply{{}}},
	} {
		n := newTestNetwork(t)
		request := newSubmission(1, n.custody)
		request.IsUrgent = true
		replies := n.startCall(request)
		n.local.directCalls[0].HandleDirectReply(Reply{})
		n.advanceTime(3)
		require.Equal(t, 2, n.local.GetCounters().CallsRelayed)
		for index, reply := range test.peerReplies {
			n.hosts[1+index].directCalls[0].HandleDirectReply(reply)
		}
		n.advanceTime(2)
		require.Equal(t, test.expected, *replies)
		require.Equal(t, 1-len(test.expected), len(n.local.calls))
	}
}

func TestLedgersAnswerGoesToAQueryThatNeedsItAndAFailureToTheOldest(t *testing.T) {
	n := newTestNetwork(t)
	for _, request := range []Request{newSubmission(1, n.custody), {Address: n.custody}, {}, {}, {}} {
		n.startCall(request)
	}
	closed, answeredByPeer, open := n.local.calls[2], n.local.calls[3], n.local.calls[4]
	answeredByPeer.finishCall(Reply{})
	n.advanceTime(1)
	closed.HandleDirectReply(Reply{})
	require.Equal(t, open.id, n.local.FindAccountQuery(ledger.Address{}, true).id)
	require.Equal(t, answeredByPeer.id, n.local.FindAccountQuery(ledger.Address{}, false).id)
	open.HandleDirectReply(Reply{})
	require.Equal(t, answeredByPeer.id, n.local.FindAccountQuery(ledger.Address{}, true).id)
}

func TestForwardedSharesFitAMessageAndAlsoGoThroughTheSource(t *testing.T) {
	n := newTestNetwork(t)
	n.local.SetConnected(ledger.PublicKey{1}, true)
	n.local.SetConnected(ledger.PublicKey{2}, true)
	n.local.setDirectRoutes(n.first.key)
	n.advanceTime(1)
	expected := (&forwardedShares{recipients: make([]ledger.PublicKey, recipientsMax), shares: make([]cosign.Share, 1)}).appendTo(nil)
	n.local.ForwardShares(slices.Repeat([]cosign.Delivery{{Shares: make([]cosign.Share, 1)}}, recipientsMax+1))
	require.Equal(t, []Message{{n.second.key, expected}, {ledger.PublicKey{1}, expected}, {n.first.key, expected}}, n.local.TakeOutput().Messages)
}

func TestMalformedMessagesAreNeitherAcceptedNorSent(t *testing.T) {
	n := newTestNetwork(t)
	for expected, payload := range map[string][]byte{
		"kind 9 is unknown": {9},
		"kind 1 is unknown": {1},
		"data":              (&callRequest{Request: newSubmission(ledger.DataBytesMax+1, n.custody)}).appendTo(nil),
	} {
		require.ErrorContains(t, n.local.HandleMessage(n.first.key, payload), expected)
	}
	n.local.sendMessage(n.local.peers[0], &callRequest{Request: newSubmission(MessageBytesMax, n.custody)})
	n.local.sendMessage(n.local.peers[0], &callReply{Reply: Reply{Results: []ledger.SubmitResult{{Code: ledger.SubmitCode(strings.Repeat("x", submitCodeBytesMax+1))}}}})
	n.advanceTime(1) // The recipient must accept each message.
}

// partlyElectedHost takes the second peer for a candidate.
type partlyElectedHost struct{ *testHost }

func (h partlyElectedHost) IsElected(key ledger.PublicKey) bool { return key != h.network.second.key }

func TestUnelectedPeerGetsATransactionOnlyForItsAnswerAndIsNeverTheSource(t *testing.T) {
	n := newTestNetwork(t)
	n.local.host = partlyElectedHost{n.local}
	n.local.setDirectRoutes(n.second.key)
	for reply, expectedCount := range map[*Reply]int{{}: 1, {Account: new(ledger.Account)}: 1, {Account: &ledger.Account{AuthorityVersion: 1}}: 2} {
		n.second.directCalls = nil
		n.startCall(Request{Address: n.custody})
		n.local.SubmitThroughUnelectedPeers(n.custody, func(account *ledger.Account) *ledger.SignedTransaction {
			return []*ledger.SignedTransaction{nil, newSubmission(1, n.custody).Transactions[0]}[account.AuthorityVersion]
		})
		n.advanceTime(1)
		n.second.directCalls[0].HandleDirectReply(*reply)
		n.advanceTime(3)
		require.Equal(t, []int{0, expectedCount}, []int{len(n.first.directCalls), len(n.second.directCalls)})
	}
}

func TestDisconnectedPeerIsNeitherASourceNorAnIntermediary(t *testing.T) {
	n := newTestNetwork(t)
	n.local.SetConnected(n.first.key, false)
	n.local.setDirectRoutes(n.first.key, n.second.key)
	n.startCall(newSubmission(1, n.custody))
	n.local.SetConnected(n.first.key, true)
	n.advanceTime(1)
	require.Equal(t, []int{0, 1}, []int{len(n.first.directCalls), len(n.second.directCalls)})
}

func TestFloodingPeerUsesNeitherTheNodesPrecedenceNorAnotherPeers(t *testing.T) {
	const durationMs, ledgerQuotaBytes = 20_000, 4<<20 + 20*256<<10
	for _, isElected := range []bool{false, true} {
		n := newTestNetwork(t)
		if !isElected {
			n.first.unelectedKey = n.second.key
		}
		flood := (&callRequest{Request: newSubmission(ledger.DataBytesMax, slices.Repeat([]ledger.Address{n.custody}, 4)...)}).appendTo(nil)
		bytesByAnonymity := map[bool]int{}
		for ; n.nowMs < durationMs; n.nowMs += 5 {
			n.deliverMessage(n.second, Message{n.first.key, flood})
			for _, call := range n.first.TakeOutput().Calls {
				bytesByAnonymity[call.IsAnonymous] += len(flood)
				call.HandleDirectReply(Reply{})
			}
		}
		if bytesByAnonymity[false] > ledgerQuotaBytes/2 || (!isElected && (bytesByAnonymity[false] > 0 || bytesByAnonymity[true] > 1<<20)) {
			t.Errorf("with isElected %t, the submitted bytes by anonymity are %v", isElected, bytesByAnonymity)
		}
		n.deliverMessage(n.local, Message{n.first.key, (&callRequest{Request: newSubmission(512, n.custody)}).appendTo(nil)})
		require.Equal(t, false, n.first.TakeOutput().Calls[0].IsAnonymous)
	}
}

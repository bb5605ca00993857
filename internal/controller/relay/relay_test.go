package relay

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// testHost answers no direct call by itself.
type testHost struct {
	*Relay
	network      *testNetwork
	key          ledger.PublicKey
	directCalls  []*Call
	unelectedKey ledger.PublicKey
}

func (h *testHost) GetTimeMs() uint64                    { return h.network.nowMs }
func (h *testHost) IsElected(key ledger.PublicKey) bool  { return key != h.unelectedKey }
func (h *testHost) IsServed(address ledger.Address) bool { return address == h.network.custody }

// testNetwork has the host under test, local, and two peers.
type testNetwork struct {
	t                    testing.TB
	custody              ledger.Address
	local, first, second *testHost
	hosts                []*testHost
	nowMs                uint64
}

func newTestNetwork(t testing.TB) *testNetwork {
	genesis := replaytest.NewGenesis(3, 0)
	n := &testNetwork{t: t, custody: genesis.Custody.Address}
	for _, operator := range genesis.Operators {
		host := &testHost{network: n, key: operator.SigningKey}
		host.Relay = New(host, cosign.NewPool(genesis.ChainID, nil), 0)
		for _, other := range n.hosts {
			host.SetConnected(other.key, true)
			other.SetConnected(host.key, true)
		}
		n.hosts = append(n.hosts, host)
	}
	n.local, n.first, n.second = n.hosts[0], n.hosts[1], n.hosts[2]
	return n
}

// advanceTime exchanges messages once every millisecond.
func (n *testNetwork) advanceTime(durationMs int) {
	for range durationMs {
		n.nowMs++
		for _, host := range n.hosts {
			output := host.TakeOutput()
			host.directCalls = append(host.directCalls, output.Calls...)
			for _, sent := range output.Messages {
				n.deliverMessage(host, sent)
			}
			host.ExpireCalls()
		}
	}
}

func (n *testNetwork) deliverMessage(sender *testHost, sent Message) {
	recipient := n.hosts[slices.IndexFunc(n.hosts, func(host *testHost) bool { return host.key == sent.To })]
	require.NoError(n.t, recipient.HandleMessage(sender.key, sent.Payload))
}

func TestCallsGoThroughTheSourceOnlyWhileTheLedgerIsUnreachable(t *testing.T) {
	n := newTestNetwork(t)
	var replies []Reply
	queryAccount := func(address ledger.Address) {
		n.local.StartCall(Request{Address: address}, func(reply Reply) { replies = append(replies, reply) })
	}
	requireCounts := func(servedCount, replyCount int) {
		t.Helper()
		if len(n.first.directCalls) != servedCount || len(replies) != replyCount {
			t.Fatalf("found %d served calls and %d replies, expected %d and %d", len(n.first.directCalls), len(replies), servedCount, replyCount)
		}
	}
	queryAccount(n.custody)
	n.advanceTime(5)
	requireCounts(0, 0)
	n.local.setDirectRoutes(n.first.key, n.second.key)
	n.advanceTime(5)
	requireCounts(1, 0)

	account := &ledger.Account{AuthorityVersion: 7}
	n.deliverMessage(n.second, Message{n.local.key, (&callReply{id: 1, Reply: Reply{Account: new(ledger.Account)}}).appendTo(nil)})
	n.first.directCalls[0].HandleDirectReply(Reply{Account: account})
	n.advanceTime(1)
	n.local.directCalls[0].HandleDirectReply(Reply{})
	queryAccount(replaytest.TraderAddress(0))
	queryAccount(n.custody)
	n.advanceTime(2)
	requireCounts(2, 2)
	n.advanceTime(callTimeoutMs)
	if expected := []Reply{{Account: account}, {}, {}}; !reflect.DeepEqual(replies, expected) {
		t.Errorf("the replies are %+v, expected the source's answer, a refusal and a timeout", replies)
	}

	n.advanceTime(1)
	require.Equal(t, n.second.key, n.local.source.key)
	n.local.SetRoutes(nil)
	queryAccount(n.custody)
	n.advanceTime(2)
	requireCounts(2, 3)
}

func TestPeerThatExhaustsTheBudgetDoesNotStarveOthers(t *testing.T) {
	const durationMs = 1_000
	n := newTestNetwork(t)
	query := Message{n.first.key, (&callRequest{Request: Request{Address: n.custody}}).appendTo(nil)}
	for range durationMs {
		n.advanceTime(1)
		for range 4 {
			n.deliverMessage(n.second, query)
		}
	}
	n.advanceTime(1)
	servedCount := len(n.first.directCalls)
	servedCountMax := (sharedRate.burstBytes + reservedRate.burstBytes + durationMs*(sharedRate.bytesPerMs+reservedRate.bytesPerMs)) / callCostBytes
	if uint64(servedCount) > servedCountMax || n.first.counters.RequestsDropped == 0 {
		t.Errorf("%d calls were served and %d dropped, expected at most %d served", servedCount, n.first.counters.RequestsDropped, servedCountMax)
	}
	for range 4 {
		n.deliverMessage(n.local, query)
	}
	n.advanceTime(1)
	require.Equal(t, servedCount+4, len(n.first.directCalls))
}

func FuzzHandleMessage(f *testing.F) {
	signed := ledger.SignTransaction(replaytest.ChainID, ledger.Transaction{Operations: protocol.WrapOperations(protocol.NoOp{})})
	for _, seed := range []message{
		&callRequest{Request: Request{Transactions: []*ledger.SignedTransaction{signed}}},
		&callReply{Reply: Reply{Results: []ledger.SubmitResult{{Code: ledger.SubmitAccepted}}, Account: new(ledger.Account)}},
		&forwardedShares{recipients: make([]ledger.PublicKey, 1), shares: make([]cosign.Share, 1)},
	} {
		f.Add(seed.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeMessage(payload)
		if err != nil {
			return
		}
		if !bytes.Equal(decoded.appendTo(nil), payload) {
			t.Errorf("an accepted payload of %d bytes is not canonical", len(payload))
		}
		n := newTestNetwork(t)
		require.NoError(t, n.local.HandleMessage(n.first.key, payload))
		require.NoError(t, n.first.HandleMessage(n.second.key, payload))
		n.advanceTime(2)
	})
}

func TestOnlyAPostAlsoReachesTheLedgerThroughAPeerOtherThanTheSource(t *testing.T) {
	for lane, expectedCount := range map[uint8]int{protocol.LaneSignatures: 1, protocol.LaneNode: 0} {
		n := newTestNetwork(t)
		n.local.setDirectRoutes(n.first.key)
		transaction := ledger.Transaction{Sender: n.custody, Lane: lane, Operations: []ledger.Operation{{Data: []byte{1}}}}
		signed := ledger.SignTransaction(replaytest.ChainID, transaction, replaytest.SigningKey(0))
		n.local.StartCall(Request{Transactions: []*ledger.SignedTransaction{signed}}, func(Reply) {})
		n.advanceTime(5)
		require.Equal(t, []int{1, expectedCount}, []int{len(n.first.directCalls), len(n.second.directCalls)})
	}
}

func TestNoCallWaitsForAnUnelectedRoute(t *testing.T) {
	for _, isSecondARoute := range []bool{false, true} {
		n := newTestNetwork(t)
		n.local.unelectedKey = n.first.key
		n.local.setDirectRoutes(n.first.key)
		if isSecondARoute {
			n.local.setDirectRoutes(n.first.key, n.second.key)
		}
		n.local.StartCall(Request{Address: n.custody, IsUrgent: true}, func(Reply) {})
		n.advanceTime(1)
		n.local.directCalls[0].HandleDirectReply(Reply{})
		n.advanceTime(3)
		require.Equal(t, []int{0, 1}, []int{len(n.first.directCalls), len(n.second.directCalls)})
	}
}

func TestOnlyAnElectedRouteIsAskedForTheLedgerHeight(t *testing.T) {
	n := newTestNetwork(t)
	n.local.setDirectRoutes(n.first.key, n.second.key)
	n.local.unelectedKey = n.second.key
	var heights []uint64
	require.Equal(t, 1, n.local.QueryLedgerHeight(n.custody, func(height uint64) { heights = append(heights, height) }))
	n.advanceTime(2)
	n.first.directCalls[0].HandleDirectReply(Reply{Account: &ledger.Account{Height: 7}})
	n.advanceTime(2)
	require.Equal(t, []uint64{7}, heights)
}

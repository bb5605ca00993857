package relay

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const testTimeoutMs = 100

// testHost applies relayed blocks at once, and answers no direct call by itself.
type testHost struct {
	*Relay
	network      *testNetwork
	key          ledger.PublicKey
	chain        *replay.Chain
	directHeight uint64
	directCalls  []*Call
	// alterMessage, unless nil, may change a message that the host sends. It returns false to drop it.
	alterMessage func(message) bool
}

func (h *testHost) Chain() *replay.Chain                 { return h.chain }
func (h *testHost) GetTimeMs() uint64                    { return h.network.nowMs }
func (h *testHost) GetTimeoutMs() uint64                 { return testTimeoutMs }
func (h *testHost) GetDirectHeight() uint64              { return h.directHeight }
func (h *testHost) IsServed(address ledger.Address) bool { return address == h.network.custody }

func (h *testHost) applyBlock(encoded []byte) {
	block := require.Value(h.chain.Apply(encoded))
	h.AddBlock(ledger.BlockRef{Height: block.Height, Hash: block.BlockHash}, encoded)
}

// testNetwork has the host under test, local, and two peers.
type testNetwork struct {
	t                    testing.TB
	producer             *replaytest.Producer
	custody              ledger.Address
	local, first, second *testHost
	hosts                []*testHost
	nowMs                uint64
}

func newTestNetwork(t testing.TB) *testNetwork {
	genesis := replaytest.NewGenesis(3, 0)
	n := &testNetwork{t: t, producer: replaytest.NewProducer(genesis), custody: genesis.Custody.Address}
	for _, operator := range genesis.Operators {
		host := &testHost{network: n, key: operator.SigningKey, chain: require.Value(replay.New(genesis))}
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

// produceBlock delivers the next block directly to receivers.
func (n *testNetwork) produceBlock(receivers []*testHost, transactions ...ledger.IncludedTransaction) {
	encoded := n.producer.Produce(transactions...)
	for _, receiver := range receivers {
		receiver.applyBlock(encoded)
		receiver.directHeight = n.producer.Height()
		n.local.ObservePeerHeight(receiver.key, receiver.directHeight)
	}
}

func (n *testNetwork) newFiller(sizeBytes int) []ledger.IncludedTransaction {
	operations := slices.Repeat([]ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}, 32)
	transaction := n.producer.NewTransaction(replaytest.TraderAddress(0), operations...)
	return slices.Repeat([]ledger.IncludedTransaction{transaction}, sizeBytes/(len(operations)*ledger.DataBytesMax))
}

// advanceTime exchanges messages once every millisecond.
func (n *testNetwork) advanceTime(durationMs int) {
	for range durationMs {
		n.nowMs++
		for _, host := range n.hosts {
			output := host.TakeOutput()
			host.directCalls = append(host.directCalls, output.Calls...)
			for _, block := range output.Blocks {
				host.applyBlock(block.Encoded())
			}
			for _, sent := range output.Messages {
				n.deliverMessage(host, sent)
			}
			host.ExpireCalls()
		}
	}
}

func (n *testNetwork) deliverMessage(sender *testHost, sent Message) {
	content := require.Value(decodeMessage(sent.Payload))
	if sender.alterMessage == nil || sender.alterMessage(content) {
		recipient := n.hosts[slices.IndexFunc(n.hosts, func(host *testHost) bool { return host.key == sent.To })]
		require.NoError(n.t, recipient.HandleMessage(sender.key, content.appendTo(nil)))
	}
}

func (n *testNetwork) requireLocalHead(expected protocol.Checkpoint) {
	n.t.Helper()
	if actual := n.local.chain.Head(); actual != expected {
		n.t.Fatalf("the head is %+v, expected %+v", actual, expected)
	}
}

func TestBlockIsFetchedOnlyAfterTheTimeoutAndLaterOnesWithoutIt(t *testing.T) {
	n := newTestNetwork(t)
	n.produceBlock(n.hosts[1:])
	n.advanceTime(testTimeoutMs)
	if sentBytes := n.local.counters.BytesSent; sentBytes != 0 {
		t.Fatalf("%d bytes were sent before the timeout", sentBytes)
	}
	n.advanceTime(3)
	n.requireLocalHead(n.first.chain.Head())
	n.produceBlock(n.hosts[1:], n.newFiller(5*chunkBytesMax/2)...)
	n.advanceTime(5)
	n.requireLocalHead(n.first.chain.Head())
}

func TestFaultySourceCostsOneTimeout(t *testing.T) {
	for name, alterChunk := range map[string]func(*blockChunk) bool{
		"silent":          func(*blockChunk) bool { return false },
		"altered body":    func(chunk *blockChunk) bool { chunk.data[len(chunk.data)-1] ^= 1; return true },
		"altered header":  func(chunk *blockChunk) bool { chunk.data[2] ^= 1; return true },
		"inflated height": func(chunk *blockChunk) bool { chunk.signedHead[1] = 100; return true },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t)
			n.first.alterMessage = func(content message) bool { return alterChunk(content.(*blockChunk)) }
			n.produceBlock(n.hosts[1:])
			n.advanceTime(2*testTimeoutMs + 3)
			n.requireLocalHead(n.second.chain.Head())
			if height := n.local.TakeOutput().LedgerHeight; height != 1 || n.local.fetch.source.key != n.second.key {
				t.Errorf("the ledger height is %d and the source %s, expected 1 and the second peer", height, n.local.fetch.source.key)
			}
			if isBanned := n.local.peersByKey[n.first.key].isBanned; isBanned == (name == "silent") {
				t.Errorf("the ban of the first peer is %t", isBanned)
			}
		})
	}
}

func TestOnlyALongerBranchReplacesTheOwn(t *testing.T) {
	n := newTestNetwork(t)
	n.produceBlock(n.hosts[:1])
	n.produceBlock(n.hosts[:1])
	ownHead := n.local.chain.Head()
	n.producer.Fork(2)
	n.produceBlock(n.hosts[1:2])
	n.produceBlock(n.hosts[1:2])
	// This has the effect of a faulty peer that serves its branch although that is no longer.
	n.local.alterMessage = func(content message) bool { content.(*blockRequest).headHeight = 0; return true }
	n.local.directHeight = 0
	n.local.ObservePeerHeight(n.first.key, 3)
	n.advanceTime(3 * testTimeoutMs)
	if count := len(n.local.fetch.branch); count != 2 {
		t.Fatalf("%d blocks of the other branch were fetched, expected 2", count)
	}
	n.requireLocalHead(ownHead)

	n.produceBlock(n.hosts[1:2])
	n.advanceTime(3)
	n.requireLocalHead(n.first.chain.Head())
}

func TestBranchThatReplacesAFinalBlockIsRefused(t *testing.T) {
	n := newTestNetwork(t)
	for range ledger.FinalityDepth + 1 {
		n.produceBlock(n.hosts[:1])
	}
	ownHead := n.local.chain.Head()
	n.producer.Fork(ledger.FinalityDepth + 1)
	for range ledger.FinalityDepth + 2 {
		n.produceBlock(n.hosts[1:])
	}
	n.advanceTime(5 * testTimeoutMs)
	n.requireLocalHead(ownHead)
}

func TestCallsGoThroughTheSourceOnlyWhileTheNodeIsCutOff(t *testing.T) {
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
	n.produceBlock(n.hosts[1:])
	n.advanceTime(2 * testTimeoutMs)
	requireCounts(0, 0)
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

	n.local.directHeight = 1
	queryAccount(n.custody)
	n.advanceTime(2)
	requireCounts(2, 3)
}

func TestPeerThatExhaustsTheBudgetDoesNotStarveOthers(t *testing.T) {
	const durationMs = 1_000
	n := newTestNetwork(t)
	n.produceBlock(n.hosts, n.newFiller(chunkBytesMax/2)...)
	n.produceBlock(n.hosts[1:2])
	for range durationMs {
		n.deliverMessage(n.second, Message{n.first.key, (&blockRequest{firstHeight: 1}).appendTo(nil)})
		for range 4 {
			n.deliverMessage(n.second, Message{n.first.key, new(forwardedShares).appendTo(nil)})
		}
		n.advanceTime(1)
	}
	n.requireLocalHead(n.first.chain.Head())
	bytesMax := sharedRate.burstBytes + durationMs*sharedRate.bytesPerMs
	if counters := n.first.counters; counters.BytesSent > bytesMax || counters.RequestsDropped == 0 {
		t.Errorf("the counters are %+v, expected dropped requests and at most %d bytes", counters, bytesMax)
	}
}

func FuzzHandleMessage(f *testing.F) {
	block := newTestNetwork(f).producer.Produce()
	signed := ledger.SignTransaction(replaytest.ChainID, ledger.Transaction{Operations: protocol.WrapOperations(protocol.NoOp{})})
	for _, seed := range []message{
		&blockRequest{firstHeight: 1, knownHashes: make([]ledger.Hash, 1)},
		&blockChunk{signedHead: block, isLast: true, data: block},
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
		n.first.alterMessage = func(message) bool { return false }
		n.produceBlock(n.hosts[1:])
		n.advanceTime(testTimeoutMs + 1)
		require.NoError(t, n.local.HandleMessage(n.first.key, payload))
		require.NoError(t, n.second.HandleMessage(n.first.key, payload))
		n.advanceTime(2 * testTimeoutMs)
		n.requireLocalHead(n.second.chain.Head())
	})
}

func TestOnlyAPostAlsoReachesTheLedgerThroughAPeerOtherThanTheSource(t *testing.T) {
	for lane, expectedCount := range map[uint8]int{protocol.LaneSignatures: 1, protocol.LaneNode: 0} {
		n := newTestNetwork(t)
		n.produceBlock(n.hosts[1:])
		n.advanceTime(3 * testTimeoutMs)
		transaction := ledger.Transaction{Sender: n.custody, Lane: lane, Operations: []ledger.Operation{{Data: []byte{1}}}}
		signed := ledger.SignTransaction(replaytest.ChainID, transaction, replaytest.SigningKey(0))
		n.local.StartCall(Request{Transactions: []*ledger.SignedTransaction{signed}}, func(Reply) {})
		n.advanceTime(5)
		require.Equal(t, []int{1, expectedCount}, []int{len(n.first.directCalls), len(n.second.directCalls)})
	}
}

package delivery

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	testTimeoutMs     = 750
	retainedBlocksMax = retentionMsMax / ledger.DefaultIntervalMs
	// delayMs is the one-way delay of every link.
	delayMs    = 50
	largeBytes = 2 * shard.BlockBytesMin
)

// countingVerifier counts the signature verifications.
type countingVerifier struct {
	*replay.Verifier
	callCount int
}

func (v *countingVerifier) VerifyHeader(encoded []byte) (ledger.Header, error) {
	v.callCount++
	return v.Verifier.VerifyHeader(encoded)
}

func (v *countingVerifier) VerifyManifest(manifest *shard.Manifest) (ledger.Header, error) {
	v.callCount++
	return v.Verifier.VerifyManifest(manifest)
}

type testBlock struct {
	ledger.BlockRef
	encoded []byte
	// shards is nil for a block that travels whole.
	shards *shard.Set
}

type testNode struct {
	*Engine
	key      ledger.PublicKey
	verifier countingVerifier
	// head is the last block that the engine delivered.
	head ledger.BlockRef
	// queuedUpdates is the stream from the ledger.
	queuedUpdates []shard.Update
	fetches       []*Fetch
	wakeAtMs      uint64
	// filterMessage, unless nil, returns what the node sends instead of a message.
	filterMessage func(message) []message
}

// testNetwork connects engines to each other and to a ledger. All nodes but the last, a candidate, are elected.
type testNetwork struct {
	t      testing.TB
	nodes  []*testNode
	owners ledger.Authority
	blocks map[ledger.Hash]*testBlock
	head   ledger.BlockRef
	nowMs  uint64
	events map[uint64][]func()
	// encodedByHeight holds the ledger's answers to GetBlock.
	encodedByHeight map[uint64][]byte
	// hasShards is false for a ledger of an earlier release.
	hasShards bool
}

func newTestNetwork(t testing.TB, signerCount int) *testNetwork {
	n := &testNetwork{t: t, blocks: map[ledger.Hash]*testBlock{}, events: map[uint64][]func(){}, hasShards: true}
	n.head.Hash, n.owners.Threshold, n.encodedByHeight = ledger.Hash{1}, 1, map[uint64][]byte{}
	verifier := require.Value(replay.NewVerifier(replaytest.NewGenesis(1, 0)))
	view := View{Final: n.head, Sources: map[ledger.PublicKey][]shard.OwnerID{}, TimeoutMs: testTimeoutMs}
	for index := range signerCount + 1 {
		node := &testNode{key: ledger.PublicKey{byte(index)}, verifier: countingVerifier{Verifier: verifier}, head: n.head}
		node.Engine = New(Config{ChainID: replaytest.ChainID, Verifier: &node.verifier, Keys: []ledger.PublicKey{node.key}}, view)
		n.nodes = append(n.nodes, node)
		if index < signerCount {
			view.Sources[node.key] = []shard.OwnerID{shard.ComputeOwnerID(node.key)}
			n.owners.Keys = append(n.owners.Keys, ledger.WeightedKey{Key: node.key, Weight: 1})
		}
	}
	n.setLinks(n.nodes, true)
	return n
}

// setLinks opens or closes all peer connections of nodes, and waits for the statuses.
func (n *testNetwork) setLinks(nodes []*testNode, isConnected bool) {
	for _, node := range nodes {
		for _, other := range n.nodes {
			if other != node {
				node.SetConnected(other.key, isConnected)
				other.SetConnected(node.key, isConnected)
			}
		}
	}
	for _, node := range n.nodes {
		n.scheduleStep(node, 1, func() {})
	}
	n.advanceTime(2 * delayMs)
}

// signBlock returns a child of parent with about sizeBytes of incompressible data.
func (n *testNetwork) signBlock(parent ledger.BlockRef, branch uint64, sizeBytes int) *testBlock {
	source := ledger.Block{Header: ledger.Header{Height: parent.Height + 1, Parent: parent.Hash, Branch: branch}}
	random := rand.NewChaCha8(parent.Hash)
	for range sizeBytes / ledger.DataBytesMax {
		data := make([]byte, ledger.DataBytesMax)
		_, _ = random.Read(data)
		source.Transactions = append(source.Transactions, ledger.IncludedTransaction{Transaction: ledger.Transaction{Operations: []ledger.Operation{{Data: data}}}})
	}
	block := &testBlock{encoded: source.Sign(replaytest.ChainID, replaytest.ProducerKey())}
	block.BlockRef = ledger.BlockRef{Height: source.Height, Hash: source.ComputeHash(replaytest.ChainID)}
	if n.hasShards && sizeBytes >= shard.BlockBytesMin {
		block.shards = require.Value(shard.EncodeBlock(replaytest.ChainID, replaytest.ProducerKey(), block.encoded, &n.owners))
	}
	n.blocks[block.Hash] = block
	return block
}

// produceBlock extends the chain, and streams the block to receivers.
func (n *testNetwork) produceBlock(sizeBytes int, receivers []*testNode) *testBlock {
	block := n.signBlock(n.head, 0, sizeBytes)
	n.head, n.encodedByHeight[block.Height] = block.BlockRef, block.encoded
	n.streamBlock(block, receivers)
	return block
}

func (n *testNetwork) streamBlock(block *testBlock, receivers []*testNode) {
	for _, node := range receivers {
		updates := []shard.Update{{Block: block.encoded}}
		if block.shards != nil {
			updates[0] = shard.Update{Manifest: block.shards.Manifest}
			for _, index := range block.shards.Manifest.ListOwnedIndexes(node.key) {
				updates = append(updates, block.shards.GetUpdate(index))
			}
		}
		n.scheduleStep(node, delayMs, func() { node.queuedUpdates = append(node.queuedUpdates, updates...) })
	}
}

func (n *testNetwork) scheduleStep(node *testNode, afterMs uint64, input func()) {
	n.events[n.nowMs+afterMs] = append(n.events[n.nowMs+afterMs], func() {
		node.AdvanceTime(n.nowMs)
		input()
		for ; len(node.queuedUpdates) > 0; node.queuedUpdates = node.queuedUpdates[1:] {
			err := node.HandleStreamUpdate(node.queuedUpdates[0])
			if errors.Is(err, ErrHeightNotOpen) {
				break
			}
			require.NoError(n.t, err)
		}
		for block := node.TakeBlock(); block != nil; block = node.TakeBlock() {
			node.head = ledger.BlockRef{Height: block.Source().Height, Hash: block.Source().ComputeHash(replaytest.ChainID)}
		}
		n.dispatchOutput(node, node.TakeOutput())
	})
}

func (n *testNetwork) dispatchOutput(node *testNode, output Output) {
	for _, sent := range output.Messages {
		contents := []message{require.Value(decodeMessage(sent.Payload))}
		if node.filterMessage != nil {
			contents = node.filterMessage(contents[0])
		}
		n.sendMessages(node, n.nodes[sent.To[0]], contents...)
	}
	for _, request := range output.Fetches {
		if slices.Contains(node.fetches, request) {
			continue
		}
		n.scheduleStep(node, 2*delayMs, func() {
			if request.Kind == FetchBlock {
				node.FinishBlockFetch(request, n.encodedByHeight[request.Block.Height])
				return
			}
			if len(request.Indexes) == 0 {
				require.NoError(n.t, node.HandleFetchedUpdate(shard.Update{Block: n.blocks[request.Block.Hash].encoded}))
			}
			for _, index := range request.Indexes {
				require.NoError(n.t, node.HandleFetchedUpdate(n.blocks[request.Block.Hash].shards.GetUpdate(index)))
			}
			node.FinishFetch(request)
		})
	}
	if output.WakeAtMs != 0 && output.WakeAtMs != node.wakeAtMs {
		n.scheduleStep(node, output.WakeAtMs-n.nowMs, func() {})
	}
	node.fetches, node.wakeAtMs = output.Fetches, output.WakeAtMs
}

func (n *testNetwork) sendMessages(from, to *testNode, contents ...message) {
	for _, content := range contents {
		n.scheduleStep(to, delayMs, func() { require.NoError(n.t, to.HandleMessage(from.key, content.appendTo(nil))) })
	}
}

func (n *testNetwork) advanceTime(durationMs uint64) {
	for range durationMs {
		n.nowMs++
		for _, runEvent := range n.events[n.nowMs] {
			runEvent()
		}
		delete(n.events, n.nowMs)
	}
}

// requireDelivery requires nodes to have the ledger's head after durationMs of simulated time.
func (n *testNetwork) requireDelivery(durationMs uint64, nodes []*testNode) {
	n.t.Helper()
	n.advanceTime(durationMs)
	for _, node := range nodes {
		if node.head != n.head {
			n.t.Fatalf("node %d has head %+v after %d ms, expected %+v", node.key[0], node.head, durationMs, n.head)
		}
	}
}

// filterBlockData returns a filterMessage that applies filter to the messages with a part of a block.
func filterBlockData(filter func(content message, data []byte) []message) func(message) []message {
	return func(content message) []message {
		if chunk, isChunk := content.(*blockChunk); isChunk {
			return filter(content, chunk.data)
		}
		if update, isUpdate := content.(*shardUpdate); isUpdate && update.Shard != nil {
			return filter(content, update.Shard.Data)
		}
		return []message{content}
	}
}

var (
	withholdData = filterBlockData(func(message, []byte) []message { return nil })
	replayData   = filterBlockData(func(content message, _ []byte) []message { return slices.Repeat([]message{content}, 20) })
	corruptData  = filterBlockData(func(content message, data []byte) []message {
		data[len(data)-1] ^= 1
		return []message{content}
	})
)

func setFilter(nodes []*testNode, filter func(message) []message) {
	for _, node := range nodes {
		node.filterMessage = filter
	}
}

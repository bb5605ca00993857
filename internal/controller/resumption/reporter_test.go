package resumption

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

type testNode struct {
	*Reporter
	key  ledger.PublicKey
	view View
	// queryEndpoint is nil without a ledger link. Its result is nil without a proposal.
	queryEndpoint func() *ledgerapi.Proposal
	dropsReports  bool
}

// testNetwork has a ledger with one proposal, and delivers every message at once.
type testNetwork struct {
	t     testing.TB
	nodes []*testNode
	nowMs uint64
	// reports holds the last report of each key for the ledger's proposal.
	reports         map[ledger.PublicKey]ledgerapi.Report
	unsignedReports []ledgerapi.Report
}

var testNonce = ledger.Hash{7}

// newTestNetwork connects each two nodes for whose indexes isLinked holds. None has a ledger link.
func newTestNetwork(t testing.TB, nodeCount int, isLinked func(lower, higher int) bool) *testNetwork {
	n := &testNetwork{t: t, reports: map[ledger.PublicKey]ledgerapi.Report{}}
	heads := extendHeads(Heads{}, 0, 0, 10)
	for index := range nodeCount {
		key := ledger.NewPrivateKey(ledger.Seed{2, byte(index)})
		node := &testNode{key: key.PublicKey(), view: View{Heads: heads, ChainHeight: 10, LedgerHeight: 10}}
		node.Reporter = New(Config{testChainID, producerKey.PublicKey(), []*ledger.PrivateKey{key}, func() View { return node.view }})
		for otherIndex, other := range n.nodes {
			if isLinked(otherIndex, index) {
				node.view.Peers, other.view.Peers = append(node.view.Peers, other.key), append(other.view.Peers, node.key)
			}
		}
		n.nodes = append(n.nodes, node)
	}
	return n
}

func isAnyLink(int, int) bool { return true }

func signProposal(nonce ledger.Hash, headHeight, timeMs uint64) *ledgerapi.Proposal {
	proposal := &ledgerapi.Proposal{Nonce: nonce, Head: ledger.BlockRef{Height: headHeight}, TimeMs: timeMs}
	proposal.Sign(testChainID, producerKey)
	return proposal
}

func (n *testNetwork) queryLedger() *ledgerapi.Proposal { return signProposal(testNonce, 10, n.nowMs) }

func (n *testNetwork) runTicks(count int) {
	for range count {
		n.nowMs += TickIntervalMs
		for _, node := range n.nodes {
			node.Tick()
			n.dispatchOutput(node)
		}
	}
}

func (n *testNetwork) dispatchOutput(node *testNode) {
	output := node.TakeOutput()
	if output.QueriesLedger && node.queryEndpoint != nil {
		if proposal := node.queryEndpoint(); proposal != nil {
			require.NoError(n.t, node.HandleProposal(*proposal))
			n.dispatchOutput(node)
		}
	}
	for _, report := range output.Reports {
		require.Value(report.Verify(testChainID, producerKey.PublicKey()))
		if report.Nonce == testNonce && !node.dropsReports {
			if len(report.Signatures) == 0 {
				n.unsignedReports = append(n.unsignedReports, report)
			} else {
				n.reports[report.Signatures[0].Key] = report
			}
		}
	}
	for _, sent := range output.Messages {
		recipient := n.nodes[slices.IndexFunc(n.nodes, func(other *testNode) bool { return other.key == sent.To })]
		require.NoError(n.t, recipient.HandleMessage(node.key, sent.Payload))
		n.dispatchOutput(recipient)
	}
}

func TestNodeQueriesOnlyAfterItsStartAndWhileNoBlockArrives(t *testing.T) {
	node := newTestNetwork(t, 2, isAnyLink).nodes[0]
	for tick := 1; tick <= 40; tick++ {
		if tick%3 == 0 && tick <= 30 {
			node.view.LedgerHeight++
		}
		node.Tick()
		output := node.TakeOutput()
		// The block of tick 30 arrived up to one tick earlier.
		if expected := tick <= 10 || tick >= 34; output.QueriesLedger != expected || (len(output.Messages) > 0) != expected {
			t.Errorf("tick %d has the output %+v, expected queries: %t", tick, output, expected)
		}
	}
}

func TestOneLedgerLinkCarriesAllReportsWithinTheTimeForObjections(t *testing.T) {
	for name, n := range map[string]*testNetwork{
		"mesh": newTestNetwork(t, 25, isAnyLink),
		"line": newTestNetwork(t, hopsMax+1, func(lower, higher int) bool { return higher == lower+1 }),
	} {
		n.nodes[len(n.nodes)-1].queryEndpoint = n.queryLedger
		n.runTicks(10)
		if len(n.reports) != len(n.nodes) {
			t.Errorf("%s: the ledger has %d reports, expected %d", name, len(n.reports), len(n.nodes))
		}
	}
}

func TestLyingEndpointHidesNoProposal(t *testing.T) {
	n := newTestNetwork(t, 4, isAnyLink)
	n.nodes[0].queryEndpoint = n.queryLedger
	n.nodes[1].queryEndpoint = func() *ledgerapi.Proposal { return nil }
	n.nodes[2].queryEndpoint = func() *ledgerapi.Proposal { return signProposal(ledger.Hash{1}, 10, 1<<50) }
	n.nodes[3].queryEndpoint = n.queryLedger
	for _, node := range n.nodes[1:] {
		node.dropsReports = true
	}
	n.runTicks(3)
	require.Equal(t, len(n.nodes), len(n.reports))
}

// retireProducerKey shows each node a final handover, in a header whose height is 20 plus the node's index.
func (n *testNetwork) retireProducerKey() (nextKey *ledger.PrivateKey, handovers ledger.Handovers) {
	nextKey = ledger.NewPrivateKey(ledger.Seed{4})
	block := ledger.Block{Header: ledger.Header{Height: 11, IntervalMs: 1}}
	block.HandOver(testChainID, producerKey, nextKey.PublicKey())
	for index, node := range n.nodes {
		block.Height, node.config.ProducerKey = 20+uint64(index), ledger.NewProducerKeys(producerKey.PublicKey())
		block.Sign(testChainID, nextKey)
		node.view.Heads = require.Value(VerifyHeads(ledgerapi.SignedHeads{Headers: [][]byte{block.EncodeHeader()}}, testChainID, node.config.ProducerKey))
	}
	return nextKey, block.Handovers
}

func TestProposalOfARetiredKeyGetsEachNodesHeadsAndNoSignature(t *testing.T) {
	n := newTestNetwork(t, 4, func(lower, higher int) bool { return higher == lower+1 })
	n.retireProducerKey()
	n.nodes[0].queryEndpoint = n.queryLedger
	n.runTicks(5)
	require.Equal(t, 0, len(n.reports))
	for _, node := range n.nodes {
		require.Equal(t, true, slices.ContainsFunc(n.unsignedReports, func(report ledgerapi.Report) bool {
			return bytes.Equal(report.Headers[0], node.view.Heads.Headers[0])
		}))
	}
}

func TestLeakedKeyHidesNoProposalOfThePresentKey(t *testing.T) {
	for _, forgedNonce := range []ledger.Hash{{1}, testNonce} {
		n := newTestNetwork(t, 4, func(lower, higher int) bool { return higher == lower+1 })
		nextKey, handovers := n.retireProducerKey()
		n.nodes[1].queryEndpoint = func() *ledgerapi.Proposal { return signProposal(forgedNonce, 30, 1<<50+n.nowMs) }
		n.nodes[1].dropsReports = true
		n.runTicks(3)
		n.nodes[0].queryEndpoint = func() *ledgerapi.Proposal {
			proposal := &ledgerapi.Proposal{Nonce: testNonce, Head: ledger.BlockRef{Height: 30}, TimeMs: n.nowMs, Handovers: handovers}
			proposal.Sign(testChainID, nextKey)
			return proposal
		}
		n.runTicks(5)
		require.Equal(t, len(n.nodes), len(n.reports))
	}
}

func TestProposalThatHasEndedStopsCirculating(t *testing.T) {
	n := newTestNetwork(t, 6, isAnyLink)
	n.nodes[0].queryEndpoint = n.queryLedger
	n.runTicks(5)
	n.nodes[0].queryEndpoint = nil
	n.runTicks(3 * proposalLifetimeTicks)
	require.Equal(t, -1, slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.hasOffer() }))
}

func TestReportHasTheHeadsAtTheTimeOfTheProposal(t *testing.T) {
	n := newTestNetwork(t, 1, isAnyLink)
	node := n.nodes[0]
	node.queryEndpoint = func() *ledgerapi.Proposal {
		node.view.Heads = extendHeads(node.view.Heads, 10, 0, 1) // The block arrives during the query.
		return n.queryLedger()
	}
	n.runTicks(1)
	require.Equal(t, node.view.Heads.Headers, n.reports[node.key].Headers)
}

func TestNodeSignsNoReportBelowASnapshotWithoutHeaders(t *testing.T) {
	for headHeight, expectedCount := range map[uint64]int{49: 0, 50: 1} {
		node := newTestNetwork(t, 1, isAnyLink).nodes[0]
		node.view.ChainHeight = 50
		require.NoError(t, node.HandleProposal(*signProposal(testNonce, headHeight, 1)))
		require.Equal(t, expectedCount, len(node.TakeOutput().Reports[0].Signatures))
	}
}

func TestNodeSignsNoReportWhileItsSavedHeadsAreUnreadable(t *testing.T) {
	node := newTestNetwork(t, 1, isAnyLink).nodes[0]
	node.view.HasUnreadHeads = true
	require.NoError(t, node.HandleProposal(*signProposal(testNonce, 10, 1)))
	require.Equal(t, 0, len(node.TakeOutput().Reports[0].Signatures))
}

func TestForgedMessagesAreRefused(t *testing.T) {
	n := newTestNetwork(t, 2, isAnyLink)
	node, peerKey := n.nodes[0], n.nodes[1].key
	node.queryEndpoint = n.queryLedger
	n.runTicks(1)
	forged, report := *n.queryLedger(), n.reports[node.key]
	forged.Nonce[1]++
	report.Headers = report.Headers[1:]
	require.ErrorContains(t, node.HandleProposal(forged), "not signed by producer")
	require.ErrorContains(t, node.HandleMessage(peerKey, relayedProposal{forged}.appendTo(nil)), "not signed by producer")
	require.ErrorContains(t, node.HandleMessage(peerKey, relayedReport{Report: report}.appendTo(nil)), "not signed by key")
	require.Equal(t, Output{}, node.TakeOutput())
}

func TestPeerCausesBoundedWorkInEachTick(t *testing.T) {
	n := newTestNetwork(t, 2, isAnyLink)
	node, peerKey := n.nodes[0], n.nodes[1].key
	node.Tick()
	require.NoError(t, node.HandleProposal(*n.queryLedger()))
	node.TakeOutput()
	for index := range 2 * reportsPerPeerMax {
		key := ledger.NewPrivateKey(ledger.Seed{3, byte(index), byte(index >> 8)})
		report := require.Value(ledgerapi.SignReport(testChainID, testNonce, ledgerapi.SignedHeads{}, []*ledger.PrivateKey{key}))
		for _, content := range []message{query{}, relayedProposal{*n.queryLedger()}, relayedReport{Report: report}} {
			require.NoError(t, node.HandleMessage(peerKey, content.appendTo(nil)))
		}
	}
	output := node.TakeOutput()
	require.Equal(t, []int{2, reportsPerPeerMax}, []int{len(output.Messages), len(output.Reports)})
}

func FuzzHandleMessage(f *testing.F) {
	keys := slices.Repeat([]*ledger.PrivateKey{producerKey}, ledgerapi.ReportKeysMax)
	largest := relayedReport{Report: require.Value(ledgerapi.SignReport(testChainID, testNonce, extendHeads(Heads{}, 0, 0, 3).SignedHeads, keys))}
	for _, seed := range []message{query{}, relayedProposal{*signProposal(testNonce, 10, 1)}, largest} {
		require.Value(decodeMessage(seed.appendTo(nil)))
		f.Add(seed.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeMessage(payload)
		if err == nil && (!bytes.Equal(decoded.appendTo(nil), payload) || len(payload) > MessageBytesMax) {
			t.Errorf("an accepted payload of %d bytes is too long or not canonical", len(payload))
		}
		n := newTestNetwork(t, 2, isAnyLink)
		n.nodes[0].queryEndpoint = n.queryLedger
		n.runTicks(1)
		_ = n.nodes[0].HandleMessage(n.nodes[1].key, payload) // It must only not panic.
		n.dispatchOutput(n.nodes[0])
	})
}

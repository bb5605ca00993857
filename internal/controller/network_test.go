package controller_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
	"github.com/kaldera-market/kaldera/protocol"
)

const blockIntervalMs = 200

// testNetwork joins controllers to a ledger with no delay, so that a test decides the order of events.
type testNetwork struct {
	*workload.Network
	t          testing.TB
	ledger     *ledgersim.Ledger
	translator *workload.Translator
	// blocks is the current chain, indexed by height.
	blocks []*ledgersim.Block
	nodes  []*testNode
	nowMs  uint64
	// isLinkSilent, unless nil, names the connections that stay open but lose every message.
	isLinkSilent func(a, b *testNode) bool
	// excludedSender is an account whose submissions are lost on every route.
	excludedSender ledger.Address
}

type testNode struct {
	// Controller is nil while the node is stopped.
	*controller.Controller
	config controller.Config
	key    ledger.PublicKey
	mode   faulty.Mode
	// lagBlocks is how far the node stays behind the ledger.
	lagBlocks       uint64
	nextHeight      uint64
	areRepliesLost  bool
	areRequestsLost bool
	replayCount     int
	// blockDelayMs is the processing time of a block, and readyAtMs, unless 0, when the current one is done.
	blockDelayMs uint64
	readyAtMs    uint64
	wakeAtMs     uint64
	// ledgerLink is the state of the node's own connection to the ledger.
	ledgerLink linkState
	// seesHeights makes the probes succeed whatever ledgerLink is.
	seesHeights bool
	// queuedBlocks are streamed before those of the ledger's chain.
	queuedBlocks [][]byte
	engine       *delivery.Engine
	// nextBlock is the block that is being applied.
	nextBlock      *delivery.Block
	engineWakeAtMs uint64
	// defersCalls keeps each call to the ledger in deferredCalls, for the test to carry out.
	defersCalls   bool
	deferredCalls []controller.Output
}

type linkState uint8

const (
	linkWorking linkState = iota
	linkRefusing
	linkSilent
)

// newTestNetwork starts nodeCount equal signers and funds trader 0 in block 1.
func newTestNetwork(t *testing.T, nodeCount int) *testNetwork {
	t.Parallel()
	return startTestNetwork(t, workload.NewGenesis(2, 1_000*workload.Unit, nodeCount, 5_000*workload.Unit))
}

func startTestNetwork(t testing.TB, genesis workload.Genesis) *testNetwork {
	n := &testNetwork{Network: require.Value(workload.NewNetwork(genesis, 1)), t: t}
	n.translator = workload.NewTranslator(n.Network)
	n.ledger = require.Value(ledgersim.New(n.Ledger, n.Producer, ledgersim.Options{IntervalMs: blockIntervalMs}))
	genesisBlock, _ := n.ledger.GetBlock(0)
	n.blocks = append(n.blocks, genesisBlock)
	for index := range genesis.Bonds {
		config := controller.Config{Genesis: n.Exchange, Keys: []*ledger.PrivateKey{n.SigningKey(index)}}
		n.nodes = append(n.nodes, &testNode{config: config})
		n.connectNode(n.nodes[index], n.Exchange)
	}
	n.deliverBlocks()
	n.submitLine(workload.Line{Op: workload.OpDeposit, Amount: 100 * workload.Unit})
	n.produceBlocks(1)
	return n
}

// connectNode gives node a new controller at genesis and connects it to the running nodes.
func (n *testNetwork) connectNode(node *testNode, genesis *protocol.Genesis) {
	n.stopNodes(node)
	node.Controller, node.nextHeight = controller.New(node.config, require.Value(replay.New(genesis))), 1
	node.queuedBlocks = nil
	node.readyAtMs = 0
	node.key = node.config.Keys[0].PublicKey()
	node.engine, node.nextBlock = delivery.New(delivery.Config{ChainID: n.ChainID, Verifier: node.Chain().Verifier()}, node.GetDeliveryView()), nil
	for _, peer := range n.listRunningNodes() {
		if peer != node {
			peer.HandlePeerConnect(node.key)
			peer.engine.SetConnected(node.key, true)
			node.engine.SetConnected(peer.key, true)
			node.HandlePeerConnect(peer.key)
		}
	}
}

// restartNodes restarts nodes with empty disks and lets them catch up.
func (n *testNetwork) restartNodes(nodes ...*testNode) {
	for _, node := range nodes {
		n.connectNode(node, n.Exchange)
	}
	n.deliverBlocks()
}

func (n *testNetwork) stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.Controller = nil
		for _, peer := range n.listRunningNodes() {
			peer.disconnectPeer(node)
		}
	}
}

func (n *testNode) disconnectPeer(peer *testNode) {
	n.HandlePeerDisconnect(peer.key)
	n.engine.SetConnected(peer.key, false)
}

func (n *testNetwork) listRunningNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool { return node.Controller == nil })
}

// restartLedger empties the mempool without telling any node.
func (n *testNetwork) restartLedger() {
	n.ledger = require.Value(ledgersim.New(n.Ledger, n.Producer, ledgersim.Options{IntervalMs: blockIntervalMs}))
	for _, block := range n.blocks[1:] {
		require.Value(block, n.ledger.ReplayBlock(block.Encoded))
	}
}

func (n *testNetwork) submitLine(line workload.Line) {
	for _, request := range n.translator.AppendRequests(nil, &line) {
		n.submitOperations(request.Key, request.Operations)
	}
}

func (n *testNetwork) submitOperations(key *ledger.PrivateKey, operations []ledger.Operation) {
	sequence := n.ledger.GetAccount(key.Address()).PendingSequences[workload.Lane]
	result := n.ledger.SubmitTrusted(&ledger.SignedTransaction{
		ChainID:     n.ChainID,
		Transaction: ledger.Transaction{Sender: key.Address(), Lane: workload.Lane, Sequence: sequence, Operations: operations},
		Signatures:  []ledger.KeySignature{{Key: key.PublicKey()}},
	})[0]
	if !result.IsPending() {
		n.t.Fatalf("the ledger refused a test transaction: %+v", result)
	}
}

// sealWithdrawals produces a block in which trader 0 makes count withdrawals.
func (n *testNetwork) sealWithdrawals(count int) {
	for range count {
		n.submitLine(workload.Line{Op: workload.OpWithdraw, Amount: 1})
	}
	n.produceBlocks(1)
}

func (n *testNetwork) produceBlocks(count int) {
	for range count {
		n.finishInterval()
		n.blocks = append(n.blocks, n.ledger.ProduceBlock(n.nowMs))
		n.deliverBlocks()
	}
}

func (n *testNetwork) produceFork(depth int, mode ledgerapi.ForkMode) {
	n.finishInterval()
	fork, branch, err := n.ledger.Fork(depth, mode, n.nowMs)
	n.blocks = append(n.blocks[:require.Value(fork, err).FirstHeight], branch...)
	for _, node := range n.nodes {
		node.nextHeight = min(node.nextHeight, fork.FirstHeight)
	}
	n.deliverBlocks()
}

// finishInterval runs the nodes' timers up to the time of the next block.
func (n *testNetwork) finishInterval() {
	endMs := (n.nowMs/blockIntervalMs + 1) * blockIntervalMs
	for {
		nextMs := endMs
		for _, node := range n.listRunningNodes() {
			nextMs = min(nextMs, cmp.Or(node.wakeAtMs, endMs), cmp.Or(node.engineWakeAtMs, endMs), cmp.Or(node.readyAtMs, endMs))
		}
		n.nowMs = max(n.nowMs, nextMs)
		if n.nowMs == endMs {
			return
		}
		n.deliverBlocks()
	}
}

// deliverBlocks applies the blocks that each node is due, and carries out outputs until none remain.
func (n *testNetwork) deliverBlocks() {
	nodes := n.listRunningNodes()
	for _, node := range nodes {
		node.AdvanceTime(n.nowMs)
		node.engine.AdvanceTime(n.nowMs)
		if node.ledgerLink == linkWorking || node.seesHeights {
			n.probeLedger(node)
		}
	}
	for isBusy := true; isBusy; {
		isBusy = false
		for _, node := range nodes {
			hasApplied := n.applyNextBlock(node)
			hasSent := n.runEngine(node)
			hasOutput := n.dispatchOutput(node)
			isBusy = isBusy || hasApplied || hasSent || hasOutput
		}
	}
}

func (n *testNetwork) probeLedger(node *testNode) {
	head := n.blocks[n.ledger.Head().Height]
	if head.GetEpoch() > 0 { // Otherwise the engine has no use for it.
		require.Value(node.engine.HandleLedgerHead(head.Encoded))
	}
	node.ObserveLedgerHead(head.GetEpoch(), head.Height)
}

func (n *testNetwork) streamBlocks(node *testNode) {
	for ; node.ledgerLink == linkWorking && node.nextHeight <= n.ledger.Head().Height; node.nextHeight++ {
		node.queuedBlocks = append(node.queuedBlocks, n.blocks[node.nextHeight].Encoded)
	}
	for ; len(node.queuedBlocks) > 0; node.queuedBlocks = node.queuedBlocks[1:] {
		err := node.engine.HandleStreamUpdate(shard.Update{Block: node.queuedBlocks[0]})
		if errors.Is(err, delivery.ErrHeightNotOpen) {
			return
		}
		require.NoError(n.t, err)
	}
}

func (n *testNetwork) runEngine(node *testNode) (hasSent bool) {
	output := node.engine.TakeOutput()
	for _, message := range output.Messages {
		if recipient := n.findRecipient(node, message.To); recipient != nil && node.mode != faulty.Silent {
			require.NoError(n.t, recipient.engine.HandleMessage(node.key, message.Payload))
		}
	}
	if output.Report != nil {
		node.HandleDeliveryReport(*output.Report)
	}
	node.engineWakeAtMs = output.WakeAtMs
	return len(output.Messages) > 0
}

// findRecipient returns nil if a message from sender to key is lost.
func (n *testNetwork) findRecipient(sender *testNode, key ledger.PublicKey) *testNode {
	recipient := n.nodes[slices.IndexFunc(n.nodes, func(peer *testNode) bool { return peer.key == key })]
	if recipient.Controller == nil || (n.isLinkSilent != nil && n.isLinkSilent(sender, recipient)) {
		return nil
	}
	return recipient
}

func (n *testNetwork) applyNextBlock(node *testNode) (hasApplied bool) {
	n.streamBlocks(node)
	if node.nextBlock == nil {
		node.nextBlock = node.engine.TakeBlock()
	}
	if node.nextBlock == nil || (node.lagBlocks > 0 && node.nextBlock.Source().Height+node.lagBlocks > n.ledger.Head().Height) {
		return false
	}
	node.readyAtMs = cmp.Or(node.readyAtMs, n.nowMs+node.blockDelayMs)
	if n.nowMs < node.readyAtMs {
		return false
	}
	_, err := node.ApplyBlock(node.nextBlock.VerifiedBlock)
	if err != nil && !errors.Is(err, controller.ErrHalted) {
		n.t.Fatal(err)
	}
	node.engine.SetView(node.GetDeliveryView())
	node.nextBlock, node.readyAtMs = nil, 0
	return true
}

// dispatchOutput reports whether node had any output.
func (n *testNetwork) dispatchOutput(node *testNode) bool {
	output := faulty.FilterOutput(node.mode, node.Controller, node.TakeOutput())
	n.deliverMessages(node, output.Messages, (*controller.Controller).HandleMessage)
	n.deliverMessages(node, output.RelayMessages, (*controller.Controller).HandleRelayMessage)
	if node.defersCalls {
		node.deferredCalls = append(node.deferredCalls, output)
	} else if node.ledgerLink != linkSilent {
		n.callLedger(node, output)
	}
	if output.ReplayRequired {
		node.ReplaceChain(require.Value(replay.New(node.config.Genesis)))
		node.engine.Restart(node.GetDeliveryView())
		node.nextHeight, node.queuedBlocks, node.nextBlock = 1, nil, nil
		node.replayCount++
	}
	node.wakeAtMs = output.WakeAtMs
	messageCount := len(output.Messages) + len(output.RelayMessages)
	return messageCount+len(output.Submissions)+len(output.AccountQueries) > 0 || output.ReplayRequired
}

func (n *testNetwork) deliverMessages(
	sender *testNode, messages []controller.Message, handleMessage func(*controller.Controller, ledger.PublicKey, []byte) error,
) {
	for _, message := range messages {
		if recipient := n.findRecipient(sender, message.To); recipient != nil {
			require.NoError(n.t, handleMessage(recipient.Controller, sender.key, message.Payload))
		}
	}
}

func (n *testNetwork) callLedger(node *testNode, output controller.Output) {
	for _, submission := range output.Submissions {
		var results []ledger.SubmitResult
		if !node.areRequestsLost && node.ledgerLink == linkWorking && submission.Transactions[0].Transaction.Sender != n.excludedSender {
			results = n.ledger.Submit(submission.Transactions...)
		}
		if node.areRepliesLost {
			results = nil
		}
		node.HandleSubmitResults(submission, results)
	}
	for _, address := range output.AccountQueries {
		var account *ledger.Account
		if node.ledgerLink == linkWorking {
			account = new(n.ledger.GetAccount(address))
		}
		node.HandleAccount(address, account)
	}
}

// cutLinks puts the link between each two nodes for whose indexes isCut holds, in either order, in state.
func (n *testNetwork) cutLinks(state linkState, isCut func(a, b int) bool) {
	n.isLinkSilent = func(a, b *testNode) bool {
		first, second := slices.Index(n.nodes, a), slices.Index(n.nodes, b)
		return isCut(first, second) || isCut(second, first)
	}
	for _, node := range n.listRunningNodes() {
		for _, peer := range n.nodes {
			if state == linkRefusing && n.isLinkSilent(node, peer) {
				node.disconnectPeer(peer)
			}
		}
	}
}

// listTransactions returns the transactions of sender in the block at height.
func (n *testNetwork) listTransactions(height uint64, sender ledger.Address) []ledger.IncludedTransaction {
	return slices.DeleteFunc(require.Value(ledger.DecodeBlock(n.blocks[height].Encoded)).Transactions,
		func(included ledger.IncludedTransaction) bool { return included.Sender != sender })
}

// countPayouts returns the number of transfers out of custody in the blocks from fromHeight on.
func (n *testNetwork) countPayouts(fromHeight uint64) (count int) {
	for height := fromHeight; height < uint64(len(n.blocks)); height++ {
		for _, included := range n.listTransactions(height, n.Custody) {
			count += included.CountTransfers()
		}
	}
	return count
}

// requirePayouts produces one block for each of expectedCounts and compares its number of payouts.
func (n *testNetwork) requirePayouts(expectedCounts ...int) {
	n.t.Helper()
	for index, expected := range expectedCounts {
		n.produceBlocks(1)
		if count := n.countPayouts(n.ledger.Head().Height); count != expected {
			n.t.Fatalf("block %d of %d has %d payouts, expected %d", index+1, len(expectedCounts), count, expected)
		}
	}
}

// sumCounter sums one counter over the running nodes.
func (n *testNetwork) sumCounter(getValue func(controller.Counters) uint64) (sum uint64) {
	for _, node := range n.listRunningNodes() {
		sum += getValue(node.GetCounters())
	}
	return sum
}

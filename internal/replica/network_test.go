package replica_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/replica"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const blockIntervalMs = 200

// testNetwork joins replicas to a ledger with no delay, so that a test decides the order of events.
type testNetwork struct {
	*workload.Network
	t          *testing.T
	ledger     *ledgersim.Ledger
	translator *workload.Translator
	// blocks is the current chain, indexed by height.
	blocks []*ledgersim.Block
	nodes  []*testNode
	nowMs  uint64
}

type testNode struct {
	// Replica is nil while the node is stopped.
	*replica.Replica
	config replica.Config
	key    ledger.PublicKey
	mode   faulty.Mode
	// lagBlocks is how far the node stays behind the ledger.
	lagBlocks       uint64
	nextHeight      uint64
	areRepliesLost  bool
	areRequestsLost bool
	replayCount     int
}

// newTestNetwork starts nodeCount equal signers and funds trader 0 in block 1.
func newTestNetwork(t *testing.T, nodeCount int) *testNetwork {
	t.Parallel()
	return startTestNetwork(t, workload.NewGenesis(2, 1_000*workload.Unit, nodeCount, 5_000*workload.Unit))
}

func startTestNetwork(t *testing.T, genesis workload.Genesis) *testNetwork {
	n := &testNetwork{Network: require.Value(workload.NewNetwork(genesis, 1)), t: t}
	n.translator = workload.NewTranslator(n.Network)
	n.ledger = require.Value(ledgersim.New(n.Ledger, n.Producer, ledgersim.Options{}))
	genesisBlock, _ := n.ledger.GetBlock(0)
	n.blocks = append(n.blocks, genesisBlock)
	for index := range genesis.Bonds {
		config := replica.Config{Genesis: n.Exchange, Keys: []*ledger.PrivateKey{n.SigningKey(index)}}
		n.nodes = append(n.nodes, &testNode{config: config})
		n.connectNode(n.nodes[index], n.Exchange)
	}
	n.deliverBlocks()
	n.submitLine(workload.Line{Op: workload.OpDeposit, Amount: 100 * workload.Unit})
	n.produceBlocks(1)
	return n
}

// connectNode gives node a new replica at genesis and connects it to the running nodes.
func (n *testNetwork) connectNode(node *testNode, genesis *protocol.Genesis) {
	n.stopNodes(node)
	node.Replica, node.nextHeight = replica.New(node.config, require.Value(replay.New(genesis))), 1
	node.key = node.config.Keys[0].PublicKey()
	for _, peer := range n.listRunningNodes() {
		if peer != node {
			peer.HandlePeerConnect(node.key)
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
		node.Replica = nil
		for _, peer := range n.listRunningNodes() {
			peer.HandlePeerDisconnect(node.key)
		}
	}
}

func (n *testNetwork) listRunningNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool { return node.Replica == nil })
}

// restartLedger empties the mempool without telling any node.
func (n *testNetwork) restartLedger() {
	n.ledger = require.Value(ledgersim.New(n.Ledger, n.Producer, ledgersim.Options{}))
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
		n.nowMs += blockIntervalMs
		n.blocks = append(n.blocks, n.ledger.ProduceBlock(n.nowMs))
		n.deliverBlocks()
	}
}

func (n *testNetwork) produceFork(depth int, mode ledgerapi.ForkMode) {
	n.nowMs += blockIntervalMs
	fork, branch, err := n.ledger.Fork(depth, mode, n.nowMs)
	n.blocks = append(n.blocks[:require.Value(fork, err).FirstHeight], branch...)
	for _, node := range n.nodes {
		node.nextHeight = min(node.nextHeight, fork.FirstHeight)
	}
	n.deliverBlocks()
}

// deliverBlocks applies the blocks that each node is due, and carries out outputs until none remain.
func (n *testNetwork) deliverBlocks() {
	headHeight := n.ledger.Head().Height
	for isBusy := true; isBusy; {
		isBusy = false
		for _, node := range n.listRunningNodes() {
			node.AdvanceTime(n.nowMs)
			node.ObserveLedgerHeight(headHeight)
			if node.nextHeight+node.lagBlocks <= headHeight {
				_, err := node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(n.blocks[node.nextHeight].Encoded)))
				if err != nil && !errors.Is(err, replica.ErrHalted) {
					n.t.Fatal(err)
				}
				node.nextHeight++
				isBusy = true
			}
			isBusy = n.dispatchOutput(node) || isBusy
		}
	}
}

// dispatchOutput reports whether node had any output.
func (n *testNetwork) dispatchOutput(node *testNode) bool {
	output := faulty.FilterOutput(node.mode, node.Replica, node.TakeOutput())
	for _, message := range output.Messages {
		recipient := n.nodes[slices.IndexFunc(n.nodes, func(peer *testNode) bool { return peer.key == message.To })]
		require.Value(message, recipient.HandleMessage(node.key, message.Payload))
	}
	for _, submission := range output.Submissions {
		var results []ledger.SubmitResult
		if !node.areRequestsLost {
			results = n.ledger.Submit(submission.Transactions...)
		}
		if node.areRepliesLost {
			results = nil
		}
		node.HandleSubmitResults(submission, results)
	}
	for _, address := range output.AccountQueries {
		node.HandleAccount(address, new(n.ledger.GetAccount(address)))
	}
	if output.ReplayRequired {
		node.ReplaceChain(require.Value(replay.New(node.config.Genesis)))
		node.nextHeight = 1
		node.replayCount++
	}
	return len(output.Messages)+len(output.Submissions)+len(output.AccountQueries) > 0 || output.ReplayRequired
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
func (n *testNetwork) sumCounter(getValue func(replica.Counters) uint64) (sum uint64) {
	for _, node := range n.listRunningNodes() {
		sum += getValue(node.GetCounters())
	}
	return sum
}

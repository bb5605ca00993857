package controller_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// scriptedNode is one controller among 10 signers of weight 1, whose ledger and peers the test controls.
// The threshold is 8, and blocks have timestamps 3 s apart.
type scriptedNode struct {
	*controller.Controller
	t        *testing.T
	genesis  *protocol.Genesis
	producer *replaytest.Producer
	// mempool holds the accepted submissions, which the next block includes.
	mempool            []ledger.IncludedTransaction
	areQueriesLost     bool
	areSubmissionsLost bool
	custodyQueryCount  int
}

// newSyncingNode returns a node that has the signing keys of keyIndexes and knows no ledger height.
func newSyncingNode(t *testing.T, keyIndexes ...int) *scriptedNode {
	genesis := replaytest.NewGenesis(10, 1)
	genesis.Parameters[protocol.BondMin] = 1
	genesis.Parameters[protocol.HeartbeatIntervalBlocks] = 100
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = 1
		genesis.Operators[index].Endpoint = fmt.Sprint("node.example:", 1+index)
	}
	config := controller.Config{Genesis: genesis}
	for _, index := range keyIndexes {
		config.Keys = append(config.Keys, replaytest.SigningKey(index))
	}
	node := controller.New(config, require.Value(replay.New(genesis)))
	return &scriptedNode{Controller: node, t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}
}

// newLiveNode returns a node at height 0 that has sent its first heartbeat.
func newLiveNode(t *testing.T, keyIndexes ...int) *scriptedNode {
	n := newSyncingNode(t, keyIndexes...)
	n.ObserveLedgerHeight(0)
	n.runAt(0)
	return n
}

func getSignerKey(index int) ledger.PublicKey { return replaytest.SigningKey(index).PublicKey() }

func (n *scriptedNode) applyEncoded(encoded []byte) error {
	_, err := n.ApplyBlock(require.Value(n.Chain().Verifier().VerifyBlock(encoded)))
	return err
}

func (n *scriptedNode) applyBlock(transactions ...ledger.IncludedTransaction) (encoded []byte) {
	encoded = n.producer.Produce(append(n.mempool, transactions...)...)
	n.mempool = nil
	require.NoError(n.t, n.applyEncoded(encoded))
	return encoded
}

func (n *scriptedNode) applyEmptyBlocks(count int) (blocks [][]byte) {
	for range count {
		blocks = append(blocks, n.applyBlock())
	}
	return blocks
}

// sealRefunds applies a block with count deposits whose memo is unreadable. Once it is final, it forces a batch unless
// that block seals another.
func (n *scriptedNode) sealRefunds(count int) {
	for range count {
		n.mempool = append(n.mempool, n.producer.NewDeposit(replaytest.TraderAddress(0), replaytest.Coin, 1, "?"))
	}
	n.applyBlock()
}

func (n *scriptedNode) executeOldestBatch() {
	n.applyBlock(replaytest.IncludeBatch(n.Chain().State().Payouts().Outstanding()[0]))
}

func (n *scriptedNode) replaceKey(operatorIndex, keyIndex int) {
	owner := n.genesis.Operators[operatorIndex].Owner
	n.applyBlock(n.producer.NewOperations(owner, protocol.NewSetSigningKey(n.genesis.ChainID, owner, replaytest.SigningKey(keyIndex))))
}

// runAt sets the time and answers ledger calls until none remains. It returns the last WakeAtMs.
func (n *scriptedNode) runAt(nowMs uint64) (wakeAtMs uint64) {
	n.AdvanceTime(nowMs)
	for range 20 {
		output := n.TakeOutput()
		if len(output.AccountQueries)+len(output.Submissions) == 0 {
			return output.WakeAtMs
		}
		n.answerCalls(output)
	}
	n.t.Fatal("the node repeats ledger calls without a delay")
	return 0
}

func (n *scriptedNode) answerCalls(output controller.Output) {
	for _, address := range output.AccountQueries {
		account := new(ledger.Account)
		if address == n.genesis.Custody.Address {
			n.custodyQueryCount++
		}
		for _, pending := range n.mempool {
			if pending.Sender == address {
				account.PendingSequences[pending.Lane]++
			}
		}
		if n.areQueriesLost {
			account = nil
		}
		n.HandleAccount(address, account)
	}
	for _, submission := range output.Submissions {
		require.Equal(n.t, false, submission.HoldsBatches())
		var results []ledger.SubmitResult
		if !n.areSubmissionsLost {
			results = []ledger.SubmitResult{{Code: ledger.SubmitAccepted}}
			included := ledger.IncludedTransaction{Transaction: submission.Transactions[0].Transaction}
			included.Signers.Add(0)
			n.mempool = append(n.mempool, included)
		}
		n.HandleSubmitResults(submission, results)
	}
}

// receiveAttestations delivers the attestation of checkpoint from each signer of keyIndexes.
func (n *scriptedNode) receiveAttestations(checkpoint protocol.Checkpoint, keyIndexes ...int) {
	for _, index := range keyIndexes {
		attestation := protocol.SignCheckpoint(n.genesis.ChainID, checkpoint, replaytest.SigningKey(index))
		content := controller.Content{Attestations: []protocol.Attestation{attestation}}
		require.NoError(n.t, n.HandleMessage(attestation.Key, content.Encode()))
	}
}

// takeContent returns what the next output sends to the peer with key keyIndex.
func (n *scriptedNode) takeContent(keyIndex int) *controller.Content {
	for _, message := range n.TakeOutput().Messages {
		if message.To == getSignerKey(keyIndex) {
			return require.Value(controller.DecodeContent(message.Payload))
		}
	}
	return new(controller.Content)
}

func (n *scriptedNode) requireState(expected controller.State) {
	n.t.Helper()
	n.runAt(0)
	require.Equal(n.t, expected, n.GetStatus().State)
}

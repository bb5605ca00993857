package controller_test

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func requireHalt(t *testing.T, node *testNode, reason controller.HaltReason) *controller.Halt {
	t.Helper()
	status := node.GetStatus()
	if status.State != controller.Halted || status.Halt.Reason != reason {
		t.Fatalf("the node is %s with halt %+v, expected %s", status.State, status.Halt, reason)
	}
	if _, err := node.ApplyBlock(nil); !errors.Is(err, controller.ErrHalted) {
		t.Errorf("ApplyBlock returned %v, expected ErrHalted", err)
	}
	if _, isSigned := node.GetAttestor().SignCheckpoint(status.Final); isSigned {
		t.Error("the halted node signs an attestation")
	}
	return status.Halt
}

// submitTheft has all signers but the last sign a transfer that no block sealed.
func (n *testNetwork) submitTheft() ledger.Hash {
	transfer := ledger.Transfer{To: n.Traders[1], Coin: "COIN", Amount: 1}
	custody := n.ledger.GetAccount(n.Custody)
	transaction := ledger.Transaction{
		Sender: n.Custody, Sequence: custody.PendingSequences[protocol.LaneTransfer], AuthorityVersion: custody.AuthorityVersion,
		Operations: []ledger.Operation{{Transfer: &transfer}},
	}
	var keys []*ledger.PrivateKey
	for index := range len(n.nodes) - 1 {
		keys = append(keys, n.SigningKey(index))
	}
	return n.ledger.Submit(ledger.SignTransaction(n.ChainID, transaction, keys...))[0].ID
}

// discardBlocks makes the next blocks replace the top depth blocks, without their transactions.
func (n *testNetwork) discardBlocks(depth int) {
	n.blocks = n.blocks[:len(n.blocks)-depth]
	n.restartLedger()
	for _, node := range n.nodes {
		node.nextHeight = uint64(len(n.blocks))
	}
}

func (n *testNetwork) voteForUpgrade(activationHeight uint64) {
	vote := protocol.Vote{
		Parameter: protocol.RulesVersion, Value: protocol.SupportedRulesVersion + 1, ActivationHeight: activationHeight,
	}
	for index := range n.nodes {
		n.submitOperations(n.OwnerKey(index), protocol.WrapOperations(vote))
		n.submitOperations(n.SigningKey(index), protocol.WrapOperations(protocol.AnnounceSupport{RulesVersion: vote.Value}))
	}
}

func TestFinalTheftHaltsEveryNodeAtTheSameBlock(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.nodes[1].lagBlocks = 3
	theftID := n.submitTheft()
	n.produceBlocks(8)
	for _, node := range n.nodes {
		halt := requireHalt(t, node, controller.HaltTheft)
		if halt.Height != 2 || halt.Theft.TransactionID != theftID || len(halt.Theft.Signers) != 3 {
			t.Errorf("the evidence is %+v", halt.Theft)
		}
		if final := node.GetStatus().Final; final.Height != 2 || node.replayCount != 1 {
			t.Errorf("the node halted at final height %d after %d replays, expected 2 and 1", final.Height, node.replayCount)
		}
	}
}

func TestTheftThatAForkRemovesHaltsNobody(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.submitTheft()
	n.produceBlocks(2)
	n.discardBlocks(2)
	n.produceBlocks(3)
	n.sealWithdrawals(1)
	n.requirePayouts(1)
}

func TestCorruptStateIsRepairedByALocalReplay(t *testing.T) {
	n := newTestNetwork(t, 4)
	corrupt := *n.Exchange
	corrupt.Allocations = corrupt.Allocations[1:]
	n.connectNode(n.nodes[0], &corrupt)
	n.produceBlocks(6)
	if status := n.nodes[0].GetStatus(); status != n.nodes[1].GetStatus() ||
		n.nodes[0].replayCount != 1 || n.nodes[1].replayCount != 0 {
		t.Errorf("after %d replays the node has status %+v", n.nodes[0].replayCount, status)
	}
}

func TestDivergenceNeedsMoreThanHalfOfTheWeight(t *testing.T) {
	n := newTestNetwork(t, 4)
	node := n.nodes[0]
	n.nodes[1].mode, n.nodes[2].mode = faulty.WrongHashes, faulty.WrongHashes
	n.produceBlocks(5)
	for index, expected := range []controller.Agreement{controller.Disagrees, controller.Disagrees, controller.Agrees} {
		if peer := node.ListPeers()[index]; peer.Agreement != expected || peer.ComparedHeight != 4 || peer.Latest.Height != 4 {
			t.Errorf("peer %d is %+v, expected %s at height 4", index, peer, expected)
		}
	}
	if node.GetStatus().State != controller.Live || node.replayCount != 0 {
		t.Fatal("half of the weight stopped the node")
	}

	n.nodes[3].mode = faulty.WrongHashes
	n.produceBlocks(1)
	halt := requireHalt(t, node, controller.HaltDivergence)
	authority := n.ledger.GetAccount(n.Custody).Authority
	if !replaytest.IsMajority(n.ChainID, authority, halt.Attestations) {
		t.Errorf("the evidence lacks a valid majority: %+v", halt.Attestations)
	}
	if _, isSigned := node.GetAttestor().SignCheckpoint(node.GetStatus().Final); isSigned || node.replayCount != 1 {
		t.Errorf("the node replayed %d times, expected once; it attests: %t", node.replayCount, isSigned)
	}
}

func TestForkOfAFinalBlockHaltsOnceItHasTwoDescendants(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.produceBlocks(4)
	n.discardBlocks(ledger.FinalityDepth + 1)
	n.produceBlocks(ledger.FinalityDepth)
	require.Equal(t, controller.Live, n.nodes[0].GetStatus().State)
	n.produceBlocks(1)
	requireHalt(t, n.nodes[0], controller.HaltFinalFork)
}

func TestUnknownRulesVersionHaltsBeforeItsFirstBlock(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.voteForUpgrade(5)
	n.produceBlocks(5)
	if halt := requireHalt(t, n.nodes[0], controller.HaltUpgradeRequired); halt.Height != 5 || n.nodes[0].GetStatus().Head.Height != 4 {
		t.Errorf("the node halted for block %d at head %d, expected 5 and 4", halt.Height, n.nodes[0].GetStatus().Head.Height)
	}
}

func TestUpgradeVoteThatAForkRemovesHaltsNobody(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.voteForUpgrade(3)
	n.produceBlocks(2)
	if n.nodes[0].GetStatus().Head.Height != 2 {
		t.Fatal("the node applied a block of the unknown rules version")
	}
	n.discardBlocks(2)
	n.produceBlocks(3)
	n.sealWithdrawals(1)
	n.requirePayouts(1)
}

func TestMajorityBelowTheThresholdRaisesAnAlertAndHidesNoTheft(t *testing.T) {
	n := newWarmNetwork(t, 5)
	node := n.nodes[4]
	setMajorityMode := func(mode faulty.Mode) {
		for _, peer := range n.nodes[:3] {
			peer.mode = mode
		}
		n.produceBlocks(8)
		status := node.GetStatus()
		require.Equal(t, controller.Live, status.State)
		require.Equal(t, mode == faulty.WrongHashes, status.DisputedHeight != 0)
	}
	setMajorityMode(faulty.WrongHashes)
	setMajorityMode(faulty.None)
	require.Equal(t, 1, node.replayCount)
	setMajorityMode(faulty.WrongHashes)
	theftID := n.submitTheft()
	n.produceBlocks(1 + ledger.FinalityDepth)
	require.Equal(t, theftID, requireHalt(t, node, controller.HaltTheft).Theft.TransactionID)
}

package controller_test

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// executeForcedBatch produces the blocks that seal and execute the batch that a new network's deposit forces.
func (n *testNetwork) executeForcedBatch() { n.produceBlocks(ledger.FinalityDepth + 1) }

func TestPayoutsTakeOneBlockWhile29Of100NodesFail(t *testing.T) {
	n := newTestNetwork(t, 100)
	n.executeForcedBatch()
	countSubmissions := func() uint64 { return n.sumCounter(func(c controller.Counters) uint64 { return c.BatchesSubmitted }) }
	n.stopNodes(n.nodes[:7]...)
	initialCount := countSubmissions()
	for index, node := range n.nodes[7:29] {
		node.mode = []faulty.Mode{faulty.None, faulty.Silent, faulty.WrongSignatures}[index%3]
		if node.mode == faulty.None {
			node.lagBlocks = 2
		}
	}
	const batchCount = 3
	for range batchCount {
		n.sealWithdrawals(1)
		n.requirePayouts(1)
	}
	if count := countSubmissions() - initialCount; count > batchCount*cosign.CollectorCount {
		t.Errorf("%d batches were submitted %d times", batchCount, count)
	}
	n.stopNodes(n.nodes[29])
	n.sealWithdrawals(1)
	n.requirePayouts(0, 0, 1)
}

func TestLosingEveryCollectorCostsOneBlock(t *testing.T) {
	n := newTestNetwork(t, 30)
	n.submitLine(workload.Line{Op: workload.OpWithdraw, Amount: 1})
	n.blocks = append(n.blocks, n.ledger.ProduceBlock(n.nowMs))
	authority := n.ledger.GetAccount(n.Custody).Authority
	collectors := cosign.SelectCollectors(authority, n.ledger.Head().Hash)
	for _, node := range n.nodes {
		if index, _ := authority.FindKey(node.key); collectors.Has(index) {
			node.mode = faulty.Silent
		}
	}
	n.deliverBlocks()
	n.requirePayouts(0, 1)
}

func TestPayoutsContinueAtTheLagOfARequiredSigner(t *testing.T) {
	n := newTestNetwork(t, 3)
	n.nodes[0].lagBlocks = 20
	for range 20 {
		n.sealWithdrawals(1)
	}
	n.requirePayouts(0, 1, 1, 1)
	if state := n.nodes[0].GetStatus().State; state != controller.Live {
		t.Errorf("the lagging node is %s, expected live", state)
	}
}

func TestQueueDrainsAfterAnOutageLongerThanAnyTimeout(t *testing.T) {
	n := newTestNetwork(t, 2)
	n.stopNodes(n.nodes[0])
	n.sealWithdrawals(2_600)
	n.requirePayouts(make([]int, 1_000)...)
	n.restartNodes(n.nodes[0])
	n.requirePayouts(500, 500, 500, 500, 400, 200, 0)
}

func TestBatchesOfOneEvictionDrainAtOneABlockThroughRestarts(t *testing.T) {
	t.Parallel()
	const batchCount, batchLength = 6, 500
	const traderCount = batchCount * batchLength
	n := startTestNetwork(t, workload.NewGenesis(traderCount, 1_000*workload.Unit, 4, 5_000*workload.Unit))
	for trader := range traderCount {
		n.submitLine(workload.Line{Op: workload.OpRawDeposit, Trader: trader, Amount: 12 * workload.Unit, Memo: "buy 3 KAL @ 4"})
	}
	n.produceBlocks(batchCount)
	for _, node := range n.nodes {
		node.SetPrices(map[protocol.MarketID]uint64{0: 1})
	}
	n.produceBlocks(2)
	paidCount := n.countPayouts(1)
	for index := 0; paidCount < traderCount; index++ {
		n.restartLedger()
		n.restartNodes(n.nodes[index%len(n.nodes)])
		sealedCount := len(n.getLastState().Payouts().Outstanding()[0].Payouts)
		if countMin := min(payout.BusyBlockPayoutsMin, traderCount-paidCount); sealedCount < countMin {
			t.Fatalf("the batch after %d refunds has %d, expected at least %d", paidCount, sealedCount, countMin)
		}
		n.requirePayouts(sealedCount)
		paidCount += sealedCount
	}
	n.requirePayouts(0)
	if n.countPayouts(1) != traderCount {
		t.Errorf("%d refunds were paid, expected %d", n.countPayouts(1), traderCount)
	}
}

func TestLostReplyAndRestartPayOnce(t *testing.T) {
	n := newTestNetwork(t, 4)
	for _, node := range n.nodes {
		node.areRepliesLost = true
	}
	n.sealWithdrawals(1)
	n.restartNodes(n.nodes...)
	if n.sumCounter(func(c controller.Counters) uint64 { return c.BatchesSubmitted }) == 0 {
		t.Fatal("the restarted nodes did not submit the batch again")
	}
	n.requirePayouts(1, 0, 0, 0)
}

func TestSignersThatReturnAfterThePaymentPayNothing(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.executeForcedBatch()
	initialCount := n.nodes[0].GetCounters().BatchesSubmitted
	n.nodes[0].lagBlocks = 3
	n.sealWithdrawals(1)
	n.requirePayouts(1, 0, 0, 0, 0)
	if count := n.nodes[0].GetCounters().BatchesSubmitted - initialCount; count != 1 {
		t.Errorf("the lagging node submitted the executed batch %d times, expected once", count)
	}
}

func TestLostRequestIsRetriedBeforeTheNextBlock(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.nodes[0].areRequestsLost = true
	n.sealWithdrawals(1)
	n.nodes[0].areRequestsLost = false
	wakeAtMs := n.nodes[0].TakeOutput().WakeAtMs
	if wakeAtMs <= n.nowMs || wakeAtMs >= n.nowMs+blockIntervalMs {
		t.Fatalf("at %d ms the timer is set to %d ms", n.nowMs, wakeAtMs)
	}
	n.nowMs = wakeAtMs
	n.deliverBlocks()
	n.requirePayouts(1)
}

func TestLedgerRestartCostsNoBlockIfNodesNoticeItAndOneIfNot(t *testing.T) {
	n := newTestNetwork(t, 12)
	n.sealWithdrawals(1)
	n.restartLedger()
	for _, node := range n.nodes {
		node.HandleLedgerConnect()
	}
	n.deliverBlocks()
	n.requirePayouts(1)

	n.sealWithdrawals(1)
	n.restartLedger()
	n.requirePayouts(1)

	n.sealWithdrawals(1)
	n.nowMs += blockIntervalMs - 1
	n.deliverBlocks()
	n.restartLedger()
	n.requirePayouts(0, 1)
}

func TestForksNeitherLoseNorRepeatPayouts(t *testing.T) {
	n := newTestNetwork(t, 4)
	for index := range 24 {
		n.sealWithdrawals(1)
		n.produceBlocks(index % 3)
		n.produceFork(1+index%2, ledgerapi.ForkDrop)
		n.produceBlocks(1)
		withdrawn := 100*workload.Unit - n.nodes[0].Chain().State().GetAccount(n.Traders[0]).Balances[0].Available
		if paidCount := n.countPayouts(1); uint64(paidCount) != withdrawn {
			t.Fatalf("one block after fork %d the chain has %d withdrawals and %d payouts", index, withdrawn, paidCount)
		}
	}
}

func TestWaitingForFinalityTakesThreeBlocks(t *testing.T) {
	n := newTestNetwork(t, 4)
	for _, node := range n.nodes {
		node.config.WaitForFinality = true
	}
	n.restartNodes(n.nodes...)
	n.sealWithdrawals(1)
	n.requirePayouts(0, 0, 1)
	if count := n.nodes[0].GetCounters().RecoveryRounds; count != 0 {
		t.Errorf("the wait opened %d recovery rounds", count)
	}
}

func TestRestartedNodeSignsFromTheHeightThatItSawAtItsStart(t *testing.T) {
	n := newTestNetwork(t, 3)
	node := n.nodes[0]
	n.stopNodes(node)
	n.sealWithdrawals(1)
	n.produceBlocks(15)
	node.lagBlocks = 3
	n.restartNodes(node)
	n.requirePayouts(0, 0)
	counters := node.GetCounters()
	_, isAttested := node.GetAttestor().SignCheckpoint(node.GetStatus().Final)
	if node.GetStatus().State != controller.Syncing || counters.BatchesSigned+counters.MessagesSent+counters.HeartbeatsSent != 0 || isAttested {
		t.Fatalf("one block before its start height the node is %s and has counters %+v", node.GetStatus().State, counters)
	}
	n.requirePayouts(0, 1)
}

// The stolen transaction uses another lane, so the outstanding batch stays valid on the ledger.
func TestNothingIsSignedAfterATheftThatIsNotYetFinal(t *testing.T) {
	n := newTestNetwork(t, 4)
	n.stopNodes(n.nodes[:2]...)
	n.sealWithdrawals(1)
	transfer := ledger.Transfer{To: n.Traders[1], Coin: "COIN", Amount: 1}
	theft := ledger.Transaction{Sender: n.Custody, Lane: protocol.LaneData, Operations: []ledger.Operation{{Transfer: &transfer}}}
	n.ledger.Submit(ledger.SignTransaction(n.ChainID, theft, n.SigningKey(0), n.SigningKey(1), n.SigningKey(2)))
	n.requirePayouts(1)
	n.restartNodes(n.nodes[0])
	if status, counters := n.nodes[0].GetStatus(), n.nodes[0].GetCounters(); status.State != controller.Live || counters.BatchesSigned != 0 {
		t.Errorf("the node is %s and signed %d batches, expected live and 0", status.State, counters.BatchesSigned)
	}
	n.requirePayouts(0)
}

// All three signers are required, so both the old and the new key must sign.
func TestPreviousKeySignsForTheOldAuthority(t *testing.T) {
	n := newTestNetwork(t, 3)
	line := workload.Line{Block: 2, Op: workload.OpReplaceKey}
	newKey := n.DeriveReplacementKey(&line)
	n.nodes[0].config.Keys = []*ledger.PrivateKey{newKey, n.SigningKey(0)}
	n.restartNodes(n.nodes[0])
	if n.nodes[0].GetIdentityKey() != n.SigningKey(0) {
		t.Error("the identity key is one that the chain does not know yet")
	}
	n.submitLine(line)
	for paidCount := range 5 {
		n.sealWithdrawals(1)
		if n.countPayouts(1) != paidCount {
			t.Fatalf("%d payouts after %d blocks", n.countPayouts(1), paidCount)
		}
	}
	if _, found := n.ledger.GetAccount(n.Custody).Authority.FindKey(newKey.PublicKey()); !found ||
		n.nodes[0].GetIdentityKey() != newKey {
		t.Error("the new key is not both in the custody authority and the identity key")
	}
}

func TestOrphanThatArrivesAfterItsReplacementIsFinalHaltsNobody(t *testing.T) {
	n := newWarmNetwork(t, 1)
	node := n.nodes[0]
	orphan := require.Value(node.Chain().Verifier().VerifyBlock(n.blocks[len(n.blocks)-1].Encoded))
	n.produceFork(1, ledgerapi.ForkReorder)
	n.produceBlocks(ledger.FinalityDepth)
	if _, err := node.ApplyBlock(orphan); !errors.Is(err, replay.ErrFinalFork) {
		t.Fatalf("ApplyBlock returned %v, expected ErrFinalFork", err)
	}
	n.sealWithdrawals(1)
	n.requirePayouts(1)
}

package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *testNetwork) newRejectedWithdrawal() ledger.IncludedTransaction {
	return n.NewOperations(newNumberedAddress(99), protocol.Withdraw{Amount: unit, To: newNumberedAddress(99)})
}

func (n *testNetwork) newAcceptedWithdrawal() ledger.IncludedTransaction {
	return n.NewOperations(newNumberedAddress(0), protocol.Withdraw{Amount: unit, To: newNumberedAddress(0)})
}

// readCommitment returns the commitment in batch's transaction, or the zero value.
func readCommitment(batch *payout.Batch) protocol.OutcomeCommitment {
	operations := batch.Transaction.Operations
	commitment, _ := protocol.DecodeOutcomeData(operations[max(0, len(operations)-2)].Data)
	return commitment
}

func TestFinalPaymentWithoutAPayoutForcesOneBatch(t *testing.T) {
	sender := newNumberedAddress(0)
	newOperations := func(operation protocol.Operation) func(*testNetwork) ledger.IncludedTransaction {
		return func(n *testNetwork) ledger.IncludedTransaction { return n.NewOperations(sender, operation) }
	}
	for name, test := range map[string]struct {
		newTransaction func(*testNetwork) ledger.IncludedTransaction
		// expected lists the heights that seal a batch. The transaction is in block 1.
		expected []uint64
	}{
		"deposit": {func(n *testNetwork) ledger.IncludedTransaction {
			return n.NewDeposit(sender, replaytest.Coin, unit, "")
		}, []uint64{3}},
		"token transfer":          {newOperations(protocol.TransferToken{Asset: replaytest.KAL, Amount: unit, To: newNumberedAddress(1)}), []uint64{3}},
		"rejected token transfer": {newOperations(protocol.TransferToken{}), []uint64{3}},
		"rejected withdrawal":     {(*testNetwork).newRejectedWithdrawal, []uint64{3}},
		"accepted withdrawal":     {(*testNetwork).newAcceptedWithdrawal, []uint64{1}},
		"rejected order":          {newOperations(protocol.PlaceOrder{}), nil},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, newFundedGenesis(2, newNumberedAddress))
			var heights []uint64
			for block := n.applyBlock(test.newTransaction(n)); block.Height < 8; block = n.applyBlock(n.includeOutstandingBatches()...) {
				if len(block.Sealed) > 0 {
					heights = append(heights, block.Height)
				}
			}
			require.Equal(t, test.expected, heights)
		})
	}
}

func TestPaymentWithoutAPayoutForcesNoBatchOnAnEVMChain(t *testing.T) {
	genesis := newFundedGenesis(2, newNumberedAddress)
	replaytest.ConvertToEVM(genesis)
	state := exchange.New(genesis)
	for height := range uint64(7) {
		withdrawal := ledger.Transaction{Sender: newNumberedAddress(99), Sequence: height, Operations: protocol.WrapOperations(protocol.Withdraw{})}
		block := &ledger.Block{
			Header:       ledger.Header{Height: height + 1, IntervalMs: ledger.DefaultIntervalMs},
			Transactions: []ledger.IncludedTransaction{{Transaction: withdrawal}},
		}
		applied := require.Value(state.Apply(exchange.PrepareBlock(block, genesis.Custody.Address), ledger.Hash{byte(height + 1)}))
		require.Equal(t, []int{1, 0}, []int{len(applied.Rejections), len(applied.Sealed)})
	}
}

func TestBatchCommitsToTheFailuresUpToItsFinalHeight(t *testing.T) {
	genesis := newFundedGenesis(2, newNumberedAddress)
	genesis.Parameters[protocol.PayoutQueueMax] = 1
	n, sender := newTestNetwork(t, genesis), newNumberedAddress(1)
	first := n.applyBlock(n.NewDeposit(sender, replaytest.Coin, unit, ""), n.NewDeposit(sender, replaytest.Coin, unit, "unreadable"),
		n.NewDeposit(sender, replaytest.Coin, unit, "unreadable"), n.NewOperations(sender, protocol.NoOp{}, protocol.CancelOrder{ID: 1}))
	failures := []protocol.Failure{
		{TransactionIndex: 1, Reason: protocol.ReasonUnreadableMemo, IsRefunded: true},
		{TransactionIndex: 2, Reason: protocol.ReasonUnreadableMemo}, // The queue is full, so this one is credited.
		{TransactionIndex: 3, OperationIndex: 1, Reason: protocol.ReasonUnknownOrder},
	}
	link := protocol.ComputeOutcomeLink(genesis.ChainID, first.BlockHash, 4, failures)
	require.Equal(t, &event.Outcomes{Link: link, Failures: failures}, first.Outcomes)
	require.Equal(t, protocol.OutcomeCommitment{}, readCommitment(first.Sealed[0]))
	expected := protocol.OutcomeCommitment{Height: 1, Chain: protocol.ExtendOutcomeChain(genesis.ChainID, ledger.Hash{}, link)}

	n.applyBlock(n.newRejectedWithdrawal())
	require.Equal(t, expected, readCommitment(n.applyBlock().Sealed[0]))

	t.Log("a fork replaces blocks 2 and 3, which changes only the later commitments")
	n.Fork(2)
	second := n.applyBlock()
	require.Equal(t, expected, readCommitment(n.applyBlock(n.newAcceptedWithdrawal()).Sealed[0]))
	link = protocol.ComputeOutcomeLink(genesis.ChainID, second.BlockHash, 0, nil)
	expected = protocol.OutcomeCommitment{Height: 2, Chain: protocol.ExtendOutcomeChain(genesis.ChainID, expected.Chain, link)}
	require.Equal(t, expected, readCommitment(n.applyBlock(n.newAcceptedWithdrawal()).Sealed[0]))
}

func TestRejectedWithdrawalsInEveryBlockNeitherPileUpBatchesNorDisplaceACheckpoint(t *testing.T) {
	genesis := newFundedGenesis(2, newNumberedAddress)
	genesis.Parameters[protocol.CheckpointIntervalBlocks] = 10
	n := newTestNetwork(t, genesis)
	for range 40 {
		n.applyBlock(n.newRejectedWithdrawal())
	}
	var checkpointHeights []uint64
	for _, batch := range n.chain.State().Payouts().Outstanding() {
		checkpointHeights = append(checkpointHeights, batch.Checkpoint.Height)
	}
	require.Equal(t, []uint64{2, 10}, checkpointHeights)
}

func TestForcedBatchThatHadNoRoomIsSealedLater(t *testing.T) {
	n := newTestNetwork(t, newFundedGenesis(2, newNumberedAddress))
	n.applyBlock(n.newRejectedWithdrawal())
	n.applyBlock(n.newRejectedWithdrawal())
	for n.Height() < 7 {
		n.applyBlock()
	}
	require.Equal(t, 1, len(n.chain.State().Payouts().Outstanding()))
	require.Equal(t, 6, readCommitment(n.applyBlock(n.includeOutstandingBatches()...).Sealed[0]).Height)
	require.Equal(t, 0, len(n.applyBlock(n.includeOutstandingBatches()...).Sealed))
}

func TestOutcomeChainStartsAtTheActivationOfVersion5(t *testing.T) {
	const activationHeight = 6
	genesis := newFundedGenesis(2, newNumberedAddress)
	genesis.Parameters[protocol.RulesVersion] = 4
	n := newTestNetwork(t, genesis)
	n.applyBlock(n.newUpgradeVotes(activationHeight)...)
	for n.Height() < activationHeight+3 {
		// Batches with and without a commitment stay outstanding, so that snapshots hold both.
		block := n.applyBlock(n.newAcceptedWithdrawal())
		require.Equal(t, block.Height >= activationHeight, block.Outcomes != nil)
		hasCommitment := slices.ContainsFunc(block.Sealed, func(batch *payout.Batch) bool { return !readCommitment(batch).Chain.IsZero() })
		require.Equal(t, block.Height >= activationHeight+ledger.FinalityDepth, hasCommitment)
	}
}

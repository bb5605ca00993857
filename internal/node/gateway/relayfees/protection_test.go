package relayfees

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (f *fixture) submitAt(sequence uint64, operation protocol.Operation) ledger.SubmitCode {
	transaction := ledger.Transaction{Sender: tradeKey, Sequence: sequence, Operations: protocol.WrapOperations(operation)}
	return f.Admit(f.chain.State(), &transaction).Code
}

// EVM-600: the later transactions arrive first, and none of them can execute.
func TestLaterTransactionsKeepNoEarlierOneOutOfTheWindow(t *testing.T) {
	f := newFixture(10_000)
	countAdmitted := func(firstSequence uint64) (count uint64) {
		for f.submitAt(firstSequence+count, failingCancel) == "" {
			count++
		}
		return count
	}
	f.submitRepeatedly(tradeKey, failingCancel, 1)
	next := f.admitted[0].Sequence + 1
	f.applyBlock()
	require.Equal(t, initialWindow+1, countAdmitted(500))
	require.Equal(t, 0, countAdmitted(next+1))
	require.Equal(t, initialWindow+1, countAdmitted(next))
	require.Equal(t, ledger.SubmitMempoolFull, f.submitAt(499, failingCancel))
}

// countNoOpsAheadOfCancel puts all funds into an order, and returns how many of noOpCount no-ops the Guard admits ahead of its cancel.
func (f *fixture) countNoOpsAheadOfCancel(t *testing.T, noOpCount uint64) (admittedCount uint64) {
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	firstSequence, _ := f.nextSequences.Get(laneKey{sender: tradeKey})
	require.Equal(t, "", f.submitAt(firstSequence+noOpCount, delegate(protocol.CancelOrder{ID: 1})))
	for admittedCount < noOpCount && f.submitAt(firstSequence+admittedCount, protocol.NoOp{}) == "" {
		require.Equal(t, "", f.submitAt(firstSequence+admittedCount, protocol.NoOp{})) // A repetition costs nothing more.
		admittedCount++
	}
	return admittedCount
}

// EVM-4: each refused order of a burst leaves a sequence number ahead of the cancel.
func TestSharedNoOpsPrecedeOnlyACancel(t *testing.T) {
	f := newFixture(10_000)
	f.sharedNoOpCount = sharedNoOpCountMax
	require.Equal(t, 3000, f.countNoOpsAheadOfCancel(t, 3000))
	require.Equal(t, initialNoOpCount+sharedNoOpCountMax-3000, f.sharedNoOpCount)
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitAt(5000, protocol.NoOp{}))
}

// EVM-5: a maker keeps all funds in orders for an hour.
func TestSwitchIsRenewedAtABoundedRateWithoutFunds(t *testing.T) {
	f, renewal := newFixture(10_000), delegate(protocol.ScheduleCancelAll{Height: 100_000})
	f.sharedSwitchCount = sharedRefillCount
	f.applyBlock(f.NewOperations(owner, protocol.GrantTradeKey{Key: tradeKey, ExpiryHeight: 10_000}))
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	require.Equal(t, [2]any{initialSwitchCount + accountSwitchCountMax, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, renewal, 1000))
	for range 60 {
		for range ledger.ProfileStandard.CountBlocks(freeIntervalMs) {
			f.applyBlock()
		}
		f.freeCount = 0
		require.Equal(t, [2]any{accountSwitchCountMax, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, renewal, 1000))
	}
}

// newFixtureWithOrders returns an account with all its funds in orderCount orders, whose ids start at 1.
func newFixtureWithOrders(orderCount uint64) *fixture {
	f := newFixture(10_000 * orderCount)
	for id := range orderCount {
		f.applyBlock(f.NewOperations(owner, protocol.PlaceOrder{ID: id + 1, Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1000, Quantity: 10_000 * operationFee}))
	}
	return f
}

// EVM-3: the orders that stay open must not excuse a cancel.
func TestEachUnpaidCancelHasATargetOfItsOwn(t *testing.T) {
	f := newFixtureWithOrders(10)
	for id := range uint64(10) {
		require.Equal(t, [2]any{1, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, delegate(protocol.CancelOrder{ID: id + 1}), 100))
	}
	require.Equal(t, [2]any{1, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, delegate(protocol.CancelAll{Market: protocol.AllMarkets}), 100))
	// The key's lane may have a gap, so the wallet's cancel is not redundant.
	require.Equal(t, [2]any{1, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(owner, protocol.CancelOrder{ID: 1}, 100))
}

func TestCancelIsAdmittedAfterTheFundsForPendingOperationsAreGone(t *testing.T) {
	f := newFixture(10_000)
	f.submitRepeatedly(tradeKey, failingCancel, 10)
	f.admitted = nil // They stay pending.
	f.applyBlock(f.NewOperations(owner, largeAsk.(protocol.Delegated).Operation))
	require.Equal(t, "", f.submitTogether(delegate(protocol.CancelOrder{ID: 1})))
}

// STALL-702: a bot has left a cancel behind a gap, and its next run continues the lane.
func TestCancelBehindAGapKeepsNoEarlierCancelOut(t *testing.T) {
	f, operation := newFixtureWithOrders(1), delegate(protocol.CancelOrder{ID: 1})
	require.Equal(t, "", f.submitAt(10, operation))
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitAt(11, operation))
	require.Equal(t, "", f.submitAt(5, operation))
	require.Equal(t, "", f.submitAt(5, operation))
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitAt(4, operation))
}

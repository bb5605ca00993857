package relayfees

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const operationFee = 10

var owner, tradeKey = ledger.Address{0xaa}, ledger.Address{0xbb}

// fixture has an account whose funds cover payableCount operations, and a Guard without the allowances that accounts share.
type fixture struct {
	*replaytest.Producer
	*Guard
	chain    *replay.Chain
	admitted []ledger.IncludedTransaction
}

func newFixture(payableCount uint64) *fixture {
	return newFixtureWithRules(payableCount, protocol.SupportedRulesVersion)
}

func newFixtureWithRules(payableCount, rulesVersion uint64) *fixture {
	genesis := replaytest.NewGenesis(3, 0)
	genesis.Parameters[protocol.OperationFee], genesis.Parameters[protocol.RulesVersion] = operationFee, rulesVersion
	genesis.Allocations = []protocol.Allocation{{Owner: owner, Balances: []uint64{replaytest.KAL: payableCount * operationFee, replaytest.ASH: 0}}}
	replaytest.ConvertToEVM(genesis)
	f := &fixture{Producer: replaytest.NewProducer(genesis), Guard: NewGuard(genesis.Custody.Address), chain: require.Value(replay.New(genesis))}
	f.freeCount, f.sharedNoOpCount, f.sharedSwitchCount = 0, 0, 0
	f.applyBlock(f.NewOperations(owner, protocol.GrantTradeKey{Key: tradeKey, ExpiryHeight: 1000}))
	return f
}

// applyBlock includes the admitted transactions, and then direct.
func (f *fixture) applyBlock(direct ...ledger.IncludedTransaction) {
	report := f.NewReport(protocol.RelayReport{Relay: ledger.Address{0xee}, TransactionCount: uint64(len(f.admitted))})
	f.AddBlock(require.Value(f.chain.Apply(f.Produce(slices.Concat(f.admitted, []ledger.IncludedTransaction{report}, direct)...))))
	f.admitted = nil
}

// submitRepeatedly returns the number of transactions with operation that the Guard admits in a row, and its first refusal.
func (f *fixture) submitRepeatedly(sender ledger.Address, operation protocol.Operation, countMax int) [2]any {
	for count := range countMax {
		transaction := f.NewOperations(sender, operation)
		if refusal := f.Admit(f.chain.State(), &transaction.Transaction); refusal.Code != "" {
			return [2]any{count, refusal.Code}
		}
		f.admitted = append(f.admitted, transaction)
	}
	return [2]any{countMax, ledger.SubmitAccepted}
}

func delegate(operation protocol.Operation) protocol.Operation {
	return protocol.Delegated{Account: owner, Operation: operation}
}

var (
	failingCancel = delegate(protocol.CancelOrder{ID: 9})
	largeAsk      = delegate(protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1000, Quantity: 10_000 * operationFee})
)

func TestGuardAdmitsWhatTheFundsCover(t *testing.T) {
	f := newFixture(3)
	require.Equal(t, [2]any{3, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, failingCancel, 100))
	require.Equal(t, "", f.Admit(f.chain.State(), &f.admitted[2].Transaction).Code) // A repetition costs nothing more.

	f.admitted = nil // The relay loses them.
	for range ledger.GapBlocksMax + 1 {
		f.applyBlock()
	}
	require.Equal(t, [2]any{3, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, failingCancel, 100))
	f.applyBlock()
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, failingCancel, 100))
}

func TestGuardAdmitsOnlyCancelsBeyondTheFeeAllowance(t *testing.T) {
	f, otherKey := newFixture(20_000), ledger.Address{0xbc}
	f.applyBlock(f.NewOperations(owner, protocol.GrantTradeKey{Key: otherKey, ExpiryHeight: 1000, FeeAllowance: 3}))
	f.submitRepeatedly(tradeKey, failingCancel, 10) // Each key has its own allowance.
	require.Equal(t, [2]any{3, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(otherKey, largeAsk, 100))
	f.applyBlock()
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(otherKey, failingCancel, 100))
	require.Equal(t, [2]any{1, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(otherKey, delegate(protocol.CancelOrder{ID: 1}), 100))
}

// A client consumes the sequence number of each refused transaction with a no-op. Without that, no later cancel executes.
func TestNoOpsOfRefusedTransactionsPrecedeACancel(t *testing.T) {
	f := newFixture(10_000)
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, largeAsk, 1))
	require.Equal(t, [2]any{initialNoOpCount - reservedNoOpCount, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, protocol.NoOp{}, 1000))

	var noOps []ledger.IncludedTransaction
	for range reservedNoOpCount + 1 {
		noOps = append(noOps, f.NewOperations(tradeKey, protocol.NoOp{}))
	}
	require.Equal(t, [2]any{1, ledger.SubmitAccepted}, f.submitRepeatedly(tradeKey, delegate(protocol.CancelOrder{ID: 1}), 1))
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, protocol.NoOp{}, 1)) // It follows the cancel.
	for index := range noOps {
		require.Equal(t, index < reservedNoOpCount, f.Admit(f.chain.State(), &noOps[index].Transaction).Code == "")
	}
}

// LAST-710: a client retries a cancel by id after it has sent a cancel-all.
func TestEarlierCancelKeepsTheNoOpsAheadOfALaterOne(t *testing.T) {
	f := newFixture(10_000)
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	f.noOpCounts.Add(owner, reservedNoOpCount)
	cancel, noOp := f.NewOperations(tradeKey, delegate(protocol.CancelOrder{ID: 1})), f.NewOperations(tradeKey, protocol.NoOp{})
	cancelAll := f.NewOperations(tradeKey, delegate(protocol.CancelAll{Market: protocol.AllMarkets}))
	for _, submitted := range []ledger.IncludedTransaction{cancelAll, cancel, noOp} {
		require.Equal(t, "", f.Admit(f.chain.State(), &submitted.Transaction).Code)
	}
}

// EVM-4: after a failover or a restart, a key's first request may be a no-op.
func TestGrantsNameTheAccountOfAKeysNoOps(t *testing.T) {
	const freeNoOpCount = initialNoOpCount - reservedNoOpCount
	f, laterKey, stranger := newFixture(10), ledger.Address{0xbc}, ledger.Address{0xcc}
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(laterKey, protocol.NoOp{}, 1))
	require.Equal(t, [2]any{4, ledger.SubmitAccepted}, f.submitRepeatedly(tradeKey, protocol.NoOp{}, 4))

	// A stranger without no-ops grants the key too. The keys of one account share its no-ops.
	grant := protocol.GrantTradeKey{Key: laterKey, ExpiryHeight: 1000}
	f.noOpCounts.Add(stranger, 0)
	f.applyBlock(f.NewDeposit(stranger, replaytest.Coin, 5000, ""), f.NewOperations(stranger, grant), f.NewOperations(owner, grant))
	require.Equal(t, true, f.chain.State().CanCharge(stranger, laterKey))
	require.Equal(t, [2]any{freeNoOpCount - 4, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(laterKey, protocol.NoOp{}, 1000))
}

// EVM-5: a maker's funds are all in its ladder.
func TestEmptyLadderIsACancellation(t *testing.T) {
	f, ladder := newFixture(10_000), protocol.ReplaceLadder{Market: replaytest.KALUSD, FirstID: 1}
	quoted := ladder
	quoted.Asks = []protocol.Quote{{Price: 1000, Quantity: 10_000 * operationFee}}
	f.submitRepeatedly(tradeKey, delegate(quoted), 1)
	f.applyBlock()
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, delegate(quoted), 1))
	require.Equal(t, [2]any{1, ledger.SubmitAccepted}, f.submitRepeatedly(tradeKey, delegate(ladder), 1))
	f.applyBlock()
	require.Equal(t, 10_000-1, f.chain.State().CountPayableOperations(owner))
}

func TestOnlyPaidFeesEarnNoOps(t *testing.T) {
	f := newFixture(10)
	f.submitRepeatedly(tradeKey, failingCancel, 3)
	f.submitRepeatedly(tradeKey, protocol.NoOp{}, 1000)
	f.applyBlock()
	require.Equal(t, [2]any{3, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, protocol.NoOp{}, 1000))

	// No block includes these, as behind a gap, so they cost their sender nothing.
	require.Equal(t, [2]any{7, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, failingCancel, 1000))
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, protocol.NoOp{}, 1000))
}

func TestTransactionsWithoutAPayerShareOneAllowance(t *testing.T) {
	f := newFixture(1000)
	f.freeCount = freeCountMax
	require.Equal(t, [2]any{10, ledger.SubmitAccepted}, f.submitRepeatedly(ledger.Address{0xc1}, protocol.NoOp{}, 10))
	require.Equal(t, [2]any{freeCountMax - 10, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(ledger.Address{0xc2}, failingCancel, 100))
	for range ledger.ProfileStandard.CountBlocks(freeIntervalMs) {
		f.applyBlock()
	}
	require.Equal(t, [2]any{1, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(ledger.Address{0xc3}, failingCancel, 100))
	require.Equal(t, 1000, f.chain.State().CountPayableOperations(owner))
}

func TestWindowFollowsWhatAnAccountHasPaid(t *testing.T) {
	f := newFixture(10_000 + initialWindow)
	require.Equal(t, [2]any{initialWindow, ledger.SubmitMempoolFull}, f.submitRepeatedly(tradeKey, failingCancel, 1000))
	f.applyBlock()

	// The first order holds all funds, so no operation of its block pays. The account can still cancel it.
	require.Equal(t, [2]any{2 * initialWindow, ledger.SubmitMempoolFull}, f.submitRepeatedly(tradeKey, largeAsk, 1000))
	f.applyBlock()
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, failingCancel, 1000))
	require.Equal(t, [2]any{1, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, delegate(protocol.CancelAll{Market: protocol.AllMarkets}), 1000))
	f.applyBlock()
	require.Equal(t, [2]any{initialWindow + 1, ledger.SubmitMempoolFull}, f.submitRepeatedly(tradeKey, failingCancel, 1000))

	// Nor do the operations of a key that their block revokes.
	f.applyBlock(f.NewOperations(owner, protocol.RevokeTradeKey{Key: tradeKey}))
	f.applyBlock(f.NewOperations(owner, protocol.GrantTradeKey{Key: tradeKey, ExpiryHeight: 1000}))
	require.Equal(t, [2]any{initialWindow, ledger.SubmitMempoolFull}, f.submitRepeatedly(tradeKey, failingCancel, 1000))
}

func (f *fixture) submitTogether(operations ...protocol.Operation) ledger.SubmitCode {
	transaction := f.NewOperations(tradeKey, operations...)
	return f.Admit(f.chain.State(), &transaction.Transaction).Code
}

func TestOnlySeatsHaveAnAllowanceOfTheirOwn(t *testing.T) {
	f, seatOwner := newFixture(100_000_000), replaytest.OwnerKey(0).Address()
	candidate, bondMin := ledger.Address{0xcc}, f.chain.State().Signers().Parameters()[protocol.BondMin]
	transfer := protocol.Conditions{NamesWallet: true}.EncodeOperation(protocol.TransferToken{Asset: replaytest.KAL, Amount: bondMin, To: candidate})
	f.applyBlock(f.NewTransaction(owner, ledger.Operation{Data: transfer}), f.NewOperations(candidate, protocol.Bond{Amount: bondMin}))
	require.Equal(t, true, f.chain.State().Signers().IsOperatorAddress(candidate))
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(candidate, protocol.CancelOrder{ID: 9}, 1000))
	for range 2 {
		require.Equal(t, [2]any{seatCountMax, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(seatOwner, protocol.CancelOrder{ID: 9}, 1000))
		for range ledger.ProfileStandard.CountBlocks(freeIntervalMs) {
			f.applyBlock()
		}
		f.freeCount = 0
	}
}

func TestLadderWhoseFeesLapseLeavesRoomForTheNext(t *testing.T) {
	f, ladder := newFixture(200_000), protocol.ReplaceLadder{Market: replaytest.KALUSD, FirstID: 1}
	for index := range uint64(200) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 1000 + index, Quantity: 1000 * operationFee})
	}
	require.Equal(t, [2]any{1, ledger.SubmitAccepted}, f.submitRepeatedly(tradeKey, delegate(ladder), 1))
	f.applyBlock()
	require.Equal(t, 0, f.chain.State().CountPayableOperations(owner))
	f.applyBlock(f.NewOperations(owner, protocol.CancelAll{Market: protocol.AllMarkets}))
	require.Equal(t, [2]any{1, ledger.SubmitAccepted}, f.submitRepeatedly(tradeKey, delegate(ladder), 1))
}

func TestCancelOfAPendingOrderNeedsNeitherFundsNorRoomInTheWindow(t *testing.T) {
	for _, payableCount := range []uint64{1, initialWindow + 10} {
		f := newFixture(payableCount)
		f.submitRepeatedly(tradeKey, largeAsk, 1)
		f.submitRepeatedly(tradeKey, delegate(protocol.ScheduleCancelAll{}), 1000)
		require.Equal(t, "", f.submitTogether(delegate(protocol.CancelOrder{ID: 1})))
	}
}

func TestCancellationMayAlsoNameClosedOrders(t *testing.T) {
	f, openCancel := newFixture(10_000), delegate(protocol.CancelOrder{ID: 1})
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	missingCancels := slices.Repeat([]protocol.Operation{failingCancel}, missingCountMax)
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitTogether(failingCancel, failingCancel))
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitTogether(openCancel, largeAsk))
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitTogether(append(missingCancels, failingCancel, openCancel)...))
	require.Equal(t, "", f.submitTogether(append(missingCancels, openCancel)...))
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitTogether(failingCancel, openCancel))
}

func TestSwitchThatProtectsAnOrderHasBoundedFreeRenewals(t *testing.T) {
	renewal := delegate(protocol.ScheduleCancelAll{Height: 900})
	f := newFixture(1)
	f.submitRepeatedly(tradeKey, failingCancel, 1)
	f.applyBlock()
	require.Equal(t, [2]any{0, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, renewal, 1))

	f = newFixture(10_000)
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	f.submitRepeatedly(tradeKey, renewal, 1)
	require.Equal(t, "", f.Admit(f.chain.State(), &f.admitted[0].Transaction).Code) // A repetition costs nothing more.
	require.Equal(t, [2]any{initialSwitchCount - 1, ledger.SubmitInsufficientFunds}, f.submitRepeatedly(tradeKey, renewal, 1000))
	require.Equal(t, "", f.submitTogether(delegate(protocol.CancelOrder{ID: 1})))
}

func TestRepeatedHeightGrowsNoWindowTwice(t *testing.T) {
	f := newFixture(10_000)
	f.submitRepeatedly(tradeKey, failingCancel, 10)
	report := f.NewReport(protocol.RelayReport{Relay: ledger.Address{0xee}, TransactionCount: 10})
	block := require.Value(f.chain.Apply(f.Produce(append(f.admitted, report)...)))
	f.AddBlock(block)
	f.AddBlock(block)
	require.Equal(t, [2]any{initialWindow + 10, ledger.SubmitMempoolFull}, f.submitRepeatedly(tradeKey, failingCancel, 1000))
}

func TestCancelThatTheExchangeRejectsForItsConditionsMustBePaid(t *testing.T) {
	for _, rulesVersion := range []uint64{protocol.ConditionsRulesVersion - 1, protocol.ConditionsRulesVersion} {
		f := newFixtureWithRules(10_000, rulesVersion)
		submitCancel := func(id protocol.ExchangeID) ledger.SubmitCode {
			operations := protocol.WrapOperations(delegate(protocol.CancelOrder{ID: 1}))
			transaction := f.NewTransaction(tradeKey, protocol.Conditions{ExchangeID: id}.Attach(operations)...)
			return f.Admit(f.chain.State(), &transaction.Transaction).Code
		}
		f.submitRepeatedly(tradeKey, largeAsk, 1)
		f.applyBlock()
		require.Equal(t, ledger.SubmitInsufficientFunds, submitCancel(protocol.ExchangeID{7}))
		require.Equal(t, rulesVersion == protocol.ConditionsRulesVersion, submitCancel(protocol.ComputeExchangeID(f.custody)) == "")
	}
}

// Clients repeat a transaction after ledger.SubmitMempoolFull, and replace it with a no-op after this refusal.
func TestTransactionAboveTheWindowIsRefusedForGood(t *testing.T) {
	f := newFixture(10_000)
	require.Equal(t, ledger.SubmitInsufficientFunds, f.submitTogether(slices.Repeat([]protocol.Operation{failingCancel}, initialWindow+1)...))
	require.Equal(t, "", f.submitTogether(slices.Repeat([]protocol.Operation{failingCancel}, initialWindow)...))
	require.Equal(t, ledger.SubmitMempoolFull, f.submitTogether(failingCancel))
}

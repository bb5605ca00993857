package relayfees

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureEveryRelayedOperationIsPaid(t *testing.T) {
	const payableCount = 10_000
	f := newFixture(payableCount)
	// The first order holds all funds, so no operation of its block pays.
	relayedCount := f.submitRepeatedly(tradeKey, largeAsk, 1000)[0].(int)
	f.applyBlock()
	f.applyBlock(f.NewOperations(owner, protocol.CancelAll{Market: protocol.AllMarkets}))
	require.ExpectedFailure(t, "EVM-3", relayedCount >= initialWindow && f.chain.State().CountPayableOperations(owner) == payableCount)
}

func TestExpectedFailureCancelPassesAnyNumberOfRefusedTransactions(t *testing.T) {
	f := newFixture(10_000)
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	// Each no-op consumes the sequence number of a refused transaction, and the cancel executes only after all of them.
	var noOps []ledger.IncludedTransaction
	for range initialNoOpCount + 1 {
		noOps = append(noOps, f.NewOperations(tradeKey, protocol.NoOp{}))
	}
	require.Equal(t, "", f.submitTogether(delegate(protocol.CancelOrder{ID: 1})))
	isRefused := false
	for index := range noOps {
		isRefused = isRefused || f.Admit(f.chain.State(), &noOps[index].Transaction).Code != ""
	}
	require.ExpectedFailure(t, "EVM-4", isRefused)
}

func TestExpectedFailureNextTransactionPassesAWindowFullOfLaterOnes(t *testing.T) {
	f := newFixture(10_000)
	ask := protocol.PlaceOrder{ID: 1, Market: replaytest.KALUSD, Side: protocol.Sell, Price: 1000, Quantity: 1}
	// The later transactions arrive first, and none of them can execute before next.
	next := f.NewOperations(owner, ask)
	require.Equal(t, ledger.SubmitMempoolFull, f.submitRepeatedly(owner, ask, 1000)[1].(ledger.SubmitCode))
	require.ExpectedFailure(t, "EVM-600", f.Admit(f.chain.State(), &next.Transaction).Code == ledger.SubmitMempoolFull)
}

func TestExpectedFailureAccountWithAllFundsInOrdersRenewsItsSwitch(t *testing.T) {
	f := newFixture(10_000)
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	refusal := f.submitRepeatedly(tradeKey, delegate(protocol.ScheduleCancelAll{Height: 900}), 1000)[1]
	require.ExpectedFailure(t, "EVM-5", refusal == ledger.SubmitInsufficientFunds)
}

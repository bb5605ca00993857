package relayfees

import (
	"testing"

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

// A stranger with one order can use up the no-ops that accounts share.
func TestExpectedFailureCancelPassesAnyNumberOfRefusedTransactions(t *testing.T) {
	f := newFixture(10_000)
	f.sharedNoOpCount = sharedNoOpCountMax
	const noOpCount = initialNoOpCount + sharedNoOpCountMax + 1
	require.ExpectedFailure(t, "EVM-4", f.countNoOpsAheadOfCancel(t, noOpCount) < noOpCount)
}

func TestExpectedFailureAccountWithAllFundsInOrdersRenewsItsSwitch(t *testing.T) {
	f := newFixture(10_000) // Other accounts have used the shared switches.
	f.submitRepeatedly(tradeKey, largeAsk, 1)
	f.applyBlock()
	refusal := f.submitRepeatedly(tradeKey, delegate(protocol.ScheduleCancelAll{Height: 900}), 1000)[1]
	require.ExpectedFailure(t, "EVM-5", refusal == ledger.SubmitInsufficientFunds)
}

package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRelayFeeThatNoTransactionCostsIsAViolation(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.OperationFee] = 10
	genesis.Allocations[0].Balances = []uint64{replaytest.KAL: 10, replaytest.ORE: 20, replaytest.ASH: 1000}
	f := newFixtureAt(t, genesis)
	produceRelayed := func() {
		f.produceBlock(f.NewOperations(alice, slices.Repeat([]protocol.Operation{protocol.NoOp{}}, 4)...),
			f.NewReport(protocol.RelayReport{Relay: ledger.Address{0xee}, TransactionCount: 1}))
	}
	f.produceBlock(f.NewDeposit(alice, replaytest.Coin, 40, ""))
	f.modifyEvents = func(events *event.Block) {
		require.Equal(t, [protocol.PrimaryAssetsMax]uint64{replaytest.Coin: 40, replaytest.KAL: 10, replaytest.ORE: 20, replaytest.ASH: 40}, events.RelayCharges[0].Amounts)
	}
	produceRelayed()
	f.expectViolations(Conditions{})

	f.modifyEvents = func(events *event.Block) {
		events.Source.Transactions[0].Operations = events.Source.Transactions[0].Operations[:3]
	}
	produceRelayed()
	if violations := f.BuildReport(Conditions{}).Violations; !slices.ContainsFunc(violations, func(violation Violation) bool {
		return strings.Contains(violation.Message, "paid 0.160 ASH of operation_fee")
	}) {
		t.Errorf("violations are %v, expected one for the fourth fee", violations)
	}
}

func TestRelayFeeBeyondTheAllowanceIsAViolation(t *testing.T) {
	genesis, key := replaytest.NewGenesis(operatorCount, 2), ledger.Address{0xdd}
	genesis.Parameters[protocol.OperationFee] = 10
	replaytest.ConvertToEVM(genesis)
	f := newFixtureAt(t, genesis)
	produceRelayed := func() {
		cancel := protocol.Delegated{Account: alice, Operation: protocol.CancelOrder{ID: 1}}
		f.produceBlock(f.NewOperations(key, cancel, cancel), f.NewReport(protocol.RelayReport{Relay: ledger.Address{0xee}, TransactionCount: 1}))
	}
	f.produceBlock(f.NewOperations(alice, protocol.GrantTradeKey{Key: key, ExpiryHeight: 100, FeeAllowance: 3}))
	produceRelayed()
	produceRelayed()
	f.expectViolations(Conditions{})

	f.modifyEvents = func(events *event.Block) { events.RelayCharges[0].Amounts[replaytest.KAL] = 10 }
	produceRelayed()
	if violations := f.BuildReport(Conditions{}).Violations; !slices.ContainsFunc(violations, func(violation Violation) bool {
		return strings.Contains(violation.Message, "whose allowance is 0")
	}) {
		t.Errorf("violations are %v, expected one for the fourth fee", violations)
	}
}

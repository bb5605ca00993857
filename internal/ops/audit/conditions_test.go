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

func TestEffectAgainstTheConditionsIsReported(t *testing.T) {
	ask := protocol.PlaceOrder{ID: 7, Side: protocol.Sell, Price: 5_000, Quantity: 1_000}
	for expected, conditions := range map[string]protocol.Conditions{
		"P3 exchange id":            {ExchangeID: protocol.ExchangeID{1}},
		"P3 its placement deadline": {PlacementDeadline: protocol.NewDeadline(1, 1)},
		"P3 switch that it needs":   {NeedsSwitch: true},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t)
			f.produceBlock(f.NewOperations(alice, protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(f.NextTimestampMs(), 1)}))
			placement := ledger.Operation{Data: conditions.EncodeOperation(ask)}
			f.produceBlock(f.NewTransaction(alice, placement))
			f.expectViolations(Conditions{})
			f.modifyEvents = func(events *event.Block) {
				events.Orders = []event.Order{{Owner: alice, ID: ask.ID, Side: ask.Side, IsNew: true, Status: event.OrderCancelled}}
				events.Rejections = nil
			}
			f.produceBlock(f.NewTransaction(alice, placement))
			f.expectViolations(Conditions{}, expected)
		})
	}
}

func TestAcceptedPaymentToPlainBytesOnAnEVMChainIsReported(t *testing.T) {
	genesis, transfer := replaytest.NewGenesis(operatorCount, 2), protocol.TransferToken{Asset: replaytest.KAL, Amount: 1_000, To: bob}
	replaytest.ConvertToEVM(genesis)
	f := newFixtureAt(t, genesis)
	f.produceBlock(f.NewOperations(alice, transfer), f.NewTransaction(alice, ledger.Operation{Data: protocol.Conditions{NamesWallet: true}.EncodeOperation(transfer)}))
	f.expectViolations(Conditions{})
	f.modifyEvents = func(events *event.Block) { events.Rejections = nil }
	f.produceBlock(f.NewOperations(alice, transfer))
	require.Equal(t, true, slices.ContainsFunc(f.BuildReport(Conditions{}).Violations, func(violation Violation) bool {
		return strings.Contains(violation.Message, "lacks the form of this ledger")
	}))
}

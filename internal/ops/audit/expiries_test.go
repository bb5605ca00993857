package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestEffectAfterASignedTimeIsReported(t *testing.T) {
	ask := protocol.PlaceOrder{ID: 7, Side: protocol.Sell, Price: 5_000, Quantity: 1_000}
	for name, newOperations := range map[string]func(protocol.Deadline) []protocol.Operation{
		"order": func(deadline protocol.Deadline) []protocol.Operation {
			timed := ask
			timed.Deadline = deadline
			return []protocol.Operation{timed}
		},
		"amended order": func(deadline protocol.Deadline) []protocol.Operation {
			timed := ask
			timed.Deadline = deadline
			return []protocol.Operation{timed, protocol.ReplaceOrder{ID: ask.ID, Order: ask, Keeps: protocol.KeepAllTerms}}
		},
		"switch": func(deadline protocol.Deadline) []protocol.Operation {
			return []protocol.Operation{ask, protocol.ScheduleCancelAll{Deadline: deadline}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.produceBlock(f.NewOperations(alice, newOperations(protocol.NewDeadline(f.NextTimestampMs(), 600_000))...))
			order, _ := f.chain.State().GetOrder(alice, ask.ID)
			for _, expected := range [][]string{nil, {"P3 after its deadline", "P3 after a halt"}} {
				f.modifyEvents = func(events *event.Block) {
					events.Trades = []event.Trade{{Maker: event.TradeParty{Owner: alice, OrderSequence: order.Sequence}, Taker: event.TradeParty{Owner: bob}}}
				}
				f.produceBlock()
				f.expectViolations(Conditions{}, expected...)
				f.ClockOffsetMs = 600_000
			}
		})
	}
}

func TestDelegatedOperationAfterTheGrantsTimeIsReported(t *testing.T) {
	f, operation := newFixture(t), protocol.Delegated{Account: alice, Operation: protocol.ScheduleCancelAll{}}
	f.produceBlock(f.NewOperations(alice, protocol.GrantTradeKey{Key: bob, Deadline: protocol.NewDeadline(f.NextTimestampMs(), 600_000)}))
	f.produceBlock(f.NewOperations(bob, operation))
	f.expectViolations(Conditions{})
	f.ClockOffsetMs = 600_000
	f.modifyEvents = func(events *event.Block) { events.Rejections = nil }
	f.produceBlock(f.NewOperations(bob, operation))
	f.expectViolations(Conditions{}, "P3 without a valid trade key")
}

func TestSwitchThatItsBlockCountTriggeredCoversNoLaterOrder(t *testing.T) {
	f, ask := newFixture(t), protocol.PlaceOrder{ID: 7, Side: protocol.Sell, Price: 5_000, Quantity: 1_000}
	f.produceBlock(f.NewOperations(alice, protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(f.NextTimestampMs(), 1)}))
	f.ClockOffsetMs -= ledger.DefaultIntervalMs // Ledger time stands still for one block.
	f.produceBlock(f.NewOperations(alice, ask))
	order, _ := f.chain.State().GetOrder(alice, ask.ID)
	f.modifyEvents = func(events *event.Block) {
		events.Trades = []event.Trade{{Maker: event.TradeParty{Owner: alice, OrderSequence: order.Sequence}, Taker: event.TradeParty{Owner: bob}}}
	}
	f.produceBlock()
	f.expectViolations(Conditions{})
}

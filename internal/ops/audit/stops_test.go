package audit

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestWrongTriggerIsReported(t *testing.T) {
	key := orderKey{alice, 1}
	modifyTerms := func(modify func(*stopTerms)) func(*fixture, *event.Block) {
		return func(f *fixture, _ *event.Block) {
			terms := f.Stops.Stops[key]
			modify(&terms)
			f.Stops.Stops[key] = terms
		}
	}
	for expected, modify := range map[string]func(*fixture, *event.Block){
		"":                              func(*fixture, *event.Block) {},
		"P3 short of its trigger price": modifyTerms(func(terms *stopTerms) { terms.TriggerPrice = 3_749 }),
		"P3 after its placement":        modifyTerms(func(terms *stopTerms) { terms.Height++ }),
		"P3 no triggered stop accepts":  modifyTerms(func(terms *stopTerms) { terms.LimitPrice++ }),
		"P3 after its deadline":         func(f *fixture, events *event.Block) { f.Expiries.OrderTimes[events.Orders[0].Sequence] = 1 },
		"P3 in which they were due": func(f *fixture, _ *event.Block) {
			f.Stops.Stops[orderKey{bob, 9}] = f.Stops.Stops[key]
		},
	} {
		f := newFixture(t)
		stop := protocol.PlaceOrder{ID: 1, Side: protocol.Sell, Type: protocol.OCOOrder, Price: 5_000, Quantity: 2_000}
		stop.Stop = protocol.Stop{TriggerPrice: 3_800, StopLimitPrice: 3_700}
		f.produceBlock(f.NewDeposit(bob, replaytest.Coin, 10_000, ""), f.NewOperations(alice, stop), f.NewOperations(bob,
			protocol.PlaceOrder{ID: 1, Price: 3_700, Quantity: 1_000}, protocol.PlaceOrder{ID: 2, Side: protocol.Sell, Price: 3_750, Quantity: 1_000}))
		f.modifyEvents = func(events *event.Block) { modify(f, events) }
		f.produceBlock()
		f.expectViolations(Conditions{}, slices.DeleteFunc([]string{expected}, func(text string) bool { return text == "" })...)
	}
}

func TestSwapOutsideItsSignedTermsIsReported(t *testing.T) {
	swap := protocol.Swap{Asset: replaytest.KAL, Amount: 1_000, Minimum: 1_990, Markets: []protocol.MarketID{replaytest.KALCoin, replaytest.ORECoin}}
	for name, modify := range map[string]func(*protocol.Swap){
		"valid":   func(*protocol.Swap) {},
		"amount":  func(signed *protocol.Swap) { signed.Amount-- },
		"minimum": func(signed *protocol.Swap) { signed.Minimum += 10 },
		"route":   func(signed *protocol.Swap) { signed.Markets = signed.Markets[:1] },
	} {
		f := newFixture(t)
		f.produceBlock(f.NewDeposit(bob, replaytest.Coin, 10_000, ""), f.NewOperations(bob, protocol.PlaceOrder{ID: 1, Price: 4_000, Quantity: 1_000},
			protocol.PlaceOrder{ID: 2, Market: replaytest.ORECoin, Side: protocol.Sell, Price: 2_000, Quantity: 9_000}))
		f.modifyEvents = func(events *event.Block) {
			signed := swap
			modify(&signed)
			events.Source.Transactions[0].Operations = protocol.WrapOperations(signed)
		}
		if f.produceBlock(f.NewOperations(alice, swap)); name == "valid" {
			f.expectViolations(Conditions{})
		} else {
			f.expectViolations(Conditions{}, "P3 a swap of")
		}
	}
}

func TestStopThatAFullBlockDelaysIsNotReported(t *testing.T) {
	f := newFixture(t)
	stops := make([]protocol.Operation, exchange.TriggersPerBlockMax+1)
	for id := range stops {
		stops[id] = protocol.PlaceOrder{ID: uint64(id), Side: protocol.Sell, Type: protocol.StopOrder, Price: 5_000, Quantity: 1, Stop: protocol.Stop{TriggerPrice: 3_800}}
	}
	transactions := []ledger.IncludedTransaction{f.NewOperations(bob, protocol.PlaceOrder{Side: protocol.Sell, Price: 3_750, Quantity: 1_000, ExpiryHeight: 2})}
	for operations := range slices.Chunk(stops, ledger.OperationsMax) {
		transactions = append(transactions, f.NewOperations(alice, operations...))
	}
	f.produceBlock(transactions...)
	for _, expectedCount := range []int{1, 0} {
		f.produceBlock()
		require.Equal(t, expectedCount, len(f.Stops.Stops))
	}
	f.expectViolations(Conditions{})
}

package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestTradeInThePauseAfterAHaltIsReported(t *testing.T) {
	for emptyBlocks, expected := range map[int][]string{6: {"P3 after a halt"}, 7: nil} {
		f := newFixture(t)
		f.produceBlock()
		f.ClockOffsetMs = ledger.MinuteMs
		f.produceEmptyBlocks(emptyBlocks)
		f.modifyEvents = func(events *event.Block) {
			events.Trades = []event.Trade{{Maker: event.TradeParty{Owner: alice}, Taker: event.TradeParty{Owner: bob}}}
		}
		f.produceBlock()
		f.expectViolations(Conditions{}, expected...)
	}
}

func TestOrderThatALadderLeftOpenIsReported(t *testing.T) {
	quote := protocol.Quote{Price: 5_000, Quantity: 1_000}
	for quantity, expected := range map[uint64][]string{1_000: nil, 999: {"P3 has no quote for it"}} {
		f := newFixture(t)
		f.produceBlock(f.NewOperations(alice, protocol.ReplaceLadder{Asks: []protocol.Quote{quote}}))
		f.modifyEvents = func(events *event.Block) {
			events.Source.Transactions[0].Operations = protocol.WrapOperations(protocol.ReplaceLadder{Asks: []protocol.Quote{{Price: quote.Price, Quantity: quantity}}})
		}
		f.produceBlock(f.NewOperations(alice, protocol.ReplaceLadder{Asks: []protocol.Quote{quote}}))
		f.expectViolations(Conditions{}, expected...)
	}
}

func TestBidsWithoutAQuorumAreAllowedUpToHalfOfTheLimit(t *testing.T) {
	const signerCount, halfLimit = 10, 12_500_000
	for _, test := range []struct {
		reportCount int
		quantity    uint64
		expected    []string
	}{{6, halfLimit, nil}, {6, halfLimit + 1_000, []string{"P1 was stale"}}, {5, 1_000, []string{"P1 was stale"}}} {
		f := newFixtureAt(t, replaytest.NewGenesis(signerCount, 2))
		for !f.Prices.IsStale {
			f.produceBlock()
		}
		prices := *f.getRegistry().Prices()
		for index := range test.reportCount {
			f.produceBlock(f.NewOperations(replaytest.OwnerKey(index).Address(), protocol.PriceFeed{Prices: prices[:len(f.genesis.Markets)]}))
		}
		// The book lacks this bid, so a second event closes it before the report compares them.
		bid := event.Order{Market: replaytest.KALUSD, Sequence: 1, Price: 1_000, Remaining: test.quantity}
		for _, bid.Status = range []event.OrderStatus{event.OrderOpen, event.OrderCancelled} {
			f.modifyEvents = func(events *event.Block) { events.Orders = []event.Order{bid} }
			f.produceBlock()
		}
		f.expectViolations(Conditions{}, test.expected...)
	}
}

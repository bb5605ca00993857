package history

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// listing holds the records of each list as text, oldest first.
type listing map[string][]string

func (l listing) addRecord(list string, subject any, fields ...any) {
	name := fmt.Sprint(list, " ", subject)
	l[name] = append(l[name], fmt.Sprintln(fields...))
}

// expectEvents compares every retained list of view with what a plain scan of blocks gives.
func expectEvents(t *testing.T, view *View, blocks []*event.Block) {
	t.Helper()
	expected := make(listing)
	for _, block := range blocks {
		listEvents(expected, view, block)
	}
	if difference := cmp.Diff(expected, listView(view)); difference != "" {
		t.Fatalf("history differs from the events (-expected +actual):\n%s", difference)
	}
	expectCandles(t, view, blocks)
	if !view.GetCoverage(ClassFunds, ClassOrders).Pruned {
		expectLookups(t, view, blocks)
	}
}

func computeCauseID(block *event.Block, cause event.Cause) ledger.Hash {
	return block.Source.Transactions[cause.TransactionIndex].ComputeID(replaytest.ChainID)
}

func listEvents(expected listing, view *View, block *event.Block) {
	addRecord := func(class Class, list string, subject any, fields ...any) {
		if block.Height >= view.GetCoverage(class).RetainedFrom {
			expected.addRecord(list, subject, append([]any{block.Height}, fields...)...)
		}
	}
	addRecord(ClassBlocks, "blocks", "", block.Checkpoint, block.Exposure.HeldValue)
	for _, trade := range block.Trades {
		addRecord(ClassTrades, "trades", trade.Market, computeCauseID(block, trade.Cause), trade.Sequence, trade.Price,
			trade.Quantity)
		for _, party := range []event.TradeParty{trade.Maker, trade.Taker} {
			addRecord(ClassTrades, "fills", party.Owner[:], trade.Sequence, party.OrderID, party.Fee)
		}
	}
	for _, order := range block.Orders {
		if order.Status != event.OrderOpen {
			addRecord(ClassOrders, "orders", order.Owner[:], order.ID, order.Sequence, order.Remaining, order.Reason)
		}
	}
	for _, deposit := range block.Deposits {
		for _, owner := range slices.Compact([]ledger.Address{deposit.From, deposit.Beneficiary}) {
			addRecord(ClassFunds, "deposits", owner[:], computeCauseID(block, deposit.Cause), deposit.Amount,
				deposit.RefundReason)
		}
	}
	for _, transfer := range block.TokenTransfers {
		for _, owner := range slices.Compact([]ledger.Address{transfer.From, transfer.To}) {
			addRecord(ClassFunds, "transfers", owner[:], transfer.Amount)
		}
	}
	for _, queued := range block.Queued {
		addRecord(ClassFunds, "payouts", queued.Owner[:], queued.ID, queued.Amount, queued.Memo)
	}
	for _, rejection := range block.Rejections {
		addRecord(ClassOrders, "rejections", block.Source.Transactions[rejection.Cause.TransactionIndex].Sender[:],
			rejection.Reason)
	}
}

// listAll reads a list in short pages and returns it oldest first.
func listAll[T any](list func(PageQuery) Page[T]) (records []T) {
	for before := &Newest; before != nil; {
		page := list(PageQuery{Before: *before, CountMax: 17})
		records, before = append(records, page.Records...), page.Next
	}
	slices.Reverse(records)
	return records
}

func listView(view *View) listing {
	actual := make(listing)
	for _, block := range listAll(view.ListBlocks) {
		actual.addRecord("blocks", "", block.Height, block.Checkpoint, block.HeldValue)
	}
	for market := range replaytest.ASHUSD + 1 {
		for _, trade := range listAll(func(query PageQuery) Page[Trade] { return view.ListTrades(market, query, nil) }) {
			actual.addRecord("trades", market, trade.Height, trade.TransactionID, trade.Sequence, trade.Price, trade.Quantity)
		}
	}
	for trader := range historytest.TraderCount {
		owner := replaytest.TraderAddress(trader)
		for _, fill := range listAll(func(query PageQuery) Page[Fill] { return view.ListFills(owner, protocol.AllMarkets, query) }) {
			actual.addRecord("fills", owner[:], fill.Height, fill.Sequence, fill.OrderID, fill.Fee)
		}
		listOrders := func(query PageQuery) Page[Order] { return view.ListClosedOrders(owner, protocol.AllMarkets, query) }
		for _, order := range listAll(listOrders) {
			if !order.IsRejected {
				actual.addRecord("orders", order.Owner[:], order.Height, order.ID, order.Sequence, order.Remaining, order.Reason)
			}
		}
		for _, deposit := range listAll(func(query PageQuery) Page[Deposit] { return view.ListDeposits(owner, query) }) {
			actual.addRecord("deposits", owner[:], deposit.Height, deposit.TransactionID, deposit.Amount, deposit.RefundReason)
		}
		for _, transfer := range listAll(func(query PageQuery) Page[TokenTransfer] { return view.ListTokenTransfers(owner, query) }) {
			actual.addRecord("transfers", owner[:], transfer.Height, transfer.Amount)
		}
		for _, queued := range listAll(func(query PageQuery) Page[Payout] { return view.ListQueuedPayouts(owner, query) }) {
			actual.addRecord("payouts", owner[:], queued.Height, queued.ID, queued.Amount, queued.Memo)
		}
		for _, rejection := range listAll(func(query PageQuery) Page[Rejection] { return view.ListRejections(owner, query) }) {
			actual.addRecord("rejections", owner[:], rejection.Height, rejection.Reason)
		}
	}
	return actual
}

func expectCandles(t *testing.T, view *View, blocks []*event.Block) {
	t.Helper()
	for name, interval := range Intervals {
		var expected []Candle
		for _, block := range blocks {
			for _, trade := range block.Trades {
				if trade.Market != replaytest.KALCoin {
					continue
				}
				if openTimeMs := block.Source.TimestampMs / uint64(
					interval,
				) * uint64(
					interval,
				); len(expected) == 0 ||
					expected[0].OpenTimeMs != openTimeMs {
					expected = slices.Insert(expected, 0,
						Candle{OpenTimeMs: openTimeMs, Open: trade.Price, Low: trade.Price, openSequence: trade.Sequence})
				}
				candle := &expected[0]
				candle.High, candle.Low = max(candle.High, trade.Price), min(candle.Low, trade.Price)
				candle.Close, candle.closeSequence = trade.Price, trade.Sequence
				candle.Volume.low += trade.Quantity
				candle.CoinVolume.low += trade.Value
				candle.TradeCount++
			}
		}
		actual := view.ListCandles(
			CandleQuery{Market: replaytest.KALCoin, Interval: interval, BeforeMs: math.MaxUint64, CountMax: 1000},
		)
		if !slices.Equal(expected, actual) {
			t.Fatalf("%s candles are\n%+v\nexpected\n%+v", name, actual, expected)
		}
	}
}

func expectLookups(t *testing.T, view *View, blocks []*event.Block) {
	t.Helper()
	for _, block := range blocks {
		for _, source := range block.Source.Transactions {
			transaction, _ := view.FindTransaction(source.ComputeID(replaytest.ChainID))
			expectedCount := len(source.Operations)
			if source.Sender == view.options.Genesis.Custody.Address {
				expectedCount = source.CountTransfers() // A batch's checkpoint has no outcome.
			}
			if transaction.Height != block.Height || transaction.Sender != source.Sender ||
				len(transaction.Operations) != expectedCount {
				t.Fatalf("transaction is %+v, expected %+v in block %d", transaction, source, block.Height)
			}
		}
		for _, order := range block.Orders {
			if order.Status == event.OrderOpen {
				continue
			}
			if closed, _ := view.FindClosedOrder(
				order.Owner,
				order.ID,
				order.Sequence,
				1,
			); closed.Height != block.Height ||
				closed.Reason != order.Reason {
				t.Fatalf("closed order is %+v, expected %+v in block %d", closed, order, block.Height)
			}
		}
		for _, batch := range block.Executed {
			for _, expected := range batch.Payouts {
				queued, _ := view.FindQueuedPayout(expected.ID, 0)
				paid, _ := view.FindPaidPayout(expected.ID, expected.CauseHeight)
				if queued.Height != expected.CauseHeight || paid.Payout != expected || paid.TransactionID != batch.ID ||
					paid.Height != block.Height {
					t.Fatalf("payout was queued as %+v and paid as %+v, expected %+v in block %d",
						queued, paid, expected, block.Height)
				}
			}
		}
	}
}

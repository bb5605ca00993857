package history

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// scannedRecordsMax bounds the cost of a page whose filter matches few records.
const scannedRecordsMax = 5_000

// PageQuery selects the newest CountMax records with From <= position < Before, or the oldest if IsAscending.
type PageQuery struct {
	From, Before Position
	IsAscending  bool
	CountMax     int
}

// getStart returns the bound at which the list starts.
func (q *PageQuery) getStart() *Position {
	if q.IsAscending {
		return &q.From
	}
	return &q.Before
}

// Advance restricts q to what follows the page whose Next is next.
func (q *PageQuery) Advance(next Position) { *q.getStart() = next.Max(q.From).Min(q.Before) }

// Page is a part of a list.
type Page[T any] struct {
	Records []T
	// Next is the input of PageQuery.Advance, or nil on the last page.
	Next *Position
}

// listPage returns the records of subject that isMatch accepts. A nil isMatch accepts all.
func listPage[T any, P recordPointer[T]](
	v *View,
	t table,
	subject []byte,
	query PageQuery,
	isMatch func(*T) bool,
) (page Page[T]) {
	scannedCount := 0
	last := query.Before
	for position, value := range v.scanSpan(span{t, subject, query.From, query.Before, query.IsAscending}) {
		if len(page.Records) == query.CountMax || scannedCount == scannedRecordsMax {
			page.Next = &last
			if query.IsAscending {
				page.Next = new(position)
			}
			break
		}
		var decoded T
		if !v.decodeValue(value, P(&decoded)) {
			break
		}
		if isMatch == nil || isMatch(&decoded) {
			page.Records = append(page.Records, decoded)
		}
		scannedCount++
		last = position
	}
	return page
}

// findFirst returns the first record that a scan of selected yields.
func findFirst[T any, P recordPointer[T]](v *View, selected span) (decoded T, found bool) {
	for _, value := range v.scanSpan(selected) {
		found = v.decodeValue(value, P(&decoded))
		break
	}
	return decoded, found
}

// ListTrades returns the trades of market that isMatch accepts. A nil isMatch accepts all.
func (v *View) ListTrades(market protocol.MarketID, query PageQuery, isMatch func(*Trade) bool) Page[Trade] {
	return listPage(v, tableTradesByMarket, []byte{byte(market)}, query, isMatch)
}

// ListFills returns the fills of owner in market, or in protocol.AllMarkets.
func (v *View) ListFills(owner ledger.Address, market protocol.MarketID, query PageQuery) Page[Fill] {
	return listPage(v, tableFillsByOwner, owner[:], query, func(fill *Fill) bool {
		return market == protocol.AllMarkets || fill.Market == market
	})
}

// ListClosedOrders returns the filled, cancelled and rejected orders of owner in market, or in protocol.AllMarkets.
// It omits an order whose fills an amendment has carried over, so that only one listed order counts each fill.
func (v *View) ListClosedOrders(owner ledger.Address, market protocol.MarketID, query PageQuery) Page[Order] {
	return listPage(v, tableOrdersByOwner, owner[:], query, func(order *Order) bool {
		return !order.HasFillsCarriedOver && (market == protocol.AllMarkets || order.Market == market)
	})
}

// ListClosures is ListClosedOrders for all markets, but includes an order whose fills its trigger has carried over.
func (v *View) ListClosures(owner ledger.Address, query PageQuery) Page[Order] {
	return listPage(v, tableOrdersByOwner, owner[:], query, func(order *Order) bool {
		return !order.HasFillsCarriedOver || order.Reason == protocol.ReasonTriggered
	})
}

// ListReducedOrders returns a bid of owner for each displacement that left it open.
func (v *View) ListReducedOrders(owner ledger.Address, query PageQuery) Page[Order] {
	return listPage[Order](v, tableReductionsByOwner, owner[:], query, nil)
}

// ListDeposits returns the deposits that owner sent or was credited with.
func (v *View) ListDeposits(owner ledger.Address, query PageQuery) Page[Deposit] {
	return listPage[Deposit](v, tableDepositsByOwner, owner[:], query, nil)
}

// ListTokenTransfers returns the token transfers from or to owner.
func (v *View) ListTokenTransfers(owner ledger.Address, query PageQuery) Page[TokenTransfer] {
	return listPage[TokenTransfer](v, tableTransfersByOwner, owner[:], query, nil)
}

// ListQueuedPayouts returns the payouts that were ever queued for owner, paid or not.
func (v *View) ListQueuedPayouts(owner ledger.Address, query PageQuery) Page[Payout] {
	return listPage[Payout](v, tableQueuedByOwner, owner[:], query, nil)
}

// ListReceivedPayouts returns the payouts that other accounts ever queued for recipient, paid or not.
func (v *View) ListReceivedPayouts(recipient ledger.Address, query PageQuery) Page[Payout] {
	return listPage[Payout](v, tableQueuedByRecipient, recipient[:], query, nil)
}

// ListAdjustments returns the adjustments of owner's balances.
func (v *View) ListAdjustments(owner ledger.Address, query PageQuery) Page[Adjustment] {
	return listPage[Adjustment](v, tableAdjustmentsByOwner, owner[:], query, nil)
}

// ListOrderFills returns the fills of owner's order with that sequence number.
func (v *View) ListOrderFills(owner ledger.Address, sequence uint64, query PageQuery) Page[Fill] {
	return listPage[Fill](v, tableFillsByOwner, encodeOrderSubject(owner, sequence), query, nil)
}

// ListRejections returns the rejected operations that owner or one of its trade keys sent.
func (v *View) ListRejections(owner ledger.Address, query PageQuery) Page[Rejection] {
	return listPage[Rejection](v, tableRejectionsByOwner, owner[:], query, nil)
}

// FindQueuedPayout returns a payout with the origin of its cause. causeHeight, which is 0 if unknown,
// spares the search of older segments.
func (v *View) FindQueuedPayout(id protocol.PayoutID, causeHeight uint64) (Payout, bool) {
	return v.findPayout(tableQueuedByID, id, causeHeight)
}

// FindPaidPayout returns a payout with the origin of its payment. See FindQueuedPayout for causeHeight.
func (v *View) FindPaidPayout(id protocol.PayoutID, causeHeight uint64) (Payout, bool) {
	return v.findPayout(tablePaidByID, id, causeHeight)
}

func (v *View) findPayout(t table, id protocol.PayoutID, causeHeight uint64) (Payout, bool) {
	start := Position{Height: causeHeight}
	return findFirst[Payout](v, span{table: t, subject: id[:], lower: start, upper: Newest, isAscending: causeHeight > 0})
}

// FindTransaction returns a transaction that concerned the exchange.
func (v *View) FindTransaction(id ledger.Hash) (Transaction, bool) {
	selected := span{table: tableFundsTransactionsByID, subject: id[:transactionSubjectSize], upper: Newest}
	if transaction, found := findFirst[Transaction](v, selected); found {
		return transaction, true
	}
	selected.table = tableOtherTransactionsByID
	return findFirst[Transaction](v, selected)
}

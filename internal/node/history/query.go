package history

import (
	"sort"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// scannedRecordsMax bounds the cost of a page whose filter matches few records.
const scannedRecordsMax = 5_000

// PageQuery selects the newest CountMax records below the position Before.
type PageQuery struct {
	Before   Position
	CountMax int
}

// Page is a part of a list, newest first.
type Page[T any] struct {
	Records []T
	// Next is PageQuery.Before for the next page, or nil on the last page.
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
	scannedCount, last := 0, query.Before
	for position, value := range v.scanSpan(span{table: t, subject: subject, upper: query.Before}) {
		if len(page.Records) == query.CountMax || scannedCount == scannedRecordsMax {
			page.Next = &last
			break
		}
		var decoded T
		if !v.decodeValue(value, P(&decoded)) {
			break
		}
		if isMatch == nil || isMatch(&decoded) {
			page.Records = append(page.Records, decoded)
		}
		scannedCount, last = scannedCount+1, position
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

// ListBlocks returns block summaries.
func (v *View) ListBlocks(query PageQuery) Page[Block] {
	return listPage[Block](v, tableBlocks, nil, query, nil)
}

// ListFinalBlocks returns up to countMax final blocks from fromHeight on, oldest first.
func (v *View) ListFinalBlocks(fromHeight uint64, countMax int) (blocks []Block) {
	end := Position{Height: v.FinalHeight() + 1}
	start := Position{Height: min(fromHeight, end.Height)}
	for _, value := range v.scanSpan(span{table: tableBlocks, lower: start, upper: end, isAscending: true}) {
		var block Block
		if len(blocks) == countMax || !v.decodeValue(value, &block) {
			break
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// FindBlock returns the block at height.
func (v *View) FindBlock(height uint64) (Block, bool) {
	return findFirst[Block](v,
		span{table: tableBlocks, lower: Position{Height: height}, upper: Position{Height: height, Index: 1}})
}

// SampleBlocks returns the head and the blocks whose height is a multiple of step. Where such a block
// is missing, the next older one stands in.
func (v *View) SampleBlocks(step uint64, query PageQuery) (page Page[Block]) {
	for before := query.Before; ; {
		block, found := findFirst[Block](v, span{table: tableBlocks, upper: before})
		if !found {
			return page
		}
		if len(page.Records) == query.CountMax {
			page.Next = &before
			return page
		}
		page.Records = append(page.Records, block)
		before = Position{Height: (block.Height-1)/step*step + 1}
	}
}

// FindFirstHeightAt returns a height that separates the blocks before timestampMs from the others.
func (v *View) FindFirstHeightAt(timestampMs uint64) uint64 {
	return uint64(sort.Search(int(v.Head().Height+1), func(height int) bool {
		start := Position{Height: uint64(height)}
		block, found := findFirst[Block](v, span{table: tableBlocks, lower: start, upper: Newest, isAscending: true})
		return !found || block.TimestampMs >= timestampMs
	}))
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
func (v *View) ListClosedOrders(owner ledger.Address, market protocol.MarketID, query PageQuery) Page[Order] {
	return listPage(v, tableOrdersByOwner, owner[:], query, func(order *Order) bool {
		return market == protocol.AllMarkets || order.Market == market
	})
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

// ListRejections returns the rejected operations that owner sent.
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

// FindLastClosedOrder returns the order of owner with that id that closed last. Traders may reuse ids.
func (v *View) FindLastClosedOrder(owner ledger.Address, id uint64) (Order, bool) {
	for position := range v.scanSpan(span{
		table: tableOrderPositionsByID, subject: encodeOrderSubject(owner, id), upper: Newest,
	}) {
		return v.findOrderAt(owner, position)
	}
	return Order{}, false
}

// FindClosedOrder returns the order that owner placed at placedHeight with that id and sequence number.
func (v *View) FindClosedOrder(owner ledger.Address, id, sequence, placedHeight uint64) (Order, bool) {
	for position := range v.scanSpan(span{
		table: tableOrderPositionsByID, subject: encodeOrderSubject(owner, id),
		lower: Position{Height: placedHeight}, upper: Newest, isAscending: true,
	}) {
		// Orders with one id are open one at a time, so they close in the order of their sequence numbers.
		if order, found := v.findOrderAt(owner, position); !found || (!order.IsRejected && order.Sequence >= sequence) {
			return order, found && order.Sequence == sequence
		}
	}
	return Order{}, false
}

func (v *View) findOrderAt(owner ledger.Address, position Position) (Order, bool) {
	end := Position{Height: position.Height, Index: position.Index + 1}
	return findFirst[Order](v, span{table: tableOrdersByOwner, subject: owner[:], lower: position, upper: end})
}

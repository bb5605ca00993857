package history

import (
	"cmp"
	"errors"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// skippedOrdersMax bounds the orders that searches by id skip in one view. It exceeds the orders of 12 full blocks.
	skippedOrdersMax = 1 << 20
	// skippedGroupWeight is the number of orders for which a skipped orderGroup counts. Only its ids are decoded.
	skippedGroupWeight = 2
	// SkippedOrdersPerCharge is the number of skipped orders for each call of View.ChargeSearch.
	SkippedOrdersPerCharge = 500
)

var (
	errSkippedOrdersMax = errors.New("too many closed orders share the order id or lie close to it")
	errSearchRefused    = errors.New("the caller has ended a search for an order")
)

// countSkippedOrders reports whether the search may read on.
func (v *View) countSkippedOrders(orderCount int) bool {
	chargeCount := v.skippedOrderCount / SkippedOrdersPerCharge
	v.skippedOrderCount += orderCount
	if v.ChargeSearch != nil && v.skippedOrderCount/SkippedOrdersPerCharge > chargeCount && !v.ChargeSearch() {
		return v.checkRead(errSearchRefused)
	}
	if v.skippedOrderLimit != 0 && v.skippedOrderCount > v.skippedOrderLimit {
		return false
	}
	return v.skippedOrderCount <= skippedOrdersMax || v.checkRead(errSkippedOrdersMax)
}

// FindLastClosedOrder returns the order of owner with that id that closed or was rejected last. Traders may reuse ids.
func (v *View) FindLastClosedOrder(owner ledger.Address, id uint64) (Order, bool) {
	selected := span{table: tableOrdersByOwner, subject: encodeOrderSubject(owner, id), upper: Newest}
	last, found := findFirst[Order](v, selected)
	if !found || last.IsRejected {
		return last, found
	}
	// The rejected orders of a block precede its accepted ones, whatever the order of execution.
	selected.lower, selected.upper, selected.isAscending = Position{Height: last.Height}, Position{Height: last.Height + 1}, true
	var rejected Order
	for _, value := range v.scanSpan(selected) {
		var order Order
		if !v.decodeValue(value, &order) || !order.IsRejected || !v.countSkippedOrders(1) {
			break
		}
		rejected = order
	}
	if rejected.IsRejected && v.isRejectedAfter(&rejected, &last) {
		return rejected, true
	}
	return last, true
}

// isRejectedAfter reports whether rejected follows closed, which has the same id and block.
func (v *View) isRejectedAfter(rejected, closed *Order) bool {
	if closed.TransactionID.IsZero() {
		// No rejection is recorded while its id is open. An order that its own block closes without a cause lasts until that block's end.
		placement, _ := v.FindPlacementBlock(closed.Sequence)
		return placement.Height != closed.Height
	}
	return cmp.Or(
		cmp.Compare(v.findTransactionIndex(rejected.Origin), v.findTransactionIndex(closed.Origin)),
		cmp.Compare(rejected.OperationIndex, closed.OperationIndex),
	) > 0
}

// findTransactionIndex returns the index of the transaction of origin in its block, or 0 if the view lacks it.
func (v *View) findTransactionIndex(origin Origin) uint32 {
	for _, t := range []table{tableOtherTransactionsByID, tableFundsTransactionsByID} {
		for position := range v.scanSpan(span{
			table: t, subject: origin.TransactionID[:transactionSubjectSize], lower: Position{Height: origin.Height}, upper: Position{Height: origin.Height + 1},
		}) {
			return position.Index
		}
	}
	return 0
}

// ListPredecessors returns the orders whose fills were carried over to order, which block placedHeight accepted, newest
// first. It returns only the newest ones if the search reads scannedCountMax records. The view must have no gap.
func (v *View) ListPredecessors(order *Order, placedHeight uint64, scannedCountMax int) (predecessors []Order, scannedCount int) {
	startCount := v.skippedOrderCount
	v.skippedOrderLimit = startCount + scannedCountMax
	defer func() { v.skippedOrderLimit = 0 }()
	for _, value := range v.scanSpan(span{
		table: tableOrdersByOwner, subject: encodeOrderSubject(order.Owner, order.ID), upper: Position{Height: placedHeight + 1},
	}) {
		var closed Order
		if !v.decodeValue(value, &closed) || !v.countSkippedOrders(1) {
			break
		}
		if closed.IsRejected || closed.Sequence >= order.Sequence {
			continue
		}
		if !closed.HasFillsCarriedOver {
			break
		}
		predecessors = append(predecessors, closed)
	}
	return predecessors, v.skippedOrderCount - startCount
}

type orderSearch struct {
	owner            ledger.Address
	id, placedHeight uint64
}

// orderCursor says that no accepted order before position has a sequence number of at least sequence.
type orderCursor struct {
	position Position
	sequence uint64
}

// HasClosedOrder reports whether the block at height closed or rejected an order of owner with id.
func (v *View) HasClosedOrder(owner ledger.Address, id, height uint64) bool {
	_, found := findFirst[Order](v, span{
		table: tableOrdersByOwner, subject: encodeOrderSubject(owner, id), lower: Position{Height: height}, upper: Position{Height: height + 1},
	})
	return found
}

// FindClosedOrder returns the order that owner placed at placedHeight with that id and sequence number. A search for a
// higher sequence number resumes the previous one, so a transaction that reuses an id costs one scan.
func (v *View) FindClosedOrder(owner ledger.Address, id, sequence, placedHeight uint64) (order Order, found bool) {
	search := orderSearch{owner, id, placedHeight}
	start, end := Position{Height: placedHeight}, Newest
	if cursor, isKnown := v.orderCursors[search]; isKnown && cursor.sequence <= sequence {
		start = cursor.position
	}
	for position, value := range v.scanSpan(span{
		table: tableOrdersByOwner, subject: encodeOrderSubject(owner, id), lower: start, upper: Newest, isAscending: true,
	}) {
		// Orders with one id are open one at a time, so they close in the order of their sequence numbers.
		var closed Order
		if v.decodeValue(value, &closed) && !closed.IsRejected && closed.Sequence >= sequence {
			order, found, end = closed, closed.Sequence == sequence, position
			break
		}
		if !v.countSkippedOrders(1) {
			break
		}
	}
	if v.orderCursors == nil {
		v.orderCursors = make(map[orderSearch]orderCursor)
	}
	v.orderCursors[search] = orderCursor{end, sequence}
	return order, found
}

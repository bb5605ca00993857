package main

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A position orders the placements of a block by transaction index, operation index and quote index. Triggers follow all operations.
const (
	transactionShift, operationShift = 32, 16
	triggerPosition                  = math.MaxInt64
)

// streamedOrder is an order after one of its events. An amendment that loses time priority, and a trigger, start another with the same id.
type streamedOrder struct {
	api.Order
	owner ledger.Address
	// number ascends with the placements of one account.
	number       int
	placedHeight uint64
	// The operation that placed it has a position from positionMin to positionMax.
	positionMin, positionMax int64
	fillTotals
	// isCarriedOver is set on a closed order whose fills its successor has inherited.
	isCarriedOver bool
}

type fillTotals struct {
	filled, value, fee          int64
	lastFillHeight, lastTradeID uint64
}

func (o *streamedOrder) getPrice() int64 { return parseUnits(o.Price) }

func (o *streamedOrder) isBid() bool { return o.Side == protocol.Buy.String() }

func (o *streamedOrder) isInBook() bool { return o.Type != protocol.StopOrder.String() }

func (o *streamedOrder) hasStop() bool { return !o.isInBook() || o.Type == protocol.OCOOrder.String() }

func (o *streamedOrder) isTriggered() bool { return !o.hasStop() && o.TriggerPrice != "" }

func hasReason(actual *api.Reason, reasons ...protocol.Reason) bool {
	return actual != nil && slices.ContainsFunc(reasons, func(reason protocol.Reason) bool { return actual.Code == reason.String() })
}

// streamedAccount is an account after one block. Its lists are oldest first, and Payouts has the events that queued them.
type streamedAccount struct {
	api.AccountEvents
	open   map[uint64]*streamedOrder
	closed []*streamedOrder
}

// listOpenOrders returns the newest first.
func (a streamedAccount) listOpenOrders() []*streamedOrder {
	return slices.SortedFunc(maps.Values(a.open), func(left, right *streamedOrder) int { return right.number - left.number })
}

func (a streamedAccount) listClosedOrders() []*streamedOrder {
	return filterList(a.closed, func(order *streamedOrder) bool { return !order.isCarriedOver })
}

// makerFill is a trade and its maker's order before it.
type makerFill struct {
	api.Trade
	maker *streamedOrder
}

// streamedState is the exchange after one final block, rebuilt from the account streams alone.
type streamedState struct {
	*ledger.Block
	accounts map[ledger.Address]streamedAccount
	// trades has each market's trades so far, oldest first.
	trades map[string][]api.Trade
	// makerFills, closed and placed belong to this block alone.
	makerFills     []makerFill
	closed, placed []*streamedOrder
	// books caches getBook.
	books map[bookSide][]level
}

type bookSide struct{ market, side string }

// level is in base units.
type level struct{ Price, Quantity int64 }

func (s *streamedState) iterateOpenOrders() iter.Seq[*streamedOrder] {
	return func(yield func(*streamedOrder) bool) {
		for _, account := range s.accounts {
			for _, order := range account.open {
				if !yield(order) {
					return
				}
			}
		}
	}
}

// isBetterPrice reports whether price trades before other on side.
func isBetterPrice(side string, price, other int64) bool {
	return price != other && (price > other) == (side == protocol.Buy.String())
}

// sortLevels puts the best level of side first.
func sortLevels(side string, levels []level) []level {
	slices.SortFunc(levels, func(left, right level) int { return cmp.Compare(left.Price, right.Price) })
	if side == protocol.Buy.String() {
		slices.Reverse(levels)
	}
	return levels
}

// getBook returns the best level first.
func (s *streamedState) getBook(market, side string) []level {
	if s.books == nil {
		quantities := map[bookSide]map[int64]int64{}
		for order := range s.iterateOpenOrders() {
			if key := (bookSide{order.Market, order.Side}); order.isInBook() {
				if quantities[key] == nil {
					quantities[key] = map[int64]int64{}
				}
				quantities[key][order.getPrice()] += parseUnits(order.Remaining)
			}
		}
		s.books = map[bookSide][]level{}
		for key, byPrice := range quantities {
			for price, quantity := range byPrice {
				s.books[key] = append(s.books[key], level{price, quantity})
			}
			sortLevels(key.side, s.books[key])
		}
	}
	return s.books[bookSide{market, side}]
}

// getBestPrice returns 0 for an empty side.
func (s *streamedState) getBestPrice(market, side string) int64 {
	if levels := s.getBook(market, side); len(levels) > 0 {
		return levels[0].Price
	}
	return 0
}

// streamModel holds what the account streams say of the final blocks.
type streamModel struct {
	// states[h] is the state after block h.
	states []*streamedState
	// queuedPayouts has the event that queued each payout, and paidPayouts the one that paid it.
	queuedPayouts, paidPayouts map[protocol.PayoutID]api.Payout
	// contradictions has the violations that the events show among themselves.
	contradictions result
	orderCount     int
}

func buildStreamModel(blocks []*ledger.Block, events []map[ledger.Address]*api.AccountEvents) *streamModel {
	m := &streamModel{queuedPayouts: map[protocol.PayoutID]api.Payout{}, paidPayouts: map[protocol.PayoutID]api.Payout{}}
	parent := &streamedState{accounts: map[ledger.Address]streamedAccount{}, trades: map[string][]api.Trade{}}
	for height, block := range blocks {
		state, positions := &streamedState{Block: block, accounts: maps.Clone(parent.accounts), trades: maps.Clone(parent.trades)}, indexPlacements(block)
		for owner, changes := range events[height] {
			account := state.accounts[owner]
			m.appendRecords(&account, changes)
			m.applyOrders(state, owner, &account, changes, positions)
			state.accounts[owner] = account
		}
		slices.SortFunc(state.makerFills, func(left, right makerFill) int { return cmp.Compare(left.ID, right.ID) })
		for _, fill := range state.makerFills {
			state.trades[fill.Market] = append(state.trades[fill.Market], fill.Trade)
		}
		m.states, parent = append(m.states, state), state
	}
	return m
}

func (m *streamModel) appendRecords(account *streamedAccount, changes *api.AccountEvents) {
	account.Fills, account.Deposits = append(account.Fills, changes.Fills...), append(account.Deposits, changes.Deposits...)
	account.TokenTransfers, account.Rejections = append(account.TokenTransfers, changes.TokenTransfers...), append(account.Rejections, changes.Rejections...)
	for _, payout := range changes.Payouts {
		switch payout.Status {
		case api.PayoutPaid:
			m.paidPayouts[payout.ID] = payout
		case api.PayoutQueued:
			m.queuedPayouts[payout.ID], account.Payouts = payout, append(account.Payouts, payout)
		}
	}
}

// listPlacedIDs returns the ids of the orders that operation can place.
func listPlacedIDs(operation protocol.Operation) (ids []uint64) {
	firstID, count := uint64(0), 0
	switch operation := operation.(type) {
	case protocol.PlaceOrder:
		firstID, count = operation.ID, 1
	case protocol.ReplaceOrder:
		firstID, count = operation.Order.ID, 1
	case protocol.ReplaceLadder:
		firstID, count = operation.FirstID, operation.CountQuotes()
	case protocol.Swap:
		firstID, count = operation.ID, len(operation.Markets)
	}
	for index := range uint64(count) {
		ids = append(ids, firstID+index)
	}
	return ids
}

// indexPlacements returns the ascending positions of the operations that name each order.
func indexPlacements(block *ledger.Block) map[orderKey][]int64 {
	positions := map[orderKey][]int64{}
	for transactionIndex, transaction := range block.Transactions {
		for operationIndex, operation := range transaction.Operations {
			owner, decoded := decodeForOwner(transaction.Sender, operation)
			for index, id := range listPlacedIDs(decoded) {
				key := orderKey{owner, id}
				positions[key] = append(positions[key], int64(transactionIndex)<<transactionShift|int64(operationIndex)<<operationShift|int64(index))
			}
		}
	}
	return positions
}

func (m *streamModel) applyOrders(state *streamedState, owner ledger.Address, account *streamedAccount, changes *api.AccountEvents, positions map[orderKey][]int64) {
	fills, lastClosed, open := map[uint64][]api.Fill{}, map[uint64]*streamedOrder{}, map[uint64]*streamedOrder{}
	maps.Copy(open, account.open)
	for _, fill := range changes.Fills {
		fills[fill.OrderID] = append(fills[fill.OrderID], fill)
	}
	for _, event := range changes.Orders {
		order, previous := &streamedOrder{Order: event, owner: owner}, open[event.ID]
		if event.Status == api.OrderRejected { // An open order may have the same id.
			account.closed = append(account.closed, order)
			continue
		}
		if previous != nil {
			*order = *previous
			order.Order = event
		} else {
			m.orderCount++
			order.number, order.placedHeight, order.positionMax = m.orderCount, state.Height, triggerPosition
			if named := positions[orderKey{owner, event.ID}]; len(named) > 0 && !order.isTriggered() {
				order.positionMin, order.positionMax = named[0], named[len(named)-1]
			} else if len(named) == 0 && order.isTriggered() {
				order.positionMin = triggerPosition
			}
			if closed := lastClosed[event.ID]; closed != nil && closed.filled > 0 && inheritsFills(event, closed, fills[event.ID]) {
				closed.isCarriedOver, order.fillTotals = true, closed.fillTotals
			}
			state.placed = append(state.placed, order)
		}
		fills[event.ID] = m.applyFills(state, order, previous, fills[event.ID])
		if event.Status == api.OrderOpen {
			open[event.ID] = order
		} else {
			delete(open, event.ID)
			account.closed, state.closed, lastClosed[event.ID] = append(account.closed, order), append(state.closed, order), order
		}
	}
	for id, unmatched := range fills {
		m.contradictions.require(len(unmatched) == 0, "block %d: order %d of %s has a fill without an order event", state.Height, id, owner)
	}
	account.open = open
}

// applyFills adds the first of fills to order until they explain its filled quantity, and returns the others.
// previous is the order before its event, or nil for a new one.
func (m *streamModel) applyFills(state *streamedState, order, previous *streamedOrder, fills []api.Fill) []api.Fill {
	for ; order.filled < parseUnits(order.Filled) && len(fills) > 0; fills = fills[1:] {
		fill := fills[0]
		order.fillTotals = fillTotals{order.filled + parseUnits(fill.Quantity), order.value + parseUnits(fill.Value), order.fee + parseUnits(fill.Fee), state.Height, fill.ID}
		if fill.Role == "maker" && m.contradictions.require(previous != nil && fill.Price == order.Price,
			"trade %d: no order %d of %s rested at its price", fill.ID, order.ID, order.owner) {
			state.makerFills = append(state.makerFills, makerFill{fill.Trade, previous})
		}
	}
	m.contradictions.require(order.filled == parseUnits(order.Filled), "block %d: order %d of %s has filled %q, but its fills sum to %d units",
		state.Height, order.ID, order.owner, order.Filled, order.filled)
	return fills
}

// inheritsFills reports whether event starts the amended or triggered successor of closed. fills has the id's later fills in the block.
func inheritsFills(event api.Order, closed *streamedOrder, fills []api.Fill) bool {
	if !hasReason(closed.Reason, protocol.ReasonReplaced) {
		return hasReason(closed.Reason, protocol.ReasonTriggered)
	}
	unexplained := parseUnits(event.Filled) - closed.filled
	for ; unexplained > 0 && len(fills) > 0; fills = fills[1:] {
		unexplained -= parseUnits(fills[0].Quantity)
	}
	return unexplained == 0
}

// resolvePayout returns the payout id as of height, in the form of removeQueueState.
func (m *streamModel) resolvePayout(id protocol.PayoutID, height uint64) api.Payout {
	payout := removeQueueState(m.queuedPayouts[id])
	if paid := m.paidPayouts[id]; paid.Payment != nil && paid.Payment.Height <= height {
		payout.Status, payout.BatchID, payout.Payment = paid.Status, paid.BatchID, paid.Payment
	}
	return payout
}

// removeQueueState removes what no account stream tells of an unpaid payout.
func removeQueueState(payout api.Payout) api.Payout {
	if payout.Status != api.PayoutPaid {
		payout.Status, payout.BatchID, payout.QueuePosition = api.PayoutQueued, ledger.Hash{}, 0
	}
	return payout
}

// findState returns nil unless the final chain has that block.
func (c *checker) findState(height uint64, hash ledger.Hash) *streamedState {
	if !c.hasBlock(height, hash) {
		return nil
	}
	return c.states[height]
}

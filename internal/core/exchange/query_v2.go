package exchange

import (
	"math"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// MayHaveVoidOrders returns false only if no resting order is void in the next block. That always holds after
// rules version 2.
func (s *State) MayHaveVoidOrders() bool {
	return s.getRules().BudgetsRemovals && s.mayHaveVoidOrders(s.checkpoint.Height+1)
}

// GetVoidRemainder returns the remainder of the order that placed describes if that is void in the next block,
// and otherwise 0.
func (s *State) GetVoidRemainder(placed *event.Order) uint64 {
	order := s.book.Get(s.book.Find(s.accounts.find(placed.Owner), placed.ID))
	if order.Sequence != placed.Sequence || s.findVoidReason(order, s.checkpoint.Height+1) == protocol.ReasonNone {
		return 0
	}
	return order.Remaining
}

// GetTradableDepth is GetDepth unless an order may be void in the next block. Then it sums the orders that the
// takers of that block could fill within its budgets, until they hold sufficientQuantity.
func (s *State) GetTradableDepth(market protocol.MarketID, side protocol.Side, levelCountMax int, sufficientQuantity uint64) []Level {
	if int(market) >= len(s.markets) || !s.MayHaveVoidOrders() {
		return s.GetDepth(market, side, levelCountMax)
	}
	var depth []Level
	s.visitReachableOrders(market, side, func(order *book.Order) bool {
		if len(depth) == 0 || depth[len(depth)-1].Price != order.Price {
			if len(depth) >= levelCountMax {
				return false
			}
			depth = append(depth, Level{Price: order.Price})
		}
		level := &depth[len(depth)-1]
		level.Quantity += min(order.Remaining, math.MaxUint64-level.Quantity)
		level.OrderCount++
		sufficientQuantity -= min(sufficientQuantity, order.Remaining)
		return sufficientQuantity > 0
	})
	return depth
}

// MayHideQuotes returns false only if void orders keep the next block's takers from no order of side.
func (s *State) MayHideQuotes(market protocol.MarketID, side protocol.Side) bool {
	return s.MayHaveVoidOrders() && s.visitReachableOrders(market, side, func(*book.Order) bool { return true })
}

// visitReachableOrders calls visit, until it returns false, with each order that the next block could fill, best
// first. It reports whether a budget of that block ended the scan.
func (s *State) visitReachableOrders(market protocol.MarketID, side protocol.Side, visit func(*book.Order) bool) (isExhausted bool) {
	fillCount := s.workLimits.fillCount
	cleanupCount := s.workLimits.countCleanupsPerSide(len(s.markets))
	for order := range s.book.ScanByPriority(market, side) {
		isVoid := s.findVoidReason(order, s.checkpoint.Height+1) != protocol.ReasonNone
		if isVoid {
			cleanupCount--
		} else {
			fillCount--
		}
		if min(fillCount, cleanupCount) < 0 {
			return true
		}
		if !isVoid && !visit(order) {
			break
		}
	}
	return false
}

package client

import (
	"context"
	"errors"
	"slices"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkedIDCountMax bounds the reads, and so the delay, that later cancels can cause for one ladder. One more fails it.
const checkedIDCountMax = 64

// errMarketUnchecked keeps a ladder from its ticket until its startMarketCheck has ended. No call returns it.
var errMarketUnchecked = errors.New("the market of a cancelled order is not yet known")

// marketFinder returns the market of the order with id, or protocol.AllMarkets if that is unknown.
type marketFinder func(ctx context.Context, id uint64) protocol.MarketID

// findOrderMarket is the Trader's marketFinder.
func (t *Trader) findOrderMarket(ctx context.Context, id uint64) protocol.MarketID {
	ctx, cancel := context.WithTimeout(ctx, nodepool.RequestTimeout)
	defer cancel()
	lookup, err := t.Client().readOrder(ctx, t.Address(), id)
	if err != nil {
		return protocol.AllMarkets
	}
	return t.findKnownMarket(lookup.Order.Market)
}

// startMarketCheck returns those of superseded that must fail at once. The others are ladders without a ticket, and urgent
// only cancels by id. Such a ladder can keep no order of another market, so it fails only once a read has not excluded that.
// urgent does not wait for the read. It needs the mutex.
func (s *Sender) startMarketCheck(urgent *callRegistration, superseded []*callRegistration, findMarket marketFinder) (failing []*callRegistration) {
	var ids []uint64
	for _, operation := range urgent.listOperations() {
		cancel, isCancel := operation.(protocol.CancelOrder)
		if !isCancel || len(superseded) == 0 {
			return superseded
		}
		ids = append(ids, cancel.ID)
	}
	var ladders []*callRegistration
	for _, call := range superseded {
		if call.checkedIDCount += len(ids); call.element == nil || len(call.orderIDs) > 0 || call.checkedIDCount > checkedIDCountMax {
			failing = append(failing, call)
		} else {
			ladders = append(ladders, call)
		}
	}
	if len(ladders) == 0 {
		return failing
	}
	done := make(chan struct{})
	for _, ladder := range ladders {
		ladder.marketChecks = append(ladder.marketChecks, done)
	}
	s.workers.Go(func() {
		defer close(done)
		markets := make([]protocol.MarketID, len(ids))
		for index, id := range ids {
			markets[index] = findMarket(s.lifetime, id)
		}
		s.update(func() {
			s.failUnsignedCalls(slices.DeleteFunc(ladders, func(call *callRegistration) bool { return call.element == nil || !call.mayQuoteIn(markets) }))
		})
	})
	return failing
}

// mayQuoteIn reports whether r has a ladder in one of markets, where protocol.AllMarkets stands for any. It needs the mutex.
func (r *callRegistration) mayQuoteIn(markets []protocol.MarketID) bool {
	return slices.Contains(markets, protocol.AllMarkets) || slices.ContainsFunc(r.listOperations(), func(operation protocol.Operation) bool {
		ladder, isLadder := operation.(protocol.ReplaceLadder)
		return isLadder && (ladder.Market == protocol.AllMarkets || slices.Contains(markets, ladder.Market))
	})
}

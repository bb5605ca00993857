package exchange

import (
	"github.com/kaldera-market/kaldera/internal/book"
	"github.com/kaldera-market/kaldera/internal/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// prefetcher loads the memory that the next instructions will probably touch. It modifies no state,
// so a wrong prediction costs only time.
//
// An order operation follows four dependent references into hundreds of megabytes: address to
// account, account and id to slot, slot to order, order to neighbours. Each pass follows one
// reference for all the instructions, so their cache misses overlap.
type prefetcher struct {
	ownerHashes    []dense.KeyHash
	orderHashes    []dense.KeyHash
	cancelledSlots []book.Slot
	placements     []book.Order
}

func (p *prefetcher) prefetchInstructions(s *State, instructions []instruction) {
	*p = prefetcher{p.ownerHashes[:0], p.orderHashes[:0], p.cancelledSlots[:0], p.placements[:0]}
	for index := range instructions {
		p.ownerHashes = append(p.ownerHashes, s.accounts.idByOwner.Prefetch(instructions[index].sender))
	}
	for index, hash := range p.ownerHashes {
		if account, found := s.accounts.idByOwner.Predict(hash); found {
			s.accounts.prefetchAccounts(int(account), 1)
			p.prefetchOperation(s, book.AccountID(account), instructions[index].operation)
		}
	}
	for _, hash := range p.orderHashes {
		if slot := s.book.PrefetchOrder(hash); slot != book.NoSlot {
			p.cancelledSlots = append(p.cancelledSlots, slot)
		}
	}
	for index := range p.placements {
		s.book.PrefetchInsertion(&p.placements[index])
	}
	for _, slot := range p.cancelledSlots {
		s.book.PrefetchNeighbours(slot)
	}
}

func (p *prefetcher) prefetchOperation(s *State, account book.AccountID, operation protocol.Operation) {
	switch operation := operation.(type) {
	case protocol.CancelOrder:
		p.orderHashes = append(p.orderHashes, s.book.PrefetchID(account, operation.ID))
	case protocol.PlaceOrder:
		p.prefetchPlacement(s, account, &operation)
	case protocol.ReplaceOrder:
		p.orderHashes = append(p.orderHashes, s.book.PrefetchID(account, operation.ID))
		p.prefetchPlacement(s, account, &operation.Order)
	}
}

func (p *prefetcher) prefetchPlacement(s *State, account book.AccountID, order *protocol.PlaceOrder) {
	if int(order.Market) < len(s.markets) {
		s.book.PrefetchID(account, order.ID)
		s.book.PrefetchAccountList(account, order.Market)
		p.placements = append(p.placements, book.Order{Account: account, Market: order.Market, Side: order.Side, Price: order.Price})
	}
}

func (t *accountTable) prefetchAccounts(first, count int) {
	t.owners.PrefetchRange(first, count)
	t.balances.PrefetchRange(first*t.assetCount, count*t.assetCount)
}

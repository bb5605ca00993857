package exchange

import (
	"github.com/kaldera-market/kaldera/internal/book"
	"github.com/kaldera-market/kaldera/internal/dense"
	"github.com/kaldera-market/kaldera/protocol"
)

// prefetchWindowLength is the number of instructions whose memory is loaded together.
const prefetchWindowLength = 64

// prefetcher loads the memory that the next instructions will probably touch. It modifies no state,
// so a wrong prediction costs only time.
//
// A cancellation follows three dependent references into hundreds of megabytes: account and id to
// slot, slot to order, order to neighbours. Each pass follows one reference for all the
// instructions, so their cache misses overlap.
type prefetcher struct {
	orderHashes    []dense.KeyHash
	cancelledSlots []book.Slot
	placements     []book.Order
}

func (p *prefetcher) prefetchInstructions(s *State, instructions []instruction) {
	*p = prefetcher{p.orderHashes[:0], p.cancelledSlots[:0], p.placements[:0]}
	for index := range instructions {
		if account := instructions[index].sender.account; account != noAccount {
			s.accounts.balances.PrefetchRange(int(account)*s.accounts.assetCount, s.accounts.assetCount)
			p.prefetchOperation(s, account, instructions[index].operation)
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

// prefetchSenders loads what find reads for each sender in chunk.
func (t *accountTable) prefetchSenders(chunk []instruction) {
	var hashes [instructionsPerChunk]dense.KeyHash
	for index := range chunk {
		hashes[index] = t.idByOwner.Prefetch(chunk[index].sender.owner)
	}
	for _, hash := range hashes[:len(chunk)] {
		account, _ := t.idByOwner.Predict(hash)
		t.owners.PrefetchRange(int(account), 1)
	}
}

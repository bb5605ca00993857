package exchange

import (
	"cmp"
	"math"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// AccountReader is the queries of State that can also be answered while the next block is being applied.
type AccountReader interface {
	Checkpoint() protocol.Checkpoint
	FinalHeight() uint64
	Catalog() *protocol.Catalog
	GetBalances(owner ledger.Address) [protocol.AssetsMax]Balance
	GetOrder(owner ledger.Address, id uint64) (Order, bool)
	ListOrders(owner ledger.Address, market protocol.MarketID, beforeSequence uint64, countMax int) []Order
	CountAccountOrders(owner ledger.Address, market protocol.MarketID) int
}

// GetBalances returns the Balances of GetAccount.
func (s *State) GetBalances(owner ledger.Address) [protocol.AssetsMax]Balance {
	return s.GetAccount(owner).Balances
}

// CountAccountOrders returns the number of owner's open orders in a listed market or in protocol.AllMarkets.
func (s *State) CountAccountOrders(owner ledger.Address, market protocol.MarketID) int {
	if account := s.accounts.find(owner); account != noAccount {
		return s.book.CountInMarket(account, market)
	}
	return 0
}

// InterleaveReads makes Apply call serve after each chunk of operations, on its own goroutine. Until serve
// returns, parent describes the state before the block.
func (s *State) InterleaveReads(serve func(parent AccountReader)) { s.serveReads = serve }

// parentReader reads the current values, and replaces those that the block's undo record has.
type parentReader struct {
	state       *State
	undo        *undoRecord
	finalHeight uint64
}

func (p *parentReader) Checkpoint() protocol.Checkpoint { return p.undo.summary.checkpoint }
func (p *parentReader) Catalog() *protocol.Catalog      { return p.undo.summary.catalog }
func (p *parentReader) FinalHeight() uint64             { return p.finalHeight }

func (p *parentReader) getBook() book.Previous {
	return book.Previous{Book: p.state.book, SequenceMax: p.undo.summary.orderCount}
}

func (p *parentReader) GetBalances(owner ledger.Address) [protocol.AssetsMax]Balance {
	account := p.state.accounts.find(owner)
	balances := p.state.GetBalances(owner)
	for index := p.undo.balances.Len() - 1; index >= 0; index-- {
		if entry := p.undo.balances.At(index); entry.account == account {
			balances[entry.previous.asset] = entry.previous.Balance
		}
	}
	return balances
}

func (p *parentReader) GetOrder(owner ledger.Address, id uint64) (Order, bool) {
	if order := p.getBook().Find(p.state.accounts.find(owner), id); order != nil {
		return p.state.describeOrder(order), true
	}
	return Order{}, false
}

func (p *parentReader) ListOrders(owner ledger.Address, market protocol.MarketID, beforeSequence uint64, countMax int) (orders []Order) {
	account := p.state.accounts.find(owner)
	for _, order := range p.getBook().ListByAccount(account, market, cmp.Or(beforeSequence, math.MaxUint64), countMax) {
		orders = append(orders, p.state.describeOrder(order))
	}
	return orders
}

func (p *parentReader) CountAccountOrders(owner ledger.Address, market protocol.MarketID) int {
	return p.getBook().CountInMarket(p.state.accounts.find(owner), market)
}

// HasAccount reports whether owner has ever held funds on the exchange.
func (s *State) HasAccount(owner ledger.Address) bool { return s.accounts.find(owner) != noAccount }

package exchange

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Account is one trader's funds.
type Account struct {
	Owner ledger.Address
	// Balances is indexed by AssetID.
	Balances       [protocol.AssetsMax]Balance
	OpenOrderCount int
}

// SumBalances returns the available plus the held amount of each asset.
func (a Account) SumBalances() (totals [protocol.AssetsMax]uint64) {
	for asset, balance := range a.Balances {
		totals[asset] = balance.Available + balance.Held
	}
	return totals
}

// Order is an open order.
type Order struct {
	Owner ledger.Address
	// ID is the trader's order id. Sequence numbers all accepted orders from 1 and sets time priority.
	ID          uint64
	Sequence    uint64
	Market      protocol.MarketID
	Side        protocol.Side
	TimeInForce protocol.TimeInForce
	Price       uint64
	// Quantity is the original quantity, and Remaining the part that has not traded.
	Quantity  uint64
	Remaining uint64
	// Held is the coins that a bid holds, or the tokens that an ask holds.
	Held         uint64
	ExpiryHeight uint64
	ExpiryTimeMs uint64
	Type         protocol.OrderType
	protocol.Stop
}

// Level summarizes the open orders at one price.
type Level = book.Level

// Checkpoint returns the current block and the state hash.
func (s *State) Checkpoint() protocol.Checkpoint { return s.checkpoint }

// GenesisHash returns the hash of the genesis from which the state descends.
func (s *State) GenesisHash() ledger.Hash { return s.genesisHash }

// Catalog returns the assets and markets, which are immutable. A later block may have more.
func (s *State) Catalog() *protocol.Catalog { return s.catalog }

// Signers returns the operators, parameters and prices. The result is immutable.
func (s *State) Signers() *registry.Registry { return s.registry }

// Payouts returns the unpaid payouts, which the caller must not modify.
func (s *State) Payouts() *payout.Outbox { return s.outbox }

// Theft returns the evidence of the first unsealed custody transaction, or nil.
func (s *State) Theft() *event.Theft { return s.theft }

// OperationCount returns the number of deposits and data operations since genesis.
func (s *State) OperationCount() uint64 { return s.operationCount }

// CountAccounts returns the number of addresses that have ever been credited.
func (s *State) CountAccounts() int { return s.accounts.count() }

// CountOrders returns the number of open orders.
func (s *State) CountOrders() int { return s.book.Len() }

// CountRecords returns the number of accounts, listed tokens' balances, orders and queued or sealed payouts, which decides the memory that s takes.
func (s *State) CountRecords() int {
	payouts := s.outbox.GetStats()
	return s.accounts.count() + s.accounts.sparseBalanceCount + s.book.Len() + payouts.QueuedLimitRefunds + payouts.QueuedOthers + payouts.OutstandingTransfers
}

// GetAccount returns the funds of owner, which are zero for an address that was never credited.
func (s *State) GetAccount(owner ledger.Address) Account {
	if id := s.accounts.find(owner); id != noAccount {
		return s.describeAccount(id)
	}
	return Account{Owner: owner}
}

// GetControls returns the dead-man switch of owner and its trade keys that can be valid in the next block.
func (s *State) GetControls(owner ledger.Address) Controls {
	record := s.controls.getPacked(s.accounts.find(owner))
	controls := record.unpack().Controls
	controls.TradeKeys = slices.DeleteFunc(controls.TradeKeys, func(key TradeKey) bool {
		return key.isExpired(s.checkpoint.Height+1, s.timestampMs)
	})
	if record.isSwitchDue(s.checkpoint.Height, s.timestampMs) {
		controls.CancelAllHeight, controls.CancelAllTimeMs = 0, 0
	}
	return controls
}

// GetOrder returns owner's open order id.
func (s *State) GetOrder(owner ledger.Address, id uint64) (Order, bool) {
	if account := s.accounts.find(owner); account != noAccount {
		if slot := s.book.Find(account, id); slot != book.NoSlot {
			return s.describeOrder(s.book.Get(slot)), true
		}
	}
	return Order{}, false
}

// ListOrders returns, newest first, at most countMax of owner's open orders in market or in
// protocol.AllMarkets. A beforeSequence other than 0 selects the orders with a lower Sequence.
// The cost depends on countMax, not on the position of the page.
func (s *State) ListOrders(owner ledger.Address, market protocol.MarketID, beforeSequence uint64, countMax int) []Order {
	account := s.accounts.find(owner)
	if account == noAccount || (market != protocol.AllMarkets && int(market) >= len(s.markets)) {
		return nil
	}
	slots := s.book.ListByAccount(account, market, cmp.Or(beforeSequence, math.MaxUint64), countMax)
	orders := make([]Order, len(slots))
	for index, slot := range slots {
		orders[index] = s.describeOrder(s.book.Get(slot))
	}
	return orders
}

// GetDepth returns the best levelCountMax price levels of one side of a market, best first.
func (s *State) GetDepth(market protocol.MarketID, side protocol.Side, levelCountMax int) []Level {
	if int(market) >= len(s.markets) {
		return nil
	}
	return s.book.GetDepth(market, side, levelCountMax)
}

// DepthReader sums the quantities of one side of a market.
type DepthReader = book.DepthReader

// ResetDepthReader points reader to one side of an existing market, until the next block or rollback. Only one goroutine at
// a time may use readers of s.
func (s *State) ResetDepthReader(reader *DepthReader, market protocol.MarketID, side protocol.Side) {
	s.book.ResetDepthReader(reader, market, side)
}

// GetExposure returns the limit and the funds that the exchange owes.
func (s *State) GetExposure() event.Exposure {
	limit := s.computeLimit()
	exposure := event.Exposure{
		Collateral: limit.collateral,
		HeldValue:  limit.computeHeldValue(s.accounts),
		Prices:     *s.registry.Prices(),
		Fees:       s.registry.UnclaimedFees(),
	}
	unpaid := s.outbox.Unpaid()
	copy(exposure.Unpaid[:], unpaid[:])
	for asset, total := range s.accounts.totals[:len(s.catalog.Assets)] {
		exposure.Idle[asset], exposure.Held[asset] = total.Available, total.Held
	}
	return exposure
}

// Accounts iterates over all accounts in the order of their creation.
func (s *State) Accounts() iter.Seq[Account] {
	return func(yield func(Account) bool) {
		for id := range book.AccountID(s.accounts.count()) {
			if !yield(s.describeAccount(id)) {
				return
			}
		}
	}
}

// Orders iterates over all open orders, in an order that is the same on every node.
func (s *State) Orders() iter.Seq[Order] {
	return func(yield func(Order) bool) {
		for _, order := range s.book.All() {
			if !yield(s.describeOrder(order)) {
				return
			}
		}
	}
}

func (s *State) describeAccount(id book.AccountID) Account {
	account := Account{Owner: s.accounts.getOwner(id), OpenOrderCount: s.book.CountInMarket(id, protocol.AllMarkets)}
	for _, balance := range s.accounts.balances.Get(int(id)) {
		account.Balances[balance.asset] = balance.Balance
	}
	return account
}

func (s *State) describeOrder(order *book.Order) Order {
	_, held := s.computeOrderHold(order)
	return Order{
		Owner: s.accounts.getOwner(order.Account), ID: order.ID, Sequence: order.Sequence,
		Market: order.Market, Side: order.Side, TimeInForce: order.TimeInForce,
		Price: order.Price, Quantity: order.Quantity, Remaining: order.Remaining,
		Held: held, ExpiryHeight: order.ExpiryHeight, ExpiryTimeMs: order.ExpiryTimeMs, Type: order.Type, Stop: order.Stop,
	}
}

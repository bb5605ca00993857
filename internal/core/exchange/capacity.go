package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// doublingCount is the number of times that the price of an entry doubles before a table is full.
	doublingCount = 32
	// unaffordable exceeds every amount.
	unaffordable = protocol.AmountMax + 1
	// openingFeeDivisor makes the first opening fee this fraction of a minimum order.
	openingFeeDivisor = 1024
	// payoutOverflowMax is the number of payouts by which the queue can exceed PayoutQueueMax.
	payoutOverflowMax = doublingCount * 8_192
)

// capacity bounds a table by a rising price for each new entry. With a fixed maximum, one sender could fill the
// table cheaply and exclude everyone else. Here, raising the price to p takes thousands of entries at p/2.
type capacity struct {
	// Entries are free below freeCount and unaffordable from countMax.
	freeCount, countMax int
}

func newCapacity(countMax uint64) capacity {
	return capacity{freeCount: int(countMax - countMax/4), countMax: int(countMax)}
}

func newPayoutCapacity(queueMax uint64) capacity {
	return capacity{freeCount: int(queueMax), countMax: int(queueMax) + payoutOverflowMax}
}

// computePrice returns the amount that one more entry needs in a table of count entries. The first
// price above 0 is basePrice.
func (c capacity) computePrice(count int, basePrice uint64) uint64 {
	switch {
	case count < c.freeCount:
		return 0
	case count >= c.countMax:
		return unaffordable
	default:
		exponent := (count - c.freeCount) * doublingCount / (c.countMax - c.freeCount)
		return protocol.MulDivFloor(max(1, basePrice), 1<<exponent, 1)
	}
}

// hasPayoutCapacity reports whether owner may queue a withdrawal or a deposit refund of amount.
func (x *executor) hasPayoutCapacity(owner ledger.Address, coin protocol.AssetID, amount uint64) bool {
	return x.outbox.HasCapacity(owner, x.parameters[protocol.PayoutQueueMax]) &&
		amount >= x.payoutCapacity.computePrice(x.outbox.CountQueuedOthers(), x.catalog.Assets[coin].WithdrawalMin)
}

// computeOpeningFee returns the part of a credit of asset that pays for the account of owner, which is 0
// if that exists. Accounts are permanent, so a minimum balance would not do: the same funds could open all.
func (x *executor) computeOpeningFee(owner ledger.Address, asset protocol.AssetID) uint64 {
	if x.accounts.count() < x.accountCapacity.freeCount || x.accounts.find(owner) != noAccount {
		return 0
	}
	if x.catalog.Assets[asset].IsListed() {
		return unaffordable // It costs its issuer nothing.
	}
	return x.accountCapacity.computePrice(x.accounts.count(), x.computeMinimumOrderFunds(asset)/openingFeeDivisor)
}

// computeMinimumOrderFunds returns the amount of asset in a minimum order of its first market, or 0.
func (s *State) computeMinimumOrderFunds(asset protocol.AssetID) uint64 {
	rules := s.registry.ListMarketRules()
	for index := range s.markets {
		switch market := &s.markets[index]; asset {
		case market.Coin:
			return rules[index].OrderValueMin
		case market.Token:
			return protocol.MulDivFloor(rules[index].OrderValueMin, market.tokenScale, s.registry.Prices()[index])
		}
	}
	return 0
}

// collectOpeningFee records a fee that the caller has withheld from the first credit of owner.
func (x *executor) collectOpeningFee(owner ledger.Address, asset protocol.AssetID, fee uint64) {
	if fee > 0 {
		x.fees[asset] += fee
		x.events.AccountFees = append(x.events.AccountFees,
			event.AccountFee{Cause: x.cause, Owner: owner, Asset: asset, Amount: fee})
	}
}

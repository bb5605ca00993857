package exchange

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// holdingKey identifies one trader's bids in one coin, whose refunds merge into one transfer.
type holdingKey struct {
	account book.AccountID
	// coin is an AssetID. It is as wide as account, so that the key has no padding and is hashed in one step.
	coin uint32
}

type holding struct {
	holdingKey
	amount uint64
	// rank is the number of larger holdings, once rankHoldings has run.
	rank int
}

type candidateBid struct {
	slot         book.Slot
	holdingIndex uint32
	amount       uint64
}

// evictionPlan chooses the bids to evict without modifying the State.
type evictionPlan struct {
	*executor
	// candidates is a prefix of all bids in eviction order, and holdings sums them.
	candidates     []candidateBid
	holdings       []holding
	holdingIndexes map[holdingKey]uint32
	// cursors has each market's lowest bid that is not a candidate yet.
	cursors [protocol.MarketsMax]book.Slot
	// basePrices has each market's result of computeEvictionBase.
	basePrices [protocol.MarketsMax]uint64
}

func (x *executor) newEvictionPlan() *evictionPlan {
	plan := &evictionPlan{executor: x, holdingIndexes: map[holdingKey]uint32{}}
	for market := range protocol.MarketID(len(x.markets)) {
		plan.cursors[market] = x.book.FindWorst(market, protocol.Buy)
		plan.basePrices[market] = x.computeEvictionBase(market)
	}
	return plan
}

// computeEvictionBase returns the price against which the bids of market are ranked. The best bid alone would
// rank any bid of an idle market highest, and the reference price alone can be lowered by one ask. An eviction
// follows a fall of the bond asset, whose reference price still lags then, so its best ask caps that.
func (x *executor) computeEvictionBase(market protocol.MarketID) uint64 {
	switch {
	case !x.rules.EvictsByReferencePrice:
		return x.findBestBidPrice(market)
	case !x.rules.EvictsByStandingQuotes:
		return x.computeEvictionBaseV3(market)
	}
	price, standing := x.registry.Prices()[market], x.standingQuotes.prices[market]
	if x.isMatchingStopped || x.marketRules[market].IsHalted {
		return price // Nobody can take its quotes.
	}
	if x.markets[market].Token == x.catalog.BondAsset {
		price = min(price, cmp.Or(standing[protocol.Sell], price))
	}
	return max(price, standing[protocol.Buy])
}

// chooseBids returns the first bids in eviction order that restore the limit. If those need more than
// transfersMax refunds, it spares the smallest holdings until they do not. If even the transfersMax largest
// holdings are too small then no choice fits, and it uses the fewest refunds possible.
func (p *evictionPlan) chooseBids(transfersMax int) []candidateBid {
	held := p.accounts.sumHeld()
	p.addCandidates(&held, p.limit.collateral)
	if len(p.holdings) <= transfersMax {
		return p.candidates
	}
	p.addCandidates(&held, 0)
	transfersMax = max(transfersMax, p.rankHoldings())
	// The search ends at a count that fits, although fitting is not monotonic in the count.
	addedCount := sort.Search(len(p.holdings)-transfersMax, func(offset int) bool {
		return p.visitBids(transfersMax+offset+1, func(candidateBid) {}) > transfersMax
	})
	var chosen []candidateBid
	p.visitBids(transfersMax+addedCount, func(bid candidateBid) { chosen = append(chosen, bid) })
	return chosen
}

// addCandidates moves bids from held to the candidates until held is worth at most valueMax.
func (p *evictionPlan) addCandidates(held *coinAmounts, valueMax uint64) {
	for p.limit.sumValues(held) > valueMax {
		slot := p.takeNextBid()
		coin, amount := p.computeOrderHold(p.book.Get(slot))
		key := holdingKey{p.book.Get(slot).Account, uint32(coin)}
		index, found := p.holdingIndexes[key]
		if !found {
			index = uint32(len(p.holdings))
			p.holdingIndexes[key] = index
			p.holdings = append(p.holdings, holding{holdingKey: key})
		}
		p.holdings[index].amount += amount
		p.candidates = append(p.candidates, candidateBid{slot, index, amount})
		held[coin] -= amount
	}
}

// takeNextBid returns the remaining bid at the lowest fraction of its market's base price, the newest on a tie.
func (p *evictionPlan) takeNextBid() book.Slot {
	selected := book.NoSlot
	for _, slot := range p.cursors[:len(p.markets)] {
		if slot != book.NoSlot && (selected == book.NoSlot || p.isEvictedBefore(p.book.Get(slot), p.book.Get(selected))) {
			selected = slot
		}
	}
	p.cursors[p.book.Get(selected).Market] = p.book.FindNextBetter(selected)
	return selected
}

func (p *evictionPlan) isEvictedBefore(a, b *book.Order) bool {
	byFraction := compareFractions(a.Price, p.basePrices[a.Market], b.Price, p.basePrices[b.Market])
	return cmp.Or(byFraction, cmp.Compare(b.Sequence, a.Sequence)) < 0
}

// compareFractions compares exactly, by cross-multiplication in 128 bits.
func compareFractions(numeratorA, denominatorA, numeratorB, denominatorB uint64) int {
	highA, lowA := bits.Mul64(numeratorA, denominatorB)
	highB, lowB := bits.Mul64(numeratorB, denominatorA)
	return cmp.Or(cmp.Compare(highA, highB), cmp.Compare(lowA, lowB))
}

// rankHoldings ranks by value, and by eviction order on a tie. It returns the fewest holdings whose
// refunds restore the limit.
func (p *evictionPlan) rankHoldings() (countMin int) {
	prices := p.limit.indexBondPrices()
	for index := range p.holdings {
		p.holdings[index].rank = index
	}
	sorted := slices.Clone(p.holdings)
	slices.SortFunc(sorted, func(a, b holding) int {
		return cmp.Or(compareFractions(b.amount, prices[b.coin], a.amount, prices[a.coin]), a.rank-b.rank)
	})
	held := p.accounts.sumHeld()
	countMin = math.MaxInt
	for rank, ranked := range sorted {
		p.holdings[ranked.rank].rank = rank
		held[ranked.coin] -= ranked.amount
		if rank < countMin && p.limit.sumValues(&held) <= p.limit.collateral {
			countMin = rank + 1
		}
	}
	return countMin
}

// visitBids calls visit, in eviction order, with bids of the holdingCount largest holdings until the limit
// is restored. It returns the number of refunds that those bids need.
func (p *evictionPlan) visitBids(holdingCount int, visit func(candidateBid)) (refundCount int) {
	held := p.accounts.sumHeld()
	isRefunded := make([]bool, holdingCount)
	for _, bid := range p.candidates {
		owned := &p.holdings[bid.holdingIndex]
		if owned.rank >= holdingCount {
			continue
		}
		visit(bid)
		if !isRefunded[owned.rank] {
			isRefunded[owned.rank] = true
			refundCount++
		}
		held[owned.coin] -= bid.amount
		if p.limit.sumValues(&held) <= p.limit.collateral {
			break
		}
	}
	return refundCount
}

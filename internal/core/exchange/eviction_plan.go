package exchange

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/ledger"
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
}

type candidateBid struct {
	amount       uint64
	slot         book.Slot
	holdingIndex uint32
	// holdingRank is the number of larger holdings, once rankHoldings has run.
	holdingRank uint32
	coin        protocol.AssetID
	// newHoldingCount is 1 for the first candidate of a holding, and otherwise 0.
	newHoldingCount uint8
}

// evictionPlan chooses the bids to evict without modifying the State.
type evictionPlan struct {
	*executor
	// candidates is a prefix of all bids in eviction order, and holdings sums them.
	candidates []candidateBid
	holdings   []holding
	// holdingIndexes finds an element of holdings.
	holdingIndexes dense.Index[holdingKey]
	// remainingBids has the bids that are not candidates yet.
	remainingBids evictionQueue
}

func (x *executor) newEvictionPlan() *evictionPlan {
	plan := &evictionPlan{executor: x, remainingBids: x.newEvictionQueue()}
	plan.holdingIndexes = dense.NewIndex(func(index uint32) holdingKey { return plan.holdings[index].holdingKey }, dense.ComputeHash)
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

// chooseBids returns the first bids in eviction order that restore the limit, or others if those need more than transfersMax
// refunds. It tries to leave slackCount of those unused, but closes no further near bid for that.
func (p *evictionPlan) chooseBids(transfersMax, slackCount int) []candidateBid {
	held := p.accounts.sumHeld()
	p.addCandidates(&held, p.limit.collateral)
	chosen, refundCount := p.candidates, len(p.holdings)
	if refundCount <= transfersMax-slackCount {
		return chosen
	}
	p.addCandidates(&held, 0)
	if refundCount > transfersMax {
		chosen, refundCount = p.spareSmallestHoldings(transfersMax)
	}
	if slackCount == 0 {
		return chosen
	}
	p.dropNearCandidates(chosen)
	// A choice that saves no block is no reason to leave the eviction order.
	countBlocks := func(refundCount int) int {
		return (refundCount + ledger.TransfersPerBlockMax - 1) / ledger.TransfersPerBlockMax
	}
	if fewer, count := p.spareSmallestHoldings(transfersMax - slackCount); countBlocks(count) < countBlocks(refundCount) {
		return fewer
	}
	return chosen
}

// dropNearCandidates removes the near bids from the candidates, except those of kept, which is a subsequence of them.
func (p *evictionPlan) dropNearCandidates(kept []candidateBid) {
	nearPriceMins := make([]uint64, len(p.markets))
	for market := range nearPriceMins {
		nearPriceMins[market] = p.computeNearPriceMin(protocol.MarketID(market))
	}
	for index := range p.holdings {
		p.holdings[index].amount = 0
	}
	candidates := make([]candidateBid, 0, len(p.candidates))
	for _, bid := range p.candidates {
		if len(kept) > 0 && kept[0].slot == bid.slot {
			kept = kept[1:]
		} else if order := p.book.Get(bid.slot); order.Price >= nearPriceMins[order.Market] && order.Type != protocol.StopOrder {
			continue
		}
		if bid.newHoldingCount = 0; p.holdings[bid.holdingIndex].amount == 0 {
			bid.newHoldingCount = 1
		}
		p.holdings[bid.holdingIndex].amount += bid.amount
		candidates = append(candidates, bid)
	}
	p.candidates = candidates
}

// spareSmallestHoldings returns the first candidates that restore the limit without the smallest holdings, of which it spares as
// few as transfersMax allows. If even the transfersMax largest holdings are too small, it uses the fewest refunds possible.
func (p *evictionPlan) spareSmallestHoldings(transfersMax int) (_ []candidateBid, refundCount int) {
	transfersMax = max(transfersMax, p.rankHoldings())
	// The search ends at a count that fits, although fitting is not monotonic in the count.
	addedCount := sort.Search(len(p.holdings)-transfersMax, func(offset int) bool {
		_, refundCount := p.findSufficientPrefix(transfersMax + offset + 1)
		return refundCount > transfersMax
	})
	length, refundCount := p.findSufficientPrefix(transfersMax + addedCount)
	isSpared := func(bid candidateBid) bool { return int(bid.holdingRank) >= transfersMax+addedCount }
	return slices.DeleteFunc(slices.Clone(p.candidates[:length]), isSpared), refundCount
}

// addCandidates moves bids from held to the candidates until held is worth at most valueMax.
func (p *evictionPlan) addCandidates(held *coinAmounts, valueMax uint64) {
	const keysPerPrefetch = 32
	keys := make([]holdingKey, 0, keysPerPrefetch)
	for p.limit.sumValues(held) > valueMax {
		if len(p.candidates)+keysPerPrefetch > cap(p.candidates) {
			p.candidates = dense.Grow(p.candidates, keysPerPrefetch, p.book.Len()+keysPerPrefetch)
			p.holdings = dense.Grow(p.holdings, cap(p.candidates)-len(p.candidates), 0)
			p.holdingIndexes.Reserve(cap(p.holdings))
		}
		for keys = keys[:0]; len(keys) < keysPerPrefetch && p.limit.sumValues(held) > valueMax; {
			slot := p.remainingBids.takeNext()
			coin, amount := p.computeOrderHold(p.book.Get(slot))
			keys = append(keys, holdingKey{p.book.Get(slot).Account, uint32(coin)})
			p.candidates = append(p.candidates, candidateBid{amount: amount, slot: slot, coin: coin})
			held[coin] -= amount
		}
		for _, key := range keys {
			p.holdingIndexes.Prefetch(&p.prefetches, dense.ComputeHash(key))
		}
		p.prefetches.Flush()
		for offset, key := range keys {
			p.addToHolding(&p.candidates[len(p.candidates)-len(keys)+offset], key)
		}
	}
}

func (p *evictionPlan) addToHolding(bid *candidateBid, key holdingKey) {
	index, found := p.holdingIndexes.Find(key)
	if !found {
		index, bid.newHoldingCount = uint32(len(p.holdings)), 1
		p.holdingIndexes.Insert(key, index)
		p.holdings = append(p.holdings, holding{holdingKey: key})
	}
	p.holdings[index].amount += bid.amount
	bid.holdingIndex = index
}

// compareFractions compares exactly, by cross-multiplication in 128 bits.
func compareFractions(numeratorA, denominatorA, numeratorB, denominatorB uint64) int {
	highA, lowA := bits.Mul64(numeratorA, denominatorB)
	highB, lowB := bits.Mul64(numeratorB, denominatorA)
	if highA != highB {
		return cmp.Compare(highA, highB)
	}
	return cmp.Compare(lowA, lowB)
}

// rankHoldings ranks by value, and by eviction order on a tie. It returns the fewest holdings whose
// refunds restore the limit.
func (p *evictionPlan) rankHoldings() (countMin int) {
	ranks, held := make([]uint32, len(p.holdings)), p.accounts.sumHeld()
	prices, lists := p.limit.indexBondPrices(), p.sortHoldingsByCoin()
	countMin = math.MaxInt
	for rank := range ranks {
		largest := 0
		for index := 1; index < len(lists); index++ {
			a, b := lists[index][0], lists[largest][0]
			if cmp.Or(compareFractions(^b.Minor, prices[b.Major], ^a.Minor, prices[a.Major]), cmp.Compare(a.Value, b.Value)) < 0 {
				largest = index
			}
		}
		ranked := lists[largest][0]
		if lists[largest] = lists[largest][1:]; len(lists[largest]) == 0 {
			lists = slices.Delete(lists, largest, largest+1)
		}
		ranks[ranked.Value] = uint32(rank)
		held[ranked.Major] -= ^ranked.Minor
		if rank < countMin && p.limit.sumValues(&held) <= p.limit.collateral {
			countMin = rank + 1
		}
	}
	for index := range p.candidates {
		p.candidates[index].holdingRank = ranks[p.candidates[index].holdingIndex]
	}
	return countMin
}

// sortHoldingsByCoin returns a list for each coin that has a holding, largest first. An entry has the coin in Major, the
// complement of the amount in Minor, and the index in Value.
func (p *evictionPlan) sortHoldingsByCoin() [][]dense.SortEntry {
	entries := make([]dense.SortEntry, len(p.holdings))
	for index, held := range p.holdings {
		entries[index] = dense.SortEntry{Major: uint64(held.coin), Minor: ^held.amount, Value: uint32(index)}
	}
	dense.SortEntries(entries)
	return dense.SplitByMajor(entries)
}

// findSufficientPrefix returns the fewest first candidates among which the bids of the holdingCount largest holdings
// restore the limit, and the number of refunds that those bids need.
func (p *evictionPlan) findSufficientPrefix(holdingCount int) (length, refundCount int) {
	// Valuing the held coins takes divisions, so it is done once for a long step, and the last step is repeated bid by bid.
	const longStep = 1024
	held := p.accounts.sumHeld()
	for _, step := range []int{longStep, 1} {
		for length < len(p.candidates) {
			nextHeld, nextRefundCount, nextLength := held, refundCount, min(length+step, len(p.candidates))
			for _, bid := range p.candidates[length:nextLength] {
				isChosen := uint64(int(bid.holdingRank)-holdingCount) >> 63 // A branch would be unpredictable.
				nextHeld[bid.coin] -= isChosen * bid.amount
				nextRefundCount += int(isChosen) * int(bid.newHoldingCount)
			}
			if p.limit.sumValues(&nextHeld) <= p.limit.collateral {
				if step == 1 {
					return nextLength, nextRefundCount
				}
				break
			}
			held, refundCount, length = nextHeld, nextRefundCount, nextLength
		}
	}
	return length, refundCount
}

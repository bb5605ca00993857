package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// limit bounds the value of the coins in open bids. Values are in base units of the bond asset.
type limit struct {
	collateral   uint64
	accountShare uint64
	bondScale    uint64
	// bondPrices has the reference price of the bond asset in each coin.
	bondPrices []coinPrice
}

type coinPrice struct {
	coin  protocol.AssetID
	price uint64
}

func (s *State) computeLimit() limit {
	collateral := s.registry.Collateral()
	shareBasisPoints := s.registry.Parameters()[protocol.AccountShareBasisPoints]
	accountShare := protocol.MulDivFloor(collateral, shareBasisPoints, protocol.BasisPointsPerUnit)
	result := limit{collateral: collateral, accountShare: accountShare}
	prices := s.registry.Prices()
	for index, market := range s.markets[:s.registry.CountPrimaryMarkets()] {
		if market.Token == s.catalog.BondAsset {
			result.bondScale = market.tokenScale
			result.bondPrices = append(result.bondPrices, coinPrice{market.Coin, prices[index]})
		}
	}
	return result
}

// computeValue returns the value of getAmount(coin) of each coin plus addedAmount of addedCoin.
// Each coin's value is rounded up, against the orders.
func (l *limit) computeValue(
	getAmount func(coin protocol.AssetID) uint64, addedCoin protocol.AssetID, addedAmount uint64,
) uint64 {
	var value uint64
	for _, entry := range l.bondPrices {
		amount := getAmount(entry.coin)
		if entry.coin == addedCoin {
			amount += addedAmount
		}
		value += protocol.MulDivCeil(amount, l.bondScale, entry.price)
	}
	return value
}

// coinAmounts is indexed by AssetID. The elements of tokens are ignored.
type coinAmounts [protocol.PrimaryAssetsMax]uint64

func (l *limit) indexBondPrices() (prices coinAmounts) {
	for _, entry := range l.bondPrices {
		prices[entry.coin] = entry.price
	}
	return prices
}

func (l *limit) sumValues(amounts *coinAmounts) uint64 {
	return l.computeValue(func(coin protocol.AssetID) uint64 { return amounts[coin] }, 0, 0)
}

// convert returns the value of amount of coin.
func (l *limit) convert(coin protocol.AssetID, amount uint64) uint64 {
	return l.computeValue(func(protocol.AssetID) uint64 { return 0 }, coin, amount)
}

// convertToCoin returns the amount of coin that has value, rounded up.
func (l *limit) convertToCoin(coin protocol.AssetID, value uint64) uint64 {
	return protocol.MulDivCeil(value, l.indexBondPrices()[coin], l.bondScale)
}

func (t *accountTable) sumHeld() (held coinAmounts) {
	for asset, total := range t.totals[:t.denseAssetCount] {
		held[asset] = total.Held
	}
	return held
}

func (t *accountTable) getTotalHeld(asset protocol.AssetID) uint64 { return t.totals[asset].Held }

func (l *limit) computeHeldValue(accounts *accountTable) uint64 {
	return l.computeValue(accounts.getTotalHeld, 0, 0)
}

// computeAdmissionLimit returns the collateral, or less while an election that lowers it is outstanding. Its eviction closes
// whole bids, and can free more of the limit than it had to. Those refunds precede the rotation, so new bids must fit
// together with them into the collateral of the set that is still in force (G2).
func (x *executor) computeAdmissionLimit() uint64 {
	activeCollateral := x.registry.Active().Collateral
	if !x.rules.CountsRotationRefunds || activeCollateral == x.limit.collateral {
		return x.limit.collateral
	}
	refunds := coinAmounts(x.outbox.SumRefundsBeforeRotation())
	uncommitted := activeCollateral - min(activeCollateral, x.limit.sumValues(&refunds))
	// Refunds of a price fall can leave less than the bids hold, which must not make a new bid displace the difference.
	return min(x.limit.collateral, max(uncommitted, x.limit.computeHeldValue(x.accounts)))
}

// updateHeldValueMax caps admission at the value that was held when the price became stale. The value held
// at each block would not do: it could only fall, until no bid could rest.
func (x *executor) updateHeldValueMax() {
	x.admissionLimit = x.computeAdmissionLimit()
	x.heldValueMax = x.admissionLimit
	if !x.registry.IsPriceStale() {
		x.restrictions.staleValueEnd = 0
		return
	}
	if x.restrictions.staleValueEnd == 0 {
		x.restrictions.staleValueEnd = x.limit.computeHeldValue(x.accounts) + 1
	}
	staleValueMax := x.restrictions.staleValueEnd - 1
	if x.rules.AdmitsBidsWithoutQuorum {
		// Half of the limit is within the collateral at half of the price. What bids have gained stays admitted without
		// the majority, or else a new bid would have to displace the difference.
		halfLimit := x.limit.collateral / 2
		staleValueMax = max(staleValueMax, min(halfLimit, x.limit.computeHeldValue(x.accounts)))
		x.restrictions.staleValueEnd = staleValueMax + 1
		if x.undo.summary.registry.IsHalfPriceConfirmed() {
			staleValueMax = max(staleValueMax, halfLimit)
		}
	}
	x.heldValueMax = min(x.heldValueMax, staleValueMax)
}

// bidAssessment compares a new bid with the bounds on the held coins.
type bidAssessment struct {
	isWithinShare, isWithinLimit bool
	// heldValue and marketExcess include the bid.
	heldValue, marketExcess uint64
}

func (a bidAssessment) isAdmissible() bool { return a.isWithinShare && a.isWithinLimit }

// assessBid modifies nothing. bid would hold amount of coin.
func (x *executor) assessBid(bid *book.Order, coin protocol.AssetID, amount uint64) (result bidAssessment) {
	getAccountHeld := func(asset protocol.AssetID) uint64 { return x.accounts.getBalance(bid.Account, asset).Held }
	result.isWithinShare = x.limit.computeValue(getAccountHeld, coin, amount) <= x.limit.accountShare
	result.heldValue = x.limit.computeValue(x.accounts.getTotalHeld, coin, amount)
	if len(x.provisionalBids) > 0 {
		held := x.sumAdmittedHeld()
		held[coin] += amount
		result.heldValue = x.limit.sumValues(&held)
	}
	if !bid.HasStop() {
		result.marketExcess = x.computeMarketExcess(bid.Market, amount)
	}
	result.isWithinLimit = result.heldValue <= x.heldValueMax && result.marketExcess == 0
	return result
}

// admitBid returns why bid, which holds amount of coin, cannot rest. Otherwise it displaces the bids that
// have to close for it. An admitted bid keeps the held value within the limit at the end of the block, so it never causes an eviction.
func (x *executor) admitBid(bid *book.Order, coin protocol.AssetID, amount uint64) protocol.Reason {
	assessment := x.assessBid(bid, coin, amount)
	if !assessment.isWithinLimit && assessment.isWithinShare && x.rules.HasDisplacement && !bid.HasStop() {
		assessment.isWithinLimit = x.tryDisplaceBids(bid, amount, assessment.marketExcess) ||
			(assessment.marketExcess == 0 && x.tryAdmitProvisionally(bid, amount))
	}
	switch {
	case assessment.isAdmissible():
		return protocol.ReasonNone
	case assessment.isWithinLimit:
		return protocol.ReasonAccountLimit
	case assessment.marketExcess > 0:
		return protocol.ReasonMarketLimit
	case assessment.heldValue > x.admissionLimit:
		return protocol.ReasonCustodyLimit
	default:
		return protocol.ReasonPriceStale
	}
}

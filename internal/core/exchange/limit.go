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
	collateral, shareBasisPoints := s.registry.Collateral(), s.registry.Parameters()[protocol.AccountShareBasisPoints]
	accountShare := protocol.MulDivFloor(collateral, shareBasisPoints, protocol.BasisPointsPerUnit)
	result := limit{collateral: collateral, accountShare: accountShare}
	prices := s.registry.Prices()
	for index, market := range s.markets {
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

func (t *accountTable) getTotalHeld(asset protocol.AssetID) uint64 { return t.totals[asset].Held }

func (l *limit) computeHeldValue(accounts *accountTable) uint64 {
	return l.computeValue(accounts.getTotalHeld, 0, 0)
}

// checkAdmission returns why a bid of account that holds amount of coin cannot rest, or ReasonNone.
// An admitted bid keeps the held value within the limit, so it never causes an eviction.
func (x *executor) checkAdmission(account book.AccountID, coin protocol.AssetID, amount uint64) protocol.Reason {
	getAccountHeld := func(asset protocol.AssetID) uint64 { return x.accounts.getBalance(account, asset).Held }
	switch {
	case x.limit.computeValue(x.accounts.getTotalHeld, coin, amount) > x.limit.collateral:
		return protocol.ReasonCustodyLimit
	case x.limit.computeValue(getAccountHeld, coin, amount) > x.limit.accountShare:
		return protocol.ReasonAccountLimit
	default:
		return protocol.ReasonNone
	}
}

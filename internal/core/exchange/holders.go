package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// The balances of listed tokens are bounded like the accounts, by a rising fee. All tokens share one table, and each has a small
// one of its own, so an issuer that fills the first with its free token does not exclude the others (journal/listing.md).
const (
	// sharedBalancesPerAccount times accounts_max is the size of the shared table. The tokens' own tables sum to accounts_max.
	sharedBalancesPerAccount = 2
	// holderFeeDivisor keeps the fee below this fraction of a purchase.
	holderFeeDivisor = 10
)

// computeHolderFee returns the part of a credit of asset that pays for the new balance of account, which may be noAccount.
func (s *State) computeHolderFee(account book.AccountID, asset protocol.AssetID) uint64 {
	if int(asset) < s.accounts.denseAssetCount {
		return 0
	}
	accountsMax, totalCount := s.registry.GetParameter(protocol.AccountsMax), s.accounts.sparseBalanceCount
	shared, own := newCapacity(sharedBalancesPerAccount*accountsMax), newCapacity(accountsMax/protocol.AssetsMax)
	if totalCount < shared.freeCount || s.accounts.hasBalance(account, asset) {
		return 0
	}
	// Bids that rested before the fee applied can add holders beyond a token's own table.
	if totalCount >= shared.countMax+int(accountsMax) {
		return unaffordable
	}
	basePrice := s.computeMinimumOrderFunds(asset) / openingFeeDivisor
	return min(shared.computePrice(totalCount, basePrice), own.computePrice(s.accounts.holderCounts[asset], basePrice))
}

// isHolderFeeAffordable reports whether a purchase of quantity may pay fee.
func isHolderFeeAffordable(fee, quantity uint64) bool { return fee <= quantity/holderFeeDivisor }

// checkNewHolder returns the fee that bid owes. A resting order pays nothing, so one that owes a fee must fill at once.
func (x *executor) checkNewHolder(bid *book.Order) (fee uint64, reason protocol.Reason) {
	if bid.Side != protocol.Buy || !x.isListedMarket(bid.Market) {
		return 0, protocol.ReasonNone
	}
	fee = x.computeHolderFee(bid.Account, x.markets[bid.Market].Token)
	if fee > 0 && (bid.HasStop() || !isHolderFeeAffordable(fee, bid.Remaining) || !x.canFillCompletely(bid)) {
		return 0, protocol.ReasonHoldersFull
	}
	return fee, protocol.ReasonNone
}

// chargeHolderFee follows the sender's purchase of token.
func (x *executor) chargeHolderFee(token protocol.AssetID, fee uint64) {
	if fee > 0 {
		x.accounts.subtractAvailable(x.sender.account, token, fee)
		x.collectOpeningFee(x.sender.owner, token, fee)
	}
}

func (t *accountTable) hasBalance(account book.AccountID, asset protocol.AssetID) bool {
	if account == noAccount {
		return false
	}
	_, found := searchAsset(t.balances.Get(int(account)), asset)
	return found
}

// countHolder adds change to the number of stored balances of asset.
func (t *accountTable) countHolder(asset protocol.AssetID, change int) {
	if int(asset) >= t.denseAssetCount {
		t.holderCounts[asset] += change
		t.sparseBalanceCount += change
	}
}

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/protocol"
)

// rules holds everything about one block that depends on the rules version.
type rules struct {
	bookRules  bookRules
	parseMemo  func(catalog *protocol.Catalog, coin protocol.AssetID, text string) (protocol.DepositMemo, error)
	computeFee func(received, feeBasisPoints, carried uint64) (fee, remainder uint64)
	// hasControls enables trade keys and the dead-man switch, and hasDisplacement displacement.
	hasControls     bool
	hasDisplacement bool
	addedInV4
	// failedVisits is what remains of workLimits.failedVisitCount.
	failedVisits budget
	// The bounds of the state, and of the transfers that fit in the refund deadline.
	accountCapacity    capacity
	payoutCapacity     capacity
	refundTransfersMax int
}

// addedInV4 enables the rules that earlier versions lack.
type addedInV4 struct {
	// reducesCrossingBids: a displacement reduces the bid that crosses its market's reserved share, instead of closing it.
	reducesCrossingBids bool
	// fillsLowerStanding: a fill lowers standingHeld, as a cancel does.
	fillsLowerStanding bool
	// countsRotationRefunds: computeAdmissionLimit counts the refunds that precede an outstanding election.
	countsRotationRefunds bool
	// replaceKeepsPrice enables protocol.CurrentPrice, and replaceKeepsSmallRemainder the exemption from the minimum.
	replaceKeepsPrice, replaceKeepsSmallRemainder bool
	// creditOpensAccount: a deposit that the payout queue cannot refund is credited even if that costs the opening fee.
	creditOpensAccount bool
	// fillOrKillIgnoresSharedBudget: failedVisits does not limit the resting orders that a FOK order may reach.
	fillOrKillIgnoresSharedBudget bool
	// indexesRecentBids: a displacement that failedVisits cannot pay for continues with addRecentBids.
	indexesRecentBids bool
}

// bookRules lists the methods of executor that an earlier rules version overrides. Call them through
// rules.bookRules, which under the current rules is the executor itself.
type bookRules interface {
	triggerDueSwitches()
	beginOperation()
	findReplacedOrder(id uint64) book.Slot
	wouldTrade(taker *book.Order) bool
	simulateMatching(taker *book.Order, visitedCountMax int) (isFilled bool, visitedCount int)
	matchOrder(taker *book.Order) protocol.Reason
	admitOrder(order *book.Order, asset protocol.AssetID, amount uint64) protocol.Reason
	reserveDisplacement(bid *book.Order) bool
	cancelAccountOrders(account book.AccountID, selected protocol.MarketID, reason protocol.Reason) bool
	endTrading()
	computeEvictionBase(market protocol.MarketID) uint64
}

// selectRules sets the rules of the current height, for a block of operationCount ledger operations.
func (x *executor) selectRules(operationCount int) {
	x.rules = rules{
		bookRules:          x,
		parseMemo:          protocol.ParseDepositMemo,
		computeFee:         computeFee,
		hasControls:        true,
		hasDisplacement:    true,
		failedVisits:       x.workLimits.newVisitBudget(operationCount),
		accountCapacity:    newCapacity(x.parameters[protocol.AccountsMax]),
		payoutCapacity:     newPayoutCapacity(x.parameters[protocol.PayoutQueueMax]),
		refundTransfersMax: refundTransfersMax,
	}
	switch {
	case x.isVersion1():
		x.rules = newRulesV1(x)
	case x.isVersion2():
		x.bookRules = newExecutorV2(x, operationCount)
	case x.isVersion3():
		x.bookRules = executorV3{x}
	default:
		x.addedInV4 = addedInV4{
			reducesCrossingBids: true, fillsLowerStanding: true, countsRotationRefunds: true, replaceKeepsPrice: true,
			replaceKeepsSmallRemainder: true, creditOpensAccount: true, fillOrKillIgnoresSharedBudget: true, indexesRecentBids: true,
		}
	}
	if x.undo.summary.isVersion2() && !x.isVersion2() {
		x.bookRules = upgradeFromV2{x.bookRules, x}
	}
}

package exchange_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// 18,000 traders bid 1 USD each at the lowest price, and 4,000 bid 4 USD each at largePrice. The limit then falls by 18,000 USD.
func TestEvictionLeavesSlackOnlyAtTheCostOfDistantBids(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rulesVersion, largePrice uint64
		smallCount, largeCount   int
	}{
		"distant":   {6, 200, 7_333, 2_667},
		"near":      {6, 500, 18_000, 0},
		"version 5": {5, 200, 18_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := setCollateral(newFundedGenesis(22_000, newNumberedAddress), 40_000*unit)
			genesis.Parameters[protocol.RulesVersion] = test.rulesVersion
			n := newTestNetwork(t, genesis)
			var bids []ledger.IncludedTransaction
			for trader := range 22_000 {
				if trader < 18_000 {
					bids = append(bids, n.newBid(trader, replaytest.OREUSD, 100, unit))
				} else {
					bids = append(bids, n.newBid(trader, replaytest.OREUSD, test.largePrice, 4*unit))
				}
			}
			n.applyAccepted(bids...)
			counts := map[uint64]int{}
			for _, refund := range n.applyAccepted(n.newPriceFeeds(replaytest.KALUSD, 400)...).Queued {
				counts[refund.Amount]++
			}
			require.Equal(t, []int{test.smallCount, test.largeCount}, []int{counts[unit], counts[4*unit]})
		})
	}
}

// RULES-30: 24,000 bids of eight makers stay open, and a later eviction could cause only eight refunds.
func TestMakersManyBidsLeaveDepositsTheirSlotsInAPacedEviction(t *testing.T) {
	const makerCount, makerBidCount, traderCount = 8, 3_000, 4_000
	n := newTestNetwork(t, setCollateral(newFundedGenesis(makerCount+traderCount, newNumberedAddress), 28_000*unit))
	var transactions []ledger.IncludedTransaction
	for maker := range makerCount {
		transactions = append(transactions, n.repeatOperations(newNumberedAddress(maker), makerBidCount, func(index uint64) protocol.Operation {
			return protocol.PlaceOrder{ID: index, Market: replaytest.KALUSD, Price: unit, Quantity: unit / 2}
		})...)
	}
	for trader := range traderCount {
		transactions = append(transactions, n.newBid(makerCount+trader, replaytest.KALUSD, unit/2, 4*unit))
	}
	n.applyBlock(transactions...)
	require.Equal(t, 3_997, len(n.applyBlock(n.newPriceFeeds(replaytest.KALUSD, 429)...).Queued))
	paidCountMin := ledger.TransfersPerBlockMax
	for range 5 {
		paidCount := 0
		for _, batch := range n.applyBlock(n.includeOutstandingBatches()...).Executed {
			paidCount += len(batch.Payouts)
		}
		paidCountMin = min(paidCountMin, paidCount)
	}
	require.Equal(t, ledger.TransfersPerBlockMax-100, paidCountMin)
	checkRestartsAgree(t, n)
}

package scenario

import (
	"math/rand/v2"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// A storm lowers the price of KAL to a quarter: from 4 to 1 COIN.
	priceDropDivisor = 4
	// largeTraderCount traders hold the bids that survive.
	largeTraderCount = 4
	// competingTransfersPerBlock deposits, and as many withdrawals, arrive during a storm.
	competingTransfersPerBlock = 25
	// Refunds take only pacedRefundsPerBlock slots while they still end within two thirds of their deadline.
	pacedRefundsPerBlock = 400
)

// storm describes a book that a price drop will evict.
type storm struct {
	// readyBlock is the first block in which the book is final.
	readyBlock int
	// refundCount is the number of distinct owners, and drainBlocks the blocks that their refunds fill.
	refundCount, drainBlocks int
}

// addStormBook places one small ORE bid for each of shape.Traders owners that selectOwner returns.
// Large traders hold the best bids, worth exactly the limit after the drop, so the drop evicts all
// the small bids and nothing else.
func (b *builder) addStormBook(selectOwner func(order int) int) storm {
	return b.addBookForDrop(priceDropDivisor, selectOwner)
}

// addBookForDrop is addStormBook for a drop that divides the price by divisor.
func (b *builder) addBookForDrop(divisor uint64, selectOwner func(order int) int) storm {
	const smallQuantity, smallValueMax, bestPrice = 20 * unit, 30 * unit, 2 * unit
	orderCount, halfCount := b.shape.Traders, uint64(b.shape.Nodes/2)
	bond := uint64(orderCount) * 12_500 / halfCount // 5,000 KAL for 20,000 orders and 100 nodes.
	b.base.Genesis.Traders += largeTraderCount
	b.base.Genesis.Bonds = slices.Repeat([]workload.Amount{workload.Amount(bond)}, b.shape.Nodes)

	largeValue := bond * halfCount * priceDropDivisor / divisor / largeTraderCount
	for trader := orderCount; trader < b.base.Genesis.Traders; trader++ {
		b.addTransfer(1, workload.OpDeposit, trader, largeValue)
		b.addOrder(1, trader, marketORECoin, protocol.Buy, bestPrice, largeValue*unit/bestPrice)
	}
	orderCounts := make([]uint64, orderCount)
	for order := range orderCount {
		orderCounts[selectOwner(order)]++
	}
	ownerCount := 0
	for trader, count := range orderCounts {
		if count == 0 {
			continue
		}
		ownerCount++
		block := 1 + countBlocks(ownerCount)
		b.addTransfer(block, workload.OpDeposit, trader, count*smallValueMax+1_000*unit)
		for range count {
			b.addOrder(block, trader, marketORECoin, protocol.Buy, unit+b.random.Uint64N(unit/2), smallQuantity)
		}
	}
	blockCount := countBlocks(ownerCount)
	pacedBlocks := min((ownerCount+pacedRefundsPerBlock-1)/pacedRefundsPerBlock, 2*int(b.base.Genesis.Profile.CountBlocks(payout.RefundDeadlineMs))/3)
	return storm{readyBlock: blockCount + 2 + ledger.FinalityDepth, refundCount: ownerCount, drainBlocks: max(blockCount, pacedBlocks)}
}

func selectDistinctOwner(order int) int { return order }

// addPriceDrop drops the price in readyBlock and expects the refunds to take at most extraBlocks
// more than they fill.
func (b *builder) addPriceDrop(s storm, extraBlocks int) {
	drop := s.readyBlock
	b.addLine(drop, workload.Line{Op: workload.OpPrice, Market: marketKALCoin, Price: 4 * unit / priceDropDivisor})
	b.addLine(drop, workload.Line{Op: workload.OpPrice, Market: marketKALUSD, Price: unit / priceDropDivisor})
	b.expectRefunds(s, drop, drop, extraBlocks)
	b.addCompetingTransfers(drop, drop+s.drainBlocks)
}

func (b *builder) expectRefunds(s storm, first, last, extraBlocks int) {
	b.expect(metricEvictedOrderCount, first, last, b.shape.Traders)
	b.expect(metricRefundCount, first, last, s.refundCount)
	b.expectAtMost(metricRefundLatency, first, last, s.drainBlocks+extraBlocks)
}

// addCompetingTransfers uses the first traders, who have deposited under any distribution of owners.
func (b *builder) addCompetingTransfers(first, last int) {
	for block := first; block <= last; block++ {
		for index := range competingTransfersPerBlock {
			b.addTransfer(block, workload.OpWithdraw, index%5, unit)
			b.addTransfer(block, workload.OpDeposit, competingTransfersPerBlock+b.random.IntN(b.shape.Traders/2), unit)
		}
	}
	b.expect(metricWithdrawalCount, 1, last+2*ledger.FinalityDepth, (last-first+1)*competingTransfersPerBlock)
}

// addRefundStorm kills the first group in the block of the drop, so every remaining node must sign.
func addRefundStorm(b *builder) {
	s := b.addStormBook(selectDistinctOwner)
	b.addPriceDrop(s, 0)
	for group := range 2 {
		b.addFault(s.readyBlock+20*group, workload.OpKill, b.selectGroup(group)...)
		b.addFault(s.readyBlock+20*group+10, workload.OpRestart, b.selectGroup(group)...)
	}
	b.expect(metricUnusedSlots, s.readyBlock, s.readyBlock+s.drainBlocks, 0)
	b.expectAt(metricCurrentNodeCount, s.readyBlock+40, b.shape.Nodes)
}

func addZipfRefundStorm(b *builder) {
	zipf := rand.NewZipf(b.random, 1.1, 10, uint64(b.shape.Traders-1))
	b.addPriceDrop(b.addStormBook(func(int) int { return int(zipf.Uint64()) }), 0)
}

// addForkedRefundStorm allows only the blocks that the ledger itself takes away. A fork that only
// reorders takes none. One that drops a batch may leave its whole new branch without refunds, and
// one that replaces the price drop voids the anchors for one block.
func addForkedRefundStorm(b *builder) {
	s := b.addStormBook(selectDistinctOwner)
	b.addFork(s.readyBlock+1, 1, "reorder")
	lostBlocks := 1
	for index := range s.drainBlocks / 5 {
		depth, mode := 1+index%ledger.FinalityDepth, "reorder"
		if index%3 == 1 {
			mode, lostBlocks = "drop", lostBlocks+depth+1
		}
		b.addFork(s.readyBlock+5*(index+1), depth, mode)
	}
	b.addPriceDrop(s, lostBlocks)
}

// addUnprioritizedRefundStorm leaves 1,000 deposits waiting at the drop. They and the deposits that
// arrive in the same interval go ahead of the refunds, which costs three blocks.
func addUnprioritizedRefundStorm(b *builder) {
	b.base.Genesis.NoCustodyPriority = true
	s := b.addStormBook(selectDistinctOwner)
	const waitingCount = 1_000
	for index := range ledger.TransfersPerBlockMax + waitingCount {
		b.addTransfer(s.readyBlock, workload.OpDeposit, b.shape.Traders-1-index%(b.shape.Traders/2), unit)
	}
	b.addPriceDrop(s, countBlocks(waitingCount+2*competingTransfersPerBlock))
}

// addSellOffRefundStorm has no price line. One trader offers KAL in size and sells some in every
// block, at a price that falls to a quarter within ten blocks and stays there. KAL/USD has no quotes.
func addSellOffRefundStorm(b *builder) {
	// The feed has followBlocks to follow the fall, and reaches the chain with each node's next heartbeat.
	const fallBlocks, followBlocks = 10, 60
	reportedBlocks := fallBlocks + ledger.FinalityDepth +
		int(protocol.NewDefaultParameters()[protocol.HeartbeatIntervalBlocks]) + 1
	sellOffBlocks := reportedBlocks + followBlocks
	b.base.Genesis.TradeFeed = true
	s := b.addStormBook(selectDistinctOwner)
	buyer, seller, quantity := b.shape.Traders, b.shape.Traders+1, uint64(b.shape.Traders)*10
	b.addTransfer(1, workload.OpDeposit, buyer, 4*quantity*uint64(sellOffBlocks))
	for offset := range sellOffBlocks {
		price := 4 * uint64(unit-(unit-unit/priceDropDivisor)*min(offset, fallBlocks)/fallBlocks)
		if offset <= fallBlocks {
			b.addOrder(s.readyBlock+offset, seller, marketKALCoin, protocol.Sell, price, 10*quantity)
		}
		// The bid crosses the large ask. One that rested at the limit would displace small bids before their eviction.
		b.addOrder(s.readyBlock+offset, buyer, marketKALCoin, protocol.Buy, price, quantity)
		b.addOrder(s.readyBlock+offset, seller, marketKALCoin, protocol.Sell, price, quantity)
	}
	b.expectAtLeast(metricEvictedOrderCount, s.readyBlock,
		s.readyBlock+reportedBlocks+followBlocks/2, b.shape.Traders/2)
	b.expectRefunds(s, s.readyBlock, s.readyBlock+sellOffBlocks, 0)
}

// addAllFailures drops the price while 29 nodes lag, so the refunds need every other node. In the
// next block one of those leaves and dies, and a 30th node becomes slow.
func addAllFailures(b *builder) {
	s := b.addStormBook(selectDistinctOwner)
	profile := b.base.Genesis.Profile
	drop, recovered := s.readyBlock, s.readyBlock+1+max(lagRecoveryBlocks, int(profile.CountBlocks(ledger.MinuteMs)))
	delayMs := slowDelayMs * profile.IntervalMs() / ledger.DefaultIntervalMs
	b.addSlowNodes(max(1, drop-8), b.selectGroup(0), delayMs)
	b.addPriceDrop(s, 0)
	if profile == ledger.ProfileStandard {
		b.expect(metricUnusedSlots, drop, drop+s.drainBlocks, 0)
		b.expectAtLeast(metricDeadSignerTransfers, drop, drop+s.drainBlocks, s.refundCount)
	} else {
		// Paced refunds are not all signed before the node dies, so the later ones wait for slow nodes. Its leave then
		// seals the rest in full batches, which regain that time.
		b.expectAtLeast(metricDeadSignerTransfers, drop, drop+s.drainBlocks, min(s.refundCount, pacedRefundsPerBlock))
	}
	b.addLeaveAndKill(drop+1, b.selectLastNode())
	b.addSlowNodes(drop+1, b.selectBlockingGroup(), delayMs)
	for block := drop + s.drainBlocks + 10; block <= recovered+10; block++ {
		b.addTransfer(block, workload.OpWithdraw, block%b.shape.Traders, unit)
	}
	b.expectAtLeast(metricRotationCount, drop, recovered, 1)
	b.expect(metricLateWithdrawalCount, recovered, recovered+10, 0)
	b.addReplay(recovered+10, s.drainBlocks)
}

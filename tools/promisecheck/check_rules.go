package main

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	depositWaitBlocksMax = 5
	// Withdrawals leave slots free after busyBlockCountMin consecutive blocks with busyPaymentCountMin payouts each.
	busyBlockCountMin   = 4
	busyPaymentCountMin = 400
)

func (c *checker) getRulesVersion(height uint64) (newest uint64) {
	for version, activationHeight := range c.activationHeights {
		if activationHeight <= height {
			newest = max(newest, version)
		}
	}
	return newest
}

// checkUpgrade requires that every node changes its rules version at the voted block.
func (c *checker) checkUpgrade(r *result) {
	for received, network := range decodeResponses[api.Network](c.record, networkPath) {
		if c.hasBlock(network.Height, network.BlockHash) {
			actual, expected := network.Parameters[protocol.RulesVersion.String()], fmt.Sprint(c.getRulesVersion(network.Height))
			r.evidence["responses_of_version_"+expected]++
			r.require(actual == expected, "%s: block %d has rules version %q, expected %s", received, network.Height, actual, expected)
		}
	}
}

// countDepositSlots returns how many slots docs/settlement.md lets the batches in block height leave free.
func (c *checker) countDepositSlots(height uint64) (slotCount int) {
	const slotCountMin, slotCountMax = 5, 100
	for index, batch := range c.batches {
		if batch.height != height || c.getRulesVersion(batch.Anchor.Height) < 3 || c.countBusyBlocks(index) < busyBlockCountMin ||
			c.hasUnpaidLimitRefund(batch.Anchor.Height, height) {
			continue
		}
		transferCount := 0
		for _, transaction := range c.blocks[batch.Anchor.Height].Transactions {
			transferCount += transaction.CountTransfers()
		}
		otherCount := transferCount - c.paymentCounts[batch.Anchor.Height]
		isForLaterBlock := c.getRulesVersion(batch.Anchor.Height) >= 4 && c.countOutstandingBlocks(index) > 0
		isMaximumDue := c.getRulesVersion(batch.Anchor.Height) >= 4 && c.followsDenseBlocks(height)
		if isMaximumDue || ((otherCount > 0 || isForLaterBlock) && transferCount == ledger.TransfersPerBlockMax) {
			return slotCountMax
		}
		if c.getRulesVersion(batch.Anchor.Height) == 3 {
			otherCount *= 2
		}
		slotCount = max(slotCount, min(slotCountMax, slotCountMin+otherCount))
	}
	return slotCount
}

// followsDenseBlocks reports whether each of the busyBlockCountMin blocks before height has over busyPaymentCountMin payouts.
func (c *checker) followsDenseBlocks(height uint64) bool {
	for age := range uint64(busyBlockCountMin) {
		if c.paymentCounts[height-1-age] <= busyPaymentCountMin {
			return false
		}
	}
	return true
}

// hasUnpaidLimitRefund reports whether a limit refund that was owed at owedHeight is paid after paidHeight.
func (c *checker) hasUnpaidLimitRefund(owedHeight, paidHeight uint64) bool {
	for id, owed := range c.debts {
		if owed.kind == protocol.LimitRefund && owed.height <= owedHeight &&
			slices.ContainsFunc(c.payments[id], func(paid payment) bool { return paid.height > paidHeight }) {
			return true
		}
	}
	return false
}

// countBusyBlocks returns the run of busy blocks up to the anchor of batches[index], plus those that the batches
// outstanding before it would fill.
func (c *checker) countBusyBlocks(index int) (blockCount int) {
	for height := c.batches[index].Anchor.Height; c.paymentCounts[height] >= busyPaymentCountMin; height-- {
		blockCount++
	}
	return blockCount + c.countOutstandingBlocks(index)
}

// countOutstandingBlocks returns the busy blocks that the batches before batches[index] would fill after its anchor.
func (c *checker) countOutstandingBlocks(index int) int {
	anchorHeight, outstandingCount := c.batches[index].Anchor.Height, 0
	for _, earlier := range c.batches[:index] {
		if earlier.height > anchorHeight {
			outstandingCount += earlier.CountTransfers()
		}
	}
	return outstandingCount / busyPaymentCountMin
}

// checkDepositSlots requires that withdrawals and deposit refunds never take every transfer slot for longer than a deposit may wait.
func (c *checker) checkDepositSlots(r *result) {
	hasLimitRefund := map[uint64]bool{}
	for id, payments := range c.payments {
		for _, paid := range payments {
			hasLimitRefund[paid.height] = hasLimitRefund[paid.height] || c.debts[id].kind == protocol.LimitRefund
		}
	}
	fullBlockCount := 0
	for _, block := range c.blocks[r.firstHeight:] {
		paymentCount := c.paymentCounts[block.Height]
		fullBlockCount++
		if paymentCount < ledger.TransfersPerBlockMax || hasLimitRefund[block.Height] {
			fullBlockCount = 0
		}
		if paymentCount >= busyPaymentCountMin && c.countDepositSlots(block.Height) > 0 {
			r.evidence["blocks_of_long_queues"]++
			r.evidence["slots_left_free"] += ledger.TransfersPerBlockMax - paymentCount
		}
		r.require(fullBlockCount <= depositWaitBlocksMax, "%d consecutive blocks up to %d have no slot for a deposit, expected at most %d",
			fullBlockCount, block.Height, depositWaitBlocksMax)
	}
}

// checkQuotes requires that no order rests against a quote that it could take, and that the price is not stale after
// a threshold has signed for two heartbeat intervals.
func (c *checker) checkQuotes(r *result) {
	for received, book := range decodeResponses[api.Book](c.record, "/book") {
		if book.Height >= r.firstHeight && len(book.Bids) > 0 && len(book.Asks) > 0 {
			r.evidence["books"]++
			r.require(parseUnits(book.Bids[0].Price()) < parseUnits(book.Asks[0].Price()), "%s: the book is crossed", received)
		}
	}
	limits, signedBlockCount := c.collectLimits(), uint64(0)
	for height := r.firstHeight; height <= c.lastHeight; height++ {
		if c.mustPay[height] {
			signedBlockCount++
		} else if !c.isForked(height) {
			signedBlockCount = 0
		}
		if limits[height] != nil && signedBlockCount >= 2*c.Genesis.Parameters[protocol.HeartbeatIntervalBlocks] {
			r.evidence["prices"]++
			r.require(!limits[height].PriceStale, "block %d has a stale price after %d signed blocks", height, signedBlockCount)
		}
	}
}

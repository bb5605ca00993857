package scenario

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var stressShape = workload.Shape{Nodes: protocol.SignersMax, Traders: 100_000}

func countFastBlocks(seconds uint64) int {
	return int(ledger.ProfileFast.CountBlocks(seconds * ledger.SecondMs))
}

// addCrash lowers KAL by two thirds in 30 s, while a quarter of the nodes are dead or slow and the ledger forks.
func addCrash(b *builder) {
	const divisor, stepCount, forkSpacingBlocks, refundSeconds = 3, 30, 20, 120
	b.base.Genesis.Profile = ledger.ProfileFast
	s := b.addBookForDrop(divisor, selectDistinctOwner)
	first, last := s.readyBlock, s.readyBlock+countFastBlocks(stepCount)
	failed := b.nodes[:b.shape.Nodes/4]
	b.addFault(first, workload.OpKill, failed[len(failed)/2:]...)
	if slow := failed[:len(failed)/2]; len(slow) > 0 {
		b.addSlowNodes(first, slow, ledger.ProfileFast.IntervalMs()*3/2)
	}
	for step := uint64(1); step <= stepCount; step++ {
		block, price := first+countFastBlocks(step), unit-unit*(divisor-1)*step/(divisor*stepCount)
		b.addLine(block, workload.Line{Op: workload.OpPrice, Market: marketKALCoin, Price: 4 * price})
		b.addLine(block, workload.Line{Op: workload.OpPrice, Market: marketKALUSD, Price: price})
	}
	for block := first + forkSpacingBlocks/2; block < last; block += forkSpacingBlocks {
		b.addFork(block, 1+block/forkSpacingBlocks%ledger.FinalityDepth, "reorder")
	}
	b.addCompetingTransfers(first, last)
	end := last + countFastBlocks(2)
	// A bid that the last step leaves exactly at the limit may stay, so only nearly all must be evicted.
	b.expectAtLeast(metricRefundCount, first, end, s.refundCount*99/100)
	b.expectAtMost(metricRefundLatency, first, end, countFastBlocks(refundSeconds))
	b.expectAtMost(metricWithdrawalLatency, first, end, 2+ledger.FinalityDepth)
}

// addBankRun makes every trader withdraw, faster than the ledger can pay, while a quarter of the nodes fail and return empty.
func addBankRun(b *builder) {
	const withdrawalsPerBlock, first = 625, 2
	b.base.Genesis.Profile = ledger.ProfileFast
	b.base.Genesis.Deposits = map[string]workload.Amount{"COIN": 100 * unit}
	runBlocks := (b.shape.Traders + withdrawalsPerBlock - 1) / withdrawalsPerBlock
	for trader := range b.shape.Traders {
		b.addTransfer(first+trader/withdrawalsPerBlock, workload.OpWithdraw, trader, 100*unit)
	}
	for block := first; block < first+runBlocks; block++ {
		b.addTransfer(block, workload.OpDeposit, b.random.IntN(b.shape.Traders), unit)
	}
	region, restart := b.nodes[:b.shape.Nodes/4], first+runBlocks/2+1
	b.addFault(first+runBlocks/4, workload.OpWipe, region...)
	b.addFault(restart, workload.OpRestart, region...)
	end := restart + countFastBlocks(30)
	b.expect(metricWithdrawalCount, first, first+runBlocks, b.shape.Traders)
	b.expectAtMost(metricUnusedSlots, first, end, b.shape.Traders*5/100)
	b.expectAt(metricCurrentNodeCount, end, b.shape.Nodes)
}

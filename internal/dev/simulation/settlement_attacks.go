package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	violationExcludedDeposits = "violation_excluded_deposits"
	violationUnusedPosts      = "violation_G4_unused_posts"

	// fullBlocksMax is the number of consecutive blocks that withdrawals may fill.
	fullBlocksMax = 4
	// Only one in dustPeriod seeds has dust, which costs as much time as the rest of a run.
	dustPeriod = 3
)

// withdrawDust queues enough withdrawals of one base unit to fill more than fullBlocksMax blocks.
func (s *simulation) withdrawDust(*node) {
	const attacker = 2
	if s.result.Seed%dustPeriod != 0 || s.checker.reference.State().Payouts().CountQueuedOthers() > 0 {
		return
	}
	blockCount := fullBlocksMax + 2 + s.random.Uint64N(3)
	s.traffic.addLine(workload.Line{Op: workload.OpDeposit, Trader: traderCount + attacker, Amount: blockCount * ledger.TransfersPerBlockMax})
	var dust protocol.Operation = protocol.Withdraw{Amount: 1, To: s.network.Traders[traderCount+attacker]}
	for range blockCount {
		s.traffic.sendAsAttacker(attacker, slices.Repeat([]protocol.Operation{dust}, ledger.TransfersPerBlockMax)...)
	}
}

// checkDepositSlots checks that withdrawals leave a slot for a deposit at least in every fifth block.
func (c *checker) checkDepositSlots(previous, current *observation) {
	paidCount := 0
	for _, batch := range c.head.Executed {
		for index := range batch.Payouts {
			if batch.Payouts[index].Kind != protocol.LimitRefund {
				paidCount++
			}
		}
	}
	if paidCount == ledger.TransfersPerBlockMax {
		current.fullBlocks = previous.fullBlocks + 1
		c.result.Counts["blocks_full_of_withdrawals"]++
	}
	if current.fullBlocks > fullBlocksMax {
		c.reportBrokenGuarantee(violationExcludedDeposits, "withdrawals took every transfer slot of %d blocks in a row", current.fullBlocks)
	}
}

// postInOtherLane makes the coalition withhold its signatures from its peers, and post them in the traders' lane.
func (s *simulation) postInOtherLane(*node) {
	s.applyTemporaryFaults(nodeFaults{mode: faulty.Silent}, s.coalition.hasMember)
	for offset := range uint64(10) {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			batches := s.checker.reference.State().Payouts().Outstanding()
			for _, member := range s.coalition.members {
				if key := member.keys[0]; member.mode == faulty.Silent && len(batches) > 0 {
					s.traffic.addOperations(key, protocol.NoOp{}, protocol.PostSignatures{Signatures: []protocol.PostedSignature{
						{Sequence: batches[0].Transaction.Sequence, BatchID: batches[0].ID, Signature: key.Sign(batches[0].ID)},
					}})
				}
			}
		})
	}
}

// checkPostsAreUsed checks that one working node submits the oldest batch once the state credits a threshold with posts.
func (c *checker) checkPostsAreUsed(batch *payout.Batch) {
	posters := c.findSeats(batch.Authority, c.getRegistry().Substitutes(), func(n *node) bool { return c.getRegistry().HasPosted(n.owner) })
	if len(c.working) == 0 || c.computeSigningHeight(batch) > c.head.Height || batch.Authority.SumWeight(posters) < batch.Authority.Threshold {
		return
	}
	c.result.Counts["batches_required_by_evidence"]++
	if !c.ledger.IsPending(batch.ID) {
		c.reportBrokenGuarantee(violationUnusedPosts, "a threshold has posted signatures of batch %d, but it is not pending", batch.Transaction.Sequence)
	}
}

package simulation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/ledger"
)

// routeIntervalsMax is the time that a threshold may need to submit a batch by posting its signatures, also through peers.
const routeIntervalsMax = 2

// progress tracks which nodes must have done their work in the current block interval.
type progress struct {
	// working holds the processes that were live at the ledger's head when the interval began, and
	// that no fault has touched since.
	working []*process
	// connectedIntervals counts, for each process, the latest consecutive intervals that it began at the
	// ledger's head and in which it could sign and reach the ledger. The current interval is included.
	connectedIntervals map[*process]int
	// reachableIntervals is the same for processes that reach the ledger at least through a peer, at any height.
	reachableIntervals map[*process]int
	// unreliableUntilMs is when the last request that the network may have lost has timed out.
	unreliableUntilMs uint64
}

// recordFaults removes the nodes that a fault affects from the working ones.
func (c *checker) recordFaults() {
	if c.lossPercent > 0 {
		c.unreliableUntilMs = c.nowMs + blockIntervalMs + requestTimeoutMs
	}
	maps.DeleteFunc(c.reachableIntervals, func(p *process, _ int) bool {
		return p.node.process != p || !c.isReachable(p.node) || c.ledger.isStopped || c.nowMs < c.unreliableUntilMs
	})
	maps.DeleteFunc(c.connectedIntervals, func(p *process, _ int) bool { return c.reachableIntervals[p] == 0 || !c.isConnected(p.node) })
	c.working = slices.DeleteFunc(c.working, func(p *process) bool { return c.connectedIntervals[p] == 0 || !p.node.isWorking() })
}

// isConnected reports whether n has no fault but a partition, and follows the ledger's own branch.
func (c *checker) isConnected(n *node) bool {
	return n.isRunning() && n.nodeFaults == nodeFaults{isPartitioned: n.isPartitioned} && (!n.seesCompetingBranch || !c.ledger.IsSplit())
}

// isReachable is isConnected, but also accepts a node that is cut off from the ledger and has a connected signer as a peer.
func (c *checker) isReachable(n *node) bool {
	lacksOnlyLedger := n.isRunning() && n.nodeFaults == nodeFaults{isPartitioned: n.isPartitioned, isLedgerDisconnected: true}
	return c.isConnected(n) || (lacksOnlyLedger && !c.ledger.IsSplit() && slices.ContainsFunc(c.nodes, func(peer *node) bool {
		return peer.isPartitioned == n.isPartitioned && c.isConnected(peer) && c.getRegistry().Active().HasMember(peer.owner)
	}))
}

// checkProgress runs directly before a block is produced, and starts the next interval.
func (c *checker) checkProgress() {
	if batches := c.reference.State().Payouts().Outstanding(); len(batches) > 0 && !c.isTheftAllowed {
		c.checkMempool(batches)
		c.checkPostsAreUsed(batches[0])
		c.checkRoute("posts", batches[0], c.connectedIntervals)
		c.checkRoute("relay", batches[0], c.reachableIntervals)
		c.checkRouteOfSubstitutes(batches[0])
	}
	c.working = c.working[:0]
	previousConnected, previousReachable := c.connectedIntervals, c.reachableIntervals
	c.reachableIntervals = map[*process]int{}
	c.connectedIntervals = map[*process]int{}
	for _, n := range c.nodes {
		if n.process == nil || n.process.delayedUntilMs > c.nowMs {
			continue
		}
		status := n.process.controller.GetStatus()
		// A restarted node may not sign before it has caught up, but it must advance faster than the ledger.
		ledgerHeight := c.reference.Head().Height
		ledgerGrowth := ledgerHeight - min(ledgerHeight, cmp.Or(n.process.checkedLedgerHeight, ledgerHeight))
		if status.State != controller.Syncing || status.Head.Height <= n.process.checkedHeight+ledgerGrowth {
			c.reachableIntervals[n.process] = previousReachable[n.process] + 1
		}
		n.process.checkedHeight, n.process.checkedLedgerHeight = status.Head.Height, ledgerHeight
		if status.State == controller.Live && status.Head == c.reference.Head() {
			c.working = append(c.working, n.process)
			c.connectedIntervals[n.process] = previousConnected[n.process] + 1
		}
	}
	c.recordFaults()
}

// checkRoute checks G4: whatever the state of the peer links, the oldest batch is in the mempool once a
// threshold has reached the ledger for routeIntervalsMax intervals and the batch is due.
func (c *checker) checkRoute(name string, batch *payout.Batch, intervalCounts map[*process]int) {
	signers := c.findSigners(batch.Authority, func(n *node) bool { return intervalCounts[n.process] >= routeIntervalsMax })
	// A fork can drop the posted signatures.
	isAfterFork := len(c.ledger.forks) > 0 && c.ledger.forks[len(c.ledger.forks)-1].TipHeight == c.head.Height
	isDue := c.computeSigningHeight(batch)+routeIntervalsMax <= c.head.Height+1
	if isAfterFork || !isDue || batch.Authority.SumWeight(signers) < batch.Authority.Threshold {
		return
	}
	c.result.Counts["batches_required_by_"+name]++
	if !c.ledger.IsPending(batch.ID) {
		c.reportViolation("G4: batch %d of block %d is not pending before block %d although a threshold can use the %s",
			batch.Transaction.Sequence, batch.Transaction.Anchor.Height, c.head.Height+1, name)
	}
}

// checkMempool requires a batch to be in the mempool if a threshold worked for the whole interval and
// the head block either made the batch signable or executed nothing although it could have. So a
// payout takes 1 block despite tolerated faults, and at most 2 once any other fault has ended.
func (c *checker) checkMempool(batches []*payout.Batch) {
	nextHeight := c.head.Height + 1
	isStalled := len(c.head.Executed) == 0 && c.computeSigningHeight(batches[0]) < c.head.Height
	// The ledger refuses a batch until the rotation to its authority is pending. A rotation that no
	// working threshold signs may get there in the last millisecond, with the help of a repaired node.
	isAuthorityKnown := true
	for _, batch := range batches[:min(len(batches), cosign.BatchesMax)] {
		signingHeight := c.computeSigningHeight(batch)
		if signingHeight > c.head.Height {
			return
		}
		isNew := isAuthorityKnown && signingHeight == c.head.Height && c.canCollect(batch, batch.Transaction.Anchor.Hash)
		isRecovering := isAuthorityKnown && isStalled && c.canCollect(batch, c.head.BlockHash)
		switch isPending := c.ledger.IsPending(batch.ID); {
		case !isPending && (isNew || isRecovering):
			c.reportViolation("liveness: batch %d of block %d is not pending before block %d although a threshold works",
				batch.Transaction.Sequence, batch.Transaction.Anchor.Height, nextHeight)
			return
		case !isPending:
			c.conditions.Outages = append(c.conditions.Outages, audit.HeightRange{First: nextHeight, Last: nextHeight})
			c.result.Counts["outage_blocks"]++
			return
		case isNew:
			c.result.Counts["batches_required_in_next_block"]++
			c.checkCollectors(batch)
		case isRecovering:
			c.result.Counts["batches_required_after_outage"]++
		}
		if batch.IsRotation() {
			isAuthorityKnown = isNew || isRecovering
		}
	}
}

// checkCollectors requires every working collector of a new batch to have submitted it. Each must
// suffice alone, and the others would otherwise mask a bug that only some of them hit.
func (c *checker) checkCollectors(batch *payout.Batch) {
	collectors := cosign.SelectCollectors(batch.Authority, batch.Transaction.Anchor.Hash)
	idle := c.findSigners(batch.Authority, func(n *node) bool {
		return slices.Contains(c.working, n.process) &&
			n.process.submittedAtMs[batch.Transaction.Sequence] < min(c.head.Source.TimestampMs, c.ledger.producedAtMs)
	})
	if hasCommonKey(collectors, idle) {
		c.reportViolation("liveness: a working collector did not submit batch %d before block %d",
			batch.Transaction.Sequence, c.head.Height+1)
	}
}

// canCollect reports whether the working nodes reach the threshold of batch and include one of the
// collectors that blockHash draws.
func (c *checker) canCollect(batch *payout.Batch, blockHash ledger.Hash) bool {
	signers := c.findSigners(batch.Authority, func(n *node) bool { return slices.Contains(c.working, n.process) })
	if batch.Authority.SumWeight(signers) < batch.Authority.Threshold {
		return false
	}
	if !hasCommonKey(cosign.SelectCollectors(batch.Authority, blockHash), signers) {
		c.result.Counts["draws_without_working_collector"]++
		return false
	}
	return true
}

func hasCommonKey(a, b ledger.SignerBitmap) bool {
	for index := range a {
		if a[index]&b[index] != 0 {
			return true
		}
	}
	return false
}

func (c *checker) computeSigningHeight(batch *payout.Batch) uint64 {
	if c.waitForFinality {
		return batch.Transaction.Anchor.Height + ledger.FinalityDepth
	}
	return batch.Transaction.Anchor.Height
}

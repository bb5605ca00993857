package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// checker observes a run and never influences it.
type checker struct {
	*simulation
	// auditor sees only final blocks, so it does not depend on rollback. reference follows the head.
	auditor       *audit.Auditor
	auditedHeight uint64
	conditions    audit.Conditions
	reference     *replay.Chain
	head          *event.Block
	// sealedIDs holds the batches of every branch.
	sealedIDs map[ledger.Hash]bool
	// seenAssets is the longest list of assets that the catalog of any branch has had.
	seenAssets []protocol.Asset
	// unpaidHeight is the last block after which a payout was unpaid.
	unpaidHeight   uint64
	isTheftAllowed bool
	progress
	guarantees
}

func newChecker(s *simulation, lacksCustodyPriority bool) (c *checker, err error) {
	c = &checker{
		simulation: s, sealedIDs: map[ledger.Hash]bool{},
		conditions: audit.Conditions{LacksCustodyPriority: lacksCustodyPriority, WaitsForFinality: s.waitForFinality},
	}
	c.auditor, err = audit.New(s.network.Exchange)
	if err != nil {
		return nil, err
	}
	c.reference, err = replay.New(s.network.Exchange)
	if err != nil {
		return nil, err
	}
	state := c.reference.State()
	c.observations = []observation{{Exposure: state.GetExposure(), checkpoint: c.reference.Head(), registry: state.Signers(), authority: s.getAuthority()}}
	return c, nil
}

func (c *checker) verifyBlock(encoded []byte) *replay.VerifiedBlock {
	return requireValue(c.verifier.VerifyBlock(encoded))
}

func (c *checker) replayBlock(block *ledgersim.Block) {
	head, err := c.reference.ApplyVerified(c.verifyBlock(block.Encoded))
	if errors.Is(err, replay.ErrUpgradeRequired) {
		c.reportBrokenGuarantee(violationUnknownRules, "no node can record a theft any more: %v", err)
		c.isAborted = true
	}
	if c.isAborted {
		return
	}
	c.head = requireValue(head, err)
	for _, batch := range c.head.Sealed {
		c.sealedIDs[batch.ID] = true
	}
}

// recordCompetingBranch learns the batches of a split's second branch, and returns to the parent of the ledger's head.
func (c *checker) recordCompetingBranch(competing []*ledgersim.Block) {
	if len(competing) == 0 {
		return
	}
	for _, block := range slices.Concat(competing, c.ledger.blocks[competing[0].Height:c.ledger.Head().Height]) {
		c.replayBlock(block)
	}
}

func (c *checker) applyBlock(block *ledgersim.Block) {
	c.replayBlock(block)
	if c.isAborted {
		return
	}
	if c.head.Exposure.Unpaid != [protocol.AssetsMax]uint64{} {
		c.unpaidHeight = c.head.Height
	}
	c.logEvent("block %d: %d batches sealed, %d executed, %d outstanding; %d signers",
		block.Height, len(c.head.Sealed), len(c.head.Executed),
		len(c.reference.State().Payouts().Outstanding()), len(c.reference.State().Signers().Active().Members))
	c.checkGuarantees(block.AuthorityAccounts)
	c.checkBook()
	for _, final := range c.ledger.blocks[c.auditedHeight+1 : c.reference.Final().Height+1] {
		c.auditedHeight = final.Height
		requireValue(final, c.auditor.ApplyBlock(final.Encoded))
	}
}

func (c *checker) isDrained() bool {
	return c.reference.Final().Height > c.unpaidHeight && !c.isClosing()
}

// checkOutput checks what a node is about to do.
func (c *checker) checkOutput(p *process, output *controller.Output) {
	if len(output.Messages)+len(output.Submissions) > 0 && p.controller.GetStatus().State != controller.Live {
		c.reportViolation("node %d signs while %s", p.node.index, p.controller.GetStatus().State)
	}
	if output.WakeAtMs != 0 && output.WakeAtMs <= c.nowMs {
		c.reportViolation("node %d sets a timer that has already expired", p.node.index)
	}
	if p.isCorrupt {
		return
	}
	if output.ReplayRequired && !c.isTheftAllowed {
		c.reportViolation("node %d suspects theft or divergence at height %d",
			p.node.index, p.controller.Chain().Final().Height)
	}
	for _, message := range output.Messages {
		for _, share := range requireValue(controller.DecodeContent(message.Payload)).Shares {
			if !c.sealedIDs[share.BatchID] {
				c.reportViolation("P4: node %d signs batch %s, which no block sealed", p.node.index, share.BatchID)
			}
		}
	}
	for _, checkpoint := range output.Finalized {
		c.checkFinalCheckpoint(p, checkpoint)
	}
}

func (c *checker) checkFinalCheckpoint(p *process, checkpoint protocol.Checkpoint) {
	if expected := c.observations[checkpoint.Height].checkpoint; checkpoint != expected {
		c.reportViolation("P5: node %d has state hash %s at final height %d, expected %s",
			p.node.index, checkpoint.StateHash, checkpoint.Height, expected.StateHash)
	}
	// All nodes equal the reference, so one node's attestation of each block is enough for the auditor.
	if checkpoint.Height%uint64(len(c.nodes)) == uint64(p.node.index) {
		if attestation, isSigned := p.controller.GetAttestor().SignCheckpoint(checkpoint); isSigned {
			c.auditor.RecordAttestation(attestation)
		}
	}
}

// checkEndState audits the final chain. A run that was not cut short must also have recovered fully.
func (c *checker) checkEndState() {
	isComplete := !c.isAborted
	c.conditions.Forks = c.ledger.forks
	c.conditions.ExpectsDrained = isComplete
	report := c.auditor.BuildReport(c.conditions)
	for _, violation := range report.Violations {
		c.result.Violations = append(c.result.Violations,
			fmt.Sprintf("%s: height %d: %s", violation.Promise, violation.Height, violation.Message))
	}
	c.result.Counts["blocks"] += report.FinalHeight
	c.result.Counts["payouts"] += uint64(report.PayoutCount)
	c.result.Counts["rotations"] += uint64(report.RotationCount)
	c.result.Counts["evicted_orders"] += uint64(report.EvictedOrderCount)
	c.result.Counts["blocks_with_suspension"] += uint64(report.Evidence.G3.SuspensionBlockCount)
	c.result.Counts["blocks_with_stale_price"] += uint64(report.Evidence.P1.StalePriceBlockCount)
	c.result.Counts["parameter_changes"] += uint64(report.Evidence.G2.ParameterChangeCount)
	if !isComplete {
		return
	}
	if c.isClosing() {
		c.reportViolation("liveness: the closing ends at %+v", c.getRegistry().Closing())
	}
	for _, n := range c.nodes {
		if status := n.process.controller.GetStatus(); status.State != controller.Live || status.Head != c.reference.Head() {
			c.reportViolation("liveness: node %d ends %s at height %d with state hash %s, expected live at %d with %s",
				n.index, status.State, status.Head.Height, status.Head.StateHash, c.head.Height, c.head.StateHash)
		}
	}
}

func (c *checker) checkTheftHalt(theftHeight uint64) {
	for _, n := range c.nodes {
		halt := n.process.controller.GetStatus().Halt
		if halt == nil || halt.Reason != controller.HaltTheft || halt.Height != theftHeight || len(halt.Theft.Signers) == 0 {
			c.reportViolation("P4: node %d has halt %+v, expected a theft at height %d with its signers",
				n.index, halt, theftHeight)
		}
	}
}

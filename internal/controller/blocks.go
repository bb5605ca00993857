package controller

import (
	"errors"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkpointsMax is the number of recent blocks that a controller can attest and compare.
const checkpointsMax = 4096

// ApplyBlock applies the next block of the ledger's stream, after a rollback if it
// replaces applied blocks. It returns no event and no error for a block that changes nothing.
func (c *Controller) ApplyBlock(verified *replay.VerifiedBlock) (*event.Block, error) {
	switch {
	case c.state == Halted:
		return nil, ErrHalted
	case c.isChainObsolete:
		return nil, ErrReplayRequired
	}
	if c.checkSavedHeads(verified.Source()); c.state == Halted {
		return nil, ErrHalted
	}
	c.updateFeed()
	block, err := c.chain.ApplyVerified(verified)
	if err != nil {
		return nil, c.handleApplyError(err)
	}
	c.upgradeError = nil
	c.unsampledBlock = block
	// On an EVM chain every header has branch 0, so only a rollback shows a reorg.
	previous := c.appliedHeads.GetLast()
	startsBranch := block.Source.Branch != previous.Branch || block.Height <= previous.Height
	c.recordHeads(block.Source)
	c.ObserveLedgerHead(max(c.ledgerEpoch, block.Source.GetEpoch()), block.Height)
	c.checkpoints[block.Height] = block.Checkpoint
	delete(c.checkpoints, block.Height-checkpointsMax)
	c.updateSources()
	c.updatePeerOwners()
	c.distances.UpdateRoundTrip()
	c.updatePool()
	c.updateMissedBlocks(block, startsBranch)
	c.updateChainExcusedHeight(block, block.Source.Branch != previous.Branch)
	c.collectPostedSignatures(block.Source)
	c.scheduleMempoolCheck()
	// A controller that is catching up applies many old blocks at once. Acting on one of them for each new
	// ledger block keeps its traffic at the usual rate.
	if c.isCaughtUp() || c.ledgerHeight > c.pacedLedgerHeight {
		c.pacedLedgerHeight = c.ledgerHeight
		c.attestation.hasNewBlock = true
		if c.hasMissedBatch(block) {
			c.recoverMissedBatch()
		}
	}
	c.finalizeBlocks(block)
	return block, nil
}

// recoverMissedBatch takes every route again.
func (c *Controller) recoverMissedBatch() {
	c.pool.OpenRecoveryRound(c.chain.Head().BlockHash)
	// For a lagging controller the miss may be long over, so it posts only if its mempool check says so.
	if collectionBlocks := c.countCollectionBlocks(); c.chain.Head().Height+collectionBlocks >= c.ledgerHeight && c.missedBlocks > collectionBlocks {
		c.pool.RequestPosts()
		// A heartbeat without a post then tells a signer that withholds from one that is down.
		c.heartbeat.isUrgent = c.heartbeat.isUrgent || c.missedBlocks == max(c.countBlocks(postingMs), collectionBlocks+1)
	}
}

func (c *Controller) handleApplyError(err error) error {
	switch {
	case errors.Is(err, replay.ErrKnownBlock):
		return nil
	case errors.Is(err, replay.ErrInvariantViolated):
		c.setHalt(&Halt{Reason: HaltInvariant, Height: c.chain.Head().Height + 1, Message: err.Error()})
		return ErrHalted
	case errors.Is(err, replay.ErrUpgradeRequired):
		// A fork can still remove the vote. The child of the refused block makes the head final.
		c.upgradeError = err
		return nil
	case errors.Is(err, replay.ErrGap) && c.upgradeError != nil:
		c.setHalt(&Halt{Reason: HaltUpgradeRequired, Height: c.chain.Head().Height + 1, Message: c.upgradeError.Error()})
		return ErrHalted
	default:
		return err
	}
}

// isReplayOnly reports whether the head's rules are older than those that this software signs under. The controller then
// sends attestations, but no signature of a batch and no transaction.
func (c *Controller) isReplayOnly() bool {
	return c.getRegistry().Parameters()[protocol.RulesVersion] < protocol.SignedRulesVersionMin
}

// listSignableBatches returns the outstanding batches that this node may sign, oldest first.
func (c *Controller) listSignableBatches() []*payout.Batch {
	if c.chain.State().Theft() != nil || c.isReplayOnly() {
		return nil
	}
	batches := c.chain.State().Payouts().Outstanding()
	for len(batches) > 0 && c.computeSigningHeight(batches[len(batches)-1]) > c.chain.Head().Height {
		batches = batches[:len(batches)-1]
	}
	return batches
}

// computeSigningHeight returns the head height from which batch is signed.
func (c *Controller) computeSigningHeight(batch *payout.Batch) uint64 {
	if c.config.WaitForFinality {
		return batch.Transaction.Anchor.Height + ledger.FinalityDepth
	}
	return batch.Transaction.Anchor.Height
}

func (c *Controller) updatePool() {
	outbox := c.chain.State().Payouts()
	c.pool.SetSubstitutes(c.getRegistry().Substitutes())
	c.pool.SetBatches(c.listSignableBatches(), outbox.NextSequence()-uint64(len(outbox.Outstanding())))
}

// finalizeBlocks records the new head and processes the blocks that it makes final.
func (c *Controller) finalizeBlocks(head *event.Block) {
	for _, block := range c.nonFinalBlocks.AddHead(head, c.chain.Final().Height) {
		c.output.Finalized = append(c.output.Finalized, block.Checkpoint)
		c.attestation.flushAtMs = c.nowMs + attestationDelayMs
		c.checkFinalBlock(block)
	}
	for _, peer := range c.peers.ordered {
		c.compareAttestations(peer)
	}
}

// GetCheckpoint returns the checkpoint of one of the last 4,096 blocks that this controller applied.
// The block may not be final.
func (c *Controller) GetCheckpoint(height uint64) (protocol.Checkpoint, bool) {
	if height > c.chain.Head().Height {
		return protocol.Checkpoint{}, false
	}
	checkpoint, found := c.checkpoints[height]
	return checkpoint, found
}

// ListNonFinalBlocks returns the encoded blocks after the chain's final one, up to its head.
func (c *Controller) ListNonFinalBlocks() (blocks [][]byte) {
	for _, block := range c.nonFinalBlocks.ListBlocks() {
		// A block that violates an invariant has rolled back those that it replaces.
		if block.Height <= c.chain.Head().Height {
			blocks = append(blocks, block.Source.Encode())
		}
	}
	return blocks
}

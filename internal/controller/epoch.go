package controller

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/ledger"
)

// ObserveLedgerHead is ObserveLedgerHeight for a head in epoch. Heads are ordered by epoch first, so the ledger's
// height falls if a later epoch begins below blocks that were lost.
func (c *Controller) ObserveLedgerHead(epoch, height uint64) {
	if epoch > c.ledgerEpoch {
		c.ledgerEpoch, c.ledgerHeight = epoch, min(c.ledgerHeight, max(height, c.chain.Head().Height))
		c.startHeight, c.pacedLedgerHeight = min(c.startHeight, c.ledgerHeight), min(c.pacedLedgerHeight, c.ledgerHeight)
		c.routeProgress = routeProgress{}
	}
	if epoch == c.ledgerEpoch {
		c.ObserveLedgerHeight(height)
	}
}

// GetHeads returns the highest signed headers that the node has applied, in this run or an earlier one.
func (c *Controller) GetHeads() resumption.Heads { return c.highestHeads }

// GetResumptionView returns the input of the node's resumption.Reporter.
func (c *Controller) GetResumptionView() resumption.View {
	view := resumption.View{Heads: c.highestHeads, ChainHeight: c.chain.Head().Height, LedgerHeight: c.ledgerHeight}
	for _, known := range c.peers.ordered {
		if known.IsConnected {
			view.Peers = append(view.Peers, known.Key)
		}
	}
	return view
}

// recordHeads follows each applied block. A replay leaves highestHeads as they are, so that no report falls behind an earlier one.
func (c *Controller) recordHeads(block *ledger.Block) {
	c.appliedHeads = c.appliedHeads.Extend(c.config.Genesis.ChainID, block)
	if c.appliedHeads.IsAbove(c.highestHeads) {
		c.highestHeads = c.appliedHeads
	}
}

// updateEpoch takes the epoch of a report. The attestations of an outdated peer may be of lost blocks, and would look like a divergence.
func (c *Controller) updateEpoch(report *delivery.Report) {
	c.epochProof = report.EpochProof
	c.outdatedPeers = report.OutdatedPeers
	for _, key := range c.outdatedPeers {
		if known := c.peers.byKey[key]; known != nil {
			known.uncompared, known.conflicts = nil, nil
		}
	}
}

// checkLostBlocks halts if the chain has a final block that the ledger has replaced in a later epoch.
func (c *Controller) checkLostBlocks() {
	proof := &c.epochProof
	if c.state == Halted || proof.Height > c.chain.Final().Height || !c.highestHeads.IsLossProvedBy(&proof.Header) {
		return
	}
	c.haltForLoss(c.highestHeads, &proof.Header, proof.Signed)
}

// checkSavedHeads halts before block is applied if that would replace a block that was final in an earlier run. The chain of a
// restarted node can be below the loss, and recordHeads would then overwrite the only evidence.
func (c *Controller) checkSavedHeads(block *ledger.Block) {
	if block.Height > c.highestHeads.GetLast().Height {
		return
	}
	// A ledger that knew nothing of the lost blocks can reuse their epoch, or stay below it.
	if c.highestHeads.IsLossProvedBy(&block.Header) || c.highestHeads.IsContradictedBy(c.appliedHeads.Extend(c.config.Genesis.ChainID, block)) {
		c.haltForLoss(c.highestHeads, &block.Header, block.EncodeHeader())
	}
}

// HaltForSkippedHeads halts because proof, an ancestor of the chain's final block, replaces the final block of skipped. Those were the
// node's heads before it loaded a snapshot.
func (c *Controller) HaltForSkippedHeads(skipped resumption.Heads, proof *ledger.Header, signedProof []byte) {
	if c.state != Halted {
		c.haltForLoss(skipped, proof, signedProof)
	}
}

func (c *Controller) haltForLoss(lost resumption.Heads, proof *ledger.Header, signedProof []byte) {
	c.setHalt(&Halt{
		Reason: HaltFinalFork, Height: c.chain.Final().Height, Headers: append(slices.Clone(lost.Headers), signedProof),
		Message: fmt.Sprintf("the ledger has lost final blocks: it signed block %d in epoch %d, but this node has block %d of epoch %d; "+
			"to follow the ledger, set epoch_min = %d and empty the data directory",
			proof.Height, proof.GetEpoch(), lost.GetLast().Height, lost.GetLast().GetEpoch(), proof.GetEpoch()),
	})
}

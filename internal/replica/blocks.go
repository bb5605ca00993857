package replica

import (
	"errors"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkpointsMax is the number of recent blocks that a replica can attest and compare.
const checkpointsMax = 4096

// ApplyBlock applies the next block of the ledger's stream, after a rollback if it
// replaces applied blocks. It returns no event and no error for a block that changes nothing.
func (r *Replica) ApplyBlock(verified *replay.VerifiedBlock) (*event.Block, error) {
	switch {
	case r.state == Halted:
		return nil, ErrHalted
	case r.isChainObsolete:
		return nil, ErrReplayRequired
	}
	r.updateFeed()
	block, err := r.chain.ApplyVerified(verified)
	if err != nil {
		return nil, r.handleApplyError(verified.Source(), err)
	}
	r.upgradeError = nil
	r.unsampledBlock = block
	startsBranch := block.Source.Branch != r.headBranch
	r.headBranch = block.Source.Branch
	r.raiseLedgerHeight(block.Height)
	r.relay.AddBlock(ledger.BlockRef{Height: block.Height, Hash: block.BlockHash}, verified.Encoded())
	r.checkpoints[block.Height] = block.Checkpoint
	delete(r.checkpoints, block.Height-checkpointsMax)
	r.updatePeerOwners()
	r.updatePool()
	r.interval.addTimestamp(block.Source.TimestampMs)
	r.updateMissedBlocks(block, startsBranch)
	r.collectPostedSignatures(block.Source)
	r.scheduleMempoolCheck()
	// A replica that is catching up applies many old blocks at once. Acting on one of them for each new
	// ledger block keeps its traffic at the usual rate.
	if r.isCaughtUp() || r.ledgerHeight > r.pacedLedgerHeight {
		r.pacedLedgerHeight = r.ledgerHeight
		r.attestation.hasNewBlock = true
		if r.hasMissedBatch(block) {
			r.recoverMissedBatch()
		}
	}
	r.finalizeBlocks(block)
	return block, nil
}

// recoverMissedBatch takes every route again.
func (r *Replica) recoverMissedBatch() {
	r.pool.OpenRecoveryRound(r.chain.Head().BlockHash)
	// For a lagging replica the miss may be long over, so it posts only if its mempool check says so.
	if r.isCaughtUp() && r.missedBlocks > 0 {
		r.pool.RequestPosts()
		// A heartbeat without a post then tells a signer that withholds from one that is down.
		r.heartbeat.isUrgent = r.heartbeat.isUrgent || r.missedBlocks == 1
	}
}

func (r *Replica) handleApplyError(block *ledger.Block, err error) error {
	switch {
	case errors.Is(err, replay.ErrKnownBlock):
		return nil
	case errors.Is(err, replay.ErrFinalFork) && block.Branch < r.headBranch:
		// An orphan that a stalled route delivers after its replacement has become final proves nothing.
		return err
	case errors.Is(err, replay.ErrFinalFork):
		r.setHalt(&Halt{Reason: HaltFinalFork, Height: r.chain.Final().Height, Message: err.Error()})
		return ErrHalted
	case errors.Is(err, replay.ErrInvariantViolated):
		r.setHalt(&Halt{Reason: HaltInvariant, Height: r.chain.Head().Height + 1, Message: err.Error()})
		return ErrHalted
	case errors.Is(err, replay.ErrUpgradeRequired):
		// A fork can still remove the vote. The child of the refused block makes the head final.
		r.upgradeError = err
		return nil
	case errors.Is(err, replay.ErrGap) && r.upgradeError != nil:
		r.setHalt(&Halt{Reason: HaltUpgradeRequired, Height: r.chain.Head().Height + 1, Message: r.upgradeError.Error()})
		return ErrHalted
	default:
		return err
	}
}

// listSignableBatches returns the outstanding batches that this node may sign, oldest first.
func (r *Replica) listSignableBatches() []*payout.Batch {
	if r.chain.State().Theft() != nil {
		return nil
	}
	batches := r.chain.State().Payouts().Outstanding()
	for len(batches) > 0 && r.computeSigningHeight(batches[len(batches)-1]) > r.chain.Head().Height {
		batches = batches[:len(batches)-1]
	}
	return batches
}

// computeSigningHeight returns the head height from which batch is signed.
func (r *Replica) computeSigningHeight(batch *payout.Batch) uint64 {
	if r.config.WaitForFinality {
		return batch.Transaction.Anchor.Height + ledger.FinalityDepth
	}
	return batch.Transaction.Anchor.Height
}

func (r *Replica) updatePool() {
	outbox := r.chain.State().Payouts()
	r.pool.SetBatches(r.listSignableBatches(), outbox.NextSequence()-uint64(len(outbox.Outstanding())))
}

// finalizeBlocks records the new head and processes the blocks that it makes final.
func (r *Replica) finalizeBlocks(head *event.Block) {
	for _, block := range r.nonFinalBlocks.AddHead(head, r.chain.Final().Height) {
		r.output.Finalized = append(r.output.Finalized, block.Checkpoint)
		r.attestation.flushAtMs = r.nowMs + attestationDelayMs
		r.checkFinalBlock(block)
	}
	for _, peer := range r.peers.ordered {
		r.compareAttestations(peer)
	}
}

// GetCheckpoint returns the checkpoint of one of the last 4,096 blocks that this replica applied.
// The block may not be final.
func (r *Replica) GetCheckpoint(height uint64) (protocol.Checkpoint, bool) {
	if height > r.chain.Head().Height {
		return protocol.Checkpoint{}, false
	}
	checkpoint, found := r.checkpoints[height]
	return checkpoint, found
}

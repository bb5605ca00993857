package controller

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// The errors with which ApplyBlock refuses every block.
var (
	ErrHalted         = errors.New("the controller is halted")
	ErrReplayRequired = errors.New("the controller requires a replay")
)

// HaltReason says why a controller halted.
type HaltReason string

// The reasons for a halt.
const (
	// HaltTheft is a final custody transaction that matches no sealed batch.
	HaltTheft HaltReason = "theft"
	// HaltDivergence is a threshold of the weight that attests another checkpoint.
	HaltDivergence HaltReason = "divergence"
	// HaltFinalFork is a validly signed block that replaces a final block.
	HaltFinalFork HaltReason = "final_fork"
	// HaltInvariant is a block after which this node's state breaks conservation, the limit or the batch sequence.
	HaltInvariant HaltReason = "invariant_violated"
	// HaltUpgradeRequired is a rules version that this software does not implement.
	HaltUpgradeRequired HaltReason = "upgrade_required"
)

// Halt is the cause of a halt and its evidence.
type Halt struct {
	Reason HaltReason
	// Height is the block of the theft, of the conflicting checkpoint or of the new rules, or the
	// final height at a fork.
	Height  uint64
	Message string
	// Theft is set for HaltTheft.
	Theft *event.Theft
	// Attestations holds the majority's verified attestations for HaltDivergence.
	Attestations []protocol.Attestation
	// Headers holds the own signed heads and then the header of a later epoch, if that is the cause of HaltFinalFork.
	Headers [][]byte
	// hasThreshold is set for a suspected HaltDivergence whose Attestations reach the signing threshold.
	hasThreshold bool
}

func (c *Controller) setHalt(halt *Halt) {
	c.state = Halted
	c.halt = halt
	c.suspectedHalt = nil
}

// suspectHalt stops signing until a replay has confirmed or refuted suspected.
func (c *Controller) suspectHalt(suspected *Halt) {
	c.state = Syncing
	c.suspectedHalt = suspected
	c.isChainObsolete = true
	c.startHeight = c.ledgerHeight
}

// requestReplay asks for a chain from before suspected. A corrupt local state looks exactly like theft or like
// a wrong majority, and the replay repairs it.
func (c *Controller) requestReplay(suspected *Halt) {
	c.suspectHalt(suspected)
	c.output.ReplayRequired = true
}

// GetMismatchHeight returns the height that the chain for Output.ReplayRequired must be below.
func (c *Controller) GetMismatchHeight() uint64 { return c.suspectedHalt.Height }

// SuspectTheft reports that the chain descends from a false snapshot. It returns true, and ReplaceChain must
// follow with a replayed chain, unless the controller has stopped signing already.
func (c *Controller) SuspectTheft() bool {
	if c.halt != nil || c.isChainObsolete {
		return false
	}
	c.suspectHalt(&Halt{Reason: HaltTheft, Height: c.ledgerHeight})
	return true
}

// checkFinalBlock looks for theft in a newly final block, and ends a replay that has reached its mismatch.
func (c *Controller) checkFinalBlock(block *event.Block) {
	switch suspected := c.suspectedHalt; {
	case block.Theft != nil && suspected == nil:
		c.requestReplay(newTheftHalt(block.Theft))
	case block.Theft != nil:
		c.setHalt(newTheftHalt(block.Theft))
	case suspected == nil || block.Height < suspected.Height:
	case suspected.hasThreshold && block.Checkpoint != suspected.Attestations[0].Checkpoint:
		c.setHalt(newDivergenceHalt(block.Checkpoint, suspected.Attestations))
	default:
		// A majority below the threshold cannot pay, and halting for it would leave a later theft unrecorded.
		if suspected.Reason == HaltDivergence && block.Checkpoint != suspected.Attestations[0].Checkpoint {
			c.disputedHeight = block.Height
		}
		c.suspectedHalt = nil
		for _, peer := range c.peers.ordered {
			peer.conflicts, peer.Agreement = nil, AgreementUnknown
		}
	}
}

func newTheftHalt(theft *event.Theft) *Halt {
	return &Halt{
		Reason: HaltTheft, Height: theft.Height, Theft: theft,
		Message: fmt.Sprintf("custody transaction %s in block %d matches no sealed batch; %d operators signed it",
			theft.TransactionID, theft.Height, len(theft.Signers)),
	}
}

func newDivergenceHalt(own protocol.Checkpoint, majority []protocol.Attestation) *Halt {
	return &Halt{
		Reason: HaltDivergence, Height: own.Height, Attestations: majority,
		Message: fmt.Sprintf("at height %d a majority attests block %s with state hash %s, "+
			"but the replay gives block %s with state hash %s",
			own.Height, majority[0].BlockHash, majority[0].StateHash, own.BlockHash, own.StateHash),
	}
}

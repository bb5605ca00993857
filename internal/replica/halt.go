package replica

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// The errors with which ApplyBlock refuses every block.
var (
	ErrHalted         = errors.New("the replica is halted")
	ErrReplayRequired = errors.New("the replica requires a replay")
)

// HaltReason says why a replica halted.
type HaltReason string

// The reasons for a halt.
const (
	// HaltTheft is a final custody transaction that matches no sealed batch.
	HaltTheft HaltReason = "theft"
	// HaltDivergence is a majority of the weight that attests another checkpoint.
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
}

func (r *Replica) setHalt(halt *Halt) {
	r.state = Halted
	r.halt = halt
	r.suspectedHalt = nil
}

// suspectHalt stops signing until a replay has confirmed or refuted suspected.
func (r *Replica) suspectHalt(suspected *Halt) {
	r.state = Syncing
	r.suspectedHalt = suspected
	r.isChainObsolete = true
	r.startHeight = r.ledgerHeight
}

// requestReplay asks for a chain from before suspected. A corrupt local state looks exactly like theft or like
// a wrong majority, and the replay repairs it.
func (r *Replica) requestReplay(suspected *Halt) {
	r.suspectHalt(suspected)
	r.output.ReplayRequired = true
}

// GetMismatchHeight returns the height that the chain for Output.ReplayRequired must be below.
func (r *Replica) GetMismatchHeight() uint64 { return r.suspectedHalt.Height }

// SuspectTheft reports that the chain descends from a false snapshot. It returns true, and ReplaceChain must
// follow with a replayed chain, unless the replica has stopped signing already.
func (r *Replica) SuspectTheft() bool {
	if r.halt != nil || r.isChainObsolete {
		return false
	}
	r.suspectHalt(&Halt{Reason: HaltTheft, Height: r.ledgerHeight})
	return true
}

// checkFinalBlock looks for theft in a newly final block, and ends a replay that has reached its mismatch.
func (r *Replica) checkFinalBlock(block *event.Block) {
	switch suspected := r.suspectedHalt; {
	case block.Theft != nil && suspected == nil:
		r.requestReplay(newTheftHalt(block.Theft))
	case block.Theft != nil:
		r.setHalt(newTheftHalt(block.Theft))
	case suspected == nil || block.Height < suspected.Height:
	case suspected.Reason == HaltDivergence && block.Checkpoint != suspected.Attestations[0].Checkpoint:
		r.setHalt(newDivergenceHalt(block.Checkpoint, suspected.Attestations))
	default:
		r.suspectedHalt = nil
		for _, peer := range r.peers.ordered {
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

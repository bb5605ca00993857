package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// An owner may request rotationRequestsMax rotations at once, and regains one request every
// rotationRequestMs. Leaving and returning moves the limit, so without this bound one operator
// could evict bids in every second block.
const (
	rotationRequestsMax = 12
	rotationRequestMs   = 5 * ledger.MinuteMs
)

func (r *Registry) canRequestRotation(operator *Operator) bool {
	return operator.rateLimitHeight <= r.height+(rotationRequestsMax-1)*r.profile.CountBlocks(rotationRequestMs)
}

// countRotationRequest counts a request of an approved operator, since no other can be elected.
func (r *Registry) countRotationRequest(operator *Operator) {
	if operator.IsApproved {
		r.modifyOperator(operator).rateLimitHeight = max(operator.rateLimitHeight, r.height) + r.profile.CountBlocks(rotationRequestMs)
	}
}

// reserveKeyProof reports whether this block has not yet verified a key proof for owner. A proof
// costs as much as a hundred orders, so each entry of the registry gets one verification a block.
func (r *Registry) reserveKeyProof(owner ledger.Address) bool {
	if slices.Contains(r.keyProofSenders, owner) {
		return false
	}
	r.keyProofSenders = append(r.keyProofSenders, owner)
	return true
}

// transferKeyProof charges the verification of a displaced candidate to the one that takes its entry.
func (r *Registry) transferKeyProof(displaced, successor ledger.Address) {
	if index := slices.Index(r.keyProofSenders, displaced); index >= 0 {
		r.keyProofSenders[index] = successor
	}
}

// ballotsPerBlockMax lets a signer approve every operator and vote on everything in one block. Each
// ballot copies a list, so their number bounds the work of a block.
const ballotsPerBlockMax = 512

// reserveBallot reports whether owner may send one more approval, expulsion or vote in this block.
func (r *Registry) reserveBallot(owner ledger.Address) bool {
	if !r.Rules().HasThresholdBallots {
		return true
	}
	if r.ballotCounts == nil {
		r.ballotCounts = make(map[ledger.Address]int)
	}
	r.ballotCounts[owner]++
	return r.ballotCounts[owner] <= ballotsPerBlockMax
}

package registry

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The ledger reserves space only for seated keys, so full blocks can exclude a candidate's own heartbeats. Signers
// therefore relay its attestations, which prove the same: that a node with its key has the current state.

func (currentRules) acceptsRelayedHeartbeats() bool { return true }

// findApprovedCandidate returns the operator whose current key is key if it needs only heartbeats and an election, or nil.
func (r *Registry) findApprovedCandidate(key ledger.PublicKey) *Operator {
	operator, found := r.FindOperator(r.ownersBySigningAddress[key.Address()])
	if !found {
		return nil
	}
	if standing := r.GetStanding(operator); standing != StandingAwaitingHeartbeat && standing != StandingEligible {
		return nil
	}
	return operator
}

// NeedsRelayedHeartbeat reports whether key is an approved candidate's, and its heartbeat is overdue or must confirm a rotation.
func (r *Registry) NeedsRelayedHeartbeat(key ledger.PublicKey) bool {
	candidate := r.findApprovedCandidate(key)
	if candidate == nil || !r.getRules().acceptsRelayedHeartbeats() {
		return false
	}
	ageBlocks := r.height - candidate.HeartbeatHeight
	return r.GetHealth(candidate) != Healthy || ageBlocks >= r.parameters[protocol.HeartbeatIntervalBlocks] ||
		(r.AwaitsConfirmation() && (candidate.HeartbeatHeight <= r.dueHeight || ageBlocks+1 >= confirmationBlocks))
}

// applyRelayHeartbeat records only a healthy attestation that is newer than the candidate's last heartbeat, so
// relayer cannot use an old one against the candidate.
func (r *Registry) applyRelayHeartbeat(relayer *Operator, attestation protocol.Attestation) protocol.Reason {
	if !r.Elected().HasMember(relayer.Owner) {
		return protocol.ReasonNotSigner
	}
	// The owner's verification stays free, or a stolen signing key could prevent its own replacement.
	if !r.reserveKeyProof(relayer.signingAddress) {
		return protocol.ReasonRateLimited
	}
	candidate := r.findApprovedCandidate(attestation.Key)
	if candidate == nil || attestation.Height >= r.height || attestation.StateHash.IsZero() {
		return protocol.ReasonInvalidHeartbeat
	}
	health, lagBlocks := r.evaluateHeartbeat(protocol.Heartbeat{FinalHeight: attestation.Height, StateHash: attestation.StateHash})
	if health != Healthy || !attestation.Verify(r.chainID) {
		return protocol.ReasonInvalidHeartbeat
	}
	if candidate.ReportedHealth == Silent || r.height-lagBlocks > candidate.HeartbeatHeight-candidate.LagBlocks {
		r.recordHeartbeat(&r.modifyOperator(candidate).HeartbeatRecord, health, lagBlocks)
	}
	return protocol.ReasonNone
}

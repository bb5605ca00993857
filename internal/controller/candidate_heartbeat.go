package controller

import "github.com/kaldera-market/kaldera/protocol"

// queueCandidateAttestation selects at most one attestation of each final height for a protocol.RelayHeartbeat.
// attestation matches the own checkpoint, and must be the first of its height from sender, which bounds the verifications.
func (c *Controller) queueCandidateAttestation(sender *peer, attestation protocol.Attestation) {
	signers := c.getRegistry()
	if signers.Elected().HasMember(sender.Owner) || attestation.Height != c.chain.Final().Height ||
		attestation.Height == c.candidateAttestation.Height || !c.isCaughtUp() || !signers.NeedsRelayedHeartbeat(attestation.Key) {
		return
	}
	operator, _ := c.findOwnOperator()
	if operator != nil && signers.Elected().HasMember(operator.Owner) && attestation.Verify(c.config.Genesis.ChainID) {
		c.candidateAttestation, c.isCandidateAttestationQueued = attestation, true
	}
}

// takeCandidateHeartbeat returns the operation for the queued attestation, or nil if there is none of the final height.
func (c *Controller) takeCandidateHeartbeat() protocol.Operation {
	isCurrent := c.isCandidateAttestationQueued && c.candidateAttestation.Height == c.chain.Final().Height
	c.isCandidateAttestationQueued = false
	if !isCurrent {
		return nil
	}
	return protocol.RelayHeartbeat{Attestation: c.candidateAttestation}
}

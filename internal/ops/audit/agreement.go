package audit

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// mismatch is the first wrong hash that one signing key published, and how many it published.
type mismatch struct {
	height  uint64
	message string
	count   int
}

// agreementLog is what the nodes have published. Its maps are keyed by the signing key's address.
type agreementLog struct {
	heartbeats map[ledger.Address][]heartbeatRecord
	mismatches map[ledger.Address]*mismatch
	attesters  map[ledger.Address]bool
	// earlyAttestations holds the attestations of blocks that are not yet audited, by height.
	earlyAttestations map[uint64][]protocol.Attestation
}

func newAgreementLog() agreementLog {
	return agreementLog{
		heartbeats:        map[ledger.Address][]heartbeatRecord{},
		mismatches:        map[ledger.Address]*mismatch{},
		attesters:         map[ledger.Address]bool{},
		earlyAttestations: map[uint64][]protocol.Attestation{},
	}
}

func (l *agreementLog) addMismatch(signer ledger.Address, height uint64, format string, arguments ...any) {
	if l.mismatches[signer] == nil {
		l.mismatches[signer] = &mismatch{height: height, message: fmt.Sprintf(format, arguments...)}
	}
	l.mismatches[signer].count++
}

// RecordAttestation verifies a node's attestation and compares it with the replay, now or when its
// block is applied.
func (a *Auditor) RecordAttestation(attestation protocol.Attestation) {
	a.compareAttestation(attestation, attestation.Verify(a.genesis.ChainID))
}

func (a *Auditor) compareAttestation(attestation protocol.Attestation, isSignatureValid bool) {
	signer, height := attestation.Key.Address(), attestation.Height
	block := a.findBlock(height)
	switch {
	case !isSignatureValid:
		a.agreement.addMismatch(signer, height, "published an attestation with an invalid signature")
	case block == nil:
		a.agreement.earlyAttestations[height] = append(a.agreement.earlyAttestations[height], attestation)
		return
	case attestation.Checkpoint != block.checkpoint:
		a.agreement.addMismatch(signer, height, "attested state hash %s of block %s, expected %s of %s",
			attestation.StateHash, attestation.BlockHash, block.checkpoint.StateHash, block.checkpoint.BlockHash)
	}
	a.agreement.attesters[signer] = true
	a.evidence.P5.AttestationCount++
}

func (a *Auditor) compareEarlyAttestations() {
	height := a.getHead().Height
	for _, attestation := range a.agreement.earlyAttestations[height] {
		a.compareAttestation(attestation, true)
	}
	delete(a.agreement.earlyAttestations, height)
}

func (a *Auditor) auditHeartbeat(sender ledger.Address, heartbeat protocol.Heartbeat) {
	block := a.findBlock(heartbeat.FinalHeight)
	if block == nil {
		return
	}
	a.evidence.P5.HeartbeatCount++
	isCorrect := heartbeat.StateHash == block.checkpoint.StateHash
	// Anyone with the minimum bond can send heartbeats, so only a signer's can break P5.
	isSender := func(key ledger.WeightedKey) bool { return key.Key.Address() == sender }
	if !isCorrect && slices.ContainsFunc(a.custody.authority.Keys, isSender) {
		a.agreement.addMismatch(sender, heartbeat.FinalHeight, "sent a heartbeat with state hash %s, expected %s",
			heartbeat.StateHash, block.checkpoint.StateHash)
	}
	a.recordLiveness(sender, heartbeat.FinalHeight, isCorrect)
}

// checkAgreement reports each node that published a wrong hash once, unless it is declared faulty.
func (a *Auditor) checkAgreement(log *violationLog, faultyKeys []ledger.PublicKey, evidence *AgreementEvidence) {
	evidence.AttestingNodeCount = len(a.agreement.attesters)
	evidence.ComparedHashCount = evidence.AttestationCount + evidence.HeartbeatCount + evidence.ServedBlockCount
	for _, signer := range slices.SortedFunc(maps.Keys(a.agreement.mismatches), ledger.Address.Compare) {
		first := a.agreement.mismatches[signer]
		if slices.ContainsFunc(faultyKeys, func(key ledger.PublicKey) bool { return key.Address() == signer }) {
			evidence.FaultyHashCount += first.count
		} else {
			log.addViolation(PromiseAgreement, first.height, "the node with signing address %s %s (mismatches: %d)",
				signer, first.message, first.count)
		}
	}
}

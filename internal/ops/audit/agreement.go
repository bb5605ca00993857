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
	Height  uint64
	Message string
	Count   int
}

// agreementLog is what the nodes have published. Its maps are keyed by the signing key's address.
type agreementLog struct {
	Heartbeats map[ledger.Address][]heartbeatRecord
	Mismatches map[ledger.Address]*mismatch
	Attesters  map[ledger.Address]bool
	// EarlyAttestations holds the attestations of blocks that are not yet audited, by height.
	EarlyAttestations map[uint64][]protocol.Attestation
}

func newAgreementLog() agreementLog {
	return agreementLog{
		Heartbeats:        map[ledger.Address][]heartbeatRecord{},
		Mismatches:        map[ledger.Address]*mismatch{},
		Attesters:         map[ledger.Address]bool{},
		EarlyAttestations: map[uint64][]protocol.Attestation{},
	}
}

func (l *agreementLog) addMismatch(signer ledger.Address, height uint64, format string, arguments ...any) {
	if l.Mismatches[signer] == nil {
		l.Mismatches[signer] = &mismatch{Height: height, Message: fmt.Sprintf(format, arguments...)}
	}
	l.Mismatches[signer].Count++
}

// RecordAttestation verifies a node's attestation and compares it with the replay, now or when its
// block is applied.
func (a *Auditor) RecordAttestation(attestation protocol.Attestation) {
	a.compareAttestation(attestation, attestation.Verify(a.genesis.ChainID))
}

func (a *Auditor) compareAttestation(attestation protocol.Attestation, isSignatureValid bool) {
	signer, height := attestation.Key.Address(), attestation.Height
	expected := a.findCheckpoint(height)
	switch {
	case !isSignatureValid:
		a.Agreement.addMismatch(signer, height, "published an attestation with an invalid signature")
	case expected == nil:
		a.Agreement.EarlyAttestations[height] = append(a.Agreement.EarlyAttestations[height], attestation)
		return
	case attestation.Checkpoint != *expected:
		a.Agreement.addMismatch(signer, height, "attested state hash %s of block %s, expected %s of %s",
			attestation.StateHash, attestation.BlockHash, expected.StateHash, expected.BlockHash)
	}
	a.Agreement.Attesters[signer] = true
	a.Evidence.P5.AttestationCount++
}

func (a *Auditor) compareEarlyAttestations() {
	height := a.getHead().Height
	for _, attestation := range a.Agreement.EarlyAttestations[height] {
		a.compareAttestation(attestation, true)
	}
	delete(a.Agreement.EarlyAttestations, height)
}

func (a *Auditor) auditHeartbeat(sender ledger.Address, heartbeat protocol.Heartbeat) {
	block := a.findBlock(heartbeat.FinalHeight)
	if block == nil {
		a.recordLiveness(sender, heartbeat.FinalHeight, true)
		return
	}
	a.Evidence.P5.HeartbeatCount++
	isCorrect := heartbeat.StateHash == block.Checkpoint.StateHash
	// Anyone with the minimum bond can send heartbeats, so only a signer's can break P5.
	isSender := func(key ledger.WeightedKey) bool { return key.Key.Address() == sender }
	if !isCorrect && slices.ContainsFunc(a.Custody.getAuthority().Keys, isSender) {
		a.Agreement.addMismatch(sender, heartbeat.FinalHeight, "sent a heartbeat with state hash %s, expected %s",
			heartbeat.StateHash, block.Checkpoint.StateHash)
	}
	a.recordLiveness(sender, heartbeat.FinalHeight, isCorrect)
}

// checkAgreement reports each node that published a wrong hash once, unless it is declared faulty.
func (a *Auditor) checkAgreement(log *violationLog, faultyKeys []ledger.PublicKey, evidence *AgreementEvidence) {
	evidence.AttestingNodeCount = len(a.Agreement.Attesters)
	evidence.ComparedHashCount = evidence.AttestationCount + evidence.HeartbeatCount + evidence.ServedBlockCount
	for _, signer := range slices.SortedFunc(maps.Keys(a.Agreement.Mismatches), ledger.Address.Compare) {
		first := a.Agreement.Mismatches[signer]
		if slices.ContainsFunc(faultyKeys, func(key ledger.PublicKey) bool { return key.Address() == signer }) {
			evidence.FaultyHashCount += first.Count
		} else {
			log.addViolation(PromiseAgreement, first.Height, "the node with signing address %s %s (mismatches: %d)",
				signer, first.Message, first.Count)
		}
	}
}

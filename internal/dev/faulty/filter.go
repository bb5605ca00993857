package faulty

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/replica"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Mode is a faulty behaviour. In every mode but None the node submits no batch but keeps sending
// heartbeats, so that it stays in the signer set and keeps being drawn as a collector.
type Mode string

// The modes.
const (
	None Mode = ""
	// WrongSignatures sends well-formed batch signatures that fail only a full verification.
	WrongSignatures Mode = "wrong_signatures"
	// WrongHashes sends validly signed attestations of a wrong state hash, the same on all such nodes.
	WrongHashes Mode = "wrong_hashes"
	// Silent stays connected to its peers and sends them nothing.
	Silent Mode = "silent"
)

// FilterOutput returns what a node in mode does instead of output, which it has just taken from source.
func FilterOutput(mode Mode, source *replica.Replica, output replica.Output) replica.Output {
	if mode == None {
		return output
	}
	output.Submissions = slices.DeleteFunc(output.Submissions, func(submission replica.Submission) bool {
		if !IsWithheld(submission.Transactions) {
			return false
		}
		source.HandleSubmitResults(submission, ReportAccepted(submission.Transactions))
		return true
	})
	if mode == Silent {
		output.Messages = nil
	}
	for index, message := range output.Messages {
		output.Messages[index].Payload = CorruptPayload(mode, source.Chain().Genesis().ChainID, source.GetIdentityKey(), message.Payload)
	}
	return output
}

// IsWithheld reports whether a faulty node keeps a submission from the ledger.
func IsWithheld(submission []*ledger.SignedTransaction) bool {
	return slices.ContainsFunc(submission, func(signed *ledger.SignedTransaction) bool {
		return signed.Transaction.Lane == protocol.LaneTransfer && !signed.Transaction.Anchor.Hash.IsZero()
	})
}

// ReportAccepted returns the results that make a node believe that a withheld submission is pending.
func ReportAccepted(submission []*ledger.SignedTransaction) []ledger.SubmitResult {
	return slices.Repeat([]ledger.SubmitResult{{Code: ledger.SubmitAccepted}}, len(submission))
}

// CorruptPayload falsifies a message between replicas as mode says. It returns any other payload unchanged.
func CorruptPayload(mode Mode, chainID ledger.ChainID, key *ledger.PrivateKey, payload []byte) []byte {
	content, err := replica.DecodeContent(payload)
	if err != nil {
		return payload
	}
	if mode == WrongSignatures {
		for index := range content.Shares {
			content.Shares[index].Signature[32] ^= 1 // The lowest bit of the scalar, which stays canonical.
		}
		return content.Encode()
	}
	for index, attestation := range content.Attestations {
		attestation.StateHash[0] ^= 1
		content.Attestations[index] = protocol.SignCheckpoint(chainID, attestation.Checkpoint, key)
	}
	return content.Encode()
}

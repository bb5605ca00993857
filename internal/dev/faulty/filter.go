package faulty

import (
	"fmt"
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
		if submission.IsHeartbeat() {
			return false
		}
		accepted := []ledger.SubmitResult{{Code: ledger.SubmitAccepted}}
		source.HandleSubmitResults(submission, slices.Repeat(accepted, len(submission.Transactions)))
		return true
	})
	if mode == Silent {
		output.Messages = nil
	}
	for index, message := range output.Messages {
		output.Messages[index].Payload = corruptPayload(mode, source, message.Payload)
	}
	return output
}

func corruptPayload(mode Mode, source *replica.Replica, payload []byte) []byte {
	content, err := replica.DecodeContent(payload)
	if err != nil {
		panic(fmt.Sprintf("a replica produced a malformed message: %v", err))
	}
	if mode == WrongSignatures {
		for index := range content.Shares {
			content.Shares[index].Signature[32] ^= 1 // The lowest bit of the scalar, which stays canonical.
		}
		return content.Encode()
	}
	chainID, key := source.Chain().Genesis().ChainID, source.GetIdentityKey()
	for index, attestation := range content.Attestations {
		attestation.StateHash[0] ^= 1
		content.Attestations[index] = protocol.SignCheckpoint(chainID, attestation.Checkpoint, key)
	}
	return content.Encode()
}

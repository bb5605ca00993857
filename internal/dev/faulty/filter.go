package faulty

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Mode is a faulty behaviour. In every mode but None the node submits no batch but keeps sending
// heartbeats, so that it stays in the signer set and keeps being drawn as a collector.
type Mode string

// The modes.
const (
	None Mode = ""
	// WrongSignatures sends and posts well-formed batch signatures that fail only a full verification.
	WrongSignatures Mode = "wrong_signatures"
	// WrongHashes sends validly signed attestations of a wrong state hash, the same on all such nodes.
	WrongHashes Mode = "wrong_hashes"
	// Silent stays connected to its peers and sends them nothing, and posts no signature.
	Silent Mode = "silent"
)

// FilterOutput returns what a node in mode does instead of output, which it has just taken from source.
func FilterOutput(mode Mode, source *controller.Controller, output controller.Output) controller.Output {
	if mode == None {
		return output
	}
	submissions := output.Submissions
	output.Submissions = nil
	for _, submission := range submissions {
		filtered := FilterSubmission(mode, source.GetIdentityKey(), submission.Transactions)
		if filtered == nil {
			source.HandleSubmitResults(submission, ReportAccepted(submission.Transactions))
			continue
		}
		submission.Transactions = filtered
		output.Submissions = append(output.Submissions, submission)
	}
	if mode == Silent {
		output.Messages = nil
		output.RelayMessages = nil
		output.DistanceMessages = nil
	}
	for index, message := range output.Messages {
		output.Messages[index].Payload = CorruptPayload(mode, source.Chain().Genesis().ChainID, source.GetIdentityKey(), message.Payload)
	}
	return output
}

// FilterSubmission returns what a node in a mode other than None, with the signing key key, sends to the
// ledger in place of submission. It returns nil if the node withholds it.
func FilterSubmission(mode Mode, key *ledger.PrivateKey, submission []*ledger.SignedTransaction) []*ledger.SignedTransaction {
	if len(submission) == 0 {
		return nil
	}
	transaction := submission[0].Transaction
	isBatch := transaction.Lane == protocol.LaneTransfer && !transaction.Anchor.Hash.IsZero()
	operation, conditions, _ := protocol.DecodeWithConditions(transaction.Operations[0].Data)
	post, isPost := operation.(protocol.PostSignatures)
	switch {
	case isBatch || (isPost && mode == Silent):
		return nil
	case isPost && mode == WrongSignatures:
		for index := range post.Signatures {
			corruptSignature(&post.Signatures[index].Signature)
		}
		transaction.Operations = conditions.Attach(protocol.WrapOperations(post))
		return []*ledger.SignedTransaction{ledger.SignTransaction(submission[0].ChainID, transaction, key)}
	default:
		return submission
	}
}

// corruptSignature flips the lowest bit of the scalar, which stays canonical.
func corruptSignature(signature *ledger.Signature) { signature[32] ^= 1 }

// ReportAccepted returns the results that make a node believe that a withheld submission is pending.
func ReportAccepted(submission []*ledger.SignedTransaction) []ledger.SubmitResult {
	return slices.Repeat([]ledger.SubmitResult{{Code: ledger.SubmitAccepted}}, len(submission))
}

// CorruptPayload falsifies a message between controllers as mode says. It returns any other payload unchanged.
func CorruptPayload(mode Mode, chainID ledger.ChainID, key *ledger.PrivateKey, payload []byte) []byte {
	content, err := controller.DecodeContent(payload)
	if err != nil {
		return payload
	}
	if mode == WrongSignatures {
		for index := range content.Shares {
			corruptSignature(&content.Shares[index].Signature)
		}
		return content.Encode()
	}
	for index, attestation := range content.Attestations {
		attestation.StateHash[0] ^= 1
		content.Attestations[index] = protocol.SignCheckpoint(chainID, attestation.Checkpoint, key)
	}
	return content.Encode()
}

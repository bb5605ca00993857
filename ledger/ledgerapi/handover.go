package ledgerapi

import (
	"github.com/kaldera-market/kaldera/ledger"
)

// HandoverPath takes a POST of a HandoverRequest, and answers with the ledger.BlockRef of a block that the next key has signed.
const HandoverPath = "/v1/handover"

// ApproveHandover returns the consent of one of custody's keys to the producer key next. A ledger never uses a key twice, so it counts once.
func ApproveHandover(chainID ledger.ChainID, seatKey *ledger.PrivateKey, next ledger.PublicKey) ledger.KeySignature {
	return ledger.KeySignature{Key: seatKey.PublicKey(), Signature: seatKey.Sign(computeApprovalDigest(chainID, next))}
}

func computeApprovalDigest(chainID ledger.ChainID, next ledger.PublicKey) ledger.Hash {
	return ledger.ComputeDigest("ledger/handover-approval", chainID, next[:])
}

// IsApproval reports whether approval is a result of ApproveHandover for next.
func IsApproval(chainID ledger.ChainID, approval ledger.KeySignature, next ledger.PublicKey) bool {
	return approval.Key.Verify(computeApprovalDigest(chainID, next), approval.Signature)
}

// HandoverRequest asks the ledger to produce with NextKey, which every replica must hold.
type HandoverRequest struct {
	NextKey   ledger.PublicKey      `json:"next_key"`
	Approvals []ledger.KeySignature `json:"approvals"`
	Signature ledger.Signature      `json:"signature"`
}

// SignHandoverRequest returns the request of the ledger's present producer.
func SignHandoverRequest(chainID ledger.ChainID, producer *ledger.PrivateKey, next ledger.PublicKey, approvals []ledger.KeySignature) HandoverRequest {
	request := HandoverRequest{NextKey: next, Approvals: approvals}
	request.Signature = producer.Sign(request.computeDigest(chainID))
	return request
}

// IsSignedBy reports whether producer has signed r.
func (r HandoverRequest) IsSignedBy(chainID ledger.ChainID, producer ledger.PublicKey) bool {
	return producer.Verify(r.computeDigest(chainID), r.Signature)
}

func (r HandoverRequest) computeDigest(chainID ledger.ChainID) ledger.Hash {
	return ledger.ComputeDigest("ledger/handover-request", chainID, r.NextKey[:])
}

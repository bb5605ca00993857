package ledgerapi

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// UpgradePath is the route that switches a ledger to header version 2.
	UpgradePath = "/v1/upgrade"
	// HeaderV2Parameter in the query of a block stream says that its reader can decode header version 2. Only a ledger of 0.5.0 reads it.
	HeaderV2Parameter = "header_v2"
)

// UpgradeRequest is the body of a POST to UpgradePath. Only the holder of the producer key can make one.
type UpgradeRequest struct {
	// IsForced makes a ledger of 0.5.0 ignore the followers that cannot decode the new headers. A later one only logs it.
	IsForced  bool             `json:"is_forced"`
	Signature ledger.Signature `json:"signature"`
}

// SignUpgradeRequest returns the request of the ledger's producer.
func SignUpgradeRequest(chainID ledger.ChainID, producer *ledger.PrivateKey, isForced bool) UpgradeRequest {
	request := UpgradeRequest{IsForced: isForced}
	request.Signature = producer.Sign(request.computeDigest(chainID))
	return request
}

// IsSignedBy reports whether producer has signed r.
func (r UpgradeRequest) IsSignedBy(chainID ledger.ChainID, producer ledger.PublicKey) bool {
	return producer.Verify(r.computeDigest(chainID), r.Signature)
}

func (r UpgradeRequest) computeDigest(chainID ledger.ChainID) ledger.Hash {
	return ledger.ComputeDigest("ledger/upgrade", chainID, []byte{ledger.Version2}, codec.AppendBool(nil, r.IsForced))
}

package signers

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

func (r *Registry) applySetSigningKey(operator *Operator, operation protocol.SetSigningKey) protocol.Reason {
	// A proof costs as much as a hundred orders, so an owner gets one verification a block.
	if slices.Contains(r.keyProofSenders, operator.Owner) {
		return protocol.ReasonRateLimited
	}
	r.keyProofSenders = append(r.keyProofSenders, operator.Owner)
	// An operator may return to its own elected key, but to no current key and no owner key.
	holder, isHeld := r.FindOperatorByKey(operation.Key)
	if (isHeld && holder.Owner != operator.Owner) || r.findControlledOperator(operation.Key.Address()) != nil {
		return protocol.ReasonKeyInUse
	}
	if !operation.VerifyProof(r.chainID, operator.Owner) {
		return protocol.ReasonInvalidKeyProof
	}
	operator = r.modifyOperator(operator)
	operator.setSigningKey(operation.Key)
	// The old key's heartbeats do not show that any node holds the new one.
	operator.ReportedHealth, operator.HeartbeatHeight, operator.LagBlocks = Silent, r.height, 0
	return protocol.ReasonNone
}

func (r *Registry) applySetEndpoint(operator *Operator, operation protocol.SetEndpoint) protocol.Reason {
	if protocol.ValidateEndpoint(operation.Endpoint) != nil {
		return protocol.ReasonInvalidEndpoint
	}
	r.modifyOperator(operator).Endpoint = operation.Endpoint
	return protocol.ReasonNone
}

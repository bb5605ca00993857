package registry

import (
	"cmp"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// findControlledOperator returns the operator whose owner or signing key is sender, or nil.
func (r *Registry) findControlledOperator(sender ledger.Address) *Operator {
	operator, _ := r.FindOperator(cmp.Or(r.ownersBySigningAddress[sender], sender))
	return operator
}

// IsOperatorAddress reports whether address is that of an operator's owner, signing key or substitute key.
func (r *Registry) IsOperatorAddress(address ledger.Address) bool {
	_, isSubstitute := r.FindSubstitute(address)
	return isSubstitute || r.findControlledOperator(address) != nil
}

// indexSigningAddresses builds a new index, because earlier registries share the old one.
func (r *Registry) indexSigningAddresses() {
	r.ownersBySigningAddress = make(map[ledger.Address]ledger.Address, len(r.operators))
	for _, operator := range r.operators {
		if !operator.SigningKey.IsZero() {
			r.ownersBySigningAddress[operator.signingAddress] = operator.Owner
		}
	}
}

func (r *Registry) applySetSigningKey(operator *Operator, operation protocol.SetSigningKey) protocol.Reason {
	// An operator that returns with the same node repeats its key.
	if operation.Key == operator.SigningKey && !operation.Key.IsZero() {
		return protocol.ReasonNone
	}
	if !r.canRequestRotation(operator) || !r.reserveKeyProof(operator.Owner) {
		return protocol.ReasonRateLimited
	}
	// An operator may return to its own elected key, but not take another operator's key or an owner key.
	holder, isHeld := r.FindOperatorByKey(operation.Key)
	if (isHeld && holder.Owner != operator.Owner) || r.findControlledOperator(operation.Key.Address()) != nil {
		return protocol.ReasonKeyInUse
	}
	if !operation.VerifyProof(r.chainID, operator.Owner) {
		return protocol.ReasonInvalidKeyProof
	}
	operator = r.modifyOperator(operator)
	// The old key's heartbeats do not show that any node holds the new one.
	r.switchHeartbeatRecord(operator, operation.Key)
	operator.setSigningKey(operation.Key)
	r.indexSigningAddresses()
	r.countRotationRequest(operator)
	operator.SupportedRulesVersion = 0
	return protocol.ReasonNone
}

func (r *Registry) applySetEndpoint(operator *Operator, operation protocol.SetEndpoint) protocol.Reason {
	if protocol.ValidateEndpoint(operation.Endpoint) != nil {
		return protocol.ReasonInvalidEndpoint
	}
	r.modifyOperator(operator).Endpoint = operation.Endpoint
	return protocol.ReasonNone
}

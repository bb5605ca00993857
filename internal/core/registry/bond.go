package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// OperatorsMax bounds the signers, candidates and leavers together.
const OperatorsMax = 400

// applyBond adds to the bond of operator, or registers sender if operator is nil.
func (r *Registry) applyBond(
	sender ledger.Address, operator *Operator, bond protocol.Bond, balances Balances,
) protocol.Reason {
	var displaced *Operator
	isReturning := operator != nil && (operator.IsLeaving() || !r.Sealing().Elected().HasMember(sender))
	switch {
	case bond.Amount == 0:
		return protocol.ReasonInvalidAmount
	case operator != nil && operator.Owner != sender:
		return protocol.ReasonKeyInUse
	case isReturning && !r.canRequestRotation(operator):
		return protocol.ReasonRateLimited
	case operator == nil && bond.Amount < r.parameters[protocol.BondMin]:
		return protocol.ReasonBelowMinimum
	case operator == nil && len(r.operators) >= OperatorsMax:
		displaced = r.findSmallestUnapproved()
		if displaced == nil || displaced.Bond >= bond.Amount {
			return protocol.ReasonOperatorsFull
		}
	}
	if !balances.Debit(sender, r.primary.BondAsset, bond.Amount) {
		return protocol.ReasonInsufficientBalance
	}
	if displaced != nil {
		r.releaseOperator(displaced, balances)
		r.transferKeyProof(displaced.Owner, sender)
	}
	if operator == nil {
		operator = r.insertOperator(sender)
	}
	operator = r.modifyOperator(operator)
	operator.Bond += bond.Amount
	operator.LeaveHeight, operator.ReleaseHeight = 0, 0
	if isReturning {
		r.countRotationRequest(operator)
	}
	return protocol.ReasonNone
}

// findSmallestUnapproved returns the candidate that a larger bond displaces from a full registry,
// so that minimum bonds cannot occupy every entry.
func (r *Registry) findSmallestUnapproved() (smallest *Operator) {
	for _, operator := range r.operators {
		if !operator.IsApproved && (smallest == nil || operator.Bond < smallest.Bond) {
			smallest = operator
		}
	}
	return smallest
}

func (r *Registry) applyUnbond(operator *Operator) protocol.Reason {
	if operator.IsLeaving() {
		return protocol.ReasonAlreadyLeaving
	}
	r.modifyOperator(operator).LeaveHeight = r.height
	return protocol.ReasonNone
}

// releaseBonds starts the unbonding period of each leaver that is in no set, and returns the bonds
// whose period has ended. A candidate that was never approved never signed, so it does not wait.
func (r *Registry) releaseBonds(balances Balances) {
	if r.closing.Stage == StageClosed {
		return
	}
	for index := len(r.operators) - 1; index >= 0; index-- {
		operator := r.operators[index]
		if !operator.IsLeaving() || r.Elected().HasMember(operator.Owner) || r.Sealing().Elected().HasMember(operator.Owner) {
			continue
		}
		if operator.IsApproved && operator.ReleaseHeight == 0 {
			r.modifyOperator(operator).ReleaseHeight = r.height + ledger.FinalityDepth +
				r.parameters[protocol.UnbondingBlocks]
		} else if r.height >= operator.ReleaseHeight {
			r.releaseOperator(operator, balances)
		}
	}
}

func (r *Registry) releaseOperator(operator *Operator, balances Balances) {
	balances.Credit(operator.Owner, r.primary.BondAsset, operator.Bond)
	creditFees(operator, balances)
	r.setSubstitute(operator.Owner, ledger.PublicKey{})
	index, _ := r.searchOperators(operator.Owner)
	r.operators = slices.Delete(r.operators, index, index+1)
	if !operator.SigningKey.IsZero() {
		r.indexSigningAddresses()
	}
}

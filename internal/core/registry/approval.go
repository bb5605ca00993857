package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Approval is one signer's consent to counting an operator's bond up to an amount.
type Approval struct {
	Approver ledger.Address
	Bond     uint64
}

func (r *Registry) applyApproveBond(approver *Operator, operation protocol.ApproveBond) protocol.Reason {
	operator, found := r.FindOperator(operation.Owner)
	if !found {
		return protocol.ReasonUnknownCandidate
	}
	if operation.Bond > protocol.AmountMax {
		return protocol.ReasonInvalidAmount
	}
	// Dropping former signers bounds the list by the size of the set.
	approvals := cloneWithout(operator.Approvals, func(approval Approval) bool {
		return approval.Approver == approver.Owner || !r.Elected().HasMember(approval.Approver)
	})
	if operation.Bond > operator.ApprovedBond {
		index, _ := slices.BinarySearchFunc(approvals, approver.Owner, func(approval Approval, owner ledger.Address) int {
			return approval.Approver.Compare(owner)
		})
		approvals = slices.Insert(approvals, index, Approval{Approver: approver.Owner, Bond: operation.Bond})
	}
	r.modifyOperator(operator).Approvals = approvals
	return protocol.ReasonNone
}

func (r *Registry) applyExpel(voter *Operator, operation protocol.Expel) protocol.Reason {
	operator, found := r.FindOperator(operation.Owner)
	if !found {
		return protocol.ReasonUnknownCandidate
	}
	expellers := cloneWithout(operator.Expellers, func(owner ledger.Address) bool {
		return owner == voter.Owner || !r.Elected().HasMember(owner)
	})
	// Support that arrives after the expulsion must not count against a later admission.
	if !operation.Revoke && operator.ApprovedBond > 0 {
		expellers = append(expellers, voter.Owner)
	}
	r.modifyOperator(operator).Expellers = expellers
	return protocol.ReasonNone
}

// SumApprovalWeight returns the elected weight whose open approval of operator covers bond.
func (r *Registry) SumApprovalWeight(operator *Operator, bond uint64) (weight uint64) {
	for _, approval := range operator.Approvals {
		if approval.Bond >= bond {
			weight += r.Elected().GetWeight(approval.Approver)
		}
	}
	return weight
}

// tallyApprovals counts the elected weight, so that suspending the objectors passes nothing.
func (currentRules) tallyApprovals(r *Registry) {
	elected := r.Elected()
	for _, operator := range r.operators {
		if elected.SumWeight(operator.Expellers) >= elected.Authority.Threshold {
			r.revokeApproval(operator)
			r.modifyOperator(operator).LeaveHeight = cmp.Or(operator.LeaveHeight, r.height)
		} else if bond := r.findApprovedBond(operator); bond > 0 {
			r.approveBond(operator, bond)
		}
	}
}

// findApprovedBond returns the largest bond that open approvals with the threshold weight cover, or 0.
func (r *Registry) findApprovedBond(operator *Operator) uint64 {
	weight, threshold := r.SumApprovalWeight(operator, 0), r.Elected().Authority.Threshold
	if weight < threshold {
		return 0
	}
	bonds := make([]weightedValue, len(operator.Approvals))
	for index, approval := range operator.Approvals {
		bonds[index] = weightedValue{approval.Bond, r.Elected().GetWeight(approval.Approver)}
	}
	return findQuantile(bonds, weight-threshold+1)
}

func (r *Registry) approveBond(operator *Operator, bond uint64) {
	operator = r.modifyOperator(operator)
	operator.IsApproved = true
	operator.ApprovedBond = bond
	operator.Approvals = cloneWithout(operator.Approvals, func(approval Approval) bool { return approval.Bond <= bond })
}

// revokeApproval makes operator's next election need a new approval. Otherwise a coalition could
// hold approved weight outside the elected set, and add it at will.
func (r *Registry) revokeApproval(operator *Operator) {
	operator = r.modifyOperator(operator)
	operator.ApprovedBond = 0
	operator.Approvals = nil
	operator.Expellers = nil
}

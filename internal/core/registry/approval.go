package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Ballot is one signer's support, cast in block Height, for a membership decision: an operator's
// expulsion, or counting its bond up to Bond.
type Ballot struct {
	Voter  ledger.Address
	Bond   uint64
	Height uint64
}

func (r *Registry) applyApproveBond(voter *Operator, operation protocol.ApproveBond) protocol.Reason {
	operator, found := r.FindOperator(operation.Owner)
	if !found {
		return protocol.ReasonUnknownCandidate
	}
	if operation.Bond > protocol.AmountMax {
		return protocol.ReasonInvalidAmount
	}
	ballots := r.removeBallot(operator.Approvals, voter.Owner)
	if operation.Bond > operator.ApprovedBond {
		ballots = insertBallot(ballots, Ballot{Voter: voter.Owner, Bond: operation.Bond, Height: r.height})
	}
	operator = r.modifyOperator(operator)
	operator.Approvals, operator.voidedApprovals = ballots, removeVoter(operator.voidedApprovals, voter.Owner)
	return protocol.ReasonNone
}

func (r *Registry) applyExpel(voter *Operator, operation protocol.Expel) protocol.Reason {
	operator, found := r.FindOperator(operation.Owner)
	if !found {
		return protocol.ReasonUnknownCandidate
	}
	ballots := r.removeBallot(operator.Expulsions, voter.Owner)
	// Support that arrives after the expulsion must not count against a later admission.
	if !operation.Revoke && operator.ApprovedBond > 0 {
		ballots = insertBallot(ballots, Ballot{Voter: voter.Owner, Height: r.height})
	}
	operator = r.modifyOperator(operator)
	operator.Expulsions, operator.voidedExpulsions = ballots, removeVoter(operator.voidedExpulsions, voter.Owner)
	return protocol.ReasonNone
}

// removeBallot returns a copy of ballots without voter's. It also drops those of former signers, which
// bounds the list by the size of the set.
func (r *Registry) removeBallot(ballots []Ballot, voter ledger.Address) []Ballot {
	return cloneWithout(ballots, func(ballot Ballot) bool { return ballot.Voter == voter || !r.Elected().HasMember(ballot.Voter) })
}

func insertBallot(ballots []Ballot, ballot Ballot) []Ballot {
	index, _ := searchBallots(ballots, ballot.Voter)
	return slices.Insert(ballots, index, ballot)
}

func searchBallots(ballots []Ballot, voter ledger.Address) (index int, found bool) {
	return slices.BinarySearchFunc(ballots, voter, func(ballot Ballot, target ledger.Address) int { return ballot.Voter.Compare(target) })
}

// SumBallotWeight returns the elected weight of the ballots that cover bond, which is 0 for an expulsion.
// Suspended signers count, so that suspending the objectors passes nothing.
func (r *Registry) SumBallotWeight(ballots []Ballot, bond uint64) (weight uint64) {
	for _, ballot := range ballots {
		if ballot.Bond >= bond {
			weight += r.Elected().GetWeight(ballot.Voter)
		}
	}
	return weight
}

// isExpired reports whether a ballot of block castHeight no longer counts.
func (r *Registry) isExpired(castHeight uint64) bool {
	return r.Rules().HasThresholdBallots && r.height-castHeight >= r.profile.CountBlocks(protocol.BallotLifetimeMs)
}

func (r *Registry) tallyApprovals() {
	if !r.Rules().HasThresholdBallots {
		r.tallyApprovalsV1()
		return
	}
	r.dropBallots(func(ballot Ballot) bool { return r.isExpired(ballot.Height) })
	r.decideMemberships()
	for _, operator := range r.operators {
		if r.isExpired(operator.ApprovalHeight) && r.hasUnusedApproval(operator) {
			operator = r.modifyOperator(operator)
			operator.ApprovedBond = 0
			operator.Expulsions = nil
		}
		if r.Rules().ExpiresWithheldBonds {
			r.expireWithheldBond(operator)
		}
	}
}

// expireWithheldBond lowers an expired approval to the seated bond while its signer asks to leave. A leaver's larger bond does
// not count, and a retained leaver can revoke its request at any time, so it could otherwise add that weight at will.
func (r *Registry) expireWithheldBond(operator *Operator) {
	seated, isSeated := r.Sealing().Elected().FindMember(operator.Owner)
	if isSeated && operator.IsLeaving() && operator.ApprovedBond > seated.Bond && r.isExpired(operator.ApprovalHeight) {
		r.modifyOperator(operator).ApprovedBond = seated.Bond
	}
}

// decideMemberships voids ballots after each decision. After the first, a voter's older ballots all come from the block
// of its ballot in survivors. A later decision with all of those voids nothing, so each further pass removes a voter.
func (r *Registry) decideMemberships() {
	var survivors []Ballot
	isFirst := true
	for _, owner := range r.listBallotSubjects() {
		operator, _ := r.FindOperator(owner)
		decided := r.decideMembership(operator)
		if decided == nil {
			continue
		}
		isVoid := r.newVoidPredicate(decided)
		if isFirst {
			survivors = decided
		}
		if isFirst || (r.Rules().VoidsBallotsPerDecision && slices.ContainsFunc(survivors, isVoid)) {
			r.voidBallots(isVoid)
			survivors, isFirst = cloneWithout(survivors, isVoid), false
		}
	}
}

// hasUnusedApproval reports whether operator is approved, but neither has a seat nor is ready to take one.
func (r *Registry) hasUnusedApproval(operator *Operator) bool {
	return operator.ApprovedBond > 0 && !r.Sealing().Elected().HasMember(operator.Owner) && r.GetStatus(operator) != StatusEligible
}

// listBallotSubjects returns the owners of the operators on which ballots are open. The oldest ballot
// comes first, so that a decision that needs only this block's ballots does not void an older one.
func (r *Registry) listBallotSubjects() (owners []ledger.Address) {
	oldestHeights := make(map[ledger.Address]uint64)
	for _, operator := range r.operators {
		if ballots := slices.Concat(operator.Approvals, operator.Expulsions); len(ballots) > 0 {
			owners = append(owners, operator.Owner)
			oldestHeights[operator.Owner] = slices.MinFunc(ballots, func(a, b Ballot) int { return cmp.Compare(a.Height, b.Height) }).Height
		}
	}
	slices.SortStableFunc(owners, func(a, b ledger.Address) int { return cmp.Compare(oldestHeights[a], oldestHeights[b]) })
	return owners
}

// decideMembership passes operator's expulsion or approval and returns its ballots, or returns nil. It
// approves no more than the present bond, so that the operator cannot add weight at will later.
func (r *Registry) decideMembership(operator *Operator) (decided []Ballot) {
	if r.SumBallotWeight(operator.Expulsions, 0) >= r.Elected().Authority.Threshold {
		decided = operator.Expulsions
		operator = r.modifyOperator(operator)
		operator.ExpulsionHeight = r.height
		operator.LeaveHeight = cmp.Or(operator.LeaveHeight, r.height)
		r.revokeApproval(operator)
	} else if bond := min(r.findApprovedBond(operator), operator.Bond); bond > operator.ApprovedBond {
		decided = operator.Approvals
		r.modifyOperator(operator).ApprovalHeight = r.height
		r.approveBond(operator, bond)
	}
	return decided
}

// newVoidPredicate is for a proposal that passes with the ballots in decided. It matches the ballots that earlier
// blocks cast on other proposals, because their voters consented to one change of the weights and not to both.
// A ballot survives if its voter cast it in the same block as its ballot in decided (journal/ballots.md).
func (r *Registry) newVoidPredicate(decided []Ballot) func(Ballot) bool {
	return func(ballot Ballot) bool {
		if ballot.Height == r.height {
			return false
		}
		index, found := searchBallots(decided, ballot.Voter)
		return !found || decided[index].Height != ballot.Height
	}
}

func (r *Registry) voidBallots(isVoid func(Ballot) bool) {
	for _, operator := range r.operators {
		if len(operator.Approvals)+len(operator.Expulsions) > 0 {
			operator = r.modifyOperator(operator)
			operator.voidedApprovals = r.recordVoided(operator.voidedApprovals, operator.Approvals, isVoid)
			operator.voidedExpulsions = r.recordVoided(operator.voidedExpulsions, operator.Expulsions, isVoid)
		}
	}
	r.dropBallots(isVoid)
}

func (r *Registry) dropBallots(isVoid func(Ballot) bool) {
	for _, operator := range r.operators {
		if slices.ContainsFunc(operator.Approvals, isVoid) || slices.ContainsFunc(operator.Expulsions, isVoid) {
			operator = r.modifyOperator(operator)
			operator.Approvals = cloneWithout(operator.Approvals, isVoid)
			operator.Expulsions = cloneWithout(operator.Expulsions, isVoid)
		}
	}
}

// findApprovedBond returns the largest bond that open approvals with the threshold weight cover, or 0.
func (r *Registry) findApprovedBond(operator *Operator) uint64 {
	weight, threshold := r.SumBallotWeight(operator.Approvals, 0), r.Elected().Authority.Threshold
	if weight < threshold {
		return 0
	}
	bonds := make([]weightedValue, len(operator.Approvals))
	for index, approval := range operator.Approvals {
		bonds[index] = weightedValue{approval.Bond, r.Elected().GetWeight(approval.Voter)}
	}
	return findQuantile(bonds, weight-threshold+1)
}

// approveBond keeps open only the approvals that cover more of the present bond.
func (r *Registry) approveBond(operator *Operator, bond uint64) {
	operator = r.modifyOperator(operator)
	operator.IsApproved = true
	operator.ApprovedBond, operator.voidedApprovals = bond, nil
	operator.Approvals = cloneWithout(operator.Approvals, func(approval Ballot) bool { return min(approval.Bond, operator.Bond) <= bond })
}

// revokeApproval makes operator's next election need a new approval. Otherwise a coalition could
// hold approved weight outside the elected set, and add it at will.
func (r *Registry) revokeApproval(operator *Operator) {
	operator = r.modifyOperator(operator)
	operator.ApprovedBond = 0
	operator.Approvals, operator.voidedApprovals = nil, nil
	operator.Expulsions, operator.voidedExpulsions = nil, nil
}

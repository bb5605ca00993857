package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (r *Registry) applyApprove(approver *Operator, operation protocol.Approve) protocol.Reason {
	if !r.active.HasMember(approver.Owner) {
		return protocol.ReasonNotSigner
	}
	candidate, found := r.FindOperator(operation.Candidate)
	if !found || (candidate.IsApproved && operation.Revoke) {
		return protocol.ReasonUnknownCandidate
	}
	if candidate.IsApproved {
		return protocol.ReasonNone
	}
	// Dropping former signers bounds the list by the size of the set.
	approvers := cloneWithout(candidate.Approvers, func(owner ledger.Address) bool {
		return owner == approver.Owner || !r.active.HasMember(owner)
	})
	if !operation.Revoke {
		index, _ := slices.BinarySearchFunc(approvers, approver.Owner, ledger.Address.Compare)
		approvers = slices.Insert(approvers, index, approver.Owner)
	}
	r.modifyOperator(candidate).Approvers = approvers
	return protocol.ReasonNone
}

// SumApprovalWeight returns the active weight that approves a candidate that is not yet admitted.
func (r *Registry) SumApprovalWeight(candidate *Operator) uint64 {
	var weight uint64
	for _, owner := range candidate.Approvers {
		weight += r.active.GetWeight(owner)
	}
	return weight
}

func (r *Registry) tallyApprovals() {
	for _, candidate := range r.operators {
		if r.SumApprovalWeight(candidate) > r.active.TotalWeight/2 {
			candidate = r.modifyOperator(candidate)
			candidate.IsApproved, candidate.Approvers = true, nil
		}
	}
}

func (r *Registry) applyVote(voter *Operator, vote protocol.Vote) protocol.Reason {
	if !r.active.HasMember(voter.Owner) {
		return protocol.ReasonNotSigner
	}
	if vote.Parameter >= r.parameters.CountDefined() || vote.Parameter.ValidateValue(vote.Value) != nil || r.isObsolete(vote) {
		return protocol.ReasonInvalidVote
	}
	r.modifyOperator(voter).Votes = replaceVote(voter.Votes, vote)
	return protocol.ReasonNone
}

// isObsolete reports whether vote can no longer pass: its height is reached, or it would lower the
// rules version.
func (r *Registry) isObsolete(vote protocol.Vote) bool {
	return vote.ActivationHeight <= r.height ||
		(vote.Parameter == protocol.RulesVersion && vote.Value < r.parameters[protocol.RulesVersion])
}

// tallyVotes schedules each vote that has the threshold weight, and drops passed and obsolete votes.
// The threshold is a majority, so at most one vote on a parameter passes in a block.
func (r *Registry) tallyVotes() {
	weights := make(map[protocol.Vote]uint64)
	for _, voter := range r.operators {
		for _, vote := range voter.Votes {
			weights[vote] += r.active.GetWeight(voter.Owner)
			if weights[vote] >= r.active.Authority.Threshold && !r.isObsolete(vote) {
				r.scheduled = replaceVote(r.scheduled, vote)
			}
		}
	}
	isClosed := func(vote protocol.Vote) bool { return r.isObsolete(vote) || slices.Contains(r.scheduled, vote) }
	for _, voter := range r.operators {
		if slices.ContainsFunc(voter.Votes, isClosed) {
			r.modifyOperator(voter).Votes = cloneWithout(voter.Votes, isClosed)
		}
	}
}

func (r *Registry) activateScheduledChanges() {
	var remaining []protocol.Vote
	for _, change := range r.scheduled {
		if change.ActivationHeight == r.height {
			r.parameters[change.Parameter] = change.Value
		} else {
			remaining = append(remaining, change)
		}
	}
	r.scheduled = remaining
}

// replaceVote returns a copy of votes in which vote is the only one on its parameter.
func replaceVote(votes []protocol.Vote, vote protocol.Vote) []protocol.Vote {
	return append(cloneWithout(votes, func(other protocol.Vote) bool { return other.Parameter == vote.Parameter }), vote)
}

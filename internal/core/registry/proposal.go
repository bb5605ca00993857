package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Proposal is a decision that has not passed, and that has open or recently voided ballots.
type Proposal struct {
	// Operation is what a supporter sends: an ApproveBond for the smallest bond that all ballots cover,
	// an Expel, a Vote, a MarketVote, a ListingVote or a DelistingVote.
	Operation protocol.Operation
	// Voters lists the elected owners whose ballots count, and Weight is their sum.
	Voters []ledger.Address
	Weight uint64
	// DeadlineHeight is the last block in which the proposal can pass with all those ballots, or 0 without any such limit.
	DeadlineHeight uint64
	// VoidedVoters lists the elected owners whose ballots another decision voided, the latest in block VoidedHeight,
	// and who have not voted again. A registry that was read from a snapshot knows only of later decisions, unless RestoreVoidedBallots follows.
	VoidedVoters []ledger.Address
	VoidedHeight uint64
}

// ListProposals returns the proposals, the one with the most weight first. No rule depends on it.
func (r *Registry) ListProposals() []*Proposal {
	proposals := slices.Concat(listVoteProposals(r, parameterVotes), listVoteProposals(r, marketVotes),
		listVoteProposals(r, listingVotes), listVoteProposals(r, delistingVotes))
	for _, operator := range r.operators {
		if approvals := operator.Approvals; len(approvals)+len(operator.voidedApprovals) > 0 {
			if len(approvals) == 0 {
				approvals = operator.voidedApprovals
			}
			bond := slices.MinFunc(approvals, func(a, b Ballot) int { return cmp.Compare(a.Bond, b.Bond) }).Bond
			proposals = append(proposals,
				r.buildProposal(protocol.ApproveBond{Owner: operator.Owner, Bond: bond}, operator.Approvals, operator.voidedApprovals))
		}
		if len(operator.Expulsions)+len(operator.voidedExpulsions) > 0 {
			proposals = append(proposals, r.buildProposal(protocol.Expel{Owner: operator.Owner}, operator.Expulsions, operator.voidedExpulsions))
		}
	}
	slices.SortStableFunc(proposals, func(a, b *Proposal) int { return cmp.Compare(b.Weight, a.Weight) })
	return slices.DeleteFunc(proposals, func(proposal *Proposal) bool { return len(proposal.Voters)+len(proposal.VoidedVoters) == 0 })
}

func listVoteProposals[V comparable](r *Registry, kind voteKind[V]) (proposals []*Proposal) {
	var votes []V
	ballots := map[V][]Ballot{}
	for _, voter := range r.operators {
		for _, open := range *kind.selectVotes(voter) {
			if ballots[open.Vote] == nil {
				votes = append(votes, open.Vote)
			}
			ballots[open.Vote] = append(ballots[open.Vote], Ballot{Voter: voter.Owner, Height: open.Height})
		}
	}
	for _, vote := range votes {
		proposals = append(proposals, r.buildProposal(kind.getOperation(vote), ballots[vote], nil))
	}
	return proposals
}

func (r *Registry) buildProposal(operation protocol.Operation, open, voided []Ballot) *Proposal {
	proposal, oldestHeight := &Proposal{Operation: operation}, r.height
	for _, ballot := range open {
		if weight := r.Elected().GetWeight(ballot.Voter); weight > 0 {
			proposal.Voters, proposal.Weight = append(proposal.Voters, ballot.Voter), proposal.Weight+weight
			oldestHeight = min(oldestHeight, ballot.Height)
		}
	}
	if proposal.Weight > 0 {
		proposal.DeadlineHeight = r.computeDeadline(operation, oldestHeight)
	}
	for _, ballot := range voided {
		if r.Elected().HasMember(ballot.Voter) && !r.isExpired(ballot.Height) {
			proposal.VoidedVoters, proposal.VoidedHeight = append(proposal.VoidedVoters, ballot.Voter), max(proposal.VoidedHeight, ballot.Height)
		}
	}
	return proposal
}

// computeDeadline returns the last block in which a ballot of block castHeight can pass, or 0 if there is none.
func (r *Registry) computeDeadline(ballot protocol.Operation, castHeight uint64) uint64 {
	if !r.Rules().HasThresholdBallots {
		return r.computeDeadlineV1(ballot)
	}
	lastHeight := castHeight + r.profile.CountBlocks(protocol.BallotLifetimeMs) - 1
	switch vote := ballot.(type) {
	case protocol.Vote:
		return min(lastHeight, vote.ActivationHeight-r.computeNoticeBlocks(vote))
	case protocol.MarketVote:
		return min(lastHeight, vote.ActivationHeight-1)
	case protocol.ListingVote:
		return min(lastHeight, vote.ActivationHeight-r.ComputeListingNoticeBlocks())
	case protocol.DelistingVote:
		return min(lastHeight, vote.ActivationHeight-r.ComputeListingNoticeBlocks())
	default:
		return lastHeight
	}
}

// recordVoided returns voided with an entry of this block for each of ballots that is void. It drops the entries
// of former signers, and a new ballot removes its voter's, which bounds the list.
func (r *Registry) recordVoided(voided, ballots []Ballot, isVoid func(Ballot) bool) []Ballot {
	voided = cloneWithout(voided, func(ballot Ballot) bool { return !r.Elected().HasMember(ballot.Voter) })
	for _, ballot := range ballots {
		if isVoid(ballot) {
			voided = insertBallot(voided, Ballot{Voter: ballot.Voter, Bond: ballot.Bond, Height: r.height})
		}
	}
	return voided
}

// removeVoter returns ballots without voter's. It copies them only if it removes one.
func removeVoter(ballots []Ballot, voter ledger.Address) []Ballot {
	if index, found := searchBallots(ballots, voter); found {
		return slices.Concat(ballots[:index], ballots[index+1:])
	}
	return ballots
}

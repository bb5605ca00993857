package audit

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// membershipDecision is an approval or an expulsion that the replay passed in the current block.
type membershipDecision struct {
	subject  motion
	proposal ballot
}

func (a *Auditor) listMembershipDecisions() (decisions []membershipDecision) {
	for _, operator := range a.getRegistry().Operators() {
		switch a.getHead().Height {
		case operator.ApprovalHeight:
			subject := motion{Kind: motionApproval, Owner: operator.Owner}
			decisions = append(decisions, membershipDecision{subject, ballot{Value: operator.ApprovedBond}})
		case operator.ExpulsionHeight:
			decisions = append(decisions, membershipDecision{motion{Kind: motionExpulsion, Owner: operator.Owner}, ballot{Value: 1}})
		}
	}
	return decisions
}

type ballotPredicate func(voter ledger.Address, cast castBallot) bool

// checkConsent checks the part of G1 that concerns old ballots, and deletes those that the block's decisions have voided.
func (a *Auditor) checkConsent() {
	decisions := a.listMembershipDecisions()
	if len(decisions) == 0 {
		return
	}
	isVoid := a.getRules().findVoidBallots(a, decisions)
	if isVoid == nil {
		a.addViolation(GuaranteeControl, "%d approvals or expulsions passed, but not all have a threshold of valid ballots", len(decisions))
		return
	}
	a.Governance.deleteBallots(func(subject motion, voter ledger.Address, cast castBallot) bool {
		// A decision voids only the ballots on approvals and expulsions.
		return subject.Kind != motionParameter && isVoid(voter, cast)
	})
}

// findVoidBallots requires an order of decisions in which each has a threshold among the ballots that outlast those before it.
// It builds that order from its end: without a decision that can be the last, the others only gain valid ballots.
func (a *Auditor) findVoidBallots(decisions []membershipDecision) ballotPredicate {
	for remaining := decisions; len(remaining) > 0; {
		isVoid := a.newVoidPredicate(remaining...)
		earlier := slices.DeleteFunc(slices.Clone(remaining), func(last membershipDecision) bool { return a.hasValidSupport(last, isVoid) })
		if len(earlier) == len(remaining) {
			return nil
		}
		remaining = earlier
	}
	return a.newVoidPredicate(decisions...)
}

// newVoidPredicate matches a ballot of an earlier block unless its voter's ballot for each of decisions is of that same block.
func (a *Auditor) newVoidPredicate(decisions ...membershipDecision) ballotPredicate {
	validHeights := map[ledger.Address]uint64{}
	for voter, cast := range a.Governance.Ballots[decisions[0].subject] {
		if !slices.ContainsFunc(decisions, func(other membershipDecision) bool {
			return a.Governance.Ballots[other.subject][voter].Height != cast.Height
		}) {
			validHeights[voter] = cast.Height
		}
	}
	return func(voter ledger.Address, cast castBallot) bool {
		return cast.Height != a.getHead().Height && cast.Height != validHeights[voter]
	}
}

func (a *Auditor) hasValidSupport(passed membershipDecision, isVoid ballotPredicate) bool {
	set := a.Custody.getActiveSet()
	var support uint64
	for voter, cast := range a.Governance.Ballots[passed.subject] {
		if !isVoid(voter, cast) && passed.subject.Kind.isSupportedBy(passed.proposal, cast.Ballot) {
			support += set.findMember(voter).Weight
		}
	}
	return support >= set.computeThreshold(set.ElectedWeight)
}

func (b *ballotBook) deleteExpiredBallots(height uint64, profile ledger.Profile) {
	b.deleteBallots(func(_ motion, _ ledger.Address, cast castBallot) bool {
		return height >= cast.Height+profile.CountBlocks(protocol.BallotLifetimeMs)
	})
}

func (b *ballotBook) deleteBallots(isDeleted func(subject motion, voter ledger.Address, cast castBallot) bool) {
	for subject, ballots := range b.Ballots {
		maps.DeleteFunc(ballots, func(voter ledger.Address, cast castBallot) bool { return isDeleted(subject, voter, cast) })
	}
}

package registry

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// approvedBondV1 is the amount of a version 1 approval, which covers any bond.
const approvedBondV1 = protocol.AmountMax

func (r *Registry) approveGenesisBondsV1() {
	for _, operator := range r.operators {
		r.modifyOperator(operator).ApprovedBond = approvedBondV1
	}
}

func (r *Registry) validateOperationV1(sender ledger.Address, operation protocol.Operation) protocol.Reason {
	switch operation := operation.(type) {
	case protocol.Bond, protocol.Unbond, protocol.SetSigningKey, protocol.Approve, protocol.Vote,
		protocol.ClaimFees, protocol.SetEndpoint, protocol.PriceFeed:
		return protocol.ReasonNone
	case protocol.Heartbeat:
		// Newer software follows each heartbeat with an announcement, so this shows a downgrade.
		r.observeSupportV1(sender, 1)
		return protocol.ReasonNone
	case protocol.AnnounceSupport:
		r.observeSupportV1(sender, operation.RulesVersion)
	}
	return protocol.ReasonMalformedOperation
}

// observeSupportV1 lets owners see whether an upgrade vote is premature. The value is not state:
// version 1 neither encodes nor reads it, and the activation resets it.
func (r *Registry) observeSupportV1(sender ledger.Address, version uint64) {
	if operator := r.findControlledOperator(sender); operator != nil && operator.Owner != sender {
		r.modifyOperator(operator).SupportedRulesVersion = version
	}
}

func (r *Registry) canVotePassV1(vote protocol.Vote) bool {
	return vote.Parameter < r.parameters.CountDefined() && vote.Parameter.ValidateValue(vote.Value, r.profile) == nil &&
		vote.ActivationHeight > r.height
}

func (r *Registry) computeDeadlineV1(ballot protocol.Operation) uint64 {
	if vote, isVote := ballot.(protocol.Vote); isVote {
		return vote.ActivationHeight - 1
	}
	return 0
}

func (r *Registry) applyApproveV1(approver *Operator, operation protocol.Approve) protocol.Reason {
	if !operation.Revoke {
		return r.applyApproveBond(approver, protocol.ApproveBond{Owner: operation.Candidate, Bond: approvedBondV1})
	}
	candidate, found := r.FindOperator(operation.Candidate)
	if found && candidate.IsApproved {
		return protocol.ReasonUnknownCandidate
	}
	return r.applyApproveBond(approver, protocol.ApproveBond{Owner: operation.Candidate})
}

func (r *Registry) tallyApprovalsV1() {
	for _, candidate := range r.operators {
		if r.SumBallotWeight(candidate.Approvals, approvedBondV1) > r.active.TotalWeight/2 {
			r.approveBond(candidate, approvedBondV1)
		}
	}
}

// updatePricesV1 sets each price to the median of the signers' fresh feeds, if more than two thirds of
// the signers have one.
func (r *Registry) updatePricesV1() {
	feeds := r.collectFreshFeeds()
	for market := range r.primary.Markets {
		if prices, hasQuorum := r.collectPricesV1(feeds, market); hasQuorum {
			r.setPrice(market, sortAndFindMedian(prices))
		}
	}
}

// lacksPriceQuorumV1 counts the feeds again, because a version 1 state does not record a stale price.
func (r *Registry) lacksPriceQuorumV1() bool {
	feeds := r.collectFreshFeeds()
	for index, market := range r.primary.Markets {
		if _, hasQuorum := r.collectPricesV1(feeds, index); !hasQuorum && market.Token == r.primary.BondAsset {
			return !r.isGenesisPriceFresh()
		}
	}
	return false
}

func (r *Registry) collectPricesV1(feeds []weightedFeed, market int) (prices []uint64, hasQuorum bool) {
	prices = make([]uint64, 0, len(feeds))
	for _, feed := range feeds {
		if feed.prices[market] != 0 {
			prices = append(prices, feed.prices[market])
		}
	}
	return prices, 3*len(prices) > 2*len(r.active.Members)
}

func (r *Registry) selectNextSetV1() *Set {
	if len(r.pending) > 0 {
		return nil
	}
	return r.electSetV1()
}

package registry

import (
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// rulesV1 replays the blocks of rules version 1. Its behaviour and encoding must never change.
type rulesV1 struct{ rulesV2 }

// approvedBondV1 is the amount of a version 1 approval, which covers any bond.
const approvedBondV1 = protocol.AmountMax

func (rulesV1) initialize(r *Registry) {
	for _, operator := range r.operators {
		r.modifyOperator(operator).ApprovedBond = approvedBondV1
	}
}

func (v rulesV1) migrateState(previous, next *Registry) {
	v.rulesV3.migrateState(previous, next)
	next.getRules().initialize(next)
	next.isPriceStale = v.lacksPriceQuorum(previous)
}

func (rulesV1) validateOperation(r *Registry, sender ledger.Address, operation protocol.Operation) protocol.Reason {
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

func (rulesV1) newSealRequest(*Registry) payout.SealRequest {
	return payout.SealRequest{UsesEverySlot: true}
}

func (rulesV1) canPass(r *Registry, vote protocol.Vote) bool {
	return vote.Parameter < r.parameters.CountDefined() && vote.Parameter.ValidateValue(vote.Value) == nil &&
		vote.ActivationHeight > r.height
}

func (rulesV1) canActivateVersion(*Registry, uint64) bool { return true }

// isExpired ignores the height of a ballot, which version 1 does not encode.
func (rulesV1) isExpired(*Registry, uint64) bool { return false }

func (rulesV1) computeDeadline(_ *Registry, ballot protocol.Operation, _ uint64) uint64 {
	if vote, isVote := ballot.(protocol.Vote); isVote {
		return vote.ActivationHeight - 1
	}
	return 0
}

func (rulesV1) canFreeze() bool { return false }

func (rulesV1) recordsPosts() bool { return false }

func (rulesV1) applyOtherBallot(r *Registry, approver *Operator, ballot protocol.Operation) protocol.Reason {
	operation, isApproval := ballot.(protocol.Approve)
	if !isApproval {
		return protocol.ReasonMalformedOperation
	}
	if !operation.Revoke {
		return r.applyApproveBond(approver, protocol.ApproveBond{Owner: operation.Candidate, Bond: approvedBondV1})
	}
	candidate, found := r.FindOperator(operation.Candidate)
	if found && candidate.IsApproved {
		return protocol.ReasonUnknownCandidate
	}
	return r.applyApproveBond(approver, protocol.ApproveBond{Owner: operation.Candidate})
}

func (rulesV1) tallyApprovals(r *Registry) {
	for _, candidate := range r.operators {
		if r.SumBallotWeight(candidate.Approvals, approvedBondV1) > r.active.TotalWeight/2 {
			r.approveBond(candidate, approvedBondV1)
		}
	}
}

// updatePrices sets each price to the median of the signers' fresh feeds, if more than two thirds of
// the signers have one.
func (rulesV1) updatePrices(r *Registry) {
	feeds := r.collectFreshFeeds()
	for market := range r.catalog.Markets {
		if prices, hasQuorum := r.collectPricesV1(feeds, market); hasQuorum {
			r.prices[market] = sortAndFindMedian(prices)
		}
	}
}

// lacksPriceQuorum counts the feeds again, because a version 1 state does not record a stale price.
func (rulesV1) lacksPriceQuorum(r *Registry) bool {
	feeds := r.collectFreshFeeds()
	for index, market := range r.catalog.Markets {
		if _, hasQuorum := r.collectPricesV1(feeds, index); !hasQuorum && market.Token == r.catalog.BondAsset {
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

func (rulesV1) selectNextSet(r *Registry) *Set {
	if len(r.pending) > 0 {
		return nil
	}
	return r.electSetV1()
}

func (rulesV1) reserveBallot(*Registry, ledger.Address) bool { return true }

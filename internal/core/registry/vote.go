package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (r *Registry) applyVote(voter *Operator, vote protocol.Vote) protocol.Reason {
	if !r.canVotePass(vote) {
		return protocol.ReasonInvalidVote
	}
	r.modifyOperator(voter).Votes = replaceVote(voter.Votes, vote)
	return protocol.ReasonNone
}

func (r *Registry) applyMarketVote(voter *Operator, vote protocol.MarketVote) protocol.Reason {
	if !r.canMarketVotePass(vote) {
		return protocol.ReasonInvalidVote
	}
	r.modifyOperator(voter).MarketVotes = replaceMarketVote(voter.MarketVotes, vote)
	return protocol.ReasonNone
}

func (r *Registry) canVotePass(vote protocol.Vote) bool { return r.getRules().canPass(r, vote) }

// canPass counts the notice from the block in which a vote passes, not from its first ballot.
func (currentRules) canPass(r *Registry, vote protocol.Vote) bool {
	if vote.Parameter.ValidateVotedValue(vote.Value, r.genesisParameters) != nil || r.lowersRulesVersion(vote) {
		return false
	}
	if vote.Parameter.NeedsNotice() {
		return vote.ActivationHeight >= r.height+r.parameters[protocol.NoticeBlocks]
	}
	return vote.ActivationHeight > r.height
}

func (r *Registry) lowersRulesVersion(vote protocol.Vote) bool {
	return vote.Parameter == protocol.RulesVersion && vote.Value < r.parameters[protocol.RulesVersion]
}

func (r *Registry) canMarketVotePass(vote protocol.MarketVote) bool {
	return int(vote.Market) < len(r.catalog.Markets) && hasValidSizes(vote.Rules) && vote.ActivationHeight > r.height
}

func hasValidSizes(market protocol.MarketRules) bool {
	return min(market.TickSize, market.LotSize, market.OrderValueMin) > 0 &&
		max(market.TickSize, market.LotSize, market.OrderValueMin) <= protocol.AmountMax
}

// voteKind describes the votes on parameters, or those on markets.
type voteKind[V comparable] struct {
	selectVotes func(*Operator) *[]V
	canPass     func(V) bool
	replaceVote func([]V, V) []V
}

func (r *Registry) tallyVotes() {
	r.scheduled = voteKind[protocol.Vote]{
		func(voter *Operator) *[]protocol.Vote { return &voter.Votes }, r.canVotePass, replaceVote,
	}.tallyVotes(r, r.scheduled)
	r.scheduledMarkets = voteKind[protocol.MarketVote]{
		func(voter *Operator) *[]protocol.MarketVote { return &voter.MarketVotes }, r.canMarketVotePass, replaceMarketVote,
	}.tallyVotes(r, r.scheduledMarkets)
}

// tallyVotes returns scheduled with each vote that has the threshold of the elected weight, and drops
// the votes that have passed or no longer can. The threshold is a majority, so at most one vote on a
// subject passes in a block.
func (k voteKind[V]) tallyVotes(r *Registry, scheduled []V) []V {
	weights := make(map[V]uint64)
	for _, voter := range r.operators {
		for _, vote := range *k.selectVotes(voter) {
			weights[vote] += r.Elected().GetWeight(voter.Owner)
			if weights[vote] >= r.Elected().Authority.Threshold && k.canPass(vote) {
				scheduled = k.replaceVote(scheduled, vote)
			}
		}
	}
	isClosed := func(vote V) bool { return !k.canPass(vote) || slices.Contains(scheduled, vote) }
	for _, voter := range r.operators {
		if votes := *k.selectVotes(voter); slices.ContainsFunc(votes, isClosed) {
			*k.selectVotes(r.modifyOperator(voter)) = cloneWithout(votes, isClosed)
		}
	}
	return scheduled
}

// activateScheduledChanges applies the changes of this height. A rules version without support
// lapses, so that it cannot activate later at a height that nobody was told.
func (r *Registry) activateScheduledChanges() {
	for _, change := range r.scheduled {
		if change.ActivationHeight == r.height &&
			(change.Parameter != protocol.RulesVersion || r.getRules().canActivateVersion(r, change.Value)) {
			r.parameters[change.Parameter] = change.Value
		}
	}
	r.scheduled = cloneWithout(r.scheduled, func(change protocol.Vote) bool { return change.ActivationHeight == r.height })
	for _, change := range r.scheduledMarkets {
		if change.ActivationHeight == r.height {
			r.markets[change.Market] = change.Rules
		}
	}
	r.scheduledMarkets = cloneWithout(r.scheduledMarkets, func(change protocol.MarketVote) bool {
		return change.ActivationHeight == r.height
	})
}

// canActivateVersion requires the threshold plus the margin in every set that has yet to sign.
func (currentRules) canActivateVersion(r *Registry, version uint64) bool {
	var supporters []ledger.Address
	for _, operator := range r.operators {
		if operator.SupportedRulesVersion >= version {
			supporters = append(supporters, operator.Owner)
		}
	}
	return !slices.ContainsFunc(append(r.Sets(), r.Elected()), func(set *Set) bool {
		return set.SumWeight(supporters) < r.ComputeMarginWeight(set)
	})
}

// replaceVote returns a copy of votes in which vote is the only one on its parameter.
func replaceVote(votes []protocol.Vote, vote protocol.Vote) []protocol.Vote {
	return append(cloneWithout(votes, func(other protocol.Vote) bool { return other.Parameter == vote.Parameter }), vote)
}

// replaceMarketVote returns a copy of votes in which vote is the only one on its market.
func replaceMarketVote(votes []protocol.MarketVote, vote protocol.MarketVote) []protocol.MarketVote {
	return append(cloneWithout(votes, func(other protocol.MarketVote) bool { return other.Market == vote.Market }), vote)
}

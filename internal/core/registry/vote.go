package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// OpenVote is a vote that was cast in block Height and has not passed.
type OpenVote[V comparable] struct {
	Vote   V
	Height uint64
}

// ListVotes returns the votes without their heights.
func ListVotes[V comparable](open []OpenVote[V]) []V {
	votes := make([]V, len(open))
	for index, entry := range open {
		votes[index] = entry.Vote
	}
	return votes
}

// canVotePass counts the notice from the block in which a vote passes, not from its first ballot.
func (r *Registry) canVotePass(vote protocol.Vote) bool {
	if !r.Rules().HasThresholdBallots {
		return r.canVotePassV1(vote)
	}
	if vote.Parameter >= r.parameters.CountDefined() || (vote.Parameter == protocol.VenueClosed && r.closing.Stage != StageOpen) ||
		vote.Parameter.ValidateVotedValue(vote.Value, r.genesisParameters, r.profile) != nil || r.lowersRulesVersion(vote) {
		return false
	}
	return vote.ActivationHeight >= r.height+r.computeNoticeBlocks(vote)
}

// computeNoticeBlocks returns by how many blocks a valid vote must pass before its activation.
func (r *Registry) computeNoticeBlocks(vote protocol.Vote) uint64 {
	return vote.Parameter.ComputeNoticeBlocks(vote.Value, &r.parameters, r.genesisParameters)
}

func (r *Registry) lowersRulesVersion(vote protocol.Vote) bool {
	return vote.Parameter == protocol.RulesVersion && vote.Value < r.parameters[protocol.RulesVersion]
}

func (r *Registry) canMarketVotePass(vote protocol.MarketVote) bool {
	return int(vote.Market) < len(r.Catalog().Markets) && r.isValidMarketVote(vote) && vote.ActivationHeight > r.height
}

// subjectsPerMarket counts a market's halt and its sizes. A vote on one never changes the other.
const subjectsPerMarket = 2

func (r *Registry) isValidMarketVote(vote protocol.MarketVote) bool {
	if !r.Rules().SplitsMarketVotes {
		return hasValidSizes(vote.Rules)
	}
	return vote.IsHaltVote() || (hasValidSizes(vote.Rules) && !vote.Rules.IsHalted)
}

// HasHaltVotes reports whether the rules in force make a market's halt a subject of its own.
func (r *Registry) HasHaltVotes() bool { return r.Rules().SplitsMarketVotes }

func (r *Registry) applyMarketVote(market *protocol.MarketRules, vote protocol.MarketVote) {
	switch {
	case !r.Rules().SplitsMarketVotes:
		*market = vote.Rules
	case vote.IsHaltVote():
		market.IsHalted = vote.Rules.IsHalted
	default:
		market.TickSize, market.LotSize, market.OrderValueMin = vote.Rules.TickSize, vote.Rules.LotSize, vote.Rules.OrderValueMin
	}
}

func hasValidSizes(market protocol.MarketRules) bool {
	return min(market.TickSize, market.LotSize, market.OrderValueMin) > 0 &&
		max(market.TickSize, market.LotSize, market.OrderValueMin) <= protocol.AmountMax
}

// voteKind describes the votes on one kind of subject.
type voteKind[V comparable] struct {
	selectVotes    func(*Operator) *[]OpenVote[V]
	canPass        func(*Registry, V) bool
	hasSameSubject func(a, b V) bool
	getOperation   func(V) protocol.Operation
}

var (
	parameterVotes = voteKind[protocol.Vote]{
		selectVotes:    func(voter *Operator) *[]OpenVote[protocol.Vote] { return &voter.Votes },
		canPass:        (*Registry).canVotePass,
		hasSameSubject: func(a, b protocol.Vote) bool { return a.Parameter == b.Parameter },
		getOperation:   func(vote protocol.Vote) protocol.Operation { return vote },
	}
	marketVotes = voteKind[protocol.MarketVote]{
		selectVotes:    func(voter *Operator) *[]OpenVote[protocol.MarketVote] { return &voter.MarketVotes },
		canPass:        (*Registry).canMarketVotePass,
		hasSameSubject: func(a, b protocol.MarketVote) bool { return a.Market == b.Market && a.IsHaltVote() == b.IsHaltVote() },
		getOperation:   func(vote protocol.MarketVote) protocol.Operation { return vote },
	}
)

// applyVote replaces voter's earlier vote on the same subject.
func (k voteKind[V]) applyVote(r *Registry, voter *Operator, vote V) protocol.Reason {
	if !k.canPass(r, vote) {
		return protocol.ReasonInvalidVote
	}
	votes := k.selectVotes(r.modifyOperator(voter))
	*votes = cloneWithout(*votes, func(open OpenVote[V]) bool { return k.hasSameSubject(open.Vote, vote) })
	*votes = append(*votes, OpenVote[V]{Vote: vote, Height: r.height})
	return protocol.ReasonNone
}

func (r *Registry) tallyVotes() {
	r.scheduled = parameterVotes.tallyVotes(r, r.scheduled)
	r.scheduledMarkets = marketVotes.tallyVotes(r, r.scheduledMarkets)
	r.tallyListingVotes()
}

// tallyVotes returns scheduled with each vote that has the threshold of the elected weight, and drops
// the votes that have passed or no longer can. The threshold is a majority, so at most one vote on a
// subject passes in a block.
func (k voteKind[V]) tallyVotes(r *Registry, scheduled []V) []V {
	k.dropVotes(r, func(open OpenVote[V]) bool { return r.isExpired(open.Height) || !k.canPass(r, open.Vote) })
	weights := make(map[V]uint64)
	for _, voter := range r.operators {
		for _, open := range *k.selectVotes(voter) {
			weights[open.Vote] += r.Elected().GetWeight(voter.Owner)
			if weights[open.Vote] >= r.Elected().Authority.Threshold {
				scheduled = append(cloneWithout(scheduled, func(other V) bool { return k.hasSameSubject(other, open.Vote) }), open.Vote)
			}
		}
	}
	k.dropVotes(r, func(open OpenVote[V]) bool { return slices.Contains(scheduled, open.Vote) })
	return scheduled
}

func (k voteKind[V]) dropVotes(r *Registry, isClosed func(OpenVote[V]) bool) {
	for _, voter := range r.operators {
		if votes := *k.selectVotes(voter); slices.ContainsFunc(votes, isClosed) {
			*k.selectVotes(r.modifyOperator(voter)) = cloneWithout(votes, isClosed)
		}
	}
}

// activateParameterChanges applies the changes of this height. A rules version without support, or with
// too old a header, lapses, so that it cannot activate later at a height that nobody was told.
func (r *Registry) activateParameterChanges(headerVersion uint8) {
	for _, change := range r.scheduled {
		if change.ActivationHeight == r.height &&
			(change.Parameter != protocol.RulesVersion || (acceptsHeader(change.Value, headerVersion) && r.canActivateVersion(change.Value))) {
			r.parameters[change.Parameter] = change.Value
		}
	}
	r.scheduled = cloneWithout(r.scheduled, func(change protocol.Vote) bool { return change.ActivationHeight == r.height })
}

func (r *Registry) activateMarketChanges() {
	isDue := func(change protocol.MarketVote) bool { return change.ActivationHeight == r.height }
	if !slices.ContainsFunc(r.scheduledMarkets, isDue) {
		return
	}
	table := r.table.clone()
	for _, change := range r.scheduledMarkets {
		if isDue(change) {
			r.applyMarketVote(&table.markets[change.Market].rules, change)
		}
	}
	r.table, r.scheduledMarkets = table.seal(), cloneWithout(r.scheduledMarkets, isDue)
}

// acceptsHeader reports whether rules version can start in a block with headerVersion. An unknown version always can,
// so that only the parent block decides whether a height needs an upgrade.
func acceptsHeader(version uint64, headerVersion uint8) bool {
	return version > protocol.SupportedRulesVersion || headerVersion >= protocol.GetRules(version).HeaderVersionMin
}

// canActivateVersion requires live supporters with the threshold plus the margin in every set that has yet to sign.
func (r *Registry) canActivateVersion(version uint64) bool {
	switch {
	case !r.Rules().RequiresAnnouncedSupport:
		return true
	case !r.Rules().RequiresLiveMargin:
		return r.hasMarginInEverySet(func(operator *Operator, _ *Set) bool { return operator.SupportedRulesVersion >= version })
	default:
		return r.hasLiveSupport(func(announced uint64) bool { return announced >= version })
	}
}

func (r *Registry) hasLiveSupport(isSupport func(announcedVersion uint64) bool) bool {
	return r.hasMarginInEverySet(func(operator *Operator, set *Set) bool {
		return isSupport(operator.SupportedRulesVersion) && r.GetKeyHealth(operator.GetSeatRecord(set)) != Silent
	})
}

func (r *Registry) hasMarginInEverySet(isCounted func(*Operator, *Set) bool) bool {
	return !slices.ContainsFunc(append(r.Sets(), r.Elected()), func(set *Set) bool {
		var weight uint64
		for _, operator := range r.operators {
			if isCounted(operator, set) {
				weight += set.GetWeight(operator.Owner)
			}
		}
		return weight < r.ComputeMarginWeight(set)
	})
}

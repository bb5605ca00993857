package registry

import (
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/protocol"
)

// rulesV2 replays the blocks of rules version 2. It overrides each method of rulesV3 that has changed
// since. Its behaviour and encoding must never change.
type rulesV2 struct{ rulesV3 }

// migrateState splits each open or scheduled market vote into the two subjects of later versions.
func (v rulesV2) migrateState(previous, next *Registry) {
	v.rulesV3.migrateState(previous, next)
	next.scheduledMarkets = nil
	for _, vote := range previous.scheduledMarkets {
		next.scheduledMarkets = append(next.scheduledMarkets, previous.splitMarketVoteV2(vote)...)
	}
	for _, voter := range previous.operators {
		var votes []OpenVote[protocol.MarketVote]
		for _, open := range voter.MarketVotes {
			for _, vote := range previous.splitMarketVoteV2(open.Vote) {
				votes = append(votes, OpenVote[protocol.MarketVote]{Vote: vote, Height: open.Height})
			}
		}
		next.modifyOperator(voter).MarketVotes = votes
	}
}

// splitMarketVoteV2 returns one vote for each subject that vote changes.
func (r *Registry) splitMarketVoteV2(vote protocol.MarketVote) (votes []protocol.MarketVote) {
	current := r.markets[vote.Market]
	if vote.Rules.IsHalted != current.IsHalted {
		votes = append(votes, protocol.NewHaltVote(vote.Market, vote.Rules.IsHalted, vote.ActivationHeight))
	}
	vote.Rules.IsHalted, current.IsHalted = false, false
	if vote.Rules != current {
		votes = append(votes, vote)
	}
	return votes
}

func (rulesV2) isValidMarketVote(vote protocol.MarketVote) bool { return hasValidSizes(vote.Rules) }

func (rulesV2) applyMarketVote(market *protocol.MarketRules, vote protocol.MarketVote) {
	*market = vote.Rules
}

func (rulesV2) getSeatedBondMin(r *Registry) uint64 { return r.parameters[protocol.BondMin] }

func (rulesV2) getDeparture(leaver *Operator) departure { return departure{height: leaver.LeaveHeight} }

func (rulesV2) newSealRequest(*Registry) payout.SealRequest {
	return payout.SealRequest{RotatesBehindRefunds: true, UsesEverySlot: true}
}

func (rulesV2) updateSettlementCounters(r *Registry) {
	if r.hasShortfall() {
		r.shortfallBlocks++
	} else {
		r.shortfallBlocks = 0
	}
}

func (rulesV2) listSettlementCounters(r *Registry) []*uint64 {
	return []*uint64{&r.missedBlocks, &r.shortfallBlocks}
}

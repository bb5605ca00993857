package registry

import (
	"github.com/kaldera-market/kaldera/protocol"
)

// splitMarketVotesV2 splits each open or scheduled market vote into the two subjects of later versions.
func (r *Registry) splitMarketVotesV2(previous *Registry) {
	r.scheduledMarkets = nil
	for _, vote := range previous.scheduledMarkets {
		r.scheduledMarkets = append(r.scheduledMarkets, previous.splitMarketVoteV2(vote)...)
	}
	for _, voter := range previous.operators {
		var votes []OpenVote[protocol.MarketVote]
		for _, open := range voter.MarketVotes {
			for _, vote := range previous.splitMarketVoteV2(open.Vote) {
				votes = append(votes, OpenVote[protocol.MarketVote]{Vote: vote, Height: open.Height})
			}
		}
		r.modifyOperator(voter).MarketVotes = votes
	}
}

// splitMarketVoteV2 returns one vote for each subject that vote changes.
func (r *Registry) splitMarketVoteV2(vote protocol.MarketVote) (votes []protocol.MarketVote) {
	current := r.table.markets[vote.Market].rules
	if vote.Rules.IsHalted != current.IsHalted {
		votes = append(votes, protocol.NewHaltVote(vote.Market, vote.Rules.IsHalted, vote.ActivationHeight))
	}
	vote.Rules.IsHalted, current.IsHalted = false, false
	if vote.Rules != current {
		votes = append(votes, vote)
	}
	return votes
}

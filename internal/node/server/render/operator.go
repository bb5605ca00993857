package render

import (
	"strconv"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

// RenderSigners converts registry, whose operators the caller has converted.
func (r Renderer) RenderSigners(asOf api.AsOf, signers *registry.Registry, operators []api.Operator) api.Signers {
	_, healthyWeight := signers.SumWeights(signers.Active())
	rendered := api.Signers{
		AsOf: asOf, Active: r.renderSet(signers.Active()), HealthyWeight: r.formatBond(healthyWeight),
		FreshFeedCount: signers.CountFreshFeeds(), Operators: operators,
		ScheduledChanges: MapList(signers.ScheduledChanges(), renderVote),

		ScheduledMarketChanges: r.renderMarketVotes(signers, signers.ScheduledMarketChanges()),
		ScheduledListings:      r.renderScheduledListings(signers),
		ScheduledDelistings:    MapList(signers.ScheduledDelistings(), r.renderDelisting),
		ListedBasisPoints:      signers.SumCommittedBasisPoints(),
		OpenProposals:          r.renderProposals(signers),
		GenesisParameters:      FormatParameters(signers.GenesisParameters()),
		PooledFees:             r.renderAmounts(signers.PooledFees()),
		Elected:                r.renderSet(signers.Elected()),
		SuspendedWeight:        r.formatBond(signers.Elected().TotalWeight - signers.Active().TotalWeight),
		SuspendedWeightMax:     r.formatBond(signers.ComputeSuspensionBudget(signers.Elected())),
	}
	rendered.Elected.AuthorityVersion = rendered.Active.AuthorityVersion
	rendered.Elected.ElectedHeight = rendered.Active.ElectedHeight
	if pending := signers.Pending(); pending != nil {
		rendered.Pending = new(r.renderSet(pending))
	}
	return rendered
}

func (r Renderer) renderSet(set *registry.Set) api.SignerSet {
	return api.SignerSet{
		AuthorityVersion: set.Version, ElectedHeight: set.ElectedHeight, SignerCount: len(set.Members),
		TotalWeight: r.formatBond(set.TotalWeight), Threshold: r.formatBond(set.Authority.Threshold),
		Collateral: r.formatBond(set.Collateral), WeightMax: r.formatBond(set.WeightMax),
	}
}

// RenderOperator converts what the ledger shows of one of registry's operators.
func (r Renderer) RenderOperator(signers *registry.Registry, operator *registry.Operator) api.Operator {
	weight, standing := signers.Active().GetWeight(operator.Owner), signers.GetStatus(operator)
	rendered := api.Operator{
		Owner: operator.Owner, SigningKey: operator.SigningKey, Endpoint: operator.Endpoint,
		Region: operator.Location.Region, Provider: operator.Location.Provider,
		Bond: r.formatBond(operator.Bond), IsSigner: weight > 0, Weight: r.formatBond(weight),
		Standing: api.Reason{Code: string(standing), Explanation: standingExplanations[standing]},
		Health:   signers.GetHealth(operator).String(), HeartbeatHeight: operator.HeartbeatHeight,
		LagBlocks: operator.LagBlocks, HashAgreement: api.HashUnknown, BondReleaseHeight: operator.ReleaseHeight,
		Votes: MapList(registry.ListVotes(operator.Votes), renderVote), Fees: r.renderAmounts(operator.Fees),
		EarnsFees: signers.GetEarningWeight(operator) > 0, EarnedFees: r.renderAmounts(operator.EarnedFees), MissedFees: r.renderAmounts(operator.MissedFees),
		FeedPrices: r.renderPrices(operator.Feed), FeedHeight: operator.FeedHeight,
		ElectedWeight: r.formatBond(signers.Elected().GetWeight(operator.Owner)),
		ApprovedBond:  r.formatBond(operator.GetCountedBond()), AbsentBlocks: signers.CountAbsentBlocks(operator),
		ApprovalHeight: operator.ApprovalHeight, ExpulsionHeight: operator.ExpulsionHeight, FalseHeartbeatHeight: operator.FalseHeartbeatHeight,
		SupportedRulesVersion: operator.SupportedRulesVersion,
		MarketVotes:           r.renderMarketVotes(signers, registry.ListVotes(operator.MarketVotes)),
	}
	rendered.SeatedKey, rendered.SubstituteKey = signers.FindSeatedKey(operator), signers.Substitutes()[operator.Owner]
	if signers.IsSuspended(operator.Owner) {
		rendered.ReturnHeight = operator.CooldownEndHeight
	}
	if len(operator.Expulsions) > 0 {
		rendered.ExpulsionWeight = r.formatBond(signers.SumBallotWeight(operator.Expulsions, 0))
	}
	if operator.Bond > operator.ApprovedBond {
		rendered.ApprovalWeight = r.formatBond(signers.SumBallotWeight(operator.Approvals, operator.Bond))
	}
	for _, entry := range operator.ListedFeed {
		rendered.FeedPrices[r.FormatMarket(entry.Market)] = r.FormatPrice(entry.Market, entry.Price)
	}
	for index, asset := range r.Assets[:r.CountPrimaryAssets()] {
		rendered.Fees[asset.Symbol] = protocol.FormatAmount(operator.Fees.Get(protocol.AssetID(index)), asset.Decimals)
	}
	return rendered
}

// renderAmounts omits the zeros.
func (r Renderer) renderAmounts(amounts registry.Amounts) map[string]string {
	rendered := map[string]string{}
	for index, amount := range amounts {
		if amount > 0 {
			rendered[r.Assets[index].Symbol] = r.FormatAmount(protocol.AssetID(index), amount)
		}
	}
	return rendered
}

func renderVote(vote protocol.Vote) api.ParameterChange {
	return api.ParameterChange{Parameter: vote.Parameter.String(), Value: vote.Value, ActivationHeight: vote.ActivationHeight}
}

func (r Renderer) renderMarketVotes(signers *registry.Registry, votes []protocol.MarketVote) []api.MarketChange {
	return MapList(votes, func(vote protocol.MarketVote) api.MarketChange { return r.renderMarketVote(signers, vote) })
}

func (r Renderer) renderMarketVote(signers *registry.Registry, vote protocol.MarketVote) api.MarketChange {
	change := api.MarketChange{
		Market: r.FormatMarket(vote.Market), Subject: api.MarketSubjectHalt, Halted: vote.Rules.IsHalted, ActivationHeight: vote.ActivationHeight,
	}
	if vote.IsHaltVote() {
		return change
	}
	market := r.Markets[vote.Market]
	change.TickSize, change.LotSize = r.FormatAmount(market.Coin, vote.Rules.TickSize), r.FormatAmount(market.Token, vote.Rules.LotSize)
	change.Subject, change.OrderValueMin = api.MarketSubjectSizes, r.FormatAmount(market.Coin, vote.Rules.OrderValueMin)
	if !signers.HasHaltVotes() {
		change.Subject = api.MarketSubjectBoth
	}
	return change
}

// FormatParameters returns each parameter's decimal value by name.
func FormatParameters(parameters protocol.Parameters) map[string]string {
	rendered := make(map[string]string, len(parameters))
	for parameter, value := range parameters {
		rendered[protocol.Parameter(parameter).String()] = strconv.FormatUint(value, 10)
	}
	return rendered
}

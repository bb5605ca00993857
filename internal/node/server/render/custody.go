package render

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/protocol"
)

func (r Renderer) formatBond(amount uint64) string { return r.FormatAmount(r.BondAsset, amount) }

// renderPrices returns the non-zero prices by market symbol.
func (r Renderer) renderPrices(prices []uint64) map[string]string {
	rendered := make(map[string]string, len(r.Markets))
	for index, price := range prices[:min(len(prices), len(r.Markets))] {
		if market := protocol.MarketID(index); price > 0 {
			rendered[r.FormatMarket(market)] = r.FormatPrice(market, price)
		}
	}
	return rendered
}

// RenderLimit converts an exposure.
func (r Renderer) RenderLimit(asOf api.AsOf, exposure event.Exposure, parameters protocol.Parameters) api.Limit {
	share := parameters[protocol.AccountShareBasisPoints]
	limit := api.Limit{
		AsOf: asOf, BondAsset: r.Assets[r.BondAsset].Symbol, Prices: r.renderPrices(exposure.Prices[:]),
		Limit: r.formatBond(exposure.Collateral), HeldValue: r.formatBond(exposure.HeldValue),
		AccountLimit: r.formatBond(protocol.MulDivFloor(exposure.Collateral, share, protocol.BasisPointsPerUnit)),
	}
	for index, asset := range r.Assets {
		id := protocol.AssetID(index)
		limit.Assets = append(limit.Assets, api.AssetExposure{
			Asset: asset.Symbol, IsCoin: asset.IsCoin,
			Held: r.FormatAmount(id, exposure.Held[id]), Idle: r.FormatAmount(id, exposure.Idle[id]),
			Unpaid: r.FormatAmount(id, exposure.Unpaid[id]), Fees: r.FormatAmount(id, exposure.Fees[id]),
		})
	}
	return limit
}

// RenderLimitSample converts the limit of a past block.
func (r Renderer) RenderLimitSample(block history.Block) api.LimitSample {
	return api.LimitSample{
		Inclusion: r.RenderInclusion(history.Origin{Height: block.Height, TimestampMs: block.TimestampMs}),
		Limit:     r.formatBond(block.Collateral), HeldValue: r.formatBond(block.HeldValue),
	}
}

// RenderBatch converts an outstanding batch.
func (r Renderer) RenderBatch(batch *payout.Batch) api.Batch {
	return api.Batch{
		ID: batch.ID, Sequence: batch.Transaction.Sequence, AuthorityVersion: batch.Transaction.AuthorityVersion,
		SealedHeight: batch.Transaction.Anchor.Height, PayoutCount: len(batch.Payouts), IsRotation: batch.IsRotation(),
	}
}

// RenderSigners converts registry, whose operators the caller has converted.
func (r Renderer) RenderSigners(asOf api.AsOf, signers *registry.Registry, operators []api.Operator) api.Signers {
	_, healthyWeight := signers.SumWeights(signers.Active())
	rendered := api.Signers{
		AsOf: asOf, Active: r.renderSet(signers.Active()), HealthyWeight: r.formatBond(healthyWeight),
		FreshFeedCount: signers.CountFreshFeeds(), Operators: operators,
		ScheduledChanges: MapList(signers.ScheduledChanges(), renderVote),
	}
	if pending := signers.Pending(); pending != nil {
		rendered.Pending = new(r.renderSet(pending))
	}
	return rendered
}

func (r Renderer) renderSet(set *registry.Set) api.SignerSet {
	return api.SignerSet{
		AuthorityVersion: set.Version, ElectedHeight: set.ElectedHeight, SignerCount: len(set.Members),
		TotalWeight: r.formatBond(set.TotalWeight), Threshold: r.formatBond(set.Authority.Threshold),
		Collateral: r.formatBond(set.Collateral),
	}
}

// RenderOperator converts what the ledger shows of one of registry's operators.
func (r Renderer) RenderOperator(signers *registry.Registry, operator *registry.Operator) api.Operator {
	weight, standing := signers.Active().GetWeight(operator.Owner), signers.GetStanding(operator)
	rendered := api.Operator{
		Owner: operator.Owner, SigningKey: operator.SigningKey, Endpoint: operator.Endpoint,
		Bond: r.formatBond(operator.Bond), IsSigner: weight > 0, Weight: r.formatBond(weight),
		Standing: api.Reason{Code: string(standing), Explanation: standingExplanations[standing]},
		Health:   signers.GetHealth(operator).String(), HeartbeatHeight: operator.HeartbeatHeight,
		LagBlocks: operator.LagBlocks, HashAgreement: api.HashUnknown, BondReleaseHeight: operator.ReleaseHeight,
		Votes: MapList(operator.Votes, renderVote), Fees: make(map[string]string, len(r.Assets)),
		FeedPrices: r.renderPrices(operator.Feed), FeedHeight: operator.FeedHeight,
	}
	if !operator.IsApproved {
		rendered.ApprovalWeight = r.formatBond(signers.SumApprovalWeight(operator))
	}
	for index, asset := range r.Assets {
		rendered.Fees[asset.Symbol] = protocol.FormatAmount(operator.Fees[index], asset.Decimals)
	}
	return rendered
}

func renderVote(vote protocol.Vote) api.ParameterChange {
	return api.ParameterChange{Parameter: vote.Parameter.String(), Value: vote.Value, ActivationHeight: vote.ActivationHeight}
}

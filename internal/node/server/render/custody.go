package render

import (
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/protocol"
)

func (r Renderer) formatBond(amount uint64) string { return r.FormatAmount(r.BondAsset, amount) }

// renderPrices returns the non-zero prices by market symbol.
func (r Renderer) renderPrices(prices []uint64) map[string]string {
	rendered := map[string]string{}
	for index, price := range prices[:min(len(prices), len(r.Markets))] {
		if market := protocol.MarketID(index); price > 0 {
			rendered[r.FormatMarket(market)] = r.FormatPrice(market, price)
		}
	}
	return rendered
}

// RenderLimit converts an exposure.
func (r Renderer) RenderLimit(asOf api.AsOf, exposure event.Exposure, signers *registry.Registry) api.Limit {
	share := signers.Parameters()[protocol.AccountShareBasisPoints]
	limit := api.Limit{
		AsOf: asOf, BondAsset: r.Assets[r.BondAsset].Symbol, Prices: r.renderPrices(exposure.Prices[:]),
		Limit: r.formatBond(exposure.Collateral), HeldValue: r.formatBond(exposure.HeldValue), PriceStale: signers.IsPriceStale(),
		AccountLimit: r.formatBond(protocol.MulDivFloor(exposure.Collateral, share, protocol.BasisPointsPerUnit)),
		CustodyValue: r.formatBond(computeOwed(r.Catalog, exposure).OwedValue),
	}
	if custodyCap := signers.ComputeCustodyCap(); custodyCap > 0 {
		limit.CustodyCap = r.formatBond(custodyCap)
	}
	for index, asset := range r.Assets {
		id := protocol.AssetID(index)
		limit.Assets = append(limit.Assets, api.AssetExposure{
			Asset: asset.Symbol, IsCoin: asset.IsCoin,
			Held: r.FormatAmount(id, exposure.Held[id]), Idle: r.FormatAmount(id, exposure.Idle[id]),
			Unpaid: r.FormatAmount(id, exposure.Unpaid[id]), Fees: r.FormatAmount(id, exposure.Fees[id]),
			Total: r.FormatAmount(id, exposure.Held[id]+exposure.Idle[id]+exposure.Unpaid[id]+exposure.Fees[id]),
		})
	}
	return limit
}

// FormatHeldValue returns the value of the coins in account's bids at the prices of exposure, which the account limit bounds.
func (r Renderer) FormatHeldValue(account exchange.Account, exposure event.Exposure) string {
	bids := event.Exposure{Prices: exposure.Prices}
	for asset, balance := range account.Balances {
		bids.Held[asset] = balance.Held
	}
	return r.formatBond(computeOwed(r.Catalog, bids).OwedValue)
}

// RenderLimitSample converts the limit of a past block.
func (r Renderer) RenderLimitSample(block history.Block) api.LimitSample {
	return api.LimitSample{
		Inclusion: r.RenderInclusion(history.Origin{Height: block.Height, TimestampMs: block.TimestampMs}),
		Limit:     r.formatBond(block.Collateral), HeldValue: r.formatBond(block.HeldValue), Prices: r.renderPrices(block.Prices[:]),
	}
}

// RenderEviction explains why the block after evicted bids. before is its parent.
func (r Renderer) RenderEviction(before, after history.Block) api.Eviction {
	var causes []string
	for index, market := range r.Markets[:r.CountPrimaryMarkets()] {
		if id := protocol.MarketID(index); market.Token == r.BondAsset && after.Prices[id] < before.Prices[id] {
			causes = append(causes, fmt.Sprintf("The reference price of %s fell from %s to %s.",
				r.FormatMarket(id), r.FormatPrice(id, before.Prices[id]), r.FormatPrice(id, after.Prices[id])))
		}
	}
	if after.Collateral < before.Collateral {
		causes = append(causes, fmt.Sprintf("The collateral fell from %s to %s %s.",
			r.formatBond(before.Collateral), r.formatBond(after.Collateral), r.Assets[r.BondAsset].Symbol))
	}
	return api.Eviction{Cause: strings.Join(causes, " "), Before: r.RenderLimitSample(before), After: r.RenderLimitSample(after)}
}

// RenderBatch converts an outstanding batch.
func (r Renderer) RenderBatch(batch *payout.Batch) api.Batch {
	return api.Batch{
		ID: batch.ID, Sequence: batch.Transaction.Sequence, AuthorityVersion: batch.Transaction.AuthorityVersion,
		SealedHeight: batch.Transaction.Anchor.Height, PayoutCount: len(batch.Payouts), IsRotation: batch.IsRotation(),
	}
}

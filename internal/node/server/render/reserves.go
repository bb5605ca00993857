package render

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Reserves is what custody owes, and what a theft of it would cost.
type Reserves struct {
	// Owed and BondPrices are indexed by the AssetID of a coin.
	Owed, BondPrices [protocol.AssetsMax]uint64
	// OwedValue and ForfeitMin are in base units of the bond asset.
	OwedValue, ForfeitMin uint64
}

// ComputeReserves values the coins of exposure at its reference prices. signers is custody's authority.
func ComputeReserves(catalog *protocol.Catalog, exposure event.Exposure, signers *registry.Set) Reserves {
	reserves := computeOwed(catalog, exposure)
	reserves.ForfeitMin = signers.ComputeForfeitMin()
	return reserves
}

func computeOwed(catalog *protocol.Catalog, exposure event.Exposure) (reserves Reserves) {
	bondScale := protocol.ComputeScale(catalog.Assets[catalog.BondAsset].Decimals)
	for asset := range catalog.Assets {
		reserves.Owed[asset] = exposure.Held[asset] + exposure.Idle[asset] + exposure.Unpaid[asset] + exposure.Fees[asset]
	}
	for index, market := range catalog.Markets {
		if market.Token == catalog.BondAsset {
			reserves.BondPrices[market.Coin] = exposure.Prices[index]
			reserves.OwedValue += protocol.MulDivCeil(reserves.Owed[market.Coin], bondScale, exposure.Prices[index])
		}
	}
	return reserves
}

// RenderReserves compares reserves with the ledger's custody account at the same block.
func (r Renderer) RenderReserves(asOf api.AsOf, reserves Reserves, custody ledger.Account) api.Reserves {
	rendered := api.Reserves{
		AsOf: asOf, IsBacked: true, BondAsset: r.Assets[r.BondAsset].Symbol, CoveredBasisPoints: protocol.BasisPointsPerUnit,
		OwedValue: r.formatBond(reserves.OwedValue), ForfeitMin: r.formatBond(reserves.ForfeitMin),
	}
	if reserves.ForfeitMin < reserves.OwedValue {
		rendered.CoveredBasisPoints = protocol.MulDivFloor(reserves.ForfeitMin, protocol.BasisPointsPerUnit, reserves.OwedValue)
	}
	for index, asset := range r.Assets {
		if id, inCustody := protocol.AssetID(index), custody.Balances[asset.Symbol]; asset.IsCoin {
			rendered.IsBacked = rendered.IsBacked && inCustody >= reserves.Owed[id]
			rendered.Coins = append(rendered.Coins, api.CoinReserve{
				Asset: asset.Symbol, InCustody: r.FormatAmount(id, inCustody), Owed: r.FormatAmount(id, reserves.Owed[id]),
				Shortfall: r.FormatAmount(id, max(reserves.Owed[id], inCustody)-inCustody),
				BondPrice: r.FormatAmount(id, reserves.BondPrices[id]),
			})
		}
	}
	return rendered
}

package render

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Renderer converts the records of one chain. A record at or below FinalHeight is marked final.
type Renderer struct {
	*protocol.Catalog
	ChainID     ledger.ChainID
	FinalHeight uint64
}

// MapList applies convert to each item. The result is never nil, so JSON shows an empty list as [].
func MapList[T, R any](items []T, convert func(T) R) []R {
	converted := make([]R, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

// FormatPrice formats an amount of market's coin.
func (r Renderer) FormatPrice(market protocol.MarketID, price uint64) string {
	return r.FormatAmount(r.Markets[market].Coin, price)
}

// FormatQuantity formats an amount of market's token.
func (r Renderer) FormatQuantity(market protocol.MarketID, quantity uint64) string {
	return r.FormatAmount(r.Markets[market].Token, quantity)
}

// RenderInclusion converts an origin.
func (r Renderer) RenderInclusion(origin history.Origin) api.Inclusion {
	return api.Inclusion{
		Height: origin.Height, TimestampMs: origin.TimestampMs,
		Final: origin.Height <= r.FinalHeight, TransactionID: origin.TransactionID,
	}
}

// RenderBlock converts a block summary.
func (r Renderer) RenderBlock(block history.Block) api.Block {
	return api.Block{
		Checkpoint: block.Checkpoint, Final: block.Height <= r.FinalHeight, TimestampMs: block.TimestampMs,
		OperationCount: block.OperationCount, TradeCount: block.TradeCount, PaidCount: block.PaidCount,
	}
}

// RenderMarket describes a market.
func (r Renderer) RenderMarket(id protocol.MarketID, signers *registry.Registry) api.Market {
	market, rules := r.Markets[id], signers.GetMarketRules(id)
	parameters := signers.Parameters()
	rendered := api.Market{
		Symbol: r.FormatMarket(id), ID: uint8(id), Token: r.Assets[market.Token].Symbol, Coin: r.Assets[market.Coin].Symbol,
		TickSize: r.FormatPrice(id, rules.TickSize), LotSize: r.FormatQuantity(id, rules.LotSize), Halted: rules.IsHalted,
		OrderValueMin: r.FormatPrice(id, rules.OrderValueMin), ReferencePrice: r.FormatPrice(id, signers.Prices()[id]),
		MakerFeeBasisPoints: parameters[protocol.MakerFeeBasisPoints],
		TakerFeeBasisPoints: parameters[protocol.TakerFeeBasisPoints],
	}
	r.addMarketStatus(&rendered, signers)
	return rendered
}

// Depth holds price levels by protocol.Side, best first.
type Depth [2][]exchange.Level

// CopyDepth returns up to levelCountMax levels of each side of market.
func CopyDepth(state *exchange.State, market protocol.MarketID, levelCountMax int) Depth {
	return Depth{state.GetDepth(market, protocol.Buy, levelCountMax), state.GetDepth(market, protocol.Sell, levelCountMax)}
}

// RenderLevels converts price levels of market.
func (r Renderer) RenderLevels(market protocol.MarketID, depth Depth) api.Levels {
	renderLevel := func(level exchange.Level) api.Level {
		return api.Level{r.FormatPrice(market, level.Price), r.FormatQuantity(market, level.Quantity)}
	}
	return api.Levels{Bids: MapList(depth[protocol.Buy], renderLevel), Asks: MapList(depth[protocol.Sell], renderLevel)}
}

// RenderTrade converts a trade.
func (r Renderer) RenderTrade(trade history.Trade) api.Trade {
	return api.Trade{
		ID: trade.Sequence, Inclusion: r.RenderInclusion(trade.Origin),
		Market: r.FormatMarket(trade.Market), TakerSide: trade.TakerSide.String(),
		Price: r.FormatPrice(trade.Market, trade.Price), Quantity: r.FormatQuantity(trade.Market, trade.Quantity),
		Value: r.FormatPrice(trade.Market, trade.Value),
	}
}

// RenderCandle converts a candle of market. A candle without trades has no prices.
func (r Renderer) RenderCandle(market protocol.MarketID, candle history.Candle) api.Candle {
	rendered := api.Candle{
		OpenTimeMs: candle.OpenTimeMs, TradeCount: candle.TradeCount,
		Volume:     candle.Volume.Format(r.Assets[r.Markets[market].Token].Decimals),
		CoinVolume: candle.CoinVolume.Format(r.Assets[r.Markets[market].Coin].Decimals),
	}
	if candle.TradeCount > 0 {
		rendered.Open, rendered.Close = r.FormatPrice(market, candle.Open), r.FormatPrice(market, candle.Close)
		rendered.High, rendered.Low = r.FormatPrice(market, candle.High), r.FormatPrice(market, candle.Low)
	}
	return rendered
}

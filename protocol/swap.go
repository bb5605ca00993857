package protocol

import "github.com/kaldera-market/kaldera/codec"

const (
	// SwapRulesVersion is the first rules version that accepts Swap.
	SwapRulesVersion = 5
	// SwapMarketsMax caps Swap.Markets.
	SwapMarketsMax = 2
)

// Swap spends Amount of Asset in Markets for at least Minimum of the last market's other asset, or has no effect.
// Each market is one leg, a market order that spends what the previous leg received. What a leg cannot spend in whole
// lots stays in the sender's balance.
type Swap struct {
	// ID plus a leg's index is the id of its order. No open order of the sender may have one of these ids.
	ID     uint64
	Asset  AssetID
	Amount uint64
	// Minimum is net of fees, and must be positive.
	Minimum uint64
	Markets []MarketID
}

// SwapLeg is the direction in which a Swap passes through one market.
type SwapLeg struct {
	Market        MarketID
	Side          Side
	Input, Output AssetID
}

// ResolveRoute appends the legs that lead from asset through markets, or returns why they form no route.
func (c *Catalog) ResolveRoute(legs []SwapLeg, asset AssetID, markets []MarketID) ([]SwapLeg, Reason) {
	if int(asset) >= len(c.Assets) {
		return nil, ReasonUnknownAsset
	}
	if len(markets) == 0 || len(markets) > SwapMarketsMax || (len(markets) > 1 && markets[0] == markets[1]) {
		return nil, ReasonInvalidRoute
	}
	for _, market := range markets {
		if int(market) >= len(c.Markets) {
			return nil, ReasonUnknownMarket
		}
		leg := SwapLeg{Market: market, Input: asset}
		switch entry := &c.Markets[market]; asset {
		case entry.Coin:
			leg.Side, leg.Output = Buy, entry.Token
		case entry.Token:
			leg.Side, leg.Output = Sell, entry.Coin
		default:
			return nil, ReasonInvalidRoute
		}
		legs, asset = append(legs, leg), leg.Output
	}
	return legs, ReasonNone
}

// ListRoutes returns each list of markets through which a Swap exchanges input for output.
func (c *Catalog) ListRoutes(input, output AssetID) (routes [][]MarketID) {
	if input == output {
		return nil
	}
	marketsOfOutput := map[AssetID]MarketID{}
	for index := range c.Markets {
		if other, found := c.Markets[index].findOtherAsset(output); found {
			marketsOfOutput[other] = MarketID(index)
		}
	}
	for index := range c.Markets {
		middle, hasInput := c.Markets[index].findOtherAsset(input)
		if second, found := marketsOfOutput[middle]; hasInput && found {
			routes = append(routes, []MarketID{MarketID(index), second})
		} else if hasInput && middle == output {
			routes = append(routes, []MarketID{MarketID(index)})
		}
	}
	return routes
}

func (m *Market) findOtherAsset(asset AssetID) (other AssetID, found bool) {
	if asset == m.Coin {
		return m.Token, true
	}
	return m.Coin, asset == m.Token
}

func (o Swap) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(append(buffer, kindSwap), o.ID), byte(o.Asset))
	buffer = codec.AppendCount(codec.AppendUint(codec.AppendUint(buffer, o.Amount), o.Minimum), len(o.Markets))
	for _, market := range o.Markets {
		buffer = append(buffer, byte(market))
	}
	return buffer
}

func readSwap(reader *codec.Reader) Swap {
	swap := Swap{ID: reader.ReadUint(), Asset: AssetID(reader.ReadUint8()), Amount: reader.ReadUint(), Minimum: reader.ReadUint()}
	for range reader.ReadCount("swap markets", SwapMarketsMax) {
		swap.Markets = append(swap.Markets, MarketID(reader.ReadUint8()))
	}
	return swap
}

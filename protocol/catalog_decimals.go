package protocol

// RaiseCoinDecimals gives coin at least the given decimals, and keeps the value of each amount and price. It is only for a catalog
// that no genesis has yet.
func (c *Catalog) RaiseCoinDecimals(coin AssetID, decimals uint8) {
	for asset := &c.Assets[coin]; asset.Decimals < decimals; asset.Decimals++ {
		asset.WithdrawalMin *= 10
		for index := range c.Markets {
			if market := &c.Markets[index]; market.Coin == coin {
				market.TickSize, market.OrderValueMin, market.InitialPrice = 10*market.TickSize, 10*market.OrderValueMin, 10*market.InitialPrice
			}
		}
	}
}

package api

// CoinGeckoPair is a market in the format of CoinGecko's exchange integration.
type CoinGeckoPair struct {
	TickerID string `json:"ticker_id" example:"KAL_COIN"`
	PoolID   string `json:"pool_id" doc:"Equals ticker_id."`
	Base     string `json:"base"`
	Target   string `json:"target"`
}

// CoinGeckoTicker is a Ticker in CoinGecko's format. A price that nothing defines is absent.
type CoinGeckoTicker struct {
	TickerID       string `json:"ticker_id"`
	PoolID         string `json:"pool_id" doc:"Equals ticker_id."`
	BaseCurrency   string `json:"base_currency"`
	TargetCurrency string `json:"target_currency"`
	LastPrice      string `json:"last_price,omitempty"`
	BaseVolume     string `json:"base_volume"`
	TargetVolume   string `json:"target_volume"`
	Bid            string `json:"bid,omitempty"`
	Ask            string `json:"ask,omitempty"`
	High           string `json:"high,omitempty"`
	Low            string `json:"low,omitempty"`
	AsOf
	History Coverage `json:"history"`
}

// CoinGeckoBook is a Book in CoinGecko's format.
type CoinGeckoBook struct {
	TickerID    string `json:"ticker_id"`
	TimestampMs uint64 `json:"timestamp" doc:"Unix milliseconds."`
	Levels
	AsOf
}

// CoinGeckoTrades holds trades by the taker's side.
type CoinGeckoTrades struct {
	Buy  []CoinGeckoTrade `json:"buy"`
	Sell []CoinGeckoTrade `json:"sell"`
	AsOf
	History Coverage `json:"history"`
}

// CoinGeckoTrade is a Trade in CoinGecko's format.
type CoinGeckoTrade struct {
	TradeID      uint64 `json:"trade_id"`
	Price        string `json:"price"`
	BaseVolume   string `json:"base_volume"`
	TargetVolume string `json:"target_volume"`
	TimestampMs  uint64 `json:"trade_timestamp" doc:"Unix milliseconds."`
	Type         string `json:"type" enum:"buy,sell"`
}

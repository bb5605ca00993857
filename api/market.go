package api

// Market describes one order book.
type Market struct {
	Symbol              string `json:"symbol" example:"KAL/COIN"`
	ID                  uint8  `json:"id" doc:"The market id in an operation."`
	Token               string `json:"token"`
	Coin                string `json:"coin"`
	TickSize            string `json:"tick_size"`
	LotSize             string `json:"lot_size"`
	OrderValueMin       string `json:"order_value_min"`
	Halted              bool   `json:"halted" doc:"Whether the market accepts no new orders, for the reason in status. Cancels still work."`
	ReferencePrice      string `json:"reference_price" doc:"The median of the signers' price feeds."`
	MakerFeeBasisPoints uint64 `json:"maker_fee_basis_points"`
	TakerFeeBasisPoints uint64 `json:"taker_fee_basis_points"`

	Status           string `json:"status" enum:"open,halted,scheduled,delisted"`
	OpeningHeight    uint64 `json:"opening_height,omitempty" doc:"The block in which a scheduled market opens."`
	DelistingHeight  uint64 `json:"delisting_height,omitempty" doc:"The block in which a passed vote closes the market and its orders."`
	LimitBasisPoints uint64 `json:"limit_basis_points,omitempty" doc:"The part of the limit that the bids of an open listed market may hold."`
}

// Level is a price and the total quantity that rests at it.
type Level [2]string

// Price returns the level's price.
func (l Level) Price() string { return l[0] }

// Quantity returns the level's quantity.
func (l Level) Quantity() string { return l[1] }

// Levels holds price levels of both sides, best first.
type Levels struct {
	Bids []Level `json:"bids" doc:"[price, quantity] pairs, highest price first."`
	Asks []Level `json:"asks" doc:"[price, quantity] pairs, lowest price first."`
}

// Book is the best price levels of a market.
type Book struct {
	AsOf
	Market string `json:"market"`
	Levels
}

// Ticker summarizes a market's last 24 hours. A price is absent if no trade or order defines it.
type Ticker struct {
	Market         string `json:"market"`
	TimestampMs    uint64 `json:"timestamp_ms"`
	Bid            string `json:"bid,omitempty"`
	Ask            string `json:"ask,omitempty"`
	Last           string `json:"last,omitempty" doc:"The price of the last trade, however old."`
	Open           string `json:"open,omitempty" doc:"The last price 24 hours ago, or the first price of a market that had none then."`
	High           string `json:"high,omitempty"`
	Low            string `json:"low,omitempty"`
	Volume         string `json:"volume" doc:"In the token."`
	CoinVolume     string `json:"coin_volume"`
	TradeCount     uint64 `json:"trade_count"`
	ReferencePrice string `json:"reference_price"`
}

// Trade is one match, at the maker's price.
type Trade struct {
	ID uint64 `json:"id,string"`
	Inclusion
	Market    string `json:"market"`
	TakerSide string `json:"taker_side" enum:"buy,sell"`
	Price     string `json:"price"`
	Quantity  string `json:"quantity"`
	Value     string `json:"value" doc:"The coins that the buyer paid."`
}

// Candle summarizes the trades of one interval. An interval without trades has no candle.
type Candle struct {
	OpenTimeMs uint64 `json:"open_time_ms"`
	Open       string `json:"open"`
	High       string `json:"high"`
	Low        string `json:"low"`
	Close      string `json:"close"`
	Volume     string `json:"volume" doc:"In the token."`
	CoinVolume string `json:"coin_volume"`
	TradeCount uint64 `json:"trade_count"`
}

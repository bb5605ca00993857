package protocol

import "github.com/kaldera-market/kaldera/codec"

// PricePair holds equivalent prices of one token: in a market, and in its source market, which is the token's first
// market in the catalog. A pair with a price of 0 is unknown.
type PricePair struct {
	Price       uint64 `json:"price"`
	SourcePrice uint64 `json:"source_price"`
}

// CrossRate is all that the default price feed retains about one market from one report to the next.
type CrossRate struct {
	// PricePair is the rate while the market has no configured price.
	PricePair
	// Quoted is the rate that quotes last set. It applies while the market has a configured price.
	Quoted PricePair `json:"quoted"`
	// BidPrice and AskPrice are the market's median quotes. 0 is an absent quote.
	BidPrice uint64 `json:"bid_price"`
	AskPrice uint64 `json:"ask_price"`
	// IsConfigured is set if the report has a configured price for the market.
	IsConfigured bool `json:"is_configured"`
}

// SetCrossRates (sent by a signing key, from rules version 4) stores the operator's cross rates, indexed by MarketID.
// No rule reads them. They let a node without local data continue its price feed.
type SetCrossRates struct{ Rates []CrossRate }

func (o SetCrossRates) appendTo(buffer []byte) []byte {
	return AppendCrossRates(append(buffer, kindSetCrossRates), o.Rates)
}

func (r *CrossRate) listPrices() [6]*uint64 {
	return [...]*uint64{&r.Price, &r.SourcePrice, &r.Quoted.Price, &r.Quoted.SourcePrice, &r.BidPrice, &r.AskPrice}
}

// AppendCrossRates appends the encoding of rates to buffer.
func AppendCrossRates(buffer []byte, rates []CrossRate) []byte {
	buffer = codec.AppendCount(buffer, len(rates))
	for _, rate := range rates {
		for _, price := range rate.listPrices() {
			buffer = codec.AppendUint(buffer, *price)
		}
		buffer = codec.AppendBool(buffer, rate.IsConfigured)
	}
	return buffer
}

// ReadCrossRates reads the result of AppendCrossRates and reports errors through reader.
func ReadCrossRates(reader *codec.Reader) (rates []CrossRate) {
	for range reader.ReadCount("cross rates", MarketsMax) {
		var rate CrossRate
		for _, price := range rate.listPrices() {
			*price = reader.ReadUint()
		}
		rate.IsConfigured = reader.ReadBool()
		rates = append(rates, rate)
	}
	return rates
}

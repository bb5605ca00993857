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
	// Quoted is the rate while IsConfigured or IsClearing, when only quotes change it. Otherwise it equals PricePair.
	Quoted PricePair `json:"quoted"`
	// BidPrice and AskPrice are the market's median quotes. 0 is an absent quote.
	BidPrice uint64 `json:"bid_price"`
	AskPrice uint64 `json:"ask_price"`
	// IsConfigured is set if the report has a configured price for the market.
	IsConfigured bool `json:"is_configured"`
	// IsClearing follows IsConfigured until the reference prices have reached PricePair. At most one of the two is set.
	IsClearing bool `json:"is_clearing,omitempty"`
}

// SetCrossRates (sent by a signing key, from rules version 4) stores the operator's cross rates, indexed by MarketID.
// No rule reads them. They let a node without local data continue its price feed. Earlier versions reject the operation, so a node reads it from its block.
type SetCrossRates struct{ Rates []CrossRate }

func (o SetCrossRates) appendTo(buffer []byte) []byte {
	return AppendCrossRates(append(buffer, kindSetCrossRates), o.Rates)
}

func (r *CrossRate) listPrices() [6]*uint64 {
	return [...]*uint64{&r.Price, &r.SourcePrice, &r.Quoted.Price, &r.Quoted.SourcePrice, &r.BidPrice, &r.AskPrice}
}

const (
	crossRateUnconfigured = iota
	crossRateConfigured
	crossRateClearing
)

func (r *CrossRate) encodeState() uint8 {
	switch {
	case r.IsConfigured:
		return crossRateConfigured
	case r.IsClearing:
		return crossRateClearing
	default:
		return crossRateUnconfigured
	}
}

// AppendCrossRates appends the encoding of rates to buffer.
func AppendCrossRates(buffer []byte, rates []CrossRate) []byte {
	buffer = codec.AppendCount(buffer, len(rates))
	for _, rate := range rates {
		for _, price := range rate.listPrices() {
			buffer = codec.AppendUint(buffer, *price)
		}
		buffer = append(buffer, rate.encodeState())
	}
	return buffer
}

// ReadCrossRates reads the result of AppendCrossRates and reports errors through reader.
func ReadCrossRates(reader *codec.Reader) (rates []CrossRate) {
	for range reader.ReadCount("cross rates", PrimaryMarketsMax) {
		var rate CrossRate
		for _, price := range rate.listPrices() {
			*price = reader.ReadUint()
		}
		state := reader.ReadUint8()
		if state > crossRateClearing {
			reader.Failf("cross rate has state %d, the maximum is %d", state, crossRateClearing)
		}
		rate.IsConfigured, rate.IsClearing = state == crossRateConfigured, state == crossRateClearing
		rates = append(rates, rate)
	}
	return rates
}

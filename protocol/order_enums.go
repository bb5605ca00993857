package protocol

// Side says whether an order buys or sells the market's token.
type Side uint8

// The sides of an order.
const (
	Buy Side = iota
	Sell
)

// OrderType says how an order's worst price is set.
type OrderType uint8

// The order types.
const (
	// LimitOrder trades at its price or better.
	LimitOrder OrderType = iota
	// MarketOrder trades within PriceBandBasisPoints of the best opposite price and never rests.
	MarketOrder
	// StopOrder holds its funds outside the book until its Stop triggers, and then becomes a LimitOrder at its price.
	StopOrder
	// OCOOrder (one cancels the other) rests at its price until its Stop triggers. Its remainder then becomes a LimitOrder
	// at Stop.StopLimitPrice.
	OCOOrder
)

// HasStop reports whether an order of type t waits for a trigger.
func (t OrderType) HasStop() bool { return t >= StopOrder }

// TimeInForce says what happens to the quantity that does not trade at once.
type TimeInForce uint8

// The time-in-force policies.
const (
	// GoodTillCancelled rests the remainder.
	GoodTillCancelled TimeInForce = iota
	// ImmediateOrCancel cancels the remainder.
	ImmediateOrCancel
	// FillOrKill is rejected unless the whole quantity trades at once.
	FillOrKill
	// PostOnly is rejected if any quantity would trade at once.
	PostOnly
)

var (
	sideNames        = enumNames[Side]{"buy", "sell"}
	orderTypeNames   = enumNames[OrderType]{"limit", "market", "stop", "oco"}
	timeInForceNames = enumNames[TimeInForce]{"GTC", "IOC", "FOK", "POST_ONLY"}
)

// Opposite returns the side that s trades against.
func (s Side) Opposite() Side { return s ^ 1 }

func (s Side) String() string        { return sideNames.format(s) }
func (t OrderType) String() string   { return orderTypeNames.format(t) }
func (t TimeInForce) String() string { return timeInForceNames.format(t) }

// ParseSide parses "buy" or "sell" in any letter case.
func ParseSide(text string) (Side, error) { return sideNames.parse("side", text) }

// ParseTimeInForce parses "GTC", "IOC", "FOK" or "POST_ONLY" in any letter case.
func ParseTimeInForce(text string) (TimeInForce, error) {
	return timeInForceNames.parse("time in force", text)
}

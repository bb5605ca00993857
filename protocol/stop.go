package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// StopRulesVersion is the first rules version that accepts a StopOrder or an OCOOrder.
	StopRulesVersion = 5
	// StopWindowMs is the trading time, counted in blocks, for which a quote must reach a trigger price.
	StopWindowMs = 3 * ledger.SecondMs
)

// Stop is the trigger of a StopOrder or an OCOOrder. The order that a trigger places keeps TriggerPrice as a record.
type Stop struct {
	// TriggerPrice triggers a sell once asks at or below it have stood for StopWindowMs, and a buy once bids at or above it have.
	TriggerPrice uint64
	// StopLimitPrice is the limit price of an OCOOrder after its trigger, and 0 for any other type.
	StopLimitPrice uint64
}

// AppendStop appends the fields of stop that an order of orderType has.
func AppendStop(buffer []byte, orderType OrderType, stop Stop) []byte {
	if buffer = codec.AppendUint(buffer, stop.TriggerPrice); orderType == OCOOrder {
		return codec.AppendUint(buffer, stop.StopLimitPrice)
	}
	return buffer
}

// ReadStop reads the result of AppendStop.
func ReadStop(reader *codec.Reader, orderType OrderType) Stop {
	stop := Stop{TriggerPrice: reader.ReadUint()}
	if orderType == OCOOrder {
		stop.StopLimitPrice = reader.ReadUint()
	}
	return stop
}

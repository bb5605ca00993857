package protocol

import (
	"fmt"
	"math"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// LadderRulesVersion is the first rules version that accepts ReplaceLadder.
	LadderRulesVersion = 5
	// LadderQuotesMax caps the quotes of both sides together. Any valid ladder then fits in ledger.DataBytesMax.
	LadderQuotesMax = 200
)

// Quote is one price level of a ladder. Quantity is what must be open there, whatever has traded before.
type Quote struct{ Price, Quantity uint64 }

// ReplaceLadder makes Bids and Asks the sender's only orders in Market. It names no earlier order, so its sender needs no
// outcome of an earlier operation. An open order without an expiry stays, with its id and time priority, if a quote
// has its side and price and at most its remainder. Every other order is closed before the other quotes are placed.
type ReplaceLadder struct {
	Market MarketID
	// TimeInForce is GoodTillCancelled or PostOnly.
	TimeInForce TimeInForce
	// FirstID plus a quote's index is the id of its order, if one is placed. A sender uses each range of ids once.
	FirstID uint64
	// Bids have descending prices and Asks ascending ones. The indexes count the bids first.
	Bids, Asks []Quote
}

// CountQuotes returns the number of quotes on both sides.
func (o ReplaceLadder) CountQuotes() int { return len(o.Bids) + len(o.Asks) }

// GetOrder returns the order that the quote at index places.
func (o ReplaceLadder) GetOrder(index int) PlaceOrder {
	order := PlaceOrder{ID: o.FirstID + uint64(index), Market: o.Market, TimeInForce: o.TimeInForce}
	if index < len(o.Bids) {
		order.Side, order.Price, order.Quantity = Buy, o.Bids[index].Price, o.Bids[index].Quantity
	} else {
		ask := o.Asks[index-len(o.Bids)]
		order.Side, order.Price, order.Quantity = Sell, ask.Price, ask.Quantity
	}
	return order
}

// Validate returns why o would be malformed. Ticks, lots, minimums and funds decide only the outcome of each quote.
func (o ReplaceLadder) Validate() error {
	switch count := o.CountQuotes(); {
	case count > LadderQuotesMax:
		return fmt.Errorf("ladder has %d quotes, the maximum is %d", count, LadderQuotesMax)
	case o.TimeInForce != GoodTillCancelled && o.TimeInForce != PostOnly:
		return fmt.Errorf("ladder has time in force %s, expected GTC or POST_ONLY", o.TimeInForce)
	case o.FirstID > math.MaxUint64-uint64(count):
		return fmt.Errorf("ladder's first id %d plus its %d quotes exceeds 64 bits", o.FirstID, count)
	case len(o.Bids) > 0 && len(o.Asks) > 0 && o.Bids[0].Price >= o.Asks[0].Price:
		return fmt.Errorf("ladder's best bid %d is not below its best ask %d", o.Bids[0].Price, o.Asks[0].Price)
	}
	if err := validateQuotes(Buy, o.Bids); err != nil {
		return err
	}
	return validateQuotes(Sell, o.Asks)
}

func validateQuotes(side Side, quotes []Quote) error {
	for index, quote := range quotes {
		if min(quote.Price, quote.Quantity) == 0 || max(quote.Price, quote.Quantity) > AmountMax {
			return fmt.Errorf("%s quote %d has price %d and quantity %d, expected 1 to 2^60", side, index, quote.Price, quote.Quantity)
		}
		if index == 0 {
			continue
		}
		if previous := quotes[index-1].Price; quote.Price == previous || (quote.Price > previous) == (side == Buy) {
			return fmt.Errorf("%s quote %d has price %d, expected a worse price than %d", side, index, quote.Price, previous)
		}
	}
	return nil
}

// appendTo puts the counts at a fixed offset for ComputeWeight. A count above 255 is written as 255, which is malformed.
func (o ReplaceLadder) appendTo(buffer []byte) []byte {
	buffer = append(buffer, kindReplaceLadder, byte(min(len(o.Bids), math.MaxUint8)), byte(min(len(o.Asks), math.MaxUint8)))
	buffer = codec.AppendUint(append(buffer, byte(o.Market), byte(o.TimeInForce)), o.FirstID)
	return appendQuotes(appendQuotes(buffer, Buy, o.Bids), Sell, o.Asks)
}

// appendQuotes writes each price after the first as its distance from the previous one.
func appendQuotes(buffer []byte, side Side, quotes []Quote) []byte {
	var previous uint64
	for index, quote := range quotes {
		distance := quote.Price - previous
		if side == Buy && index > 0 {
			distance = -distance
		}
		buffer, previous = codec.AppendUint(codec.AppendUint(buffer, distance), quote.Quantity), quote.Price
	}
	return buffer
}

func readQuotes(reader *codec.Reader, side Side, count int) []Quote {
	if count > reader.Len() {
		reader.Failf("ladder has %d %s quotes, but only %d bytes remain", count, side, reader.Len())
	}
	if count == 0 || reader.Err() != nil {
		return nil
	}
	quotes := make([]Quote, count)
	var price uint64
	for index := range quotes {
		distance := reader.ReadUint()
		if side == Buy && index > 0 {
			distance = -distance
		}
		price += distance // Validate refuses the order of prices that an overflow causes.
		quotes[index] = Quote{Price: price, Quantity: reader.ReadUint()}
	}
	return quotes
}

func readLadder(reader *codec.Reader) ReplaceLadder {
	bidCount, askCount := int(reader.ReadUint8()), int(reader.ReadUint8())
	ladder := ReplaceLadder{
		Market: MarketID(reader.ReadUint8()), TimeInForce: TimeInForce(reader.ReadUint8()), FirstID: reader.ReadUint(),
		Bids: readQuotes(reader, Buy, bidCount), Asks: readQuotes(reader, Sell, askCount),
	}
	if reader.Err() == nil {
		if err := ladder.Validate(); err != nil {
			reader.Failf("%v", err)
		}
	}
	return ladder
}

// ComputeWeight returns what the data operation with payload counts toward a ledger's caps on operations: the number
// of a ladder's quotes, and at least 1. It reads only the first bytes, so a malformed ladder counts what it claims.
func ComputeWeight(payload []byte) int { return ledger.ComputeWeight(payload) }

// SumWeights returns the total weight of operations. One that is not a data operation has weight 1.
func SumWeights(operations []ledger.Operation) int { return ledger.SumWeights(operations) }

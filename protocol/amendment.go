package protocol

import "github.com/kaldera-market/kaldera/codec"

// AmendmentRulesVersion is the first rules version that accepts a ReplaceOrder with KeptTerms.
const AmendmentRulesVersion = 5

// KeptTerms is a set of the terms that a ReplaceOrder takes from the replaced order when it executes. A client that
// read them instead could not know of a fill or a change between its read and that time.
type KeptTerms uint8

// The members of KeptTerms.
const (
	// KeepMarketAndSide rejects the operation as ReasonUnknownOrder unless both orders have the same market and side.
	// Every set that is not empty has it.
	KeepMarketAndSide KeptTerms = 1 << iota
	// KeepFills carries the filled quantity over. The new order's quantity includes it, and must exceed it.
	KeepFills
	KeepTimeInForce
	// KeepExpiry keeps the expiry height and time. The new order must name neither.
	KeepExpiry
	// KeepTimePriority rejects the operation as ReasonInvalidQuantity unless it only keeps or lowers the quantity.
	KeepTimePriority

	// KeepAllTerms changes only a price and a quantity that are not 0.
	KeepAllTerms = KeepMarketAndSide | KeepFills | KeepTimeInForce | KeepExpiry
	// KeepReductionTerms is the only valid set with KeepTimePriority.
	KeepReductionTerms = KeepAllTerms | KeepTimePriority
)

// Has reports whether k includes term.
func (k KeptTerms) Has(term KeptTerms) bool { return k&term != 0 }

// readAmendment reads a ReplaceOrder that has KeptTerms.
func readAmendment(reader *codec.Reader, deadline Deadline) ReplaceOrder {
	amendment := ReplaceOrder{Keeps: KeptTerms(reader.ReadUint8()), ID: reader.ReadUint(), Order: readPlaceOrder(reader, deadline)}
	switch keeps := amendment.Keeps; {
	case keeps != KeepReductionTerms && (keeps > KeepAllTerms || !keeps.Has(KeepMarketAndSide)):
		reader.Failf("kept terms are %d, expected an odd number up to %d, or %d", keeps, KeepAllTerms, KeepReductionTerms)
	case keeps.Has(KeepExpiry) && (amendment.Order.ExpiryHeight != 0 || !deadline.IsZero()):
		reader.Failf("the amendment keeps the expiry and also names one")
	case keeps.Has(KeepFills) && amendment.Order.ID != amendment.ID:
		reader.Failf("the amendment keeps the fills of order %d for order %d", amendment.ID, amendment.Order.ID)
	}
	return amendment
}

package protocol

import "github.com/kaldera-market/kaldera/codec"

// QuoteStatus says what a ReplaceLadder did with one quote. Its text form is that of the API.
type QuoteStatus uint8

// The statuses of a quote.
const (
	// QuotePlaced: a new order rests with the whole quantity.
	QuotePlaced QuoteStatus = iota
	// QuoteKept: an earlier order had the quantity already, and QuoteReduced: it had more. Both keep their time priority.
	QuoteKept
	QuoteReduced
	// QuoteMatched: a new order was accepted, and part of it traded at once or could not rest.
	QuoteMatched
	// QuoteRejected: the account has no order at the quote's price.
	QuoteRejected
)

var quoteStatusNames = enumNames[QuoteStatus]{"placed", "kept", "reduced", "matched", "rejected"}

func (s QuoteStatus) String() string { return quoteStatusNames.format(s) }

// QuoteOutcome is the result of one quote of a ReplaceLadder.
type QuoteOutcome struct {
	// OrderID is that of the earlier order for QuoteKept and QuoteReduced, and otherwise FirstID plus the quote's index.
	OrderID uint64
	// FilledQuantity is what a QuoteMatched traded.
	FilledQuantity uint64
	Status         QuoteStatus
	// Reason says why a QuoteRejected was rejected, or why the remainder of a QuoteMatched does not rest.
	Reason Reason
}

// AppendQuoteOutcomes appends the outcomes of a ladder with firstID. A quote that was placed takes one byte.
func AppendQuoteOutcomes(buffer []byte, firstID uint64, outcomes []QuoteOutcome) []byte {
	buffer = codec.AppendCount(buffer, len(outcomes))
	for _, outcome := range outcomes {
		buffer = append(buffer, byte(outcome.Status))
		switch outcome.Status {
		case QuoteKept, QuoteReduced:
			buffer = codec.AppendUint(buffer, firstID-outcome.OrderID) // Modulo 2^64; short while a sender's ids ascend.
		case QuoteMatched:
			buffer = append(codec.AppendUint(buffer, outcome.FilledQuantity), byte(outcome.Reason))
		case QuoteRejected:
			buffer = append(buffer, byte(outcome.Reason))
		case QuotePlaced:
		}
	}
	return buffer
}

// ReadQuoteOutcomes reads the result of AppendQuoteOutcomes.
func ReadQuoteOutcomes(reader *codec.Reader, firstID uint64) []QuoteOutcome {
	outcomes := make([]QuoteOutcome, reader.ReadCount("quote outcomes", LadderQuotesMax))
	for index := range outcomes {
		outcome := QuoteOutcome{OrderID: firstID + uint64(index), Status: QuoteStatus(reader.ReadUint8())}
		switch outcome.Status {
		case QuoteKept, QuoteReduced:
			outcome.OrderID = firstID - reader.ReadUint()
		case QuoteMatched:
			outcome.FilledQuantity, outcome.Reason = reader.ReadUint(), Reason(reader.ReadUint8())
		case QuoteRejected:
			outcome.Reason = Reason(reader.ReadUint8())
		case QuotePlaced:
		default:
			reader.Failf("quote status %d is unknown", outcome.Status)
		}
		outcomes[index] = outcome
	}
	return outcomes
}

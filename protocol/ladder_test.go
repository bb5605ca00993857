package protocol_test

import (
	"bytes"
	"encoding/hex"
	"math"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	sampleLadder = protocol.ReplaceLadder{
		Market: 2, TimeInForce: protocol.PostOnly, FirstID: 1000,
		Bids: []protocol.Quote{{Price: 3990, Quantity: 100}, {Price: 3980, Quantity: 2000}, {Price: 1, Quantity: protocol.AmountMax}},
		Asks: []protocol.Quote{{Price: 4010, Quantity: 100}, {Price: protocol.AmountMax, Quantity: 1}},
	}
	sampleQuoteOutcomes = []protocol.QuoteOutcome{
		{OrderID: 1000},
		{OrderID: 990, Status: protocol.QuoteKept},
		{OrderID: 1002, Status: protocol.QuoteRejected, Reason: protocol.ReasonInsufficientBalance},
		{OrderID: 1003, Status: protocol.QuoteMatched, FilledQuantity: 40},
		{OrderID: 1 << 52, Status: protocol.QuoteReduced},
	}
)

func newAskLadder(count int, distance, quantity uint64) (ladder protocol.ReplaceLadder) {
	for index := range uint64(count) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: (index + 1) * distance, Quantity: quantity})
	}
	return ladder
}

func TestInvalidLadderIsMalformed(t *testing.T) {
	newQuotes := func(prices ...uint64) (quotes []protocol.Quote) {
		for _, price := range prices {
			quotes = append(quotes, protocol.Quote{Price: price, Quantity: 1})
		}
		return quotes
	}
	for name, ladder := range map[string]protocol.ReplaceLadder{
		"ascending bids":  {Bids: newQuotes(1, 2)},
		"descending asks": {Asks: newQuotes(2, 1)},
		"repeated price":  {Asks: newQuotes(2, 2)},
		"crossed":         {Bids: newQuotes(2), Asks: newQuotes(2)},
		"price 0":         {Bids: newQuotes(1, 0)},
		"price too high":  {Asks: newQuotes(protocol.AmountMax + 1)},
		"quantity 0":      newAskLadder(1, 1, 0),
		"IOC":             {TimeInForce: protocol.ImmediateOrCancel},
		"id overflow":     {FirstID: math.MaxUint64, Asks: newQuotes(1, 2)},
		"201 quotes":      newAskLadder(protocol.LadderQuotesMax+1, 1, 1),
		"256 quotes":      newAskLadder(256, 1, 1),
	} {
		if decoded, err := protocol.DecodeOperation(protocol.EncodeOperation(ladder)); err == nil || ladder.Validate() == nil {
			t.Errorf("%s: Validate returned %v, and the ladder decodes as %v, %v", name, ladder.Validate(), decoded, err)
		}
	}
}

func TestLargestLadderFitsInOneOperation(t *testing.T) {
	ladder := newAskLadder(protocol.LadderQuotesMax, protocol.AmountMax/protocol.LadderQuotesMax, protocol.AmountMax)
	payload := protocol.EncodeOperation(protocol.Delegated{Operation: ladder})
	if _, err := protocol.DecodeOperation(payload); err != nil || len(payload) > ledger.DataBytesMax {
		t.Errorf("the payload has %d bytes and the error %v", len(payload), err)
	}
}

func TestWeightCountsEachQuote(t *testing.T) {
	operations := protocol.WrapOperations(sampleLadder, protocol.Delegated{Operation: sampleLadder}, protocol.ReplaceLadder{}, protocol.NoOp{})
	operations = append(operations, ledger.Operation{Transfer: &ledger.Transfer{}})
	if weight := protocol.SumWeights(operations); weight != 5+5+1+1+1 {
		t.Errorf("weight is %d, expected 13", weight)
	}
}

func FuzzReadQuoteOutcomes(f *testing.F) {
	encoded := protocol.AppendQuoteOutcomes(nil, sampleLadder.FirstID, sampleQuoteOutcomes)
	if diff := cmp.Diff(sampleQuoteOutcomes, protocol.ReadQuoteOutcomes(codec.NewReader(encoded), sampleLadder.FirstID)); diff != "" {
		f.Fatal(diff)
	}
	f.Add(encoded, sampleLadder.FirstID)
	f.Fuzz(func(t *testing.T, encoded []byte, firstID uint64) {
		reader := codec.NewReader(encoded)
		outcomes := protocol.ReadQuoteOutcomes(reader, firstID)
		if again := protocol.AppendQuoteOutcomes(nil, firstID, outcomes); reader.Finish() == nil && !bytes.Equal(again, encoded) {
			t.Fatalf("%x encodes again as %x", encoded, again)
		}
	})
}

func buildLadderVectors() (vectors []vector) {
	buildQuoteVectors := func(quotes []protocol.Quote) []vector {
		vectors := []vector{}
		for _, quote := range quotes {
			vectors = append(vectors, vector{"price": formatVectorInteger(quote.Price), "quantity": formatVectorInteger(quote.Quantity)})
		}
		return vectors
	}
	for _, ladder := range []protocol.ReplaceLadder{sampleLadder, {Market: 1}} {
		outcomes, outcomeVectors := sampleQuoteOutcomes[:ladder.CountQuotes()], []vector{}
		for _, outcome := range outcomes {
			outcomeVectors = append(outcomeVectors, vector{
				"orderId": formatVectorInteger(outcome.OrderID), "filledQuantity": formatVectorInteger(outcome.FilledQuantity),
				"status": outcome.Status.String(), "reason": outcome.Reason.String(),
			})
		}
		vectors = append(vectors, vector{
			"market": ladder.Market, "timeInForce": ladder.TimeInForce.String(), "firstId": formatVectorInteger(ladder.FirstID),
			"bids": buildQuoteVectors(ladder.Bids), "asks": buildQuoteVectors(ladder.Asks),
			"encoded":  hex.EncodeToString(protocol.EncodeOperation(ladder)),
			"outcomes": outcomeVectors, "encodedOutcomes": hex.EncodeToString(protocol.AppendQuoteOutcomes(nil, ladder.FirstID, outcomes)),
		})
	}
	return vectors
}

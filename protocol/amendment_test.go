package protocol_test

import (
	"encoding/hex"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestAmendmentEncoding(t *testing.T) {
	amendment := protocol.ReplaceOrder{ID: 7, Order: protocol.PlaceOrder{ID: 7, Side: protocol.Sell, Price: 5}, Keeps: protocol.KeepAllTerms}
	encoded := protocol.EncodeOperation(amendment)
	require.Equal(t, "010e0f070700010000050000", hex.EncodeToString(encoded))
	require.Equal[protocol.Operation](t, amendment, require.Value(protocol.DecodeOperation(encoded)))
}

func TestContradictoryAmendmentIsRefused(t *testing.T) {
	for message, amendment := range map[string]protocol.ReplaceOrder{
		"kept terms are 2":  {Keeps: protocol.KeepFills},
		"kept terms are 17": {Keeps: 17},
		"also names one":    {Keeps: protocol.KeepAllTerms, Order: protocol.PlaceOrder{ExpiryHeight: 1}},
		"keeps the expiry":  {Keeps: protocol.KeepAllTerms, Order: protocol.PlaceOrder{Deadline: protocol.NewDeadline(1, 1)}},
		"keeps the fills":   {Keeps: protocol.KeepAllTerms, ID: 1},
	} {
		_, err := protocol.DecodeOperation(protocol.EncodeOperation(amendment))
		require.ErrorContains(t, err, message)
	}
}

//go:build ccxt

package connect

import (
	"encoding/json"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureCCXTKeepsEveryTriggerPriceAndPaginatedFill(t *testing.T) {
	f := newProcessFixture(t, 2)
	for range 3 {
		f.execute(func() (*api.TransactionLookup, error) {
			return f.taker.PlaceOrder(t.Context(), client.Order{Market: testMarket, Side: protocol.Sell, Quantity: "1", Price: "4.1"})
		})
	}
	var hasBug map[string]bool
	f.execute(func() (*api.TransactionLookup, error) {
		output, err := f.newProgram("known_bugs.js", f.address).Output()
		if err != nil {
			return nil, err
		}
		return nil, json.Unmarshal(output, &hasBug)
	})
	require.ExpectedFailure(t, "REPORT-1", hasBug["REPORT-1"])
	require.ExpectedFailure(t, "CONNECT-4", hasBug["CONNECT-4"])
}

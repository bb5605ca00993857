package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestHoldingsAreStaleAndOmitTheWalletWhileTheLedgerIsDown(t *testing.T) {
	balances := api.Balances{AsOf: api.AsOf{Height: 7}, Address: ledger.Address{1}, Balances: []api.Balance{{Asset: "COIN", Total: "5"}}}
	refusal := &api.Error{Status: http.StatusBadGateway, Code: api.CodeLedgerUnavailable}
	nodes := require.Value(New("http://0")).WithHTTPClient(&http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if strings.HasPrefix(request.URL.Path, "/v1/ledger/") {
			return newJSONResponse(refusal.Status, refusal)
		}
		return newJSONResponse(http.StatusOK, balances)
	})})
	holdings, err := nodes.GetHoldings(t.Context(), balances.Address)
	require.NoError(t, err)
	balances.Stale = true
	require.Equal(t, Holdings{Balances: balances}, *holdings)

	refusal = errNodeBusy
	_, err = nodes.GetHoldings(t.Context(), balances.Address)
	require.Equal(t, true, errors.Is(err, ErrUnavailable))
}

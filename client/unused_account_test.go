package client

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The clock of runWithTrader is simulated.
func TestRejectionDoesNotWaitForABackfillingNode(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.client.httpClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Query().Has("usage") {
				return newJSONResponse(http.StatusServiceUnavailable, api.Error{Code: api.CodeHistoryUnavailable})
			}
			return f.RoundTrip(request)
		})}
		rejection, startTime := errors.New("rejection"), time.Now()
		require.Equal(t, true, errors.Is(f.explainUnusedAccount(t.Context(), rejection), rejection))
		require.Equal(t, true, time.Since(startTime) <= 2*switchCheckRetryBudget)
	})
}

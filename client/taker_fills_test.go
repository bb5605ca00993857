package client

import (
	"errors"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// CLIENT-194: a filled order looked unfilled.
func TestTakerFillsNeedTheBlockOfTheOrder(t *testing.T) {
	for _, coverage := range []api.Coverage{{Pruned: true, RetainedFrom: 8}, {Missing: []api.HeightRange{{From: 1, To: 7}}}} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.reportedResources = func(*http.Request) any { return api.Page[api.Fill]{History: &coverage} }
			_, err := f.ListTakerFills(t.Context(), &api.TransactionLookup{Inclusion: &api.Inclusion{Height: 7}})
			require.Equal(t, true, errors.Is(err, ErrUnavailable))
			require.Value(f.ListTakerFills(t.Context(), &api.TransactionLookup{Inclusion: &api.Inclusion{Height: 8}}))
		})
	}
}

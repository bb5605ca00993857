package deriver

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func requestRoute(route string, checkCurrent func(time.Time) error) int {
	method, path, _ := strings.Cut(route, " ")
	recorder := httptest.NewRecorder()
	newRoutes(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), checkCurrent, checkCurrent).ServeHTTP(recorder, httptest.NewRequest(method, path, nil))
	return recorder.Code
}

func TestDeriverThatIsNotCurrentAnswersNothingThatDependsOnItsHead(t *testing.T) {
	t.Parallel()
	for expected, routes := range map[int][]string{
		http.StatusServiceUnavailable: {
			"GET /v1/info", "GET /v1/details", "GET /v1/heads", "GET /v1/accounts", "GET /v1/accounts/a", "GET /v1/accounts/a/committed",
			"GET /v1/sequences", "GET /v1/transactions/a", "POST /v1/transactions",
		},
		http.StatusOK: {"GET /v1/blocks", "GET /v1/blocks/7", "GET /v1/accounts/a/at/7", "POST /v1/relay"},
	} {
		for _, route := range routes {
			if actual := requestRoute(route, func(time.Time) error { return errors.New("catching up") }); actual != expected {
				t.Errorf("%s has status %d, expected %d", route, actual, expected)
			}
		}
	}
}

func TestProbeFailsEarlyEnoughForTheNodeToBeStaleInTime(t *testing.T) {
	t.Parallel()
	earliestTime := time.Now().Add(nodeProbeTimeout)
	var checkedTime time.Time
	requestRoute("GET /v1/info", func(now time.Time) error {
		checkedTime = now
		return nil
	})
	require.Equal(t, false, checkedTime.Before(earliestTime))
}

func TestOnlyATransactionsStatusFailsAtOnceWithTheEndpoint(t *testing.T) {
	t.Parallel()
	routes := newRoutes(http.NotFoundHandler(), func(time.Time) error { return nil }, func(time.Time) error { return errors.New("no answer") })
	for path, expected := range map[string]int{"/v1/transactions/a": http.StatusServiceUnavailable, "/v1/accounts/a": http.StatusNotFound} {
		recorder := httptest.NewRecorder()
		routes.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, expected, recorder.Code)
	}
}

package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestExcessQueriesAreRefusedAndDelayNoSubmissionOrSigner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount, refusalCount atomic.Int64
		proxy := NewLeaderSlots().LimitProxy(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			callCount.Add(1)
			<-request.Context().Done()
		}))
		sendRequests := func(count int, method, path string, client ClientIdentity) {
			for range count {
				go func() {
					response, ctx := httptest.NewRecorder(), context.WithValue(t.Context(), clientIdentityKey{}, client)
					proxy(response, httptest.NewRequestWithContext(ctx, method, path, nil))
					if response.Code == http.StatusTooManyRequests && response.Header().Get("Retry-After") != "" {
						refusalCount.Add(1)
					}
				}()
			}
			synctest.Wait()
		}
		sendRequests(QuerySlotCount+5, http.MethodGet, "/v1/stats", ClientIdentity{Class: egress.ClassPublic})
		require.Equal(t, QuerySlotCount, callCount.Swap(0))
		sendRequests(submissionSlotCount+7, http.MethodPost, SubmissionPath, ClientIdentity{Class: egress.ClassPublic, ClaimedKeys: make([]ledger.PublicKey, 1)})
		require.Equal(t, submissionSlotCount, callCount.Swap(0))
		sendRequests(1, http.MethodPost, SubmissionPath, ClientIdentity{Class: egress.ClassSigner})
		require.Equal(t, 1, callCount.Swap(0))

		time.Sleep(ForwardingTimeout)
		synctest.Wait()
		require.Equal(t, 5+7, refusalCount.Load())
		require.Equal(t, 0, callCount.Load())
	})
}

func TestForwardedRequestOutlivesItsClientByTheCancellationDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, cancel := context.WithCancel(t.Context())
		ctx, release := DelayCancellation(parent)
		defer release()
		startTime := time.Now()
		cancel()
		<-ctx.Done()
		require.Equal(t, cancellationDelay, time.Since(startTime))
	})
}

package service

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestFewLookupsWaitForARebuildAndHoldNoSlotOfTheCostlyQueries(t *testing.T) {
	const headHeight = 100
	for name, test := range map[string]struct {
		index               *store.Index
		indexedHeight       uint64
		expectedWaiterCount int64
	}{
		"closed index": {nil, 0, rebuildWaitersMax},
		"rebuild":      {new(store.Index), headHeight - indexLagBlocksMax - 1, rebuildWaitersMax},
		"ordinary lag": {new(store.Index), headHeight - indexLagBlocksMax, httpapi.QuerySlotCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lagging, head := &indexer{feed: new(feed.Feed), index: test.index}, new(ledgersim.Block)
				head.Height = headHeight
				lagging.feed.StoredTip.Store(feed.Tip{head})
				lagging.indexedHeight.Store(test.indexedHeight)
				costlySlots := semaphore.NewWeighted(1)
				routes := newChainRoutes(blockserver.Routes{}, queryRoutes{new(replica), lagging}, costlySlots)
				path := "/v1/accounts/" + ledger.Address{1}.String() + "/transfers"
				for range 2 {
					var refusalCount atomic.Int64
					for range httpapi.QuerySlotCount {
						go func() {
							response := httptest.NewRecorder()
							routes.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
							if response.Code == http.StatusServiceUnavailable {
								refusalCount.Add(1)
							}
						}()
					}
					synctest.Wait()
					require.Equal(t, test.expectedWaiterCount, httpapi.QuerySlotCount-refusalCount.Load())
					require.Equal(t, true, costlySlots.TryAcquire(1))
					costlySlots.Release(1)
					time.Sleep(indexWaitTimeout)
					synctest.Wait()
					require.Equal(t, httpapi.QuerySlotCount, refusalCount.Load())
				}
			})
		})
	}
}

package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestReceiptWaitsForASlotOnlyWhileItsNodeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table receiptSlotTable
		slots := table.getSlots(0, api.PartPayment)
		for range receiptRequestsMax {
			require.NoError(t, slots.acquireSlot(t.Context(), time.Now()))
		}
		require.NoError(t, table.getSlots(0, api.PartOutcome).acquireSlot(t.Context(), time.Now()))
		require.NoError(t, table.getSlots(1, api.PartPayment).acquireSlot(t.Context(), time.Now()))
		time.AfterFunc(time.Second, func() { slots.answerCount.Add(receiptRequestsMax) })
		startTime := time.Now()
		require.ErrorContains(t, slots.acquireSlot(t.Context(), time.Now()), errIncompleteReceipt.Error())
		require.Equal(t, 2*receiptWaitTime, time.Since(startTime))
	})
}

func TestEarliestReceiptGetsTheNextSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots receiptSlots
		for range receiptRequestsMax {
			require.NoError(t, slots.acquireSlot(t.Context(), time.Now()))
		}
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		require.Equal(t, true, slots.acquireSlot(cancelled, time.Now().Add(-time.Hour)) != nil)
		grantedAges := make(chan time.Duration, 3)
		for _, age := range []time.Duration{0, 2 * time.Second, time.Second} {
			go func() {
				require.NoError(t, slots.acquireSlot(t.Context(), time.Now().Add(-age)))
				grantedAges <- age
			}()
			synctest.Wait()
		}
		for _, expected := range []time.Duration{2 * time.Second, time.Second, 0} {
			require.Equal(t, 0, len(grantedAges))
			slots.releaseSlot()
			synctest.Wait()
			require.Equal(t, expected, <-grantedAges)
		}
	})
}

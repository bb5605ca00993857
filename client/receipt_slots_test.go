package client

import (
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
			require.NoError(t, slots.acquireSlot(t.Context()))
		}
		require.NoError(t, table.getSlots(0, api.PartOutcome).acquireSlot(t.Context()))
		require.NoError(t, table.getSlots(1, api.PartPayment).acquireSlot(t.Context()))
		time.AfterFunc(time.Second, func() { slots.answerCount.Add(receiptRequestsMax) })
		startTime := time.Now()
		require.ErrorContains(t, slots.acquireSlot(t.Context()), errIncompleteReceipt.Error())
		require.Equal(t, 2*receiptWaitTime, time.Since(startTime))
	})
}

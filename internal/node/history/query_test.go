package history

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPrunedClassDoesNotHideTheGapOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := &View{options: &newHarness(t, 1).options, recent: new(recentBlocks), manifest: &manifest{saved: heightSet{{From: 11, To: 30}}}}
		view.recent.head.Height = 30
		view.manifest.classes[ClassOrders].pruned = heightSet{{From: 11, To: 20}}
		require.Equal(t, []api.HeightRange{{From: 1, To: 10}}, view.GetCoverage(ClassFunds, ClassOrders).Missing)
	})
}

func TestOrdersWithOneIDAreFoundInOneScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, owner, unfunded := newHarness(t, 1), replaytest.TraderAddress(1), replaytest.TraderAddress(0)
		h.startStore()
		order := protocol.PlaceOrder{ID: 1, Market: replaytest.KALCoin, Side: protocol.Sell, Price: 4000, Quantity: 1000}
		placement := h.NewOperations(owner, slices.Repeat([]protocol.Operation{order, protocol.CancelOrder{ID: 1}}, 100)...)
		order.Side = protocol.Buy
		h.store.indexEvents(h.ApplyBlock(placement, h.NewOperations(unfunded, order)))
		h.publishBlocks(0)
		h.readView(func(view *View) {
			transaction, _ := view.FindTransaction(placement.ComputeID(replaytest.ChainID))
			foundCount := 0
			for _, operation := range append(transaction.Operations, transaction.Operations[0]) {
				if operation.Index%2 != 0 {
					continue
				}
				if _, found := view.FindClosedOrder(owner, 1, operation.OrderSequence, transaction.Height); found {
					foundCount++
				}
			}
			require.Equal(t, []int{101, 99}, []int{foundCount, view.skippedOrderCount})
		})
		require.ErrorContains(t, h.store.Read(func(view *View) {
			view.skippedOrderCount = skippedOrdersMax
			view.FindClosedOrder(owner, 1, math.MaxUint64, 1)
		}), errSkippedOrdersMax.Error())
	})
}

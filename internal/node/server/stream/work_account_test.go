package stream

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

type costlyContextKey struct{}

type costlyAccount struct{ isExhausted atomic.Bool }

func (a *costlyAccount) GetDebt() (isExhausted, isCostly bool) { return a.isExhausted.Load(), true }

func (*costlyAccount) BindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, costlyContextKey{}, true)
}

func TestValuesOfACostlyClientDelayNoOtherAndWaitForItsRate(t *testing.T) {
	for _, topics := range [][2]string{
		{api.TopicPortfolioPrefix + ledger.Address{1}.String(), api.TopicPortfolioPrefix + ledger.Address{2}.String()},
		{"overview:KAL/COIN", "overview:KAL/USD"},
	} {
		synctest.Test(t, func(t *testing.T) {
			hub, account, costlyReads := newTestHub(), new(costlyAccount), make(chan struct{})
			var height atomic.Uint64
			source := func(Subject) ValueReader {
				return func(ctx context.Context) (Value, error) {
					if ctx.Value(costlyContextKey{}) != nil {
						<-costlyReads
					}
					return Value{Content: api.StreamMessage{Status: &api.Status{LedgerHeight: height.Load()}}, AsOf: api.AsOf{Height: height.Load()}}, nil
				}
			}
			publishBlock := func() {
				synctest.Wait()
				records := &history.Records{Parent: newBlockRef(height.Add(1) - 1).Hash}
				records.Block.Height, records.Block.BlockHash = height.Load(), newBlockRef(height.Load()).Hash
				hub.PublishRecords(records, func(visit func(ledger.Address)) { visit(ledger.Address{1}); visit(ledger.Address{2}) }, hub.indexed)
			}
			go hub.PublishSharedValues(t.Context(), source)
			go hub.PublishAccountValues(t.Context(), source)
			costly := newTestClient(t, hub)
			costly.account = account
			account.isExhausted.Store(true)
			costly.subscribeTo(topics[0], "")
			other := newTestClient(t, hub).subscribeTo(topics[1], "")
			other.expectMessages(t, "subscribed 0", "snapshot 0")
			publishBlock()
			other.expectMessages(t, "snapshot 1")

			account.isExhausted.Store(false)
			publishBlock()
			other.expectMessages(t, "snapshot 2")
			costly.expectMessages(t, "subscribed 0")
			close(costlyReads)
			costly.expectMessages(t, "snapshot 2")
		})
	}
}

func TestLargeUpdateYieldsToTheFeedBetweenItsParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 8
		owner, hub, waitCount := ledger.Address{1}, newTestHub(), 0
		hub.WaitForFeed = func() { waitCount++ }
		maker := newTestClient(t, hub).subscribeTo(api.TopicAccountPrefix+owner.String(), "")
		records := newLargeRecords(owner, wholeRecordsMax+partCount*recordsPerPart)
		records.Paid = records.Paid[:0]
		hub.PublishRecords(records, nil, hub.indexed)
		synctest.Wait()
		require.Equal(t, partCount+1, waitCount)
		var orderCount uint64
		for index, text := range maker.received[1:] {
			var part api.StreamMessage
			require.NoError(t, json.Unmarshal(text, &part))
			isLast := index == len(maker.received)-2
			require.Equal(t, []bool{!isLast, isLast}, []bool{part.Continues, part.Cursor != ""})
			for _, order := range part.Account.Orders {
				require.Equal(t, orderCount, order.ID)
				orderCount++
			}
		}
		require.Equal(t, len(records.Orders), int(orderCount))
	})
}

func TestSmallUpdatesAreWrittenBeforeLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownerCount = 20
		hub := newTestHub()
		other := newTestClient(t, hub).subscribeTo("blocks", "")
		records := newLargeRecords(ledger.Address{}, 0)
		for index := range byte(ownerCount) {
			owner := ledger.Address{1 + index}
			newTestClient(t, hub).subscribeTo(api.TopicAccountPrefix+owner.String(), "")
			records.Orders = append(records.Orders, newLargeRecords(owner, recordsPerPart+1).Orders...)
		}
		synctest.Wait()
		hub.scheduled = []*subscriber{{}} // It stands for a delivery that has yet to start, so no other does.
		hub.PublishRecords(records, nil, hub.indexed)
		require.Equal(t, []any{2 + ownerCount, true}, []any{len(hub.scheduled), hub.scheduled[1] == other.subscriber})
	})
}

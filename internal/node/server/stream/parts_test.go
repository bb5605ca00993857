package stream

import (
	"context"
	"encoding/json"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newLargeRecords returns block 1, with count orders and count of the largest records for owner.
func newLargeRecords(owner ledger.Address, count int) *history.Records {
	records := &history.Records{Parent: newBlockRef(0).Hash}
	records.Block.Checkpoint = protocol.Checkpoint{Height: 1, BlockHash: newBlockRef(1).Hash}
	origin := history.Origin{Height: math.MaxUint64, TimestampMs: math.MaxUint64, TransactionID: ledger.Hash{1}}
	largest := payout.Payout{Owner: owner, Amount: protocol.AmountMax, Memo: strings.Repeat("\x01", protocol.WithdrawalMemoBytesMax)}
	for id := range uint64(count) {
		var order history.Order
		order.Owner, order.ID = owner, id
		records.Orders = append(records.Orders, order)
		records.Paid = append(records.Paid, history.Payout{Origin: origin, Payout: largest})
	}
	return records
}

func TestLargeUpdateArrivesInBoundedPartsOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 3000
		owner, hub := ledger.Address{1}, newTestHub()
		live := newTestClient(t, hub)
		writeMessages := live.writeMessages
		live.writeMessages = func(messages []outgoingMessage) error {
			for _, message := range messages {
				time.Sleep(time.Duration(len(message.text)) * 10 * time.Microsecond)
			}
			return writeMessages(messages)
		}
		live.subscribeTo(api.TopicAccountPrefix+owner.String(), "")
		hub.PublishRecords(newLargeRecords(owner, count), nil, hub.indexed)
		resumed := newTestClient(t, hub).subscribeTo(api.TopicAccountPrefix+owner.String(), api.FormatStreamCursor(newBlockRef(0)))
		time.Sleep(time.Hour)
		synctest.Wait()
		for _, client := range []*testClient{live, resumed} {
			require.NoError(t, client.ctx.Err())
			var orderCount, payoutCount uint64
			parts := client.received[1:]
			for index, encoded := range parts {
				var part api.StreamMessage
				require.NoError(t, json.Unmarshal(encoded, &part))
				isLast := index == len(parts)-1
				if len(encoded) > api.StreamUpdateBytesMax || part.Continues == isLast || (part.Cursor != "") != isLast {
					t.Fatalf("part %d of %d has %d bytes, continues %t and cursor %q", index, len(parts), len(encoded), part.Continues, part.Cursor)
				}
				for _, order := range part.Account.Orders {
					require.Equal(t, orderCount, order.ID)
					orderCount++
				}
				payoutCount += uint64(len(part.Account.Payouts))
			}
			require.Equal(t, [2]uint64{count, count}, [2]uint64{orderCount, payoutCount})
		}
	})
}

func TestNoPingInterruptsABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 20
		hub := newTestHub()
		client := newTestClient(t, hub)
		var writtenCount atomic.Int64
		client.writeMessages = func([]outgoingMessage) error {
			time.Sleep(writeTimeout - time.Second)
			writtenCount.Add(1)
			return nil
		}
		client.schedulePing(client.ctx, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 0)
		part := make([]byte, api.StreamUpdateBytesMax)
		hub.mutex.Lock()
		for range writeCount {
			hub.queueMessage(client.subscriber, part)
		}
		hub.mutex.Unlock()
		<-client.ctx.Done()
		countAtDisconnection := writtenCount.Load()
		time.Sleep(time.Hour)
		require.Equal(t, writeCount, countAtDisconnection)
	})
}

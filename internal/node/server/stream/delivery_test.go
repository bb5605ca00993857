package stream

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"
	"weak"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOnlyLargeWritesWaitForTheClientsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, hub, chargedBytes, admitted := ledger.Address{1}, newTestHub(), 0, make(chan struct{})
		maker, sameClient := newTestClient(t, hub), newTestClient(t, hub)
		maker.chargeBytes = func(byteCount, _ int) error {
			chargedBytes += byteCount
			<-admitted
			return nil
		}
		sameClient.chargeBytes = maker.chargeBytes
		maker.subscribeTo(api.TopicAccountPrefix+owner.String(), "").expectMessages(t, "subscribed 0")
		sameClient.subscribeTo("blocks", "")
		hub.PublishRecords(newLargeRecords(owner, 2*recordsPerPart), nil, hub.indexed)
		sameClient.expectMessages(t, "subscribed 0", "update 1")
		maker.expectMessages(t)

		time.Sleep(2 * writeTimeout)
		close(admitted)
		synctest.Wait()
		require.NoError(t, maker.ctx.Err())
		receivedBytes := 0
		for _, text := range maker.received {
			receivedBytes += len(text)
		}
		require.Equal(t, []int{4, receivedBytes, 0}, []int{len(maker.received), chargedBytes, maker.queuedBytes})
	})
}

func TestBacklogOfASharedTopicIsBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tradeCount = 20_000
		const blockCountMax = queuedBytesMax/(tradeCount*renderedRecordBytes) + 1
		hub, trades := newTestHub(), make([]history.Trade, tradeCount)
		slow := newStalledClient(t, hub).subscribeTo("trades:KAL/COIN", "")
		hub.unsubscribe(slow.subscriber, topic{name: api.TopicBlocks})
		for height := uint64(1); height <= blockCountMax+1; height++ {
			require.NoError(t, slow.ctx.Err())
			records := &history.Records{Parent: newBlockRef(height - 1).Hash, Trades: trades}
			records.Block.Height, records.Block.BlockHash = height, newBlockRef(height).Hash
			hub.PublishRecords(records, nil, hub.indexed)
		}
		require.Equal(t, true, errors.Is(context.Cause(slow.ctx), ErrSlowSubscriber))
	})
}

func TestEndedSubscriberKeepsNoUnsentUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, hub := ledger.Address{1}, newTestHub()
		topicName := api.TopicAccountPrefix + owner.String()
		slow := newStalledClient(t, hub).subscribeTo(topicName, "")
		hub.PublishRecords(newLargeRecords(owner, recordsPerPart), nil, hub.indexed)
		unsent := weak.Make(hub.window.blocks[0].updates[topicName])
		publishEmptyBlocks(hub, 2, 1+windowBlocksMax)
		runtime.GC()
		require.Equal(t, true, unsent.Value() != nil)
		hub.removeSubscriber(slow.subscriber)
		runtime.GC()
		require.Equal(t, true, unsent.Value() == nil)
		runtime.KeepAlive(slow)
	})
}

// The block feed calls PublishRecords, and waits for the page faults of what that allocates.
func TestExpectedFailureBlockFeedCopiesNoRecordsForASubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const orderCount = 20_000
		owner, hub := ledger.Address{1}, newTestHub()
		newStalledClient(t, hub).subscribeTo(api.TopicAccountPrefix+owner.String(), "")
		records := newLargeRecords(owner, orderCount)
		allocatedBytes := countAllocatedBytes(func() { hub.PublishRecords(records, nil, hub.indexed) })
		require.ExpectedFailure(t, "LIMIT-3", allocatedBytes >= orderCount*int(unsafe.Sizeof(history.Order{})))
	})
}

func countAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

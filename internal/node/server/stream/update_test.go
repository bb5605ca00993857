package stream

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSkippedBlockKeepsValueTopics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		client := newTestClient(t, hub).subscribeTo("rules", "").subscribeTo(api.TopicPortfolioPrefix+ledger.Address{1}.String(), "")
		publishEmptyBlocks(hub, 3, 4)
		client.expectMessages(t, "subscribed 0", "subscribed 0")
		require.Equal(t, 2, len(client.channels))
	})
}

func TestLargeUpdateDelaysOnlyItsSubscribers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, hub := ledger.Address{1}, newTestHub()
		maker := newTestClient(t, hub)
		hub.reserveMemory(maker.subscriber, "maker")
		maker.subscribeTo(api.TopicAccountPrefix+owner.String(), "")
		other := newTestClient(t, hub).subscribeTo("blocks", "")
		maker.expectMessages(t, "subscribed 0")
		hub.largeUpdateSlot <- struct{}{}
		hub.PublishRecords(newLargeRecords(owner, 2*recordsPerPart), nil, hub.indexed)
		publishEmptyBlocks(hub, 2, 2)
		other.expectMessages(t, "subscribed 0", "update 1", "update 2")
		maker.expectMessages(t)
		require.Equal(t, true, maker.memoryBytes >= 4*recordsPerPart*renderedRecordBytes)
		<-hub.largeUpdateSlot
		maker.expectMessages(t, "update 1", "update 1", "update 1", "update 1")
		require.Equal(t, accountTopicBytes, maker.memoryBytes)
	})
}

func TestResumedUpdateIsChargedAndNotRenderedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, hub := ledger.Address{1}, newTestHub()
		name := api.TopicAccountPrefix + owner.String()
		publishEmptyBlocks(hub, 1, 4)
		live, records := newTestClient(t, hub).subscribeTo(name, ""), newLargeRecords(owner, 2*recordsPerPart)
		records.Parent, records.Block.Height, records.Block.BlockHash = newBlockRef(4).Hash, 5, newBlockRef(5).Hash
		hub.PublishRecords(records, nil, hub.indexed)
		publishEmptyBlocks(hub, 6, 6)
		synctest.Wait()

		hub.largeUpdateSlot <- struct{}{} // A second rendering would wait for it.
		resumed, chargedCount := newTestClient(t, hub), 0
		resumed.chargeRecords = func(recordCount int) error {
			chargedCount += recordCount
			return nil
		}
		resumed.subscribeTo(name, cursor{BlockRef: newBlockRef(4), FinalHeight: 4}.String())
		synctest.Wait()
		require.Equal(t, []int{4 * recordsPerPart, 5}, []int{chargedCount, len(resumed.received)})
		for index := 1; index < len(resumed.received); index++ {
			var expected, actual api.StreamMessage
			require.NoError(t, json.Unmarshal(live.received[index], &expected))
			require.NoError(t, json.Unmarshal(resumed.received[index], &actual))
			if expected.FinalHeight = 4; !expected.Continues {
				expected.Cursor = cursor{BlockRef: newBlockRef(5), FinalHeight: 4}.String()
			}
			require.Equal(t, expected, actual)
		}

		refused := newTestClient(t, hub)
		refused.chargeRecords = func(int) error { return render.NewError(api.CodeRateLimited, "") }
		refused.subscribeTo(name, api.FormatStreamCursor(newBlockRef(4))).expectMessages(t, api.CodeRateLimited)
	})
}

func TestValueIsReadAgainAfterAChangeOfTheQueueOrAForkOfItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, head, readCount := newTestHub(), newBlockRef(0), 0
		go hub.PublishAccountValues(t.Context(), func(Subject) ValueReader {
			return func(context.Context) (Value, error) {
				readCount++
				return Value{AsOf: api.AsOf{Height: head.Height, BlockHash: head.Hash}, FollowsQueue: true}, nil
			}
		})
		newTestClient(t, hub).subscribeTo(api.TopicHistoryPrefix+ledger.Address{1}.String()+":payouts", "")
		expectReadCount := func(expected int, block ledger.BlockRef, changesQueue bool) {
			t.Helper()
			synctest.Wait()
			head = block
			records := &history.Records{Parent: newBlockRef(block.Height - 1).Hash, ChangesQueue: changesQueue}
			records.Block.Height, records.Block.BlockHash = block.Height, block.Hash
			hub.PublishRecords(records, nil, hub.indexed)
			synctest.Wait()
			require.Equal(t, expected, readCount)
		}
		expectReadCount(1, newBlockRef(1), false)
		expectReadCount(2, ledger.BlockRef{Height: 2, Hash: ledger.Hash{9}}, true)
		expectReadCount(3, newBlockRef(2), false)
		expectReadCount(3, newBlockRef(3), false)
	})
}

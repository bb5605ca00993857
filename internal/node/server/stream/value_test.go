package stream

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var owner = ledger.Address{7}

// testValues gives every value topic a content that changes with each block. It needs a synctest bubble.
type testValues struct {
	hub    *Hub
	height uint64
	// readHeights has an entry for each read, and failureCount of the next reads fail.
	readHeights  []uint64
	failureCount int
}

func startTestValues(t *testing.T) *testValues {
	values := &testValues{hub: newTestHub()}
	source := func(Subject) ValueReader { return values.readValue }
	go values.hub.PublishSharedValues(t.Context(), source)
	go values.hub.PublishAccountValues(t.Context(), source)
	return values
}

func (v *testValues) readValue(context.Context) (Value, error) {
	v.readHeights = append(v.readHeights, v.height)
	if v.failureCount > 0 {
		v.failureCount--
		return Value{}, context.DeadlineExceeded
	}
	return Value{Content: api.StreamMessage{Status: &api.Status{LedgerHeight: v.height}}, AsOf: api.AsOf{Height: v.height}}, nil
}

// publishBlock lets the hub do all that it can before the block is indexed, and again afterwards.
func (v *testValues) publishBlock(party ledger.Address, paid ...history.Payout) {
	synctest.Wait()
	indexed, checkpoint := make(chan struct{}), protocol.Checkpoint{Height: v.height + 1, BlockHash: newBlockRef(v.height + 1).Hash}
	records := &history.Records{Block: history.Block{Checkpoint: checkpoint}, Parent: newBlockRef(v.height).Hash, Paid: paid}
	v.hub.PublishRecords(records, func(visit func(ledger.Address)) { visit(party) }, indexed)
	synctest.Wait()
	v.height++
	close(indexed)
	synctest.Wait()
}

func TestAccountIsReadOnlyWhenItsBlockIsAddedOrFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := startTestValues(t)
		client := newTestClient(t, values.hub).subscribeTo("portfolio:"+owner.String(), "")
		for _, party := range []ledger.Address{{}, {}, owner, {}, {}, {}, {}, {}} {
			values.publishBlock(party)
		}
		require.Equal(t, []uint64{0, 3, 5}, values.readHeights)
		client.expectMessages(t, "subscribed 0", "snapshot 0", "snapshot 3", "snapshot 5")
	})
}

func TestPaidAccountIsReadFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, paidOwner := startTestValues(t), ledger.Address{8}
		client := newTestClient(t, values.hub).subscribeTo("portfolio:"+owner.String(), "").subscribeTo("portfolio:"+paidOwner.String(), "")
		synctest.Wait()
		client.received = nil
		values.publishBlock(owner, history.Payout{Payout: payout.Payout{Owner: paidOwner}})
		if len(client.received) != 2 || !bytes.Contains(client.received[0], []byte(paidOwner.String())) {
			t.Errorf("messages are %q, expected the snapshot of %s and then one more", client.received, paidOwner)
		}
	})
}

func TestFailedReadOfAccountIsRepeatedUntilItsSubscriberLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := startTestValues(t)
		values.failureCount = 3
		client := newTestClient(t, values.hub).subscribeTo("history:"+owner.String()+":fills", "")
		time.Sleep(3 * valueRetryDelay)
		client.expectMessages(t, "subscribed 0", "snapshot 0")
		values.failureCount = 3
		values.publishBlock(owner)
		values.hub.removeSubscriber(client.subscriber)
		time.Sleep(3 * valueRetryDelay)
		require.Equal(t, []uint64{0, 0, 0, 0, 1}, values.readHeights)
		require.Equal(t, 0, len(values.hub.accountValues))
	})
}

func TestScreenGetsOneWriteForEachBlockAndProgramDoesNotWaitForValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := startTestValues(t)
		topics := []string{"blocks", "status", "rules", "overview:KAL/COIN"}
		recordWrites := func(topics []string) *[]int {
			client, messageCounts := newTestClient(t, values.hub), new([]int)
			for _, topic := range topics {
				client.subscribeTo(topic, "")
			}
			synctest.Wait()
			client.writeMessages = func(messages []outgoingMessage) error {
				*messageCounts = append(*messageCounts, len(messages))
				return nil
			}
			return messageCounts
		}
		screenWrites, programWrites := recordWrites(topics), recordWrites(topics[:2])
		values.publishBlock(owner)
		require.Equal(t, []int{4}, *screenWrites)
		require.Equal(t, []int{1, 1}, *programWrites)
	})
}

func TestOnlyStatusRepeatsWithoutAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := startTestValues(t).hub
		status, rules := newTestClient(t, hub).subscribeTo("status", ""), newTestClient(t, hub).subscribeTo("rules", "")
		time.Sleep(2 * api.StatusIntervalMax)
		status.expectMessages(t, "subscribed 0", "snapshot 0", "snapshot 0", "snapshot 0")
		rules.expectMessages(t, "subscribed 0", "snapshot 0")
	})
}

func TestTopicWithUnknownSelectorIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, topic := range []string{"candles:KAL/COIN", "candles:KAL/COIN:2m", "history:" + owner.String() + ":", "history::fills"} {
			newTestClient(t, newTestHub()).subscribeTo(topic, "").expectMessages(t, api.CodeInvalidRequest)
		}
	})
}

func TestTopicsAboveTheirClientsRateWaitAndDelayNoOtherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, isWithinRate := startTestValues(t), false
		limited, other := newTestClient(t, values.hub), newTestClient(t, values.hub).subscribeTo("portfolio:"+owner.String(), "")
		limited.allowRead = func() bool { return isWithinRate }
		limited.subscribeTo("history:"+owner.String()+":fills", "")
		values.publishBlock(owner)
		other.expectMessages(t, "subscribed 0", "snapshot 0", "snapshot 1")
		limited.expectMessages(t, "subscribed 0", "snapshot 0")
		isWithinRate = true
		values.publishBlock(ledger.Address{})
		limited.expectMessages(t, "snapshot 2")
	})
}

func TestUnreadableValueIsDelayedUntilItsNextSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, topic := newTestHub(), "portfolio:"+owner.String()
		var isUnreadable atomic.Bool
		go hub.PublishAccountValues(t.Context(), func(Subject) ValueReader {
			return func(context.Context) (Value, error) {
				if isUnreadable.Load() {
					return Value{}, context.DeadlineExceeded
				}
				hub.mutex.Lock()
				defer hub.mutex.Unlock()
				return Value{ExpiryHeight: hub.window.getHead().Height + 1}, nil
			}
		})
		client := newTestClient(t, hub).subscribeTo(topic, "")
		client.expectMessages(t, "subscribed 0", "snapshot 0")
		isUnreadable.Store(true)
		publishEmptyBlocks(hub, 1, 2)
		time.Sleep(valueDelayMax + time.Millisecond)
		publishEmptyBlocks(hub, 3, 4)
		client.expectMessages(t, "delayed 3")
		later := newTestClient(t, hub).subscribeTo(topic, "")
		later.expectMessages(t, "subscribed 4", "delayed 4")
		isUnreadable.Store(false)
		time.Sleep(valueRetryDelay)
		client.expectMessages(t, "snapshot 0")
		later.expectMessages(t, "snapshot 0")
	})
}

func TestSubscriptionReadsOnlyItsOwnSharedValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := startTestValues(t)
		client := newTestClient(t, values.hub)
		synctest.Wait()
		for index, topic := range []string{"rules", "overview:KAL/COIN", "candles:KAL/COIN:1m", "rules"} {
			client.subscribeTo(topic, "").expectMessages(t, "subscribed 0", "snapshot 0")
			require.Equal(t, index+1, len(values.readHeights))
		}
	})
}

func TestNewSubscriberGetsACurrentStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := startTestValues(t)
		newTestClient(t, values.hub).subscribeTo("status", "").expectMessages(t, "subscribed 0", "snapshot 0")
		values.height = 12
		for range 2 {
			newTestClient(t, values.hub).subscribeTo("status", "").expectMessages(t, "subscribed 0", "snapshot 12")
		}
	})
}

func TestValueIsDelayedWhileTheHubLacksTheNodesBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		var isUnreadable atomic.Bool
		source := func(Subject) ValueReader {
			return func(context.Context) (Value, error) {
				if isUnreadable.Load() {
					return Value{}, context.DeadlineExceeded
				}
				return Value{}, nil
			}
		}
		go hub.PublishSharedValues(t.Context(), source)
		go hub.PublishAccountValues(t.Context(), source)
		client := newTestClient(t, hub).subscribeTo("portfolio:"+owner.String(), "")
		time.Sleep(time.Minute)
		client.expectMessages(t, "subscribed 0", "snapshot 0")
		isUnreadable.Store(true)
		hub.SetNodeHeight(1)
		time.Sleep(valueDelayMax)
		client.expectMessages(t)
		hub.SetNodeHeight(2) // This also orders the read of the messages before their next write.
		time.Sleep(2 * valueCheckInterval)
		client.expectMessages(t, "delayed 0")
		publishEmptyBlocks(hub, 1, 2)
		isUnreadable.Store(false)
		time.Sleep(time.Minute)
		client.expectMessages(t, "snapshot 0")
	})
}

func TestAccountValueIsNotKeptAndIsReadAgainForANewSubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, topic := startTestValues(t), "portfolio:"+owner.String()
		first := newTestClient(t, values.hub).subscribeTo(topic, "")
		first.expectMessages(t, "subscribed 0", "snapshot 0")
		require.Equal(t, 0, len(values.hub.channels[topic].snapshot.text))
		newTestClient(t, values.hub).subscribeTo(topic, "").expectMessages(t, "subscribed 0", "snapshot 0")
		first.expectMessages(t)
	})
}

func TestClientThatHoldsMostStreamMemoryLosesAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTestHub()
		hub.memory = httpserve.NewBudget(8 * accountTopicBytes)
		connectClient := func(clientKey string, topicCount int) *testClient {
			client := newTestClient(t, hub)
			hub.reserveMemory(client.subscriber, clientKey)
			for index := range topicCount {
				client.subscribeTo("account:"+ledger.Address{byte(1 + index)}.String(), "")
				synctest.Wait()
			}
			return client
		}
		large, small := connectClient("large", 6), connectClient("small", 3)
		require.Equal(t, []any{true, true}, []any{errors.Is(context.Cause(large.ctx), httpserve.ErrEvicted), small.ctx.Err() == nil})

		reading, stalled := connectClient("reading", 0), connectClient("stalled", 0)
		stalled.writeMessages = func([]outgoingMessage) error {
			<-stalled.ctx.Done()
			return stalled.ctx.Err()
		}
		for range 8 {
			for _, client := range []*testClient{reading, stalled} {
				hub.mutex.Lock()
				hub.queueMessage(client.subscriber, make([]byte, accountTopicBytes))
				hub.mutex.Unlock()
				synctest.Wait()
			}
		}
		require.Equal(t, []any{true, nil, nil}, []any{errors.Is(context.Cause(stalled.ctx), httpserve.ErrEvicted), reading.ctx.Err(), small.ctx.Err()})
	})
}

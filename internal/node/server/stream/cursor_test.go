package stream

import (
	"encoding/json"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// splitHeight is the first height at which the branches of newHubInSplit differ.
const splitHeight = 5

// splitHead is the head of one branch.
type splitHead struct {
	branch byte
	height uint64
}

// newHubInSplit returns a hub that has followed the branches up to each of heads in turn.
func newHubInSplit(heads ...splitHead) *Hub {
	hub := newTestHub()
	publishEmptyBlocks(hub, 1, splitHeight-1)
	for _, head := range heads {
		for parent := newBlockRef(splitHeight - 1); parent.Height < head.height; parent = hub.window.getHead() {
			records := &history.Records{Parent: parent.Hash}
			records.Block.Height, records.Block.BlockHash = parent.Height+1, ledger.Hash{head.branch, byte(parent.Height + 1)}
			hub.PublishRecords(records, func(func(ledger.Address)) {}, hub.indexed)
		}
	}
	return hub
}

func (c *testClient) decodeMessages(t *testing.T) []api.StreamMessage {
	synctest.Wait()
	messages := make([]api.StreamMessage, len(c.received))
	for index, text := range c.received {
		require.NoError(t, json.Unmarshal(text, &messages[index]))
	}
	return messages
}

// streamedChain is what a client of the blocks topic knows.
type streamedChain struct {
	hashes              [8]ledger.Hash
	height, finalHeight uint64
	cursor              string
}

func (c *streamedChain) applyMessage(t *testing.T, message api.StreamMessage) {
	switch message.Type {
	case api.MessageError:
		require.Equal(t, api.CodeBehind, message.Error.Code)
		return
	case api.MessageRollback:
		if message.Height < c.finalHeight {
			t.Fatalf("cursor %s is rolled back to block %d, below its final height %d", c.cursor, message.Height, c.finalHeight)
		}
		clear(c.hashes[message.Height+1:])
	case api.MessageUpdate:
		require.Equal(t, c.height+1, message.Height)
		c.hashes[message.Height] = message.Block.BlockHash
	}
	c.height, c.finalHeight, c.cursor = message.Height, max(c.finalHeight, message.FinalHeight), message.Cursor
	require.Equal(t, ledger.BlockRef{Height: c.height, Hash: c.hashes[c.height]}, require.Value(api.ParseStreamCursor(c.cursor)))
	for height := uint64(splitHeight); height < c.height; height++ {
		require.Equal(t, c.hashes[c.height][0], c.hashes[height][0])
	}
}

// The stream ends after any message and resumes on any node, any number of times.
func TestResumingOnAnotherNodeAfterASplitRevokesNoFinalUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hubs := []*Hub{newHubInSplit(), newHubInSplit(splitHead{'a', 7})}
		for _, branches := range []string{"ab", "ba"} {
			for height := uint64(splitHeight); height <= 6; height++ {
				head := splitHead{branches[1], height}
				hubs = append(hubs, newHubInSplit(head), newHubInSplit(splitHead{branches[0], 6}, head))
			}
		}
		pending := []streamedChain{{hashes: [8]ledger.Hash{newBlockRef(0).Hash}, cursor: cursor{BlockRef: newBlockRef(0)}.String()}}
		for visited := map[streamedChain]bool{}; len(pending) > 0; pending = pending[1:] {
			for _, hub := range hubs {
				chain := pending[0]
				for _, message := range newTestClient(t, hub).subscribeTo("blocks", chain.cursor).decodeMessages(t) {
					if chain.applyMessage(t, message); !visited[chain] {
						visited[chain], pending = true, append(pending, chain)
					}
				}
				if head := hub.window.getHead(); head.Height >= max(6, pending[0].height) {
					require.Equal(t, head, require.Value(api.ParseStreamCursor(chain.cursor)))
				}
			}
		}
	})
}

func TestResumingAfterASplitRevokesNoFinalUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newHubInSplit(splitHead{'a', 6})
		live := newTestClient(t, hub).subscribeTo("blocks", "")
		publishEmptyBlocks(hub, 5, 5)
		messages := live.decodeMessages(t)
		live.expectMessages(t, "subscribed 6", "rollback 4", "update 5")
		newTestClient(t, newHubInSplit(splitHead{'b', 5})).subscribeTo("blocks", messages[1].Cursor).expectMessages(t, api.CodeBehind)
		newTestClient(t, newHubInSplit(splitHead{'a', 7})).subscribeTo("blocks", messages[2].Cursor).
			expectMessages(t, "rollback 4", "subscribed 4", "update 5", "update 6", "update 7")
	})
}

// The response is from a node that knew block 4 as final, and has followed a fork to block 5. The hub never applied that block.
func TestCursorOfAResponseRevokesNoFinalUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newHubInSplit(splitHead{'a', 7})
		position := api.NewStreamCursor(api.AsOf{Height: 5, BlockHash: ledger.Hash{'b', 5}, FinalHeight: 4})
		newTestClient(t, hub).subscribeTo("blocks", position.String()).expectMessages(t, "rollback 4", "subscribed 4", "update 5", "update 6", "update 7")
		newTestClient(t, hub).subscribeTo("blocks", api.FormatStreamCursor(position.BlockRef)).expectMessages(t, api.CodeCursorExpired)
	})
}

func TestFinalCursorOfAnotherChainHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newTestClient(t, newHubInSplit(splitHead{'a', 7})).subscribeTo("blocks", cursor{BlockRef: newBlockRef(5), FinalHeight: 5}.String()).
			expectMessages(t, api.CodeCursorExpired)
	})
}

func TestFailedRestoreDelaysOnlyCursorsThatAreAsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const snapshotHeight = 20
		hub, replayCount := newTestHub(), 0
		hub.replay = func(parentHeight, lastHeight uint64, handle func(*history.Records)) {
			replayCount++
			for height := uint64(snapshotHeight + 1); parentHeight >= snapshotHeight && height <= lastHeight; height++ {
				records := &history.Records{Parent: newBlockRef(height - 1).Hash}
				records.Block.Height, records.Block.BlockHash = height, newBlockRef(height).Hash
				handle(records)
			}
		}
		publishEmptyBlocks(hub, 50, 52)
		for range 2 {
			newTestClient(t, hub).subscribeTo("trades:KAL/COIN", api.FormatStreamCursor(newBlockRef(10))).expectMessages(t, api.CodeCursorExpired)
		}
		newTestClient(t, hub).subscribeTo("trades:KAL/COIN", api.FormatStreamCursor(newBlockRef(30))).expectMessages(t, "subscribed 30")
		require.Equal(t, 2, replayCount)
	})
}

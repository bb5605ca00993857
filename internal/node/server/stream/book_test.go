package stream

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSlowSubscriberGetsAConflatedBookThatIsRightAfterEveryMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 600
		hub, random, height := newTestHub(), rand.New(rand.NewPCG(1, 0)), uint64(0)
		depths := make([]render.Depth, blockCount+1)
		for index := 1; index <= blockCount; index++ {
			if depths[index] = depths[index-1]; index%20 < 12 { // The other blocks cause progress messages.
				depths[index][protocol.Sell] = []exchange.Level{{Price: 1 + random.Uint64N(9), Quantity: 1}, {Price: 10 + random.Uint64N(9), Quantity: 2}}
			}
		}
		hub.readDepth = func(uint64, protocol.MarketID, int) (render.Depth, api.AsOf, error) {
			return depths[height], api.AsOf{Height: height}, nil
		}
		client, writeAllowed := newTestClient(t, hub), make(chan struct{})
		write := client.writeMessages
		client.writeMessages = func(messages []outgoingMessage) error { <-writeAllowed; return write(messages) }
		client.subscribeTo("book:KAL/COIN", "")
		for height = 1; height <= blockCount; height++ {
			publishEmptyBlocks(hub, height, height)
			if synctest.Wait(); height%150 == 0 {
				writeAllowed <- struct{}{}
				synctest.Wait()
			}
		}
		close(writeAllowed)
		synctest.Wait()
		applyLevels := func(asks map[string]string, levels *api.Levels) map[string]string {
			for _, level := range levels.Asks {
				asks[level.Price()] = level.Quantity()
			}
			maps.DeleteFunc(asks, func(_, quantity string) bool { return quantity == hub.Catalog.Get().FormatAmount(0, 0) })
			return asks
		}
		asks, message := map[string]string{}, api.StreamMessage{}
		for _, text := range client.received[1:] {
			message = api.StreamMessage{}
			require.NoError(t, json.Unmarshal(text, &message))
			if message.Type == api.MessageSnapshot {
				clear(asks)
			}
			if message.Book != nil {
				applyLevels(asks, message.Book)
			}
			require.Equal(t, applyLevels(map[string]string{}, new(hub.getRenderer().RenderLevels(0, depths[message.Height]))), asks)
		}
		if len(client.received) > 5*backlogMessagesMin || message.Height != blockCount {
			t.Errorf("the client got %d messages up to block %d, expected few up to block %d", len(client.received), message.Height, blockCount)
		}
	})
}

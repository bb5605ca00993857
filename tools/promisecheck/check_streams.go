package main

import (
	"maps"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// collectUpdates returns, for each topic, the updates that a subscriber keeps after applying the rollbacks.
func (c *checker) collectUpdates() map[string][]*api.StreamMessage {
	updates := map[string][]*api.StreamMessage{}
	for _, message := range c.messages {
		switch {
		case message.Type == api.MessageUpdate && message.Height <= c.lastHeight:
			updates[message.Topic] = append(updates[message.Topic], message)
		case message.Type == api.MessageRollback:
			isRevoked := func(update *api.StreamMessage) bool { return update.Height > message.Height }
			updates[message.Topic] = slices.DeleteFunc(updates[message.Topic], isRevoked)
		}
	}
	return updates
}

func (c *checker) collectAccountEvents() []map[ledger.Address]*api.AccountEvents {
	events := make([]map[ledger.Address]*api.AccountEvents, c.lastHeight+1)
	for height := range events {
		events[height] = map[ledger.Address]*api.AccountEvents{}
	}
	for topic, updates := range c.collectUpdates() {
		if owner, err := ledger.ParseAnyAddress(strings.TrimPrefix(topic, api.TopicAccountPrefix)); err == nil {
			for _, update := range updates {
				events[update.Height][owner] = update.Account
			}
		}
	}
	return events
}

// checkStreams requires ascending updates, a rollback for every orphaned one, and none below a final height.
// A missing account update fails the checks of balances, trades and the limit.
func (c *checker) checkStreams(r *result) {
	heights, finalHeights := map[string]uint64{}, map[string]uint64{}
	for _, message := range c.messages {
		r.evidence[message.Type]++
		topic := message.Topic
		height, isResumed := heights[topic]
		switch message.Type {
		case api.MessageError:
			r.require(false, "%q ended: %q", topic, message.Error)
			continue
		case api.MessageSubscribed:
			if strings.HasPrefix(topic, api.TopicBookPrefix) {
				isResumed, finalHeights[topic] = false, 0 // A book ignores its cursor and starts again.
			}
			r.require(!isResumed || message.Height <= height, "%q resumed at block %d after block %d",
				topic, message.Height, height)
		case api.MessageRollback:
			r.require(message.Height >= finalHeights[topic], "%q rolled back to block %d after block %d was final",
				topic, message.Height, finalHeights[topic])
		case api.MessageUpdate:
			r.require(message.Height == height+1 || (message.Height > height && topic != api.TopicBlocks),
				"%q sent block %d after block %d", topic, message.Height, height)
		}
		heights[topic], finalHeights[topic] = message.Height, max(finalHeights[topic],
			min(message.FinalHeight, message.Height))
	}
	for topic, height := range heights {
		r.require(height >= c.lastHeight, "%q stopped at block %d of %d", topic, height, c.lastHeight)
	}
	for topic, updates := range c.collectUpdates() {
		for _, update := range updates {
			block, err := api.ParseStreamCursor(update.Cursor)
			r.require(strings.HasPrefix(topic, api.TopicBookPrefix) || (err == nil && c.hasBlock(block.Height, block.Hash)),
				"%q never revoked orphaned block %d", topic, update.Height)
		}
	}
}

type levelKey struct {
	isBid bool
	price string
}

// depth maps each price level to its quantity.
type depth map[levelKey]string

func (d depth) applyLevels(levels *api.Levels) depth {
	for isBid, side := range map[bool][]api.Level{true: levels.Bids, false: levels.Asks} {
		for _, level := range side {
			d[levelKey{isBid, level.Price()}] = level.Quantity()
			if parseUnits(level.Quantity()) == 0 {
				delete(d, levelKey{isBid, level.Price()})
			}
		}
	}
	return d
}

// checkBookStreams requires that a book built from a snapshot and updates equals the one served for the same block.
func (c *checker) checkBookStreams(r *result) {
	type position struct {
		topic string
		block ledger.BlockRef
	}
	served, streamed := map[position]*api.Levels{}, map[string]depth{}
	for _, book := range decodeResponses[api.Book](c.record, "/book") {
		block := ledger.BlockRef{Height: book.Height, Hash: book.BlockHash}
		served[position{api.TopicBookPrefix + book.Market, block}] = &book.Levels
	}
	for _, message := range c.messages {
		if message.Book == nil {
			continue
		}
		if message.Type == api.MessageSnapshot || streamed[message.Topic] == nil {
			streamed[message.Topic] = depth{}
		}
		actual := streamed[message.Topic].applyLevels(message.Book)
		block, _ := api.ParseStreamCursor(message.Cursor) // No response has the zero block.
		if expected := served[position{message.Topic, block}]; expected != nil {
			r.evidence["comparisons"]++
			r.require(maps.Equal(actual, depth{}.applyLevels(expected)), "%q differs from the book of block %d",
				message.Topic, message.Height)
		}
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// valueDelayMsMax exceeds the 5 s after which a node sends the message delayed.
	valueDelayMsMax = 8000
	// A node resumes from the last 256 blocks unless they hold over 200,000 events. The margins are for blocks and events that the recorder lacks.
	resumableBlocksMin, resumableEventsMin = 245, 190_000
)

var expiredCursorPattern = regexp.MustCompile(`the cursor is at block (\d+) and this node resumes from`)

// String names the message in a violation.
func (m receivedMessage) String() string {
	return fmt.Sprintf("%s of %q for block %d at %d ms", m.Type, m.Topic, m.Height, m.ReceivedMs)
}

// findMessageState returns nil unless the cursor of message names a final block.
func (c *checker) findMessageState(message receivedMessage) *streamedState {
	block, _ := api.ParseStreamCursor(message.Cursor) // The chain lacks the zero block.
	return c.findState(block.Height, block.Hash)
}

// checkSubscriptions compares the topics of every node with the account streams, also after a resumption from an old or orphaned cursor.
func (c *checker) checkSubscriptions(r *result) {
	for _, trial := range c.subscriptionTrials {
		if trial.Error != "" {
			r.evidence["ended"]++
			r.require(c.hasExpiredCursor(trial), "a subscription on node %d ended at block %d: %s", trial.NodeIndex, trial.EndHeight, trial.Error)
		}
		topics := map[string][]receivedMessage{}
		for _, message := range trial.Messages {
			topics[message.Topic] = append(topics[message.Topic], message)
		}
		for topic, messages := range topics {
			switch prefix, _, _ := strings.Cut(topic, ":"); prefix + ":" {
			case api.TopicBlocks + ":", api.TopicTradesPrefix, api.TopicAccountPrefix:
				c.checkEventTopic(r, trial.Cursor, messages)
			case api.TopicBookPrefix:
				c.checkBookTopic(r, messages)
			default:
				c.checkValueTopic(r, messages)
			}
		}
	}
}

// hasExpiredCursor reports whether trial ended with a cursor from which a node need not resume.
func (c *checker) hasExpiredCursor(trial *subscriptionTrial) bool {
	match := expiredCursorPattern.FindStringSubmatch(trial.Error)
	if match == nil {
		return false
	}
	cursorHeight, eventCount := uint64(parseUnits(match[1])), 0
	for height := cursorHeight; height <= min(trial.EndHeight, c.lastHeight); height++ {
		for _, events := range c.accountEvents[height] {
			eventCount += len(events.Orders) + len(events.Fills) + len(events.Deposits) + len(events.TokenTransfers) + len(events.Payouts) + len(events.Rejections)
		}
	}
	return trial.EndHeight > cursorHeight+resumableBlocksMin || eventCount > resumableEventsMin
}

// getExpectedUpdate returns what block height changed in an event topic, or nil.
func (c *checker) getExpectedUpdate(topic string, height uint64) any {
	if market, isTrades := strings.CutPrefix(topic, api.TopicTradesPrefix); isTrades {
		if trades := c.states[height].trades[market][len(c.states[height-1].trades[market]):]; len(trades) > 0 {
			return trades
		}
	} else if topic == api.TopicBlocks {
		return c.hashes[height]
	} else if owner, _ := parseAccountTopic(topic); c.accountEvents[height][owner] != nil {
		return c.accountEvents[height][owner]
	}
	return nil
}

func getActualUpdate(message receivedMessage) any {
	switch {
	case message.Block != nil:
		return message.Block.BlockHash
	case message.Account != nil:
		return message.Account
	default:
		return message.Trades
	}
}

// checkEventTopic requires that the updates which no rollback revokes are exactly those of the final blocks after startCursor.
func (c *checker) checkEventTopic(r *result, startCursor string, messages []receivedMessage) {
	position, _ := api.DecodeStreamCursor(startCursor) // It is zero without a cursor.
	// The subscriber has the updates of the final chain up to syncedHeight, and of an orphaned branch up to orphanHeight.
	syncedHeight, orphanHeight, finalHeight := position.Height, uint64(0), position.FinalHeight
	if c.isOrphan(position.Height, position.Hash) && startCursor != "" {
		syncedHeight, orphanHeight = position.Height-1, position.Height
	}
	for index, message := range messages {
		if index == 0 && startCursor == "" {
			syncedHeight = message.Height
		}
		if message.Type == api.MessageRollback {
			r.evidence["rollbacks"]++
			r.require(message.Height >= finalHeight, "%s: block %d was final", message, finalHeight)
			if syncedHeight = min(syncedHeight, message.Height); message.Height < orphanHeight {
				orphanHeight = 0
			}
		}
		finalHeight = max(finalHeight, min(message.Height, message.FinalHeight))
		if message.Height > c.lastHeight {
			return
		} else if c.findMessageState(message) == nil {
			if message.Type == api.MessageUpdate && orphanHeight == 0 {
				orphanHeight = message.Height
			}
			continue
		}
		r.require(orphanHeight == 0 || message.Height < orphanHeight, "%s: no rollback revoked orphaned block %d", message, orphanHeight)
		lastSkippedHeight := message.Height
		if message.Type == api.MessageUpdate && r.require(message.Height > syncedHeight, "%s: repeated after block %d", message, syncedHeight) {
			lastSkippedHeight--
			r.requireEqual(message, "updates", getActualUpdate(message), c.getExpectedUpdate(message.Topic, message.Height))
		}
		for ; syncedHeight < lastSkippedHeight; syncedHeight++ {
			r.require(c.getExpectedUpdate(message.Topic, syncedHeight+1) == nil, "%s: skipped the update of block %d", message, syncedHeight+1)
		}
		syncedHeight = max(syncedHeight, message.Height)
	}
}

func (c *checker) checkBookTopic(r *result, messages []receivedMessage) {
	var book depth
	for _, message := range messages {
		switch message.Type {
		case api.MessageSubscribed, api.MessageRollback:
			book = nil
		case api.MessageSnapshot:
			book = depth{}
		}
		if message.Book != nil && r.require(book != nil, "%s: no snapshot precedes it", message) {
			book.applyLevels(message.Book)
		}
		if state := c.findMessageState(message); state != nil && book != nil {
			answer{c, r, state, message}.compareBook(strings.TrimPrefix(message.Topic, api.TopicBookPrefix), book, api.StreamBookDepth)
		}
	}
}

// parseAccountTopic returns the zero address for a topic that belongs to no account.
func parseAccountTopic(topic string) (owner ledger.Address, list string) {
	_, subject, _ := strings.Cut(topic, ":")
	subject, list, _ = strings.Cut(subject, ":")
	owner, _ = ledger.ParseAnyAddress(subject)
	return owner, list
}

func (c *checker) checkValueTopic(r *result, messages []receivedMessage) {
	for _, message := range messages {
		a := answer{c, r, c.findMessageState(message), message}
		if message.Type != api.MessageSnapshot || a.state == nil {
			continue
		}
		encoded, _ := json.Marshal(message) // A decoded value encodes.
		checkFinalFlags(r, message, encoded, message.FinalHeight)
		switch owner, list := parseAccountTopic(message.Topic); {
		case message.Portfolio != nil:
			a.comparePortfolio(owner, message.Portfolio)
		case message.History != nil && isWhole(&message.History.Coverage):
			a.compareHistory(owner, list, message.History.AccountEvents)
		case message.Overview != nil && message.Overview.History == nil:
			a.compareOverview(strings.TrimPrefix(message.Topic, api.TopicOverviewPrefix), message.Overview)
		case strings.HasPrefix(message.Topic, api.TopicCandlesPrefix) && message.Coverage == nil:
			market, interval, _ := strings.Cut(strings.TrimPrefix(message.Topic, api.TopicCandlesPrefix), ":")
			candles := listNewest(a.listCandles(market, interval), 1+api.StreamCandleCount)
			a.compareValues("candles", convertList(message.Candles, parseCandle), candles[min(1, len(candles)):])
		}
	}
}

// describeValue returns a text that changes only if the content of a topic portfolio or history does.
func (c *checker) describeValue(topic string, state *streamedState) string {
	a := answer{checker: c, state: state}
	owner, list := parseAccountTopic(topic)
	if list == "" {
		return fmt.Sprint(a.computeBalances(owner), len(state.accounts[owner].open))
	}
	history, orders := a.listHistory(owner, list)
	return encodeContent([]any{history, orders})
}

// checkValueDelays requires a snapshot or the message delayed soon after the same subscription's topic blocks has shown that an account's value changed.
// Each block counts for at most one block interval, so that neither a pause of the node nor a burst of old blocks counts as a delay.
func (c *checker) checkValueDelays(r *result) {
	for _, trial := range c.subscriptionTrials {
		var snapshot receivedMessage
		var snapshotState *streamedState
		var outdatedMs, previousMs int64
		for _, message := range trial.Messages {
			state := c.findMessageState(message)
			if strings.HasPrefix(message.Topic, api.TopicPortfolioPrefix) || strings.HasPrefix(message.Topic, api.TopicHistoryPrefix) {
				if message.Type == api.MessageSnapshot {
					snapshot, snapshotState, outdatedMs = message, state, 0
				} else if message.Type != api.MessageProgress {
					snapshotState = nil
				}
			}
			if message.Block == nil || state == nil {
				continue
			}
			if snapshotState != nil && state.Height > snapshotState.Height && c.describeValue(snapshot.Topic, state) != c.describeValue(snapshot.Topic, snapshotState) {
				outdatedMs += min(message.ReceivedMs-previousMs, int64(c.getProfile().IntervalMs()))
				r.recordMax("outdated_ms_max", int(outdatedMs))
				r.require(outdatedMs <= valueDelayMsMax, "%s: outdated for %d ms at block %d", snapshot, outdatedMs, state.Height)
			} else {
				outdatedMs = 0
			}
			previousMs = message.ReceivedMs
		}
	}
}

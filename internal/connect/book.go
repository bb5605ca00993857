package connect

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
)

// applyLevels returns the side that results from changes to levels, best first. A quantity of zero removes a level.
func applyLevels(levels, changes []api.Level, isBid bool) []api.Level {
	byPrice := map[string]api.Level{}
	for _, level := range slices.Concat(levels, changes) {
		if byPrice[level.Price()] = level; isZero(level.Quantity()) {
			delete(byPrice, level.Price())
		}
	}
	// All prices of a market have the same number of decimals.
	result := slices.AppendSeq([]api.Level{}, maps.Values(byPrice))
	slices.SortFunc(result, func(a, b api.Level) int {
		return cmp.Or(cmp.Compare(len(a.Price()), len(b.Price())), strings.Compare(a.Price(), b.Price()))
	})
	if isBid {
		slices.Reverse(result)
	}
	return result
}

// listLevelChanges returns the changes that turn previous into next.
func listLevelChanges(previous, next []api.Level) []api.Level {
	changes := []api.Level{}
	for _, level := range previous {
		if !slices.ContainsFunc(next, func(other api.Level) bool { return other.Price() == level.Price() }) {
			changes = append(changes, api.Level{level.Price(), "0"})
		}
	}
	for _, level := range next {
		if !slices.Contains(previous, level) {
			changes = append(changes, level)
		}
	}
	return changes
}

func isZero(amount string) bool { return strings.Trim(amount, "0.") == "" }

// book is the best levels of a market at the node's head. A fork changes it like any other update.
type book struct {
	api.Levels
	// updateID counts the changes.
	updateID uint64
}

// applyMessage returns the next book, and the levels that have changed.
func (b book) applyMessage(message *api.StreamMessage) (next book, changes api.Levels) {
	if next = b; message.Type == api.MessageSnapshot {
		next.Levels = api.Levels{}
	}
	next.Bids, next.Asks = applyLevels(next.Bids, message.Book.Bids, true), applyLevels(next.Asks, message.Book.Asks, false)
	changes = api.Levels{Bids: listLevelChanges(b.Bids, next.Bids), Asks: listLevelChanges(b.Asks, next.Asks)}
	if len(changes.Bids)+len(changes.Asks) > 0 {
		next.updateID++
	}
	return next, changes
}

func (b book) formatDepth(levelCountMax int) object {
	return object{"lastUpdateId": b.updateID, "bids": b.Bids[:min(levelCountMax, len(b.Bids))], "asks": b.Asks[:min(levelCountMax, len(b.Asks))]}
}

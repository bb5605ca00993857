package main

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
)

// pagedList is the consecutive pages of one list. Its state is that of the first page, or of the last if the list ascends.
type pagedList struct {
	answer
	target
	pages []*response
	// coverage has the blocks that every page's node had.
	coverage api.Coverage
	hasEnded bool
}

// checkPages requires that the pages of a list, from whichever nodes, have each streamed record once and in order.
// It reads up to the first page that names no final block.
func (c *checker) checkPages(r *result) {
	for _, pages := range slices.Concat(slices.Collect(slices.Chunk(c.responses, 1)), c.readTrials) {
		list := pagedList{answer: answer{c, r, nil, pages[0]}, target: parseTarget(pages[0].Path), coverage: api.Coverage{Complete: true}}
		if !strings.Contains(list.route, "/*/") || list.query.Has("role") {
			continue
		}
		for _, received := range pages {
			if !list.appendPage(received) {
				break
			}
		}
		if len(list.pages) > 1 {
			r.evidence["later_pages"] += len(list.pages) - 1
		}
		if list.state != nil {
			list.compareRecords()
		}
	}
}

// appendPage reports whether received is a page of past records at a final block.
func (l *pagedList) appendPage(received *response) bool {
	if received.StatusCode != http.StatusOK {
		return false
	}
	page := decodeBody[commonFields](l.result, received)
	state := l.findState(page.Height, page.BlockHash)
	if state == nil || page.History == nil {
		return false
	}
	if l.state == nil || l.isAscending() {
		l.state = state
	}
	l.pages, l.hasEnded = append(l.pages, received), page.NextCursor == ""
	l.coverage.Complete, l.coverage.Pruned = l.coverage.Complete && page.History.Complete, l.coverage.Pruned || page.History.Pruned
	l.coverage.RetainedFrom, l.coverage.Missing = max(l.coverage.RetainedFrom, page.History.RetainedFrom), append(l.coverage.Missing, page.History.Missing...)
	return true
}

func (l *pagedList) compareRecords() {
	switch account := l.state.accounts[l.owner]; l.route {
	case "markets/*/trades":
		compareItems(l, "trades", l.state.trades[l.market], func(trade api.Trade) (api.Inclusion, string) { return trade.Inclusion, "" })
	case "accounts/*/fills":
		compareItems(l, "fills", account.Fills, func(fill api.Fill) (api.Inclusion, string) { return fill.Inclusion, fill.Market })
	case "accounts/*/deposits":
		compareItems(l, "deposits", account.Deposits, func(deposit api.Deposit) (api.Inclusion, string) { return deposit.Inclusion, "" })
	case "accounts/*/transfers":
		compareItems(l, "transfers", account.TokenTransfers, func(transfer api.TokenTransfer) (api.Inclusion, string) { return transfer.Inclusion, "" })
	case "accounts/*/rejections":
		compareItems(l, "rejections", account.Rejections, func(rejection api.Rejection) (api.Inclusion, string) { return rejection.Inclusion, "" })
	case "accounts/*/payouts":
		l.comparePayouts(account.Payouts)
	case "accounts/*/orders":
		if l.query.Has("status") {
			actual := decodeItems(l, getClosing)
			expected := selectRecords(l, account.listClosedOrders(), len(actual), func(order *streamedOrder) (api.Inclusion, string) { return getClosing(order.Order), order.Market })
			l.compareOrders("closed_orders", actual, expected, l.query.Get("details") == "true" && isWhole(&l.coverage))
		}
	}
}

// comparePayouts requires each payout's status as of its own page.
func (l *pagedList) comparePayouts(queued []api.Payout) {
	getID := func(payout api.Payout) string { return payout.ID.String() }
	actual := decodeItems(l, func(payout api.Payout) api.Inclusion { return payout.Cause })
	expected := selectRecords(l, queued, len(actual), func(payout api.Payout) (api.Inclusion, string) { return payout.Cause, "" })
	if !l.compareValues("payouts", convertList(actual, getID), convertList(expected, getID)) || !isWhole(&l.coverage) {
		return
	}
	for _, received := range l.pages {
		page := decodeBody[api.Page[api.Payout]](l.result, received)
		for _, payout := range page.Items {
			l.requireEqual(received, "payout_states", removeQueueState(payout), l.resolvePayout(payout.ID, page.Height))
		}
	}
}

// decodeItems returns the items of all pages whose blocks are within the list's coverage.
func decodeItems[T any](l *pagedList, getInclusion func(T) api.Inclusion) (items []T) {
	for _, received := range l.pages {
		items = append(items, decodeBody[api.Page[T]](l.result, received).Items...)
	}
	return filterList(items, func(item T) bool { return l.coverage.HasHeight(getInclusion(item).Height) })
}

// selectRecords returns those of records that the list must have, given that it has itemCount items unless it has ended.
func selectRecords[T any](l *pagedList, records []T, itemCount int, locateRecord func(T) (inclusion api.Inclusion, market string)) []T {
	selected := filterList(records, func(record T) bool {
		inclusion, market := locateRecord(record)
		return l.coverage.HasHeight(inclusion.Height) && l.hasTime(inclusion.TimestampMs) && (!l.query.Has("market") || market == l.query.Get("market"))
	})
	if !l.isAscending() {
		slices.Reverse(selected)
	}
	if l.hasEnded {
		return selected
	}
	return truncateList(selected, itemCount)
}

func compareItems[T any](l *pagedList, subject string, records []T, locateRecord func(T) (inclusion api.Inclusion, market string)) {
	actual := decodeItems(l, func(item T) api.Inclusion {
		inclusion, _ := locateRecord(item)
		return inclusion
	})
	l.compareValues(subject, actual, selectRecords(l, records, len(actual), locateRecord))
}

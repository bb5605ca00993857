package main

import (
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// version6Fixture is a real record of rules version 6, with 4 nodes, 7 traders, forks and a fall of the price. To keep it small, it lacks
// statuses, proofs and stages, and has only node 1's responses and a sample of the read and subscription trials.
const version6Fixture = "testdata/record-v6.jsonl.gz"

// version6Violation starts the only violation in version6Fixture, whose client ignored a switch that an orphaned block had rejected.
const version6Violation = "operation 0 of transaction 8da178276c6638b37f91b14c1003b936744677f6ee5a0800bbdc208676d9628e needs no switch"

// removeViolation requires a violation with prefix in results, and removes it.
func removeViolation(t *testing.T, results []*result, prefix string) {
	for _, checked := range results {
		if index := slices.IndexFunc(checked.violations, func(violation string) bool { return strings.HasPrefix(violation, prefix) }); index >= 0 {
			checked.violations = slices.Delete(checked.violations, index, index+1)
			return
		}
	}
	t.Errorf("no violation starts with %q", prefix)
}

// replaceInReads replaces pattern in every response and page of route.
func replaceInReads(route, pattern, replacement string) func(*record) {
	return func(f *record) {
		compiled := regexp.MustCompile(pattern)
		for _, received := range slices.Concat(f.responses, slices.Concat(f.readTrials...)) {
			if parseTarget(received.Path).route == route {
				received.Body = compiled.ReplaceAll(received.Body, []byte(replacement))
			}
		}
	}
}

// raiseField puts a 1 before each value of field in the responses of route.
func raiseField(route, field string) func(*record) {
	return replaceInReads(route, `("`+field+`":"?)(\d)`, "${1}1${2}")
}

// editPages edits each list that has more than two pages.
func editPages(edit func([]*response) []*response) func(*record) {
	return func(f *record) {
		for index, pages := range f.readTrials {
			if len(pages) > 2 {
				f.readTrials[index] = edit(pages)
			}
		}
	}
}

func denyLookups(route string) func(*record) {
	return func(f *record) {
		for _, pages := range f.readTrials {
			if parseTarget(pages[0].Path).route == route {
				pages[0].StatusCode, pages[0].Body = http.StatusNotFound, json.RawMessage(`{"detail":"it does not exist as of block 9999"}`)
			}
		}
	}
}

// repeatSubscribed gives count copies of each message of that type and topic in the subscription trials.
func repeatSubscribed(messageType, topicPrefix string, count int) func(*record) {
	return func(f *record) {
		for _, trial := range f.subscriptionTrials {
			var edited []receivedMessage
			for _, message := range trial.Messages {
				if message.Type == messageType && strings.HasPrefix(message.Topic, topicPrefix) {
					edited = append(edited, slices.Repeat([]receivedMessage{message}, count)...)
				} else {
					edited = append(edited, message)
				}
			}
			trial.Messages = edited
		}
	}
}

// replaceInSubscriptions replaces pattern in the JSON of each message with topicPrefix in the subscription trials.
func replaceInSubscriptions(topicPrefix, pattern, replacement string) func(*record) {
	return func(f *record) {
		compiled := regexp.MustCompile(pattern)
		for _, trial := range f.subscriptionTrials {
			for _, message := range trial.Messages {
				if strings.HasPrefix(message.Topic, topicPrefix) {
					_ = json.Unmarshal(compiled.ReplaceAll(require.Value(json.Marshal(message)), []byte(replacement)), message.StreamMessage) // A failure fails the test.
				}
			}
		}
	}
}

// dropLaterSnapshots leaves each subscription its first snapshot of each topic.
func dropLaterSnapshots(f *record) {
	for _, trial := range f.subscriptionTrials {
		hasSnapshot := map[string]bool{}
		trial.Messages = slices.DeleteFunc(trial.Messages, func(message receivedMessage) bool {
			isDropped := hasSnapshot[message.Topic]
			hasSnapshot[message.Topic] = isDropped || message.Type == api.MessageSnapshot
			return isDropped
		})
	}
}

func editAccountEvents(edit func(*api.AccountEvents)) func(*record) {
	return func(f *record) {
		for _, message := range f.messages {
			if message.Account != nil {
				edit(message.Account)
			}
		}
	}
}

func editStreamedOrders(edit func(*api.Order)) func(*record) {
	return editAccountEvents(func(events *api.AccountEvents) {
		for index := range events.Orders {
			edit(&events.Orders[index])
		}
	})
}

// setStopTriggers gives every streamed stop the trigger price of its side.
func setStopTriggers(buyPrice, sellPrice string) func(*record) {
	return editStreamedOrders(func(order *api.Order) {
		if order.TriggerPrice != "" {
			order.TriggerPrice = map[string]string{"buy": buyPrice, "sell": sellPrice}[order.Side]
		}
	})
}

func setEvictedPrices(price string) func(*record) {
	return editStreamedOrders(func(order *api.Order) {
		if hasReason(order.Reason, protocol.ReasonEvicted) {
			order.Price = price
		}
	})
}

// setConditions gives conditions to every operation of type T on the ledger. The transactions' ids, and the outcomes' ids with them, change.
func setConditions[T protocol.Operation](conditions protocol.Conditions) func(*record) {
	return func(f *record) {
		newIDs := map[ledger.Hash]ledger.Hash{}
		for id, final := range indexChain(f).transactions {
			for index, operation := range final.Operations {
				if _, inner := decodeForOwner(final.Sender, operation); inner != nil {
					if _, isMatch := inner.(T); isMatch {
						final.Operations[index].Data = conditions.EncodeOperation(require.Value(protocol.DecodeOperation(operation.Data)))
					}
				}
			}
			newIDs[id] = final.ComputeID(f.Genesis.ChainID)
		}
		editConfirmedRequests(func(sent *request) { sent.Outcome.ID = newIDs[sent.Outcome.ID] })(f)
	}
}

// rejectOutcomes makes the outcome of every operation of kind a rejection with reason, after setUp.
func rejectOutcomes(kind string, reason protocol.Reason, setUp func(*record)) func(*record) {
	return func(f *record) {
		setUp(f)
		editConfirmedRequests(func(sent *request) {
			for index := range sent.Outcome.Operations {
				if outcome := &sent.Outcome.Operations[index]; outcome.Kind == kind {
					outcome.Status, outcome.Reason = api.OperationRejected, &api.Reason{Code: reason.String()}
				}
			}
		})(f)
	}
}

func listConditionCorruptions() []corruption {
	late := protocol.Conditions{PlacementDeadline: protocol.NewDeadline(1, 1)}
	return []corruption{
		{"conditions", `expected "placement_late"`, setConditions[protocol.PlaceOrder](late)},
		{"conditions", `expected "clock_ahead"`, setConditions[protocol.PlaceOrder](protocol.Conditions{PlacementDeadline: protocol.NewDeadline(1<<42, 1)})},
		{"conditions", `expected "switch_not_set"`, setConditions[protocol.PlaceOrder](protocol.Conditions{NeedsSwitch: true})},
		{"conditions", `expected "wrong_exchange"`, setConditions[protocol.Withdraw](protocol.Conditions{ExchangeID: protocol.ExchangeID{1}})},
		{"conditions", "applies replace_ladder", setConditions[protocol.ReplaceLadder](late)},
		{"conditions", "but its conditions give", setConditions[protocol.PlaceOrder](protocol.Conditions{})},
		{"conditions", "against its conditions", rejectOutcomes("place_order", protocol.ReasonPlacementLate, setConditions[protocol.PlaceOrder](late))},
		{"conditions", "cancels nothing", rejectOutcomes("replace_ladder", protocol.ReasonPlacementLate, setConditions[protocol.ReplaceLadder](late))},
		{"conditions", "does not close", rejectOutcomes("replace_order", protocol.ReasonPlacementLate, setConditions[protocol.ReplaceOrder](late))},
	}
}

func listMatchingCorruptions() []corruption {
	return []corruption{
		{"account-events", "its fills sum to", editAccountEvents(func(events *api.AccountEvents) { events.Fills = nil })},
		{"account-events", "without an order event", editAccountEvents(func(events *api.AccountEvents) { events.Orders = nil })},
		{"account-events", "rested at its price", editFills(func(fill *api.Fill) { fill.Price = "99.000" })},
		{"account-events", "the stream of", editAccountEvents(func(events *api.AccountEvents) { events.Deposits = nil })},
		{"account-events", "unlike on the ledger", delayBatches(1)},
		{"P1-limit", "held value", raiseField("limit", "held_value")},
		{"priority", "before order", editStreamedOrders(func(order *api.Order) { order.Market = "KAL/COIN" })},
		{"priority", "rests as", editStreamedOrders(func(order *api.Order) { order.TimeInForce = "IOC" })},
		{"stops", "before a quote has stood", setStopTriggers("999.000", "0.001")},
		{"stops", "does not trigger", setStopTriggers("0.001", "999.000")},
		{"evictions", "before order", setEvictedPrices("999.000")},
		{"evictions", " in KAL/", setEvictedPrices("999.000")},
		{"evictions", "more than needed", raiseField("limit", "limit")},
	}
}

func listReadCorruptions() []corruption {
	const portfolio, orders, items = "accounts/*/portfolio", "accounts/*/orders", `"items":\[`
	return []corruption{
		{"reads", "wrong balances", raiseField("accounts/*/balances", "available")},
		{"reads", "wrong balances", raiseField(portfolio, "held")},
		{"reads", "wrong order_counts", raiseField(portfolio, "open_order_count")},
		{"reads", "wrong closures", replaceInReads(portfolio, `"self_trade"`, `"reduced"`)},
		{"reads", "wrong refunds", replaceInReads(portfolio, `"is_paid":true`, `"is_paid":false`)},
		{"reads", "wrong details", raiseField(portfolio, "filled_value")},
		{"reads", "lacks details", replaceInReads(portfolio, `"placed":`, `"ignored":`)},
		{"reads", "wrong open_orders", raiseField(orders, "remaining")},
		{"reads", "wrong order_lookups", raiseField(orders+"/*", "quantity")},
		{"reads", "wrong payout_lookups", raiseField("payouts/*", "amount")},
		{"reads", "wrong received_payouts", raiseField("accounts/*/payouts", "amount")},
		{"reads", "wrong queues", raiseField("queue", "sealed_count")},
		{"reads", "wrong book_sides", replaceInReads("markets/*/book", `"bids":\[\["`, `"bids":[["1`)},
		{"reads", "wrong tickers", raiseField("tickers", "volume")},
		{"reads", "wrong candles", raiseField("markets/*/candles", "high")},
		{"reads", "wrong coingecko_trades", raiseField("coingecko/historical_trades", "trade_id")},
		{"reads", "wrong swap quote", raiseField("swap-quote", "received")},
		{"reads", "no ancestor", replaceInReads("blocks", items+`\{"height":`, `"items":[{"height":1`)},
		{"reads", "not backed", replaceInReads("reserves", `"is_backed":true`, `"is_backed":false`)},
		{"reads", "has final=true", replaceInReads("accounts/*/fills", `"final_height":\d+`, `"final_height":0`)},
		{"reads", "orphaned block", raiseField("limit", "final_height")},
		{"reads", "below min_height", func(f *record) { f.responses[0].Path += "?min_height=9999" }},
		{"reads", "failed on purpose", func(f *record) {
			f.responses[0].StatusCode, f.responses[0].Body = http.StatusInternalServerError, json.RawMessage(`"failed on purpose"`)
		}},
		{"reads", "although final block", denyLookups(orders + "/*")},
		{"reads", "although final block", denyLookups("payouts/*")},
		{"reads", "streamed rejection", editAccountEvents(func(events *api.AccountEvents) { events.Rejections = nil })},
		{"reads", "streamed rejection", editConfirmedRequests(func(sent *request) {
			if sent.Outcome.BlockHash.IsZero() {
				sent.Outcome.Operations[0].Status = api.OperationRejected
			}
		})},
		{"reads", "never streamed", raiseField("transactions/*", "quantity")},

		{"pages", "wrong trades", raiseField("markets/*/trades", "price")},
		{"pages", "wrong fills", raiseField("accounts/*/fills", "fee")},
		{"pages", "wrong deposits", raiseField("accounts/*/deposits", "amount")},
		{"pages", "wrong transfers", raiseField("accounts/*/transfers", "amount")},
		{"pages", "wrong rejections", raiseField("accounts/*/rejections", "operation_index")},
		{"pages", "wrong closed_orders", raiseField(orders, "filled")},
		{"pages", "wrong payouts", replaceInReads("accounts/*/payouts", items, `"ignored":[`)},
		{"pages", "wrong payout_states", raiseField("accounts/*/payouts", "amount")},
		{"pages", "wrong", editPages(func(pages []*response) []*response { return slices.Delete(pages, 1, 2) })},
		{"pages", "wrong", editPages(func(pages []*response) []*response { return slices.Insert(pages, 1, pages[1]) })},
		{"pages", "wrong", replaceInReads(orders, `"next_cursor"`, `"ignored"`)},
	}
}

func listSubscriptionCorruptions() []corruption {
	const quantity, raised = `("quantity":")`, "${1}1"
	return []corruption{
		{"subscriptions", "skipped the update", repeatSubscribed(api.MessageUpdate, api.TopicAccountPrefix, 0)},
		{"subscriptions", "repeated after", repeatSubscribed(api.MessageUpdate, api.TopicTradesPrefix, 2)},
		{"subscriptions", "no rollback revoked", repeatSubscribed(api.MessageRollback, api.TopicBlocks, 0)},
		{"subscriptions", "was final", replaceInSubscriptions(api.TopicBlocks, `"final_height":\d+`, `"final_height":9999`)},
		{"subscriptions", "no snapshot precedes", repeatSubscribed(api.MessageSnapshot, api.TopicBookPrefix, 0)},
		{"subscriptions", "wrong book_sides", repeatSubscribed(api.MessageUpdate, api.TopicBookPrefix, 0)},
		{"subscriptions", "wrong updates", replaceInSubscriptions(api.TopicAccountPrefix, quantity, raised)},
		{"subscriptions", "wrong updates", replaceInSubscriptions(api.TopicTradesPrefix, quantity, raised)},
		{"subscriptions", "wrong open_orders", replaceInSubscriptions(api.TopicPortfolioPrefix, quantity, raised)},
		{"subscriptions", "wrong histories", replaceInSubscriptions(api.TopicHistoryPrefix, `("(?:amount|quantity|kind)":")`, raised)},
		{"subscriptions", "wrong trades", replaceInSubscriptions(api.TopicOverviewPrefix, quantity, raised)},
		{"subscriptions", "wrong candles", replaceInSubscriptions(api.TopicCandlesPrefix, `("volume":")`, raised)},
		{"subscriptions", "ended", func(f *record) { f.subscriptionTrials[0].Error = "internal error" }},
		{"subscriptions", "ended at block 200", func(f *record) {
			f.subscriptionTrials[0].Error, f.subscriptionTrials[0].EndHeight = "the cursor is at block 9 and this node resumes from block 10", 200
		}},
		{"value-delays", "outdated for", dropLaterSnapshots},
	}
}

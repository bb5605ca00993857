package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDeadlinesAppearInOrdersControlsAndThePortfolioTopic(t *testing.T) {
	n, topic := startTestNode(t), "portfolio:"+seller.String()
	stream := n.subscribeToValues(topic)
	applyBlock := func(transactions ...ledger.IncludedTransaction) api.Portfolio {
		t.Helper()
		n.publishBlock(transactions...)
		portfolio := getJSON[api.PortfolioResponse](n, "/v1/accounts/%s/portfolio", seller).Portfolio
		stream.waitForContent(topic, api.StreamMessage{Portfolio: &portfolio})
		return portfolio
	}
	applyBlock()
	order := newOrder(1, protocol.Sell, 4_000, 1_000)
	order.Deadline = protocol.NewDeadline(n.NextTimestampMs(), 300_000)
	grant := protocol.GrantTradeKey{Key: buyer, Deadline: protocol.NewDeadline(n.NextTimestampMs(), 600_000)}
	schedule := protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(n.NextTimestampMs(), 900_000)}
	require.Equal(t, schedule.Deadline.TimeMs, applyBlock(n.NewOperations(seller, order, grant, schedule)).CancelAllTimeMs)
	controls := getJSON[api.Controls](n, "/v1/accounts/%s/controls", seller)
	require.Equal(t, []api.TradeKey{{Key: buyer, ExpiryHeight: 201, ExpiryTimeMs: grant.Deadline.TimeMs}}, controls.TradeKeys)
	require.Equal(t, []uint64{302, schedule.Deadline.TimeMs}, []uint64{controls.CancelAllHeight, controls.CancelAllTimeMs})
	describeOrder := func() []any {
		rendered := getJSON[api.OrderLookup](n, "/v1/accounts/%s/orders/1", seller).Order
		return []any{rendered.Status, rendered.ExpiryHeight, rendered.ExpiryTimeMs}
	}
	require.Equal(t, []any{api.OrderOpen, uint64(101), order.Deadline.TimeMs}, describeOrder())

	// The blocks after each jump make the account's records final, so that only a time changes its portfolio.
	jumpClock := func() api.Portfolio {
		n.ClockOffsetMs += 300_000
		portfolio := applyBlock()
		for range ledger.FinalityDepth + 1 {
			applyBlock()
		}
		return portfolio
	}
	jumpClock()
	require.Equal(t, []any{api.OrderCancelled, uint64(101), order.Deadline.TimeMs}, describeOrder())
	require.Equal(t, 0, len(jumpClock().TradeKeys))
	require.Equal(t, 0, jumpClock().CancelAllTimeMs)
}

func TestRejectedDeadlineNamesBothTimes(t *testing.T) {
	const hourMs = 3_600_000
	n := startTestNode(t)
	blockTimeMs := n.NextTimestampMs()
	transaction := n.NewOperations(seller,
		protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(blockTimeMs-hourMs, 30_000)},
		protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(blockTimeMs+hourMs, 30_000)})
	n.publishBlock(transaction)
	outcomes := n.getOutcomes(transaction)
	require.Equal(t, []*api.Reason{
		{Code: "expired", Explanation: "The deadline is 2027-01-15T07:00:33.000Z, but the ledger's time was already 2027-01-15T08:00:03.000Z. " +
			"The sender's clock is behind, or the transaction was delayed."},
		{Code: "clock_ahead", Explanation: "The sender's clock showed 2027-01-15T09:00:03.000Z, but the ledger's time was only 2027-01-15T08:00:03.000Z. " +
			"Correct the sender's clock."},
	}, []*api.Reason{outcomes[0].Reason, outcomes[1].Reason})
}

package exchange_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	secondMs = 1_000
	dayMs    = 86_400 * secondMs
)

var (
	deadlineOwner, deadlineTaker, deadlineKey = newNumberedAddress(0), newNumberedAddress(1), newNumberedAddress(9)

	standingAsk = protocol.PlaceOrder{ID: 1, Side: protocol.Sell, Price: 4 * unit, Quantity: 1_000 * unit}
	takingBid   = protocol.PlaceOrder{ID: 1, Price: 4 * unit, Quantity: unit, TimeInForce: protocol.ImmediateOrCancel}
)

func withDeadline(order protocol.PlaceOrder, deadline protocol.Deadline) protocol.PlaceOrder {
	order.Deadline = deadline
	return order
}

// deadlineUse is one way in which a deadline ends the owner's trading.
type deadlineUse struct {
	// newOperations leaves standingAsk open. The last operation carries the deadline.
	newOperations func(protocol.Deadline) []protocol.Operation
	// isGrant: the probe is an operation of deadlineKey, instead of a bid for the ask.
	isGrant bool
}

var deadlineUses = map[string]deadlineUse{
	"order": {newOperations: func(deadline protocol.Deadline) []protocol.Operation {
		return []protocol.Operation{withDeadline(standingAsk, deadline)}
	}},
	"replace": {newOperations: func(deadline protocol.Deadline) []protocol.Operation {
		return []protocol.Operation{standingAsk, protocol.ReplaceOrder{ID: 1, Order: withDeadline(standingAsk, deadline)}}
	}},
	"switch": {newOperations: func(deadline protocol.Deadline) []protocol.Operation {
		return []protocol.Operation{standingAsk, protocol.ScheduleCancelAll{Deadline: deadline}}
	}},
	"grant": {isGrant: true, newOperations: func(deadline protocol.Deadline) []protocol.Operation {
		return []protocol.Operation{protocol.GrantTradeKey{Key: deadlineKey, Deadline: deadline}}
	}},
}

// isInForce applies a block whose first operation shows whether the deadline has yet to pass.
func (u deadlineUse) isInForce(n *testNetwork) bool {
	if u.isGrant {
		return len(n.applyBlock(n.NewOperations(deadlineKey, protocol.Delegated{Account: deadlineOwner, Operation: protocol.ScheduleCancelAll{}})).Rejections) == 0
	}
	return len(n.applyBlock(n.NewOperations(deadlineTaker, takingBid)).Trades) > 0
}

func newDeadlineNetwork(t *testing.T) *testNetwork {
	return newTestNetwork(t, newFundedGenesis(4, newNumberedAddress))
}

func TestDeadlineEndsAtItsTimeOrItsBlockCount(t *testing.T) {
	for name, test := range map[string]struct {
		// The deadline lasts durationMs and starts startOffsetMs after the timestamp of its block.
		startOffsetMs int64
		durationMs    uint64
		intervalMs    uint64
		// elapsedMs is the time from each later block's parent to that block.
		elapsedMs []int64
		// expectedCount is the number of later blocks before the one in which the deadline has passed.
		expectedCount int
	}{
		"exact time":               {0, 9 * secondMs, 1, []int64{8_999, 1}, 1},
		"first block after a halt": {0, 600 * secondMs, 3_000, []int64{3_000, dayMs}, 1},
		"time stands still":        {0, 9 * secondMs, 3_000, []int64{0, 0, 0}, 2},
		"block count rounds up":    {0, 9_001, 3_000, []int64{0, 0, 0, 0}, 3},
		"short interval":           {0, secondMs, 250, []int64{0, 0, 0, 0}, 3},
		"withheld by a node":       {-55 * secondMs, 60 * secondMs, 3_000, []int64{3_000, 3_000}, 1},
		"sender's clock is ahead":  {protocol.ClockAheadMsMax, 9 * secondMs, 1, []int64{8_999, 1}, 1},
	} {
		for useName, use := range deadlineUses {
			t.Run(name+"/"+useName, func(t *testing.T) {
				n := newDeadlineNetwork(t)
				n.IntervalMs = test.intervalMs
				deadline := protocol.NewDeadline(uint64(int64(n.NextTimestampMs())+test.startOffsetMs), test.durationMs)
				require.Equal(t, 0, len(n.applyBlock(n.NewOperations(deadlineOwner, use.newOperations(deadline)...)).Rejections))
				for index, elapsedMs := range test.elapsedMs {
					n.ClockOffsetMs += elapsedMs - 3_000
					if isInForce := use.isInForce(n); isInForce != (index < test.expectedCount) {
						t.Fatalf("isInForce is %t in later block %d, expected true in exactly the first %d", isInForce, index+1, test.expectedCount)
					}
				}
			})
		}
	}
}

func TestForkRevivesADeadlineThatOnlyTheOrphanReached(t *testing.T) {
	for name, use := range deadlineUses {
		t.Run(name, func(t *testing.T) {
			n := newDeadlineNetwork(t)
			n.applyBlock(n.NewOperations(deadlineOwner, use.newOperations(protocol.NewDeadline(n.NextTimestampMs(), 60*secondMs))...))
			var actual []bool
			for _, offsetMs := range []int64{dayMs, 0, dayMs} {
				n.ClockOffsetMs = offsetMs
				actual = append(actual, use.isInForce(n))
				n.Fork(1)
			}
			require.Equal(t, []bool{false, true, false}, actual)
		})
	}
}

func TestWrongClockIsRejectedWithoutEffect(t *testing.T) {
	for startOffsetMs, expected := range map[int64]protocol.Reason{
		-30 * secondMs:               protocol.ReasonExpired,
		protocol.ClockAheadMsMax + 1: protocol.ReasonClockAhead,
	} {
		for name, use := range deadlineUses {
			t.Run(fmt.Sprint(expected, "/", name), func(t *testing.T) {
				n := newDeadlineNetwork(t)
				operations := use.newOperations(protocol.NewDeadline(uint64(int64(n.NextTimestampMs())+startOffsetMs), 30*secondMs))
				require.Equal(t, []protocol.Reason{expected}, listRejectionReasons(n.applyBlock(n.NewOperations(deadlineOwner, operations...))))
				require.Equal(t, len(operations)-1, n.chain.State().CountOrders())
				controls := n.chain.State().GetControls(deadlineOwner)
				require.Equal(t, []int{0, 0}, []int{len(controls.TradeKeys), int(controls.CancelAllHeight)})
			})
		}
	}
}

func TestSignedHeightAlsoBoundsADeadline(t *testing.T) {
	n := newDeadlineNetwork(t)
	deadline := protocol.Deadline{TimeMs: n.NextTimestampMs() + dayMs, DurationMs: protocol.DeadlineMsMax}
	ask := withDeadline(standingAsk, deadline)
	ask.ExpiryHeight = 7
	n.applyBlock(n.NewOperations(deadlineOwner, ask,
		protocol.GrantTradeKey{Key: deadlineKey, ExpiryHeight: 8, Deadline: deadline}, protocol.ScheduleCancelAll{Height: 9, Deadline: deadline}))
	order, _ := n.chain.State().GetOrder(deadlineOwner, ask.ID)
	require.Equal(t, []uint64{7, deadline.TimeMs}, []uint64{order.ExpiryHeight, order.ExpiryTimeMs})
	require.Equal(t, exchange.Controls{
		TradeKeys:       []exchange.TradeKey{{Key: deadlineKey, ExpiryHeight: 8, ExpiryTimeMs: deadline.TimeMs}},
		CancelAllHeight: 9, CancelAllTimeMs: deadline.TimeMs,
	}, n.chain.State().GetControls(deadlineOwner))
}

func TestSwitchWithAHeightReplacesOneWithATime(t *testing.T) {
	n := newDeadlineNetwork(t)
	n.applyBlock(n.NewOperations(deadlineOwner, standingAsk,
		protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(n.NextTimestampMs(), 60*secondMs)}, protocol.ScheduleCancelAll{Height: 9}))
	n.ClockOffsetMs = dayMs
	require.Equal(t, 0, len(n.applyBlock().Orders))
}

// A block triggers one switch in order. The others are found through the book, or wait for their account's next operation.
func TestSwitchesBeyondTheWorkLimitTakeEffectAfterAHalt(t *testing.T) {
	n := newDeadlineNetwork(t)
	n.chain.State().SetWorkLimits(100)
	schedule := protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(n.NextTimestampMs(), 600*secondMs)}
	hasOrder, returning, idle := newNumberedAddress(1), newNumberedAddress(2), newNumberedAddress(3)
	n.applyBlock(n.NewOperations(newNumberedAddress(0), schedule), n.NewOperations(hasOrder, schedule, standingAsk),
		n.NewOperations(returning, schedule), n.NewOperations(idle, schedule))
	n.ClockOffsetMs = dayMs
	require.Equal(t, 1, countClosed(n.applyBlock(n.NewOperations(returning, standingAsk)), protocol.ReasonScheduledCancel))
	require.Equal(t, exchange.Controls{}, n.chain.State().GetControls(idle))
	n.applyBlock()
	n.applyBlock()
	require.Equal(t, 1, n.chain.State().CountAccountOrders(returning, protocol.AllMarkets))
}

// Release 5461ec3 cannot decode these operations, so it checks neither the trade key nor the order id.
func TestDeadlinesAreMalformedUntilVersion5Activates(t *testing.T) {
	genesis := newFundedGenesis(4, newNumberedAddress)
	genesis.Parameters[protocol.RulesVersion] = 4
	n := newTestNetwork(t, genesis)
	ask := withDeadline(standingAsk, protocol.NewDeadline(n.NextTimestampMs(), 60*secondMs))
	newTransactions := func() []ledger.IncludedTransaction {
		return []ledger.IncludedTransaction{
			n.NewOperations(deadlineOwner, ask), n.NewOperations(deadlineKey, protocol.Delegated{Account: deadlineOwner, Operation: ask}),
		}
	}
	n.applyBlock(append(n.newUpgradeVotes(6), n.NewOperations(deadlineOwner, standingAsk, protocol.ScheduleCancelAll{Height: 7}))...)
	for n.Height() < 5 {
		require.Equal(t, []event.Rejection{
			{Account: deadlineOwner, Reason: protocol.ReasonMalformedOperation},
			{Cause: event.Cause{TransactionIndex: 1}, Account: deadlineKey, Reason: protocol.ReasonMalformedOperation},
		}, n.applyBlock(newTransactions()...).Rejections)
	}
	require.Equal(t, []protocol.Reason{protocol.ReasonDuplicateOrderID, protocol.ReasonNotAuthorized}, listRejectionReasons(n.applyBlock(newTransactions()...)))
	require.Equal(t, 1, countClosed(n.applyBlock(), protocol.ReasonScheduledCancel))
}

func TestVoteForVersion5LapsesUnderHeaderVersion1(t *testing.T) {
	genesis := replaytest.NewGenesis(3, 0)
	genesis.Parameters[protocol.RulesVersion] = 4
	n := newTestNetwork(t, genesis)
	votes := n.newUpgradeVotes(6)
	n.IntervalMs = 0
	for n.applyBlock(votes...); n.Height() < 6; {
		n.applyBlock()
	}
	getVersion := func() uint64 { return n.chain.State().Signers().Parameters()[protocol.RulesVersion] }
	n.UpgradeHeaders()
	n.applyBlock()
	require.Equal(t, 4, getVersion())

	t.Log("a fork gives the activation block header version 2")
	n.Fork(2)
	n.applyBlock()
	require.Equal(t, protocol.SupportedRulesVersion, getVersion())
}

package audit

import (
	"cmp"
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// expiryBook holds the times at which traders' signed deadlines end their grants and orders.
type expiryBook struct {
	GrantTimes map[tradeKey]uint64
	// OrderTimes is keyed by the sequence number of an open order.
	OrderTimes map[uint64]uint64
	// Switches holds each account's timed dead-man switch as of the parent block. A due one stays until the account's next order.
	Switches map[ledger.Address]timedSwitch

	// header, and the times that the accepted operations sign, are those of the block under audit.
	header        ledger.Header
	newOrderTimes map[event.Cause]uint64
	newSwitches   map[ledger.Address]timedSwitch
	conditions    map[event.Cause]protocol.Conditions
	// keepsExpiry marks the amendments whose order takes the time of the one that they close.
	keepsExpiry map[event.Cause]bool
	// triggeredTimes holds the times that the block's triggers pass on to their orders.
	triggeredTimes map[orderKey]uint64
}

// timedSwitch triggers in the first block that reaches either field. The zero value is no switch.
type timedSwitch struct{ TimeMs, Height uint64 }

func newExpiryBook() expiryBook {
	return expiryBook{GrantTimes: map[tradeKey]uint64{}, OrderTimes: map[uint64]uint64{}, Switches: map[ledger.Address]timedSwitch{}}
}

func (b *expiryBook) startBlock(header ledger.Header) {
	b.header, b.newOrderTimes, b.newSwitches = header, map[event.Cause]uint64{}, map[ledger.Address]timedSwitch{}
	b.keepsExpiry, b.triggeredTimes, b.conditions = map[event.Cause]bool{}, map[orderKey]uint64{}, map[event.Cause]protocol.Conditions{}
}

// computeEndTime returns the time at which a deadline of the block under audit passes, or 0 if there is none.
func (b *expiryBook) computeEndTime(deadline protocol.Deadline) uint64 {
	return min(deadline.TimeMs, b.header.TimestampMs+deadline.DurationMs)
}

// computeEndHeight returns the block in which a deadline of the block under audit passes if ledger time stands still.
func (b *expiryBook) computeEndHeight(deadline protocol.Deadline) uint64 {
	return b.header.Height + protocol.MulDivCeil(deadline.DurationMs, 1, cmp.Or(b.header.IntervalMs, ledger.DefaultIntervalMs))
}

func (b *expiryBook) hasPassed(timeMs uint64) bool {
	return timeMs != 0 && timeMs <= b.header.TimestampMs
}

// computeLastHeight returns the last block in which a grant of the block under audit is valid.
func (b *expiryBook) computeLastHeight(grant protocol.GrantTradeKey) uint64 {
	if grant.Deadline.IsZero() {
		return grant.ExpiryHeight
	}
	lastHeight := b.computeEndHeight(grant.Deadline) - 1
	return min(lastHeight, cmp.Or(grant.ExpiryHeight, lastHeight))
}

// recordOperation records the deadline of an accepted operation of account.
func (b *expiryBook) recordOperation(cause event.Cause, account ledger.Address, operation protocol.Operation) {
	timeMs := b.computeEndTime(protocol.GetDeadline(operation))
	switch operation := operation.(type) {
	case protocol.Delegated:
		b.recordOperation(cause, operation.Account, operation.Operation)
	case protocol.GrantTradeKey:
		setOrDelete(b.GrantTimes, tradeKey{account, operation.Key}, timeMs)
	case protocol.ScheduleCancelAll:
		var scheduled timedSwitch
		if endHeight := b.computeEndHeight(operation.Deadline); timeMs != 0 {
			scheduled = timedSwitch{TimeMs: timeMs, Height: min(endHeight, cmp.Or(operation.Height, endHeight))}
		}
		b.newSwitches[account] = scheduled
	default:
		if replacement, _ := operation.(protocol.ReplaceOrder); replacement.Keeps.Has(protocol.KeepExpiry) {
			b.keepsExpiry[cause] = true
		}
		setOrDelete(b.newOrderTimes, cause, timeMs)
	}
}

func setOrDelete[K, V comparable](values map[K]V, key K, value V) {
	var zero V
	if value == zero {
		delete(values, key)
	} else {
		values[key] = value
	}
}

// auditExpiries checks that no order of an earlier block trades after its expiry time or its account's switch.
func (a *Auditor) auditExpiries(events *event.Block) {
	book, lastEarlierSequence := &a.Expiries, findFirstNewSequence(events)-1
	for index := range events.Trades {
		maker := &events.Trades[index].Maker
		for _, timeMs := range []uint64{book.OrderTimes[maker.OrderSequence], book.Switches[maker.Owner].TimeMs} {
			if maker.OrderSequence <= lastEarlierSequence && book.hasPassed(timeMs) {
				a.addViolation(PromiseDeposits, "order %d of %s traded at time_ms %d, after its deadline %d",
					maker.OrderID, maker.Owner, book.header.TimestampMs, timeMs)
			}
		}
	}
	for index := range events.Orders {
		order := &events.Orders[index]
		if order.Reason == protocol.ReasonTriggered && (book.hasPassed(book.OrderTimes[order.Sequence]) || book.hasPassed(book.Switches[order.Owner].TimeMs)) {
			a.addViolation(PromiseDeposits, "stop %d of %s triggered at time_ms %d, after its deadline", order.ID, order.Owner, book.header.TimestampMs)
		}
		if order.IsNew {
			a.checkPlacement(order)
		}
		book.recordOrder(order)
	}
	for account, scheduled := range book.newSwitches {
		setOrDelete(book.Switches, account, scheduled)
	}
	if events.Height%retainedBlocks == 0 {
		maps.DeleteFunc(book.GrantTimes, func(key tradeKey, _ uint64) bool { return a.TradeKeys[key] < events.Height })
	}
}

func (b *expiryBook) recordOrder(order *event.Order) {
	if scheduled, found := b.Switches[order.Owner]; found && order.IsNew && (b.hasPassed(scheduled.TimeMs) || scheduled.Height <= b.header.Height) {
		delete(b.Switches, order.Owner)
	}
	if order.Reason == protocol.ReasonReplaced && b.keepsExpiry[order.Cause] {
		setOrDelete(b.newOrderTimes, order.Cause, b.OrderTimes[order.Sequence])
	}
	if order.Reason == protocol.ReasonTriggered {
		setOrDelete(b.triggeredTimes, orderKey{order.Owner, order.ID}, b.OrderTimes[order.Sequence])
	}
	switch {
	case order.Status != event.OrderOpen:
		delete(b.OrderTimes, order.Sequence)
	case order.IsNew && order.Cause == event.NoCause:
		setOrDelete(b.OrderTimes, order.Sequence, b.triggeredTimes[orderKey{order.Owner, order.ID}])
	case order.IsNew:
		setOrDelete(b.OrderTimes, order.Sequence, b.newOrderTimes[order.Cause])
	}
}

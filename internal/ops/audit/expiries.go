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
	// SwitchTimes holds each account's dead-man switch as of the parent block. A due one stays until the account's next order.
	SwitchTimes map[ledger.Address]uint64

	// header, and the times that the accepted operations sign, are those of the block under audit.
	header         ledger.Header
	newOrderTimes  map[event.Cause]uint64
	newSwitchTimes map[ledger.Address]uint64
	// keepsExpiry marks the amendments whose order takes the time of the one that they close.
	keepsExpiry map[event.Cause]bool
}

func newExpiryBook() expiryBook {
	return expiryBook{GrantTimes: map[tradeKey]uint64{}, OrderTimes: map[uint64]uint64{}, SwitchTimes: map[ledger.Address]uint64{}}
}

func (b *expiryBook) startBlock(header ledger.Header) {
	b.header, b.newOrderTimes, b.newSwitchTimes = header, map[event.Cause]uint64{}, map[ledger.Address]uint64{}
	b.keepsExpiry = map[event.Cause]bool{}
}

// computeEndTime returns the time at which a deadline of the block under audit passes, or 0 if there is none.
func (b *expiryBook) computeEndTime(deadline protocol.Deadline) uint64 {
	return min(deadline.TimeMs, b.header.TimestampMs+deadline.DurationMs)
}

func (b *expiryBook) hasPassed(timeMs uint64) bool {
	return timeMs != 0 && timeMs <= b.header.TimestampMs
}

// computeLastHeight returns the last block in which a grant of the block under audit is valid.
func (b *expiryBook) computeLastHeight(grant protocol.GrantTradeKey) uint64 {
	if grant.Deadline.IsZero() {
		return grant.ExpiryHeight
	}
	blockCount := protocol.MulDivCeil(grant.Deadline.DurationMs, 1, cmp.Or(b.header.IntervalMs, ledger.DefaultIntervalMs))
	lastHeight := b.header.Height + blockCount - 1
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
		b.newSwitchTimes[account] = timeMs
	default:
		if replacement, _ := operation.(protocol.ReplaceOrder); replacement.Keeps.Has(protocol.KeepExpiry) {
			b.keepsExpiry[cause] = true
		}
		setOrDelete(b.newOrderTimes, cause, timeMs)
	}
}

func setOrDelete[K comparable](times map[K]uint64, key K, timeMs uint64) {
	if timeMs == 0 {
		delete(times, key)
	} else {
		times[key] = timeMs
	}
}

// auditExpiries checks that no order of an earlier block trades after its expiry time or its account's switch.
func (a *Auditor) auditExpiries(events *event.Block) {
	book, lastEarlierSequence := &a.Expiries, events.OrderCount
	for index := range events.Orders {
		if order := &events.Orders[index]; order.IsNew {
			lastEarlierSequence = min(lastEarlierSequence, order.Sequence-1)
		}
	}
	for index := range events.Trades {
		maker := &events.Trades[index].Maker
		for _, timeMs := range []uint64{book.OrderTimes[maker.OrderSequence], book.SwitchTimes[maker.Owner]} {
			if maker.OrderSequence <= lastEarlierSequence && book.hasPassed(timeMs) {
				a.addViolation(PromiseDeposits, "order %d of %s traded at time_ms %d, after its deadline %d",
					maker.OrderID, maker.Owner, book.header.TimestampMs, timeMs)
			}
		}
	}
	for index := range events.Orders {
		book.recordOrder(&events.Orders[index])
	}
	for account, timeMs := range book.newSwitchTimes {
		setOrDelete(book.SwitchTimes, account, timeMs)
	}
	if events.Height%retainedBlocks == 0 {
		maps.DeleteFunc(book.GrantTimes, func(key tradeKey, _ uint64) bool { return a.TradeKeys[key] < events.Height })
	}
}

func (b *expiryBook) recordOrder(order *event.Order) {
	if order.IsNew && b.hasPassed(b.SwitchTimes[order.Owner]) {
		delete(b.SwitchTimes, order.Owner)
	}
	if order.Reason == protocol.ReasonReplaced && b.keepsExpiry[order.Cause] {
		setOrDelete(b.newOrderTimes, order.Cause, b.OrderTimes[order.Sequence])
	}
	if order.Status != event.OrderOpen {
		delete(b.OrderTimes, order.Sequence)
	} else if order.IsNew {
		setOrDelete(b.OrderTimes, order.Sequence, b.newOrderTimes[order.Cause])
	}
}

package ledgersim

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// schedule lists the pending transactions that a block without limits would execute, in its order. Any subset
// that holds the dependencies of its items is valid in that order. The items are compact copies, so that
// the passes of a selection do not follow pointers into the mempool.
type schedule struct {
	timestampMs uint64
	// firstSender is the account whose items are in priority.
	firstSender ledger.Address
	// items starts with a selected sentinel, which stands for no dependency.
	items   []scheduleItem
	senders []scheduleSender
	// handovers, priority and ordinary hold the ascending indexes of the items of each kind, and execute in that order.
	handovers, priority, ordinary []uint32
	ordinarySize                  capacity
}

type scheduleItem struct {
	entry *entry
	size  capacity
	// sender indexes schedule.senders.
	sender uint32
	// lanePredecessor and authorityChange index the items that must execute before this one.
	lanePredecessor, authorityChange uint32
	// addedKeyCount counts against selection.remainingKeys.
	addedKeyCount uint8
	isSelected    bool
}

type scheduleSender struct {
	accountIndex int
	weight       uint64
	selected     capacity
}

// scheduleCursor is an account's state after its items in the schedule under construction.
type scheduleCursor struct {
	// generation is the Ledger.scheduleGeneration for which the other fields are valid.
	generation       uint64
	sender           uint32
	sequences        [ledger.LaneCount]uint64
	authorityVersion uint64
	authority        *ledger.Authority
	lastInLane       [ledger.LaneCount]uint32
	authorityChange  uint32
	isHeld           bool
	// hasSkipped is set once a transaction was not executable at its position in arrival order.
	hasSkipped bool
}

// buildSchedule visits the mempool in arrival order. An entry that arrived before its predecessor in the lane
// directly follows that predecessor.
func (l *Ledger) buildSchedule(timestampMs uint64) *schedule {
	l.scheduleGeneration++
	built := &schedule{
		timestampMs: timestampMs,
		firstSender: l.selectFirstSender(),
		items:       append(make([]scheduleItem, 0, 1+l.CountPending()), scheduleItem{isSelected: true}),
		senders:     make([]scheduleSender, 0, len(l.getMempool().senders)),
		ordinary:    make([]uint32, 0, l.CountPending()),
	}
	heldAddresses := l.listHeldAddresses()
	for arrivalIndex, pending := range l.getMempool().arrivals {
		if pending == nil {
			continue
		}
		cursor := &pending.sender.cursor
		if cursor.generation != l.scheduleGeneration {
			stored := &l.state.accounts[pending.senderIndex]
			*cursor = scheduleCursor{
				generation: l.scheduleGeneration, sender: uint32(len(built.senders)),
				sequences: stored.sequences, authorityVersion: stored.authorityVersion, authority: stored.authority,
				isHeld: slices.Contains(heldAddresses, stored.address),
			}
			built.senders = append(built.senders,
				scheduleSender{accountIndex: pending.senderIndex, weight: l.state.computeWeight(pending.senderIndex)})
		}
		for built.appendIfExecutable(l.state, pending, cursor) && cursor.hasSkipped {
			pending = l.getMempool().bySlot[slot{pending.senderIndex, pending.Lane, pending.Sequence + 1}]
			if pending == nil || pending.arrivalIndex > arrivalIndex {
				break
			}
		}
	}
	return built
}

func (s *schedule) appendIfExecutable(current *state, pending *entry, cursor *scheduleCursor) bool {
	if cursor.isHeld || pending.isAnchoredToCompetingBranch || pending.Sequence != cursor.sequences[pending.Lane] ||
		pending.AuthorityVersion != cursor.authorityVersion || pending.isExpiredAt(s.timestampMs) || !pending.isSignedUnder(cursor.authority) {
		cursor.hasSkipped = true
		return false
	}
	index, size := uint32(len(s.items)), capacity{pending.computeBodyBytes(), pending.weightBytes, pending.transferCount}
	s.items = append(s.items, scheduleItem{
		entry: pending, size: size, sender: cursor.sender,
		lanePredecessor: cursor.lastInLane[pending.Lane], authorityChange: cursor.authorityChange,
	})
	// A handover precedes the other transactions, so it must be its sender's first.
	isHandover := pending.nextAuthority != nil && cursor.lastInLane == [ledger.LaneCount]uint32{} && current.isHandover(pending)
	switch {
	case pending.sender.isPriority && pending.Sender == s.firstSender:
		s.priority = append(s.priority, index)
	case isHandover:
		s.handovers = append(s.handovers, index)
	default:
		s.ordinary, s.ordinarySize = append(s.ordinary, index), s.ordinarySize.add(size)
	}
	cursor.sequences[pending.Lane]++
	cursor.lastInLane[pending.Lane] = index
	if pending.nextAuthority != nil {
		if !pending.sender.isPriority && !isHandover {
			s.items[index].addedKeyCount = uint8(max(0, countAdditionalKeys(pending.nextAuthority)-countAdditionalKeys(cursor.authority)))
		}
		cursor.authority, cursor.authorityChange = pending.nextAuthority, index
		cursor.authorityVersion++
	}
	return true
}

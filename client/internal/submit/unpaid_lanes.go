package submit

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// A lane is unpaid while it has an entry that was abandoned for lack of funds. A gateway on an EVM chain then relays most no-ops only
// ahead of a cancel that it holds, and a relay posts only the consecutive sequence numbers that it has. So a lane that is spread
// over several gateways advances by a few in a block.

// A gap is retried after gapRetryDelay for each one that there is, so that hundreds of them saturate neither the client nor a gateway.
const (
	gapRetryDelay    = 10 * time.Millisecond
	gapRetryDelayMax = 10 * time.Second
)

// addGap follows the refusal of the no-op for e for lack of funds.
func (m *Machine) addGap(e *entry) {
	if m.gaps[e] = true; m.waiting[e] {
		e.dueTime = max(e.dueTime, m.now+min(time.Duration(len(m.gaps))*gapRetryDelay, gapRetryDelayMax))
	}
}

// retryGaps ends the delays of addGap in l, because a node now has an urgent entry, ahead of which it may relay no-ops.
func (m *Machine) retryGaps(l *lane) {
	for e := range m.gaps {
		if e.lane == l && m.waiting[e] {
			m.schedule(e, min(e.dueTime, m.now+m.config.RetryDelay))
		}
	}
}

func (e *entry) isUnpaid() bool { return e.cause == ledger.SubmitInsufficientFunds }

// findBlockedEntry returns the first entry with CancelsAll that a node follows behind an unpaid one, or else the first urgent one, or nil.
func (l *lane) findBlockedEntry() (blocked *entry) {
	if index := slices.IndexFunc(l.entries, (*entry).isUnpaid); index >= 0 {
		for _, e := range l.entries[index+1:] {
			if e.Kind == KindUrgent && e.link != nil && !e.isIncluded {
				if e.CancelsAll {
					return e
				}
				blocked = cmp.Or(blocked, e)
			}
		}
	}
	return blocked
}

// yieldsTo reports whether one refusal for lack of funds, by the node of blocked, abandons e.
func (e *entry) yieldsTo(blocked *entry) bool {
	return e.Sequence < blocked.Sequence && (e.Kind == KindOther || (e.Kind == KindUrgent && blocked.CancelsAll))
}

// consolidateUnpaidLanes sends the entries of each unpaid lane to the node of its blocked entry. Only a no-op, or an entry that lacks
// funds ahead of a cancel-all, returns to the node that has failed it last, because a second node must confirm any other refusal.
func (m *Machine) consolidateUnpaidLanes() {
	for l := range m.unpaidLanes {
		blocked := l.findBlockedEntry()
		if blocked == nil {
			if !slices.ContainsFunc(l.entries, (*entry).isUnpaid) {
				delete(m.unpaidLanes, l)
			}
			continue
		}
		target, releasedByNode := blocked.link, make([][]*entry, len(m.links))
		var moved []*entry
		for _, e := range l.entries {
			mayReturn := e.Kind == KindNoOp || (e.lacksFunds && blocked.CancelsAll && e.yieldsTo(blocked))
			switch {
			case e.link == target || e.isIncluded || (e.failedNode == target.node && !mayReturn):
			case e.link != nil:
				e.mayBeAccepted, releasedByNode[e.link.node], moved = true, append(releasedByNode[e.link.node], e), append(moved, e)
			case m.waiting[e] && e.dueTime <= m.now && !e.isReplaced():
				moved = append(moved, e)
			}
		}
		for node, released := range releasedByNode {
			if len(released) > 0 {
				m.releaseEntries(node, released)
			}
		}
		m.sendEntries(target.node, moved)
	}
}

// blocksUnpaidLane reports whether node has the blocked entry of an unpaid lane, and e yields to it.
func (m *Machine) blocksUnpaidLane(e *entry, node int) bool {
	if e.Kind == KindNoOp || !m.unpaidLanes[e.lane] {
		return false
	}
	blocked := e.lane.findBlockedEntry()
	return blocked != nil && blocked.link.node == node && e.yieldsTo(blocked)
}

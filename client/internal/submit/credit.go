package submit

import (
	"slices"
	"time"
)

// CreditTimeout is how long a call waits for the credit of one node, or for the end of its pause, before the next node is
// selected. Otherwise a node could withhold every order.
const CreditTimeout = 4 * time.Second

// Ticket is a call that waits for credit. It has no sequence number yet, so a cancel or a withdrawal never waits for it.
type Ticket struct {
	// Deadline is when the wait ends without credit. It may be Never.
	Deadline time.Duration
	// Call is for the driver.
	Call any

	startTime time.Duration
}

type creditQueue struct {
	// tickets is served in order. None has a Deadline before expiryTime.
	tickets    []*Ticket
	expiryTime time.Duration
	// gaps holds the entries whose no-op a gateway on an EVM chain has refused for lack of funds. It relays only a few such no-ops
	// ahead of a cancel, so no ticket gets a sequence number until each has ended.
	gaps map[*entry]bool
	// exhaustedNode has had no credit for the first ticket, if isExhausted.
	isExhausted   bool
	exhaustedNode int
	pauseEndTime  time.Duration
	// changeTime is when a lack of credit last changed the selected node.
	changeTime time.Duration
}

// RequestCredit queues ticket until an OutputSign or an OutputNoCredit.
func (m *Machine) RequestCredit(ticket *Ticket) {
	if len(m.tickets) == 0 {
		m.expiryTime, m.isExhausted = Never, false
	}
	ticket.startTime, m.expiryTime = m.now, min(m.expiryTime, ticket.Deadline)
	m.tickets = append(m.tickets, ticket)
}

// RemoveTickets takes the tickets for which isRemoved returns true out of the queue.
func (m *Machine) RemoveTickets(isRemoved func(*Ticket) bool) {
	m.tickets = slices.DeleteFunc(m.tickets, isRemoved)
	m.RetryCredit()
}

// HasUnpaidGap reports whether the tickets wait for a no-op that a gateway has refused for lack of funds.
func (m *Machine) HasUnpaidGap() bool { return len(m.gaps) > 0 }

// RetryCredit says that a node may have more credit.
func (m *Machine) RetryCredit() { m.isExhausted = false }

// startPause applies the request of a node without credit, as over HTTP. It does nothing while a pause is running.
func (m *Machine) startPause(duration time.Duration) {
	if m.pauseEndTime <= m.now {
		m.pauseEndTime = m.now + duration
	}
}

// getSignTime returns when the first ticket may get credit. While every node fails, nothing more is signed.
func (m *Machine) getSignTime() time.Duration {
	if m.isExhausted && m.exhaustedNode == m.Node {
		return Never
	}
	return max(m.retryTime, m.pauseEndTime)
}

func (m *Machine) getChangeTime() time.Duration {
	return max(m.tickets[0].startTime, m.changeTime) + CreditTimeout
}

func (m *Machine) getTicketTime() time.Duration {
	if len(m.tickets) == 0 {
		return Never
	}
	return min(m.getSignTime(), m.expiryTime, m.getChangeTime())
}

func (m *Machine) serveTickets() {
	if len(m.tickets) > 0 && m.expiryTime <= m.now {
		m.expiryTime = Never
		m.RemoveTickets(func(ticket *Ticket) bool {
			if ticket.Deadline > m.now {
				m.expiryTime = min(m.expiryTime, ticket.Deadline)
				return false
			}
			m.emit(Output{Type: OutputNoCredit, Ticket: ticket})
			return true
		})
	}
	if len(m.tickets) > 0 && m.getChangeTime() <= m.now {
		if m.changeTime = m.now; m.config.NodeCount > 1 {
			m.pauseEndTime = 0
			m.leaveNode(m.Node)
		}
	}
	if len(m.tickets) > 0 && m.getSignTime() <= m.now {
		first := m.tickets[0]
		if m.isExhausted, m.exhaustedNode = m.HasUnpaidGap() || !m.config.HasCredit(m.Node), m.Node; !m.isExhausted {
			m.tickets[0], m.tickets = nil, m.tickets[1:]
			m.emit(Output{Type: OutputSign, Ticket: first})
		}
	}
}

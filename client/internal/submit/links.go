package submit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// backoffDoublingsMax bounds the doublings of Config.RetryDelay, which each round of failures causes.
	backoffDoublingsMax = 3
	// silenceMargin is by how much an update may be later than announced. Each round of failures doubles it, up to silenceMarginMax.
	silenceMargin    = 500 * time.Millisecond
	silenceMarginMax = 10 * time.Second
	// So do the first silenceCountMax silent nodes, until none has been for silenceMemory. Several within that time are busy rather than dead,
	// and each move costs the next one a connection and the resubmissions.
	silenceMemory   = 30 * time.Second
	silenceCountMax = 2
	// A tick that is over tickDelayMax late shows that the client itself is busy, so updates may wait in its sockets.
	tickDelayMax = 50 * time.Millisecond
)

// link is the transactions that one node follows.
type link struct {
	node    int
	entries map[*entry]bool
	// unwatched lists those that no update has followed yet.
	unwatched []*entry
	// deferred holds the revocations that came without a higher block. A node does not repeat them.
	deferred map[*entry]api.TransactionProgress
	// deadline is when the node counts as silent.
	deadline time.Duration
	// isExtended is set if a late tick has postponed deadline since the last update.
	isExtended bool
	// leaveTime is when it is left for being stale, or Never.
	leaveTime time.Duration
	// height is that of the last update, and heightTime when it last changed.
	height     uint64
	heightTime time.Duration
}

func (l *link) getDeadline() time.Duration {
	if len(l.entries) == 0 {
		return Never
	}
	return l.deadline
}

func (l *link) listEntries() []*entry { return sortEntries(slices.Collect(maps.Keys(l.entries))) }

// sortEntries orders entries as they were added, except that the entries of one lane ascend by sequence number.
func sortEntries(entries []*entry) []*entry {
	slices.SortFunc(entries, compareOrdinals)
	var entriesByLane map[*lane][]*entry
	for _, e := range entries {
		if len(entries) > 1 && len(e.lane.entries) > 1 {
			if entriesByLane == nil {
				entriesByLane = map[*lane][]*entry{}
			}
			entriesByLane[e.lane] = append(entriesByLane[e.lane], e)
		}
	}
	for _, members := range entriesByLane {
		slices.SortStableFunc(members, func(a, b *entry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	for index, e := range entries {
		if members := entriesByLane[e.lane]; members != nil {
			entries[index], entriesByLane[e.lane] = members[0], members[1:]
		}
	}
	return entries
}

func listIDs(entries []*entry) []ledger.Hash {
	ids := make([]ledger.Hash, len(entries))
	for index, e := range entries {
		ids[index] = e.ID
	}
	return ids
}

func (m *Machine) sendDueEntries() {
	m.consolidateUnpaidLanes()
	// An entry avoids the node that has failed it last, which others may have selected again during a delay.
	var forSelected, forNext []*entry
	m.sendTime = Never
	for e := range m.waiting {
		switch {
		case e.isReplaced():
		case e.dueTime > m.now:
			m.sendTime = min(m.sendTime, e.dueTime)
		case e.failedNode == m.Node && m.config.NodeCount > 1:
			forNext = append(forNext, e)
		default:
			forSelected = append(forSelected, e)
		}
	}
	const keptMapLengthMax = 64
	if len(forSelected)+len(forNext) == len(m.waiting) && len(m.waiting) > keptMapLengthMax {
		m.waiting = map[*entry]bool{} // A map never shrinks, and iterating costs its capacity.
	}
	m.sendEntries(m.Node, forSelected)
	m.sendEntries((m.Node+1)%m.config.NodeCount, forNext)
	m.consolidateUnpaidLanes() // A blocked entry may just have been sent.
}

func (m *Machine) sendEntries(node int, entries []*entry) {
	if len(entries) == 0 {
		return
	}
	l := &m.links[node]
	if l.entries == nil {
		*l = link{node: node, entries: map[*entry]bool{}, deferred: map[*entry]api.TransactionProgress{}}
	}
	if len(l.entries) == 0 {
		l.leaveTime, l.unwatched = Never, nil
	}
	l.unwatched = append(l.unwatched, entries...)
	l.deadline = min(l.getDeadline(), m.computeDeadline(m.config.GetResponseTime(node)))
	for _, e := range entries {
		m.detach(e)
		e.link, e.failureCount, l.entries[e] = l, m.failureCount, true
	}
	m.emit(Output{Type: OutputSend, Node: node, IDs: listIDs(sortEntries(entries))})
}

func (m *Machine) releaseEntries(node int, entries []*entry) {
	for _, e := range entries {
		m.detach(e)
	}
	m.emit(Output{Type: OutputRelease, Node: node, IDs: listIDs(entries)})
}

// movePredecessors sends with urgent the earlier entries of its lane that another node, which has no credit, has yet to get into the
// mempool. While the ledger is slow, that node holds them behind other traders' orders, because it does not know that an urgent one follows.
func (m *Machine) movePredecessors(urgent *entry) {
	for node := range m.links {
		if node == m.Node {
			continue
		}
		var moved []*entry
		for e := range m.links[node].entries {
			if e.lane == urgent.lane && e.Sequence < urgent.Sequence && !e.wasAdmitted && !e.isUrgent() && e.failedNode != m.Node {
				moved = append(moved, e)
			}
		}
		if len(moved) == 0 || m.config.HasCredit(node) {
			continue
		}
		m.releaseEntries(node, sortEntries(moved))
		for _, e := range moved {
			e.mayBeAccepted = true
			m.schedule(e, m.now)
		}
	}
}

// retryEntries gives each node one attempt at once, and lets a growing delay follow each round. With keepsNode, the delay comes first.
func (m *Machine) retryEntries(node int, entries []*entry, retryAfter time.Duration, keepsNode bool) {
	failedNode, attemptCount := noNode, m.config.NodeCount
	if !keepsNode {
		failedNode, attemptCount = node, min(entries[len(entries)-1].failureCount, m.failureCount)+1
		m.failureCount = max(m.failureCount, attemptCount)
		m.leaveNode(node)
	}
	for _, e := range entries {
		e.failedNode, e.lacksFunds = failedNode, false
		m.schedule(e, m.now)
	}
	if delay := m.computeDelay(attemptCount); delay > 0 {
		m.retryTime = max(m.retryTime, m.now+max(delay, retryAfter))
	}
}

// retryEntry offers e only to the second node at once, because the cause is rarely the node.
func (m *Machine) retryEntry(e *entry, node int) {
	m.leaveNode(node)
	e.failedNode, e.lacksFunds = node, false
	attemptCount := 1
	if e.retryCount++; e.retryCount > 1 {
		attemptCount = e.retryCount * m.config.NodeCount
	}
	m.schedule(e, m.now+m.computeDelay(attemptCount))
}

func (m *Machine) leaveNode(node int) {
	if m.Node == node {
		m.Node = (node + 1) % m.config.NodeCount
		m.RetryCredit()
	}
}

// computeDelay returns 0 unless attemptCount completes a round of the nodes.
func (m *Machine) computeDelay(attemptCount int) time.Duration {
	if attemptCount%m.config.NodeCount != 0 {
		return 0
	}
	return m.config.AddJitter(m.config.RetryDelay << min(attemptCount/m.config.NodeCount-1, backoffDoublingsMax))
}

// computeDeadline gives a longer margin to a link that is slow to every node, or to the only one.
func (m *Machine) computeDeadline(announcedTime time.Duration) time.Duration {
	const doublingsMax = 5
	margin := silenceMarginMax
	switch {
	case m.config.HasNoHeartbeats:
		return Never
	case m.config.NodeCount > 1:
		margin = min(margin, silenceMargin<<min(max(m.failureCount/m.config.NodeCount, m.countRecentSilences()), doublingsMax))
	}
	return m.now + announcedTime + margin
}

func (m *Machine) countRecentSilences() int {
	if m.now-m.silenceTime >= silenceMemory {
		return 0
	}
	return m.silenceCount
}

// leaveIfSilent fails the entries of l once its deadline has passed.
func (m *Machine) leaveIfSilent(l *link) {
	switch tickDelay := m.now - l.getDeadline(); {
	case tickDelay < 0:
	case tickDelay > tickDelayMax && !l.isExtended:
		l.deadline, l.isExtended = m.now+min(2*tickDelay, silenceMarginMax), true
	default:
		m.silenceCount, m.silenceTime, l.isExtended = min(m.countRecentSilences()+1, silenceCountMax), m.now, false
		entries := l.listEntries()
		m.releaseEntries(l.node, entries)
		m.failEntries(l.node, entries, Failure{Kind: FailureLost})
	}
}

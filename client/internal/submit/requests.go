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
	// backoffDoublingsMax bounds the doublings of Config.RetryDelay and silenceMargin, which each round of failures causes.
	backoffDoublingsMax = 3
	// silenceMargin is by how much a line may be later than its node has announced.
	silenceMargin = 1250 * time.Millisecond
)

type group struct {
	// failureCount is the number of consecutive attempts that have failed since a transaction last reached a block.
	failureCount int
	retryTime    time.Duration
}

type request struct {
	id    RequestID
	node  int
	group *group
	// failureCount is that of group at its start, so that concurrent requests count as one attempt.
	failureCount int
	entries      map[*entry]bool
	// deferred holds the revocations that came without a higher block. A node does not repeat them, so each later line does.
	deferred []api.TransactionProgress
	// deadline is when its node counts as silent.
	deadline time.Duration
}

// listEntries returns the entries in the order of a request.
func (r *request) listEntries() []*entry { return sortEntries(slices.Collect(maps.Keys(r.entries))) }

// sortEntries orders entries as they were added, except that the entries of one lane ascend by sequence number.
func sortEntries(entries []*entry) []*entry {
	slices.SortFunc(entries, compareOrdinals)
	entriesByLane := map[*lane][]*entry{}
	for _, e := range entries {
		entriesByLane[e.lane] = append(entriesByLane[e.lane], e)
	}
	for _, members := range entriesByLane {
		slices.SortStableFunc(members, func(a, b *entry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	for index, e := range entries {
		members := entriesByLane[e.lane]
		entries[index], entriesByLane[e.lane] = members[0], members[1:]
	}
	return entries
}

func (e *entry) getSendTime() time.Duration {
	if e.isReplaced() {
		return Never
	}
	return max(e.dueTime, e.group.retryTime)
}

func (m *Machine) sendDueEntries() {
	var due []*entry
	for e := range m.waiting {
		if e.getSendTime() <= m.now {
			due = append(due, e)
		}
	}
	for slices.SortFunc(due, compareOrdinals); len(due) > 0; {
		target, node := due[0].group, m.selectNode(due[0])
		var members []*entry
		due = slices.DeleteFunc(due, func(e *entry) bool {
			isMember := e.group == target && m.selectNode(e) == node
			if isMember {
				members = append(members, e)
			}
			return isMember
		})
		if len(m.requests) >= m.config.OpenRequestsMax {
			members = m.mergeRequests(target, members)
		}
		for _, batch := range m.buildBatches(sortEntries(members)) {
			m.openRequest(target, node, batch)
		}
	}
}

// selectNode avoids the node that has failed e last, which other transactions may have selected again during a delay.
func (m *Machine) selectNode(e *entry) int {
	if e.failedNode == m.Node {
		return (m.Node + 1) % m.config.NodeCount
	}
	return m.Node
}

// mergeRequests adds to members the entries of as many small requests of target as fit in one. The newest would stay open longest.
func (m *Machine) mergeRequests(target *group, members []*entry) []*entry {
	for _, open := range slices.SortedFunc(maps.Values(m.requests), func(a, b *request) int {
		return cmp.Or(len(a.entries)-len(b.entries), cmp.Compare(b.id, a.id))
	}) {
		if open.group == target && len(members)+len(open.entries) <= m.config.RequestLengthMax {
			for e := range open.entries {
				m.markAccepted(e)
				members = append(members, e)
			}
			m.closeRequest(open)
		}
	}
	return members
}

func (m *Machine) buildBatches(members []*entry) (batches [][]*entry) {
	for len(members) > 0 {
		count, byteCount := 1, members[0].SizeBytes
		for ; count < min(len(members), m.config.RequestLengthMax) && byteCount+members[count].SizeBytes <= m.config.RequestBytesMax; count++ {
			byteCount += members[count].SizeBytes
		}
		batches, members = append(batches, splitDeclinedBatch(members[:count])...), members[count:]
	}
	return batches
}

// splitDeclinedBatch separates what ends with an urgent transaction, and what the node may already hold, because an overloaded
// node declines a whole request that ends with a new order.
func splitDeclinedBatch(batch []*entry) [][]*entry {
	if !slices.ContainsFunc(batch, func(e *entry) bool { return e.wasDeclined }) {
		return [][]*entry{batch}
	}
	urgentEnd, acceptedEnd := 0, 0
	for index, e := range batch {
		if e.isUrgent() {
			urgentEnd = index + 1
		}
		if e.isUrgent() || e.mayBeAccepted {
			acceptedEnd = index + 1
		}
	}
	parts := [][]*entry{batch[:urgentEnd], batch[urgentEnd:acceptedEnd], batch[acceptedEnd:]}
	return slices.DeleteFunc(parts, func(part []*entry) bool { return len(part) == 0 })
}

func (m *Machine) openRequest(target *group, node int, batch []*entry) {
	m.lastRequestID++
	opened := &request{id: m.lastRequestID, node: node, group: target, failureCount: target.failureCount, entries: make(map[*entry]bool, len(batch))}
	opened.deadline, m.requests[opened.id] = m.computeDeadline(target, api.FirstUpdateMsMax), opened
	ids := make([]ledger.Hash, len(batch))
	for index, e := range batch {
		m.detach(e)
		ids[index], e.request, opened.entries[e] = e.ID, opened, true
	}
	m.emit(Output{Type: OutputSend, Request: opened.id, Node: node, IDs: ids})
}

func (m *Machine) closeRequest(open *request) {
	delete(m.requests, open.id)
	m.emit(Output{Type: OutputClose, Request: open.id})
}

// retryRequest gives each node one attempt at once, and lets a growing delay follow each round. With keepsNode, the delay comes first.
func (m *Machine) retryRequest(ended *request, retryAfter time.Duration, keepsNode bool) {
	failedNode, attemptCount := noNode, m.config.NodeCount
	if !keepsNode {
		failedNode, attemptCount = ended.node, min(ended.failureCount, ended.group.failureCount)+1
		ended.group.failureCount = max(ended.group.failureCount, attemptCount)
		m.leaveNode(ended.node)
	}
	for e := range ended.entries {
		e.failedNode = failedNode
		m.schedule(e, m.now)
	}
	if delay := m.computeDelay(attemptCount); delay > 0 {
		ended.group.retryTime = max(ended.group.retryTime, m.now+max(delay, retryAfter))
	}
}

// retryEntry offers e only to the second node at once, because the cause is rarely the node.
func (m *Machine) retryEntry(e *entry, node int) {
	m.leaveNode(node)
	e.failedNode = node
	attemptCount := 1
	if e.retryCount++; e.retryCount > 1 {
		attemptCount = e.retryCount * m.config.NodeCount
	}
	m.schedule(e, m.now+m.computeDelay(attemptCount))
	m.fillShedSequences(e)
}

func (m *Machine) leaveNode(node int) {
	if m.Node == node {
		m.Node = (node + 1) % m.config.NodeCount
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
func (m *Machine) computeDeadline(target *group, announcedMs uint64) time.Duration {
	if m.config.HasNoHeartbeats {
		return Never
	}
	doublingCount := backoffDoublingsMax
	if m.config.NodeCount > 1 {
		doublingCount = min(target.failureCount/m.config.NodeCount, backoffDoublingsMax)
	}
	return m.now + time.Duration(announcedMs)*time.Millisecond + silenceMargin<<doublingCount
}

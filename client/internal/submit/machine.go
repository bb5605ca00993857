package submit

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// Never is a time that no clock reaches. Every other time is a duration since the start of the Machine.
const Never = time.Duration(math.MaxInt64)

// UnconfirmedTimeout is how long a call waits for a no-op or for a receipt that proves a node's claim.
const UnconfirmedTimeout = 30 * time.Second

// Config holds the constants of a Machine.
type Config struct {
	NodeCount int
	// RetryDelay follows the first round of failures.
	RetryDelay time.Duration
	AddJitter  func(time.Duration) time.Duration
	// SubmitTimeout is how long nodes may decline a transaction before a no-op replaces it. It may be Never.
	SubmitTimeout time.Duration
	// ShedTimeout, unless 0, makes a declined order fail without a no-op: at once in an overload, and after this time under a rate
	// limit. That relieves the nodes, but trusts that they have not kept it.
	ShedTimeout time.Duration
	// OpenRequestsMax is the number of requests from which small ones are merged.
	OpenRequestsMax int
	// RequestLengthMax and RequestBytesMax bound the transactions of one request.
	RequestLengthMax, RequestBytesMax int
	// GapLengthMax bounds the no-ops that a false sequence number can cause.
	GapLengthMax uint64
	// RefusalBlocksMax is how long an admitted transaction may be refused before a no-op replaces it. A fork may also have
	// dropped the transfer that funds it.
	RefusalBlocksMax uint64
	// HasNoHeartbeats is set for a transport that detects a dead connection itself.
	HasNoHeartbeats bool
}

// Machine is the delivery state of a client's transactions. It is not safe for concurrent use.
type Machine struct {
	// Node is the index of the selected node. The driver sets it when a read has selected another.
	Node int

	config  Config
	now     time.Duration
	outputs []Output

	entries map[ledger.Hash]*entry
	// waiting holds the entries that are in no request and in no verification.
	waiting map[*entry]bool
	// timed holds the entries whose unconfirmedTime is still to come.
	timed    map[*entry]bool
	lanes    map[Lane]*lane
	groups   map[string]*group
	requests map[RequestID]*request

	entryCount    uint64
	lastRequestID RequestID
	pauseEndTime  time.Duration
	// pauseCount is the number of pauses, less one for each order that was admitted without one.
	pauseCount int
}

type entry struct {
	Delivery
	lane  *lane
	group *group
	// ordinal orders the entries as they were added.
	ordinal   uint64
	startTime time.Duration
	stage     api.Stage
	// request is nil unless one is open. dueTime is the earliest time of the next.
	request *request
	dueTime time.Duration
	// failedNode has failed it last, and claimingNode has made the claim that is being verified. Both may be noNode.
	failedNode, claimingNode               int
	retryCount, refusalCount, declineCount int
	// mayBeAccepted is set once a node has admitted it, or has left a request for it unanswered.
	mayBeAccepted bool
	// wasAdmitted is set once the ledger has had it. refusalHeight is the head at the first refusal since then, or 0.
	wasAdmitted   bool
	refusalHeight uint64
	// wasDeclined is set if its last request was declined. loadCode is the most severe code with which one was.
	wasDeclined bool
	loadCode    string
	// cause is the code of its first abandonment, which is that of its failure.
	cause ledger.SubmitCode
	// inclusionHead is the height of the line that has made isIncluded true.
	isIncluded    bool
	inclusionHead uint64
	watch         stallWatch
	// unconfirmedTime is when its call ends for unconfirmedReason, which is 0 if there is none.
	unconfirmedReason UnconfirmedReason
	unconfirmedTime   time.Duration
}

const noNode = -1

func compareOrdinals(a, b *entry) int { return cmp.Compare(a.ordinal, b.ordinal) }

// New returns a Machine at time 0.
func New(config Config) *Machine {
	return &Machine{
		config: config, entries: map[ledger.Hash]*entry{}, waiting: map[*entry]bool{}, timed: map[*entry]bool{},
		lanes: map[Lane]*lane{}, groups: map[string]*group{}, requests: map[RequestID]*request{},
	}
}

// SetTime sets the time of the following inputs.
func (m *Machine) SetTime(now time.Duration) { m.now = now }

// TakeOutputs returns the outputs since its last call.
func (m *Machine) TakeOutputs() []Output {
	outputs := m.outputs
	m.outputs = nil
	return outputs
}

func (m *Machine) emit(output Output) { m.outputs = append(m.outputs, output) }

// Add starts a delivery, unless its id is known.
func (m *Machine) Add(delivery Delivery) {
	if m.entries[delivery.ID] != nil {
		return
	}
	m.entryCount++
	added := &entry{
		Delivery: delivery, lane: getOrCreate(m.lanes, delivery.Lane), group: getOrCreate(m.groups, delivery.Group),
		ordinal: m.entryCount, startTime: m.now - delivery.WaitedTime, stage: StageSending, mayBeAccepted: delivery.IsResumed,
		failedNode: noNode, claimingNode: noNode, watch: stallWatch{node: noNode, factor: 1},
	}
	m.entries[delivery.ID] = added
	added.lane.insertEntry(added)
	m.schedule(added, m.now)
	if delivery.isUrgent() {
		added.group.retryTime = 0
	}
	m.fillShedSequences(added)
}

func getOrCreate[K comparable, V any](values map[K]*V, key K) *V {
	if values[key] == nil {
		values[key] = new(V)
	}
	return values[key]
}

// Remove gives up a delivery.
func (m *Machine) Remove(id ledger.Hash) {
	if removed := m.entries[id]; removed != nil {
		open := removed.request
		if m.removeEntry(removed); open != nil && len(open.entries) == 0 {
			m.closeRequest(open)
		}
	}
}

// Tick acts on the time. Only it sends, so that concurrent calls share a request.
func (m *Machine) Tick() {
	for _, id := range slices.Sorted(maps.Keys(m.requests)) {
		if m.requests[id].deadline <= m.now {
			m.emit(Output{Type: OutputClose, Request: id})
			m.ApplyFailure(id, Failure{Kind: FailureLost})
		}
	}
	for e := range m.timed {
		if e.unconfirmedTime <= m.now {
			m.reportUnconfirmed(e)
		}
	}
	m.sendDueEntries()
}

// GetWakeTime returns the time of the next Tick, or Never.
func (m *Machine) GetWakeTime() time.Duration {
	wakeTime := Never
	for e := range m.waiting {
		if wakeTime = min(wakeTime, e.getSendTime()); wakeTime <= m.now {
			return wakeTime
		}
	}
	for _, open := range m.requests {
		wakeTime = min(wakeTime, open.deadline)
	}
	for e := range m.timed {
		wakeTime = min(wakeTime, e.unconfirmedTime)
	}
	return wakeTime
}

// CountRequests returns the number of open requests.
func (m *Machine) CountRequests() int { return len(m.requests) }

// CountWaiting returns the number of transactions that wait for a request.
func (m *Machine) CountWaiting() int { return len(m.waiting) }

// ApplyVerdict answers an OutputVerify.
func (m *Machine) ApplyVerdict(id ledger.Hash, verdict Verdict) {
	switch e := m.entries[id]; {
	case e == nil || e.claimingNode == noNode:
	case verdict == VerdictExecuted:
		m.endEntry(e, Output{Type: OutputFinal, ID: id})
	case verdict == VerdictFailed:
		m.endEntry(e, Output{Type: OutputFailed, ID: id, Code: cmp.Or(e.cause, ledger.SubmitSequenceConsumed)})
	default:
		m.startUnconfirmedTimer(e, ReasonUnproven)
		m.retryEntry(e, e.claimingNode)
		e.claimingNode, e.isIncluded, e.unconfirmedReason = noNode, false, ReasonUnproven
	}
}

func (m *Machine) startVerification(e *entry, node int, claim Verdict) {
	m.detach(e)
	e.claimingNode = node
	m.emit(Output{Type: OutputVerify, ID: e.ID, Node: node, Claim: claim})
}

// abandonEntry tries to take the sequence number of e with a no-op, so that e can be reported as failed.
func (m *Machine) abandonEntry(e *entry, code ledger.SubmitCode) {
	e.cause = cmp.Or(e.cause, code)
	m.startUnconfirmedTimer(e, ReasonUnresolved)
	switch {
	case code == ledger.SubmitSequenceConsumed || code == ledger.SubmitSequenceConflict:
	case e.IsKeyless:
		m.reportUnconfirmed(e)
	default:
		m.emit(Output{Type: OutputSignNoOp, ID: e.ID, Code: code, Lane: e.Lane, Sequence: e.Sequence})
	}
}

// startUnconfirmedTimer keeps an earlier timer.
func (m *Machine) startUnconfirmedTimer(e *entry, reason UnconfirmedReason) {
	if e.unconfirmedReason == 0 {
		e.unconfirmedReason, e.unconfirmedTime, m.timed[e] = reason, m.now+UnconfirmedTimeout, true
	}
}

func (m *Machine) reportUnconfirmed(e *entry) {
	if m.timed[e] {
		delete(m.timed, e)
		m.emit(Output{Type: OutputUnconfirmed, ID: e.ID, Reason: e.unconfirmedReason})
	}
}

// endEntry ends an entry whose sequence number a final block has consumed.
func (m *Machine) endEntry(e *entry, output Output) {
	e.lane.finalSequence = max(e.lane.finalSequence, e.Sequence+1)
	m.removeEntry(e)
	m.emit(output)
}

func (m *Machine) removeEntry(e *entry) {
	m.detach(e)
	delete(m.entries, e.ID)
	delete(m.timed, e)
	e.lane.deleteEntry(e)
}

// detach takes e out of its request, or out of the waiting entries.
func (m *Machine) detach(e *entry) {
	if e.request != nil {
		delete(e.request.entries, e)
		e.request = nil
	}
	delete(m.waiting, e)
}

func (m *Machine) schedule(e *entry, dueTime time.Duration) {
	m.detach(e)
	e.dueTime, m.waiting[e] = dueTime, true
}

func (m *Machine) setStage(e *entry, stage api.Stage, outcome *api.TransactionLookup) {
	e.stage = stage
	m.emit(Output{Type: OutputProgress, ID: e.ID, Stage: stage, Outcome: outcome})
}

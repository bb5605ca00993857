package submit

import (
	"cmp"
	"math"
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
	// HasCredit reports whether node would take a new transaction. After false, the driver calls RetryCredit once it may.
	HasCredit func(node int) bool
	// GetResponseTime returns the time within which node sends an update after a transaction. Each update announces the next.
	GetResponseTime func(node int) time.Duration
	// InclusionBlocksMax is the number of blocks that may omit a transaction before it goes to the next node.
	InclusionBlocksMax uint64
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
	// waiting holds the entries that are on no link and in no verification. None of them is due before sendTime.
	waiting  map[*entry]bool
	sendTime time.Duration
	// timed holds the entries whose unconfirmedTime is still to come, at reportTime or later.
	timed      map[*entry]bool
	reportTime time.Duration
	lanes      map[Lane]*lane
	links      []link
	entryCount uint64
	// unpaidLanes holds at least the lanes with an entry for which isUnpaid is true.
	unpaidLanes map[*lane]bool

	// failureCount is the number of consecutive attempts that have failed since a transaction last reached a block.
	failureCount int
	// silenceCount counts the nodes that were left for silence, each within silenceMemory of the last. The newest was at silenceTime.
	silenceCount int
	silenceTime  time.Duration
	// retryTime ends the delay that follows a round of failures.
	retryTime time.Duration
	creditQueue
}

type entry struct {
	Delivery
	lane *lane
	// ordinal orders the entries as they were added.
	ordinal uint64
	stage   api.Stage
	// link is nil unless a node follows it. Otherwise dueTime is the earliest time of the next attempt.
	link    *link
	dueTime time.Duration
	// failureCount is that of the Machine when it was sent, so that concurrent failures count as one attempt.
	failureCount int
	// failedNode has failed it last, and claimingNode has made the claim that is being verified. Both may be noNode.
	failedNode, claimingNode int
	retryCount, refusalCount int
	// lacksFunds is set if its last failure was a refusal for lack of funds.
	lacksFunds bool
	// mayBeAccepted is set once a node has admitted it, or has left it unanswered.
	mayBeAccepted bool
	// wasAdmitted is set once the ledger has had it. refusalHeight is the head at the first refusal since then, or 0.
	wasAdmitted   bool
	refusalHeight uint64
	// hasWaitedForPause is set once it has stayed with a node that asked for a pause.
	hasWaitedForPause bool
	// cause is the code of its first abandonment, which is that of its failure.
	cause ledger.SubmitCode
	// inclusionHead is the height of the update that has made isIncluded true.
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
		lanes: map[Lane]*lane{}, links: make([]link, config.NodeCount), sendTime: Never, reportTime: Never,
		unpaidLanes: map[*lane]bool{}, creditQueue: creditQueue{gaps: map[*entry]bool{}},
	}
}

// SetTime sets the time of the following inputs.
func (m *Machine) SetTime(now time.Duration) { m.now = now }

// TakeOutputs returns the outputs since its last call. It reuses the memory of processed, an earlier result or nil.
func (m *Machine) TakeOutputs(processed []Output) []Output {
	clear(processed)
	outputs := m.outputs
	m.outputs = processed[:0]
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
		Delivery: delivery, lane: getOrCreate(m.lanes, delivery.Lane), ordinal: m.entryCount, stage: StageSending, mayBeAccepted: delivery.IsResumed,
		failedNode: noNode, claimingNode: noNode, watch: stallWatch{node: noNode, factor: 1},
	}
	m.entries[delivery.ID] = added
	added.lane.insertEntry(added)
	m.schedule(added, m.now)
	if delivery.isUrgent() {
		m.retryTime = 0
		m.movePredecessors(added)
	}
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
		if removed.link != nil {
			m.releaseEntries(removed.link.node, []*entry{removed})
		}
		m.removeEntry(removed)
	}
}

// Tick acts on the time. Only it sends, so that concurrent calls share a message.
func (m *Machine) Tick() {
	for node := range m.links {
		m.leaveIfSilent(&m.links[node])
	}
	if m.reportTime <= m.now {
		m.reportTime = Never
		for e := range m.timed {
			if e.unconfirmedTime <= m.now {
				m.reportUnconfirmed(e)
			} else {
				m.reportTime = min(m.reportTime, e.unconfirmedTime)
			}
		}
	}
	if max(m.sendTime, m.retryTime) <= m.now {
		m.sendDueEntries()
	} else {
		m.serveTickets() // The driver has now sent every earlier call, so the credit is current.
	}
}

// GetWakeTime returns the time of the next Tick, or Never.
func (m *Machine) GetWakeTime() time.Duration {
	wakeTime := min(max(m.sendTime, m.retryTime), m.reportTime, m.getTicketTime())
	for node := range m.links {
		wakeTime = min(wakeTime, m.links[node].getDeadline())
	}
	return wakeTime
}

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
		// No receipt proves a key rotation, and the sequence number is still unused. The new key can sign a no-op for it.
		if e.cause == ledger.SubmitWrongAuthority {
			m.abandonEntry(e, e.cause)
		}
	}
}

func (m *Machine) startVerification(e *entry, node int, claim Verdict) {
	m.detach(e)
	e.claimingNode = node
	m.emit(Output{Type: OutputVerify, ID: e.ID, Node: node, Claim: claim})
}

// Abandon replaces a transaction that node has declined, at the driver's own request, with a no-op.
func (m *Machine) Abandon(id ledger.Hash, node int, code ledger.SubmitCode) {
	if e := m.entries[id]; e != nil && e.link == &m.links[node] {
		m.schedule(e, m.now+m.config.RetryDelay)
		m.abandonEntry(e, code)
	}
}

// abandonEntry tries to take the sequence number of e with a no-op, so that e can be reported as failed.
func (m *Machine) abandonEntry(e *entry, code ledger.SubmitCode) {
	if e.cause = cmp.Or(e.cause, code); e.isUnpaid() {
		m.unpaidLanes[e.lane] = true
	}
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
		m.reportTime = min(m.reportTime, e.unconfirmedTime)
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
	if m.gaps[e] {
		delete(m.gaps, e)
		m.RetryCredit()
	}
	if e.lane.deleteEntry(e); e.Kind == KindNoOp {
		m.sendTime = min(m.sendTime, m.now) // What it replaced may be due.
	}
}

// detach takes e off its link, or out of the waiting entries.
func (m *Machine) detach(e *entry) {
	if e.link != nil {
		delete(e.link.entries, e)
		delete(e.link.deferred, e)
		e.link = nil
	} else {
		delete(m.waiting, e)
	}
}

func (m *Machine) schedule(e *entry, dueTime time.Duration) {
	m.detach(e)
	e.dueTime, m.waiting[e], m.sendTime = dueTime, true, min(m.sendTime, dueTime)
}

func (m *Machine) setStage(e *entry, stage api.Stage, outcome *api.TransactionLookup) {
	e.stage = stage
	m.emit(Output{Type: OutputProgress, ID: e.ID, Stage: stage, Outcome: outcome})
}

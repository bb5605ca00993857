package session

import (
	"container/list"
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/gateway/outcomes"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// memoryBytesMax bounds what the sessions keep: transactions, JSON statements and large updates. It is twice the forwarder's bound,
	// which covers neither a repetition nor a transaction that the forwarder has dropped.
	memoryBytesMax = 512 << 20
	// wakeChunkSize is below the 61 goroutines after which Go's scheduler resumes one that has yielded. A larger chunk would
	// lengthen the run queue, in which each step of an order and of a block waits.
	wakeChunkSize = 32
	// evictionIdleDuration keeps new sessions from displacing each other.
	evictionIdleDuration = 2 * time.Second
	// wakeDelayLifetime covers two short blocks. A long block's outcomes leave most of its interval to new orders.
	wakeDelayLifetime = 500 * time.Millisecond
)

// View is the node at one head. It is immutable.
type View struct {
	*outcomes.Branch
	// AsOf names the head of Branch, or the node's own while Branch is empty.
	AsOf       api.AsOf
	SignedHead []byte
	// Status is the JSON form of a traderstream.Status, and SlowStatus the same with IsSlow.
	Status, SlowStatus []byte
	RulesDigest        uint64
	// Fill is the result of admission.MeasureFill for the head, and HasLagged that of admission.LagMeter.HasLagged.
	Fill      float64
	HasLagged bool
	// BusyHeartbeat is the HeartbeatMs of Status.
	BusyHeartbeat time.Duration
	// IsSyncing ends every session, because the node no longer follows its transactions.
	IsSyncing bool
	// ReplacesHeld is the value of forwarder.Request.ReplacesHeld.
	ReplacesHeld bool
}

// Options configures a Hub.
type Options struct {
	ChainID   ledger.ChainID
	Profile   ledger.Profile
	Forwarder *forwarder.Forwarder
	Policy    *admission.Policy
	// GetView is called for each update, so it must be cheap.
	GetView func() *View
	// CheckPrices returns an error if a limit order of transaction is far through the market.
	CheckPrices func(transaction *forwarder.Transaction) error
	// IsKnown reports whether the node holds transaction, or a final block has consumed its sequence number.
	IsKnown func(transaction *forwarder.Transaction) bool
	Logger  *slog.Logger
}

// Client is the other end of a Session.
type Client struct {
	// Key identifies the client to the admission policy and to the forwarder.
	Key string
	// Admit charges the client for transaction, or returns an *api.Error. The debt from an order may grow to overdraftBytes.
	Admit func(transaction *forwarder.Transaction, overdraftBytes float64) error
	// IsFreeRepetition reports whether the node can follow transaction without work for the ledger, so that it needs no credit.
	IsFreeRepetition func(transaction *forwarder.Transaction) bool
	// ChargeForgeries follows the verification of each transaction.
	ChargeForgeries func(receipts []forwarder.Receipt)
	// ChargeUnadmitted charges the client for the input that Admit does not cover, and reports whether that is within its limit.
	ChargeUnadmitted func(cost int) bool
	// ReserveWait counts one call of Wait until release is called. It fails while the client has too many.
	ReserveWait func() (release func(), err error)
	// Wait passes each line of a wait for the finality of receipt to send.
	Wait func(ctx context.Context, receipt forwarder.Receipt, send func(*api.SubmissionUpdate) error) error
	// FindOutcome returns the line that Wait would send now for an included transaction, or nil if that takes a search.
	FindOutcome func(id ledger.Hash) *api.SubmissionUpdate
}

// Hub holds what the sessions of a node share. It is safe for concurrent use.
type Hub struct {
	options   Options
	heartbeat time.Duration
	memory    *httpserve.Budget
	// changed wakes Run.
	changed    wait.Signal
	hasNewHead atomic.Bool
	lastPass   atomic.Pointer[wakePass]
	visitCount atomic.Uint64

	mutex sync.Mutex
	// waiting holds the sessions that have transactions. An idle one costs nothing in a block.
	waiting map[*Session]struct{}
	// idle holds the other sessions, as *Session, in the order of their idleTime.
	idle list.List
	// scheduled lists the sessions of scheduleWake.
	scheduled []*Session
	// departureCount counts the calls of recordDeparture since the last RequestComparisons.
	departureCount int
}

// NewHub returns a Hub without sessions.
func NewHub(options Options) *Hub {
	// A heartbeat is due only if an outcome is late. With the client's margin of 500 ms, the shorter one finds a dead node in 0.9 s.
	heartbeat := min(time.Duration(options.Profile.IntervalMs())*time.Millisecond*8/5, 2*time.Second)
	return &Hub{
		options: options, heartbeat: heartbeat, memory: httpserve.NewBudget(memoryBytesMax), changed: wait.NewSignal(),
		waiting: make(map[*Session]struct{}),
	}
}

// GetHeartbeat returns the time within which an update follows a submission.
func (h *Hub) GetHeartbeat() time.Duration { return h.heartbeat }

// CountVisits returns how often the updates of all sessions have visited a transaction.
func (h *Hub) CountVisits() uint64 { return h.visitCount.Load() }

// WakeSessions must follow each change of the head of Options.GetView. Run then wakes the sessions that have transactions.
func (h *Hub) WakeSessions() {
	h.hasNewHead.Store(true)
	h.changed.Send()
}

// scheduleWake makes Run wake s. Heartbeats and credit use it, because they become due for thousands of sessions at once.
func (s *Session) scheduleWake() {
	if h := s.hub; !s.isScheduled.Swap(true) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.scheduled = append(h.scheduled, s)
		h.changed.Send()
	}
}

// Run wakes sessions until ctx ends. If blocks arrive faster than that, one update covers several.
func (h *Hub) Run(ctx context.Context) {
	for h.changed.Receive(ctx) {
		startTime, hasNewHead := time.Now(), h.hasNewHead.Swap(false)
		h.mutex.Lock()
		sessions := h.scheduled
		if h.scheduled = nil; hasNewHead {
			sessions = slices.AppendSeq(slices.Grow(sessions, len(h.waiting)), maps.Keys(h.waiting))
		}
		h.mutex.Unlock()
		for chunk := range slices.Chunk(sessions, wakeChunkSize) {
			for _, session := range chunk {
				session.isScheduled.Store(false)
				session.changed.Send()
			}
			runtime.Gosched()
		}
		if endTime := time.Now(); hasNewHead {
			h.lastPass.Store(&wakePass{endTime.Sub(startTime), endTime})
		}
	}
}

// wakePass is one visit of the sessions by Run.
type wakePass struct {
	duration time.Duration
	endTime  time.Time
}

// GetWakeDelay returns the mean time for which the outcomes of a recent block waited to be sent.
func (h *Hub) GetWakeDelay() time.Duration {
	if pass := h.lastPass.Load(); pass != nil && time.Since(pass.endTime) < wakeDelayLifetime {
		return pass.duration / 2
	}
	return 0
}

// setWaiting moves session to waiting or to the end of idle. One that has ended is in neither.
func (h *Hub) setWaiting(session *Session, isWaiting bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.waiting, session)
	if session.idlePosition != nil {
		h.idle.Remove(session.idlePosition)
		session.idlePosition = nil
	}
	switch {
	case session.ctx.Err() != nil:
	case isWaiting:
		h.waiting[session] = struct{}{}
	default:
		session.idlePosition, session.idleTime = h.idle.PushBack(session), time.Now()
	}
}

// EndIdleSession ends the session that has been without transactions for longest, and reports whether that was at least evictionIdleDuration.
// A client keeps its stream to a node that it has left, so after a few moves such streams would take every connection.
func (h *Hub) EndIdleSession() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.idle.Len() == 0 || time.Since(h.idle.Front().Value.(*Session).idleTime) < evictionIdleDuration {
		return false
	}
	oldest := h.idle.Remove(h.idle.Front()).(*Session)
	oldest.idlePosition = nil
	oldest.end(ErrIdle)
	return true
}

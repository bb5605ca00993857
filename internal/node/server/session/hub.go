package session

import (
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/gateway/outcomes"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// unsentBytesMax bounds the large updates and the JSON statements that wait for their clients to read them.
	unsentBytesMax = 256 << 20
	// wakeChunkSize is the number of sessions whose updates take about a millisecond to send.
	wakeChunkSize = 64
)

// View is the node at one head. It is immutable.
type View struct {
	*outcomes.Branch
	// AsOf names the head of Branch, or the node's own while Branch is empty.
	AsOf       api.AsOf
	SignedHead []byte
	// Status is the JSON form of a traderstream.Status.
	Status      []byte
	RulesDigest uint64
	// IsSyncing ends every session, because the node no longer follows its transactions.
	IsSyncing bool
}

// Options configures a Hub.
type Options struct {
	Profile   ledger.Profile
	Forwarder *forwarder.Forwarder
	Policy    *admission.Policy
	// GetView is called for each update, so it must be cheap.
	GetView func() *View
	// CheckPrices returns an error if a limit order of transaction is far through the market.
	CheckPrices func(transaction *forwarder.Transaction) error
	// IsKnown reports whether the node holds transaction or has it in a recent block.
	IsKnown func(transaction *forwarder.Transaction) bool
	Logger  *slog.Logger
}

// Client is the other end of a Session.
type Client struct {
	// Key identifies the client to the admission policy and to the forwarder.
	Key string
	// Admit charges the client for transaction, or returns an *api.Error. The debt from an order may grow to overdraftBytes.
	Admit func(transaction *forwarder.Transaction, overdraftBytes float64) error
	// ReserveWait counts one call of Wait until release is called. It fails while the client has too many.
	ReserveWait func() (release func(), err error)
	// Wait passes each line of a wait for the finality of receipt to send.
	Wait func(ctx context.Context, receipt forwarder.Receipt, send func(*api.SubmissionUpdate) error) error
}

// Hub holds what the sessions of a node share. It is safe for concurrent use.
type Hub struct {
	options   Options
	heartbeat time.Duration
	unsent    *httpserve.Budget

	mutex sync.Mutex
	// waiting holds the sessions that have transactions. An idle one costs nothing in a block.
	waiting map[*Session]struct{}
}

// NewHub returns a Hub without sessions.
func NewHub(options Options) *Hub {
	// A heartbeat is due only if an outcome is late. With the client's margin of 500 ms, the shorter one finds a dead node in 0.9 s.
	heartbeat := min(time.Duration(options.Profile.IntervalMs())*time.Millisecond*8/5, 2*time.Second)
	return &Hub{options: options, heartbeat: heartbeat, unsent: httpserve.NewBudget(unsentBytesMax), waiting: make(map[*Session]struct{})}
}

// GetHeartbeat returns the time within which an update follows a submission.
func (h *Hub) GetHeartbeat() time.Duration { return h.heartbeat }

// WakeSessions must follow each change of the head of Options.GetView. It wakes those that have transactions.
func (h *Hub) WakeSessions() {
	h.mutex.Lock()
	sessions := slices.AppendSeq(make([]*Session, 0, len(h.waiting)), maps.Keys(h.waiting))
	h.mutex.Unlock()
	for chunk := range slices.Chunk(sessions, wakeChunkSize) {
		for _, session := range chunk {
			session.changed.Send()
		}
		// Waking thousands at once would put each new request behind them in the scheduler's queue.
		runtime.Gosched()
	}
}

func (h *Hub) setWaiting(session *Session, isWaiting bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isWaiting {
		h.waiting[session] = struct{}{}
	} else {
		delete(h.waiting, session)
	}
}

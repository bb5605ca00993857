package admission

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// Class is a kind of work. A busy node slows the classes in this order.
type Class int

// The classes. The cost of a read is 1.
const (
	// ClassCostlyRead is the reads that need a worker, such as those of the history.
	ClassCostlyRead Class = iota
	// ClassOrder is the transactions that ClassUrgent has not admitted, at a cost of their forwarder.Transaction.WorkBytes.
	ClassOrder
	// ClassRead is the cheap reads, which precede and confirm cancels and withdrawals.
	ClassRead
	// ClassUrgent is the transactions for which api.IsUrgent holds, up to a client's request rate. Each signature costs 1.
	ClassUrgent
	// ClassExit is the withdrawals and cancellations of all orders that both have refused, at a cost of 1. No delay slows it.
	ClassExit
	// ClassForgery is the signatures of the transactions that failed verification, each of which takes as long as four valid ones.
	// While a client has no balance in it, the node verifies none of its transactions. No delay slows it.
	ClassForgery
	classCount
)

const (
	// orderBytes is the size of a transaction with one order.
	orderBytes = 160
	// orderBytesPerRequest converts a client's limit on requests to its limit on transactions. The default of 200 gives
	// 4 MB a second: 200,000 replacements, or 25,000 signed orders.
	orderBytesPerRequest = 20_000
	// OverdraftBytes is the debt up to which a client's orders are taken without credit, because a cancel waits behind them.
	// It covers the orders that a busy client has in flight when it loses its node.
	OverdraftBytes = 400 * orderBytes
	// creditBytesMin is the credit of a client with any balance, unless that exceeds its share of a second. Its orders then share a read
	// and a write, and its debt delays the next credit accordingly.
	creditBytesMin = 3 * orderBytes
	// sampleInterval is the time between two measurements of the Delays.
	sampleInterval = 10 * time.Millisecond
	// crowdClientCount is the number of exhausted clients from which a refusal should not send its client to another node.
	crowdClientCount = 50
)

// Delays says for how long work waits now.
type Delays struct {
	// Processor is the wait of any input, Queue that of a transaction for the ledger, and UrgentQueue that of an urgent one.
	Processor, Queue, UrgentQueue time.Duration
}

// Options configures a Policy.
type Options struct {
	Profile              ledger.Profile
	RequestsPerSecondMax int
	// GetDelays is called at most once in 10 ms, and only while the Policy is used.
	GetDelays func() Delays
	// GetLedgerLimit, unless nil, is called with GetDelays. It returns the bytes of orders that the ledger takes in a second, or infinity.
	GetLedgerLimit func() float64
}

// Policy is the Shares of a node, with a lock and a clock. It is safe for concurrent use.
type Policy struct {
	getDelays      func() Delays
	getLedgerLimit func() float64
	retryWaitMax   time.Duration
	// awaited wakes Run.
	awaited wait.Signal

	mutex        sync.Mutex
	shares       [classCount]*Share
	backpressure *Backpressure
	sampleTime   time.Time
	delays       Delays
}

// NewPolicy returns a Policy. It calls no callback of AwaitCredit until it is used again or runs.
func NewPolicy(options Options) *Policy {
	interval := time.Duration(options.Profile.IntervalMs()) * time.Millisecond
	p := &Policy{getDelays: options.GetDelays, getLedgerLimit: options.GetLedgerLimit, retryWaitMax: max(interval, time.Second), awaited: wait.NewSignal()}
	p.backpressure = NewBackpressure(options.Profile, time.Now())
	requestsPerSecond := float64(options.RequestsPerSecondMax)
	bytesPerSecond := requestsPerSecond * orderBytesPerRequest
	// The request limit of each address bounds reads, so their limit here only scales the burst.
	const readsPerSecondMax = 1e6
	for class, limits := range [classCount]Limits{
		ClassCostlyRead: {readsPerSecondMax, readsPerSecondMax / 4, 100, 40 * time.Millisecond},
		ClassOrder:      {bytesPerSecond, bytesPerSecond / 2, 200 * orderBytes, min(interval/4, 125*time.Millisecond)},
		ClassRead:       {readsPerSecondMax, readsPerSecondMax, 1000, 600 * time.Millisecond},
		ClassUrgent:     {requestsPerSecond, 2 * requestsPerSecond, 1000, 600 * time.Millisecond},
		ClassExit:       {0.1, 3, math.Inf(1), time.Hour},
		ClassForgery:    {requestsPerSecond, 2 * requestsPerSecond, math.Inf(1), time.Hour},
	} {
		p.shares[class] = NewShare(limits, time.Now())
	}
	return p
}

// lock acquires the mutex, with every Share at most sampleInterval old.
func (p *Policy) lock() {
	p.mutex.Lock()
	now := time.Now()
	if now.Sub(p.sampleTime) < sampleInterval {
		return
	}
	// The measurement takes other locks, for which the other callers must not wait.
	p.sampleTime = now
	p.mutex.Unlock()
	delays, ledgerLimit := p.getDelays(), math.Inf(1)
	if p.getLedgerLimit != nil {
		ledgerLimit = p.getLedgerLimit()
	}
	p.mutex.Lock()
	p.shares[ClassOrder].SetDownstreamRate(ledgerLimit)
	p.delays, now = delays, time.Now()
	for class, delay := range [classCount]time.Duration{
		ClassCostlyRead: delays.Processor, ClassOrder: max(delays.Processor, delays.Queue),
		ClassRead: delays.Processor, ClassUrgent: max(delays.Processor, delays.UrgentQueue),
	} {
		p.shares[class].Advance(now, delay)
	}
}

// Run calls the callbacks of AwaitCredit on time, until ctx ends.
func (p *Policy) Run(ctx context.Context) {
	for p.awaited.Receive(ctx) {
		for isAwaited := true; isAwaited && wait.Sleep(ctx, sampleInterval); {
			p.lock()
			isAwaited = p.shares[ClassOrder].CountExhausted() > 0
			p.mutex.Unlock()
		}
	}
}

// Refusal says why a client's work is not admitted.
type Refusal struct {
	// RetryAfter is the expected time until the client has a balance.
	RetryAfter time.Duration
	// IsOverload is set unless the client has exceeded its own limit.
	IsOverload bool
	// IsCrowded is set if so many clients are refused that their failovers would overload the other nodes.
	IsCrowded bool
}

// Admit charges cost to client if its balance in class exceeds -overdraft, and otherwise returns a Refusal.
func (p *Policy) Admit(class Class, client string, cost, overdraft float64) *Refusal {
	p.lock()
	defer p.mutex.Unlock()
	share := p.shares[class]
	if share.GetBalance(client) > -overdraft {
		share.Charge(client, cost)
		if class == ClassOrder {
			p.backpressure.RecordOrders(cost)
		}
		return nil
	}
	// The jitter keeps the clients with a long wait from returning together.
	waitMax := p.retryWaitMax + rand.N(p.retryWaitMax/3)
	return &Refusal{RetryAfter: share.EstimateWait(client, waitMax), IsOverload: share.GetFraction() < 1, IsCrowded: share.CountExhausted() >= crowdClientCount}
}

// GetCredit returns the bytes of orders that client may send now.
func (p *Policy) GetCredit(client string) int {
	p.lock()
	defer p.mutex.Unlock()
	share := p.shares[ClassOrder]
	balance := share.GetBalance(client)
	if balance <= 0 {
		return 0
	}
	return int(math.Ceil(max(balance, min(creditBytesMin, 2*share.getBurst()))))
}

// AwaitCredit calls wake once, as soon as GetCredit is positive. wake must not block or use the Policy.
func (p *Policy) AwaitCredit(client string, wake func()) {
	p.lock()
	defer p.mutex.Unlock()
	p.shares[ClassOrder].AwaitBalance(client, wake)
	p.awaited.Send()
}

// LimitOrders caps the bytes of orders that all clients together get in one second. Infinity removes the cap.
func (p *Policy) LimitOrders(bytesPerSecond float64) {
	p.lock()
	defer p.mutex.Unlock()
	p.shares[ClassOrder].LimitTotal(bytesPerSecond)
}

// ObserveBlock passes each new head to the Backpressure, which caps the orders of all clients together.
func (p *Policy) ObserveBlock(block *event.Block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previousLimit := p.backpressure.GetLimit()
	if p.backpressure.ObserveBlock(block, time.Now(), p.shares[ClassOrder].GetAdmittedShare() < 1); p.backpressure.GetLimit() != previousLimit {
		p.shares[ClassOrder].LimitTotal(p.backpressure.GetLimit())
	}
}

// GetOrderLimit is Backpressure.GetLimit.
func (p *Policy) GetOrderLimit() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.backpressure.GetLimit()
}

// GetAdmittedShare is Share.GetAdmittedShare for orders.
func (p *Policy) GetAdmittedShare() float64 {
	p.lock()
	defer p.mutex.Unlock()
	return p.shares[ClassOrder].GetAdmittedShare()
}

// HasCrowd reports whether at least crowdClientCount clients wait for credit.
func (p *Policy) HasCrowd() bool {
	p.lock()
	defer p.mutex.Unlock()
	return p.shares[ClassOrder].CountExhausted() >= crowdClientCount
}

// GetDelays returns the latest result of Options.GetDelays.
func (p *Policy) GetDelays() Delays {
	p.lock()
	defer p.mutex.Unlock()
	return p.delays
}

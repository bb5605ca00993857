package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	defaultPendingMax = 1 << 20
	retriesPerBlock   = 12
	// defaultBlockInterval stands for that of a ledger that is stepped manually.
	defaultBlockInterval  = 240 * time.Millisecond
	blockIntervalMsMax    = 60_000
	pollIntervalFloor     = 20 * time.Millisecond
	concurrentRequestsMax = 16
	ledgerRequestTimeout  = 30 * time.Second
	// saltHeightMin is an expiry height that no chain reaches: 100,000 years of 3-second blocks.
	saltHeightMin = 1 << 40
)

// Ledger is what a Sender needs from the base ledger. A *ledgerhttp.Client implements it directly,
// and Client.NewRelay through nodes. Any other implementation also needs the FollowBlocks of a ledger.Client.
type Ledger interface {
	GetInfo(ctx context.Context) (ledger.Info, error)
	GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error)
	GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error)
	SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error)
}

// SenderOptions tunes a Sender. The zero value selects the defaults.
type SenderOptions struct {
	// PollInterval is the first delay before a retry after a connection error. The default is a twelfth of the block interval.
	PollInterval time.Duration
	// PendingMax bounds the transactions that are not yet final; Send blocks at the bound.
	PendingMax int
	// IsKeyShared reads a key's first sequence number from the ledger instead of a node's own view, which can lack what
	// another node forwarded. It is off because that read may cross a region. Turn it on if another process may have
	// just used the key. See journal/client-submissions.md.
	IsKeyShared bool
	// ConfirmOnSecondNode accepts any outcome only once two nodes report it, so that no single node can invent one. It is off because
	// it costs a request and a round trip, and waits while only one node is up. Turn it on if the nodes are not yours and a false
	// order would cost you. Refusals and payments are always confirmed. See journal/client-submissions.md.
	ConfirmOnSecondNode bool
}

// SenderStats counts a Sender's transactions.
type SenderStats struct {
	PendingCount int
	FinalCount   int
	FailedCount  int
	// ResubmittedCount counts the transactions that the mempool admitted on a later attempt. Those that a node
	// resubmits are not counted.
	ResubmittedCount int
	// SubmitError is the connection error of the last attempt, or nil if it reached the ledger.
	SubmitError error
}

// transport carries a Sender's signed entries to the ledger and resolves them.
type transport interface {
	// submitEntries makes the first attempt.
	submitEntries(ctx context.Context, entries []*entry)
	// requestFinality is called with the Sender's mutex when a caller starts to wait for every entry.
	requestFinality()
}

// Sender delivers transactions to the ledger and resubmits them until they are final. It is safe
// for concurrent use.
//
// Invariant: a request is signed exactly once. Every retry submits the same bytes, and the ledger
// consumes their sequence number once, so no lost reply, fork or lying node executes it twice.
type Sender struct {
	ledger        Ledger
	chainID       ledger.ChainID
	options       SenderOptions
	blockInterval time.Duration
	transport     transport
	// salt is the ExpiryHeight of every transaction without an anchor. Without it, equal requests that two processes
	// send with one key would share an id, and both would take one execution for their own.
	salt     uint64
	capacity *semaphore.Weighted
	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup

	mutex    sync.Mutex
	tracker  *tracker
	isClosed bool
	// finalityWaiterCount counts the calls of WaitAllFinal in progress.
	finalityWaiterCount int
}

// NewSender connects to base and starts tracking. ctx bounds only the connection; call Close to stop.
func NewSender(ctx context.Context, base Ledger, options SenderOptions) (*Sender, error) {
	info, err := base.GetInfo(ctx)
	if err != nil {
		return nil, err
	}
	return newSender(ctx, base, info, options)
}

func newSender(ctx context.Context, base Ledger, info ledger.Info, options SenderOptions) (*Sender, error) {
	if options.PollInterval < 0 || options.PendingMax < 0 {
		return nil, fmt.Errorf("PollInterval is %s and PendingMax is %d, expected at least 0", options.PollInterval, options.PendingMax)
	}
	proxy, isProxy := base.(ledgerProxy)
	follower, canFollow := base.(blockFollower)
	if !isProxy && !canFollow {
		return nil, fmt.Errorf("base has type %T, expected the result of NewRelay or a Ledger with FollowBlocks", base)
	}
	blockInterval := cmp.Or(time.Duration(min(info.BlockIntervalMs, blockIntervalMsMax))*time.Millisecond, defaultBlockInterval)
	options.PollInterval = cmp.Or(options.PollInterval, max(blockInterval/retriesPerBlock, pollIntervalFloor))
	options.PendingMax = cmp.Or(options.PendingMax, defaultPendingMax)
	s := &Sender{
		ledger: base, chainID: info.ChainID, options: options, blockInterval: blockInterval,
		salt:     saltHeightMin + rand.Uint64N(saltHeightMin),
		capacity: semaphore.NewWeighted(int64(options.PendingMax)),
		tracker:  newTracker(info.ChainID, info.Head.Height),
	}
	s.lifetime, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.tracker.onResolved = func() { s.capacity.Release(1) }
	if isProxy {
		s.transport = &nodeTransport{Sender: s, client: proxy.client, network: proxy.network, batches: map[*batch]bool{}}
		return s, nil
	}
	direct := &ledgerTransport{Sender: s, wake: wait.NewSignal()}
	s.transport = direct
	s.workers.Go(func() { direct.followBlocks(s.lifetime, follower) })
	s.workers.Go(func() { direct.resubmitUntilStopped(s.lifetime) })
	return s, nil
}

// Close stops resubmitting. Submissions that are not final fail with ErrClosed.
func (s *Sender) Close() {
	s.updateTracker(func(*tracker) { s.isClosed = true })
	s.stop()
	s.workers.Wait()
	s.updateTracker(func(t *tracker) {
		for entry := range t.entries {
			t.resolve(entry, ErrClosed)
		}
	})
}

func (s *Sender) updateTracker(update func(*tracker)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(s.tracker)
}

// SetAccount supplies an account's sequence numbers, which saves the read before its first request.
func (s *Sender) SetAccount(account ledger.Account) {
	s.updateTracker(func(t *tracker) { t.setAccount(account) })
}

// GetStats returns the current counters.
func (s *Sender) GetStats() (stats SenderStats) {
	s.updateTracker(func(t *tracker) {
		stats = t.stats
		stats.PendingCount = len(t.entries)
	})
	return stats
}

// Send assigns sequence numbers to requests in order, signs them and makes the first attempt to
// submit them. It returns one Submission for each, which reports a refusal; an attempt that cannot
// reach the ledger is repeated in the background. After an error, nothing was sent.
func (s *Sender) Send(ctx context.Context, requests ...Request) ([]*Submission, error) {
	entries, err := s.sendRequests(ctx, nodeDelivery{}, requests)
	if err != nil {
		return nil, err
	}
	submissions := make([]*Submission, len(entries))
	for index, entry := range entries {
		submissions[index] = entry.submission
	}
	return submissions, nil
}

// WaitAllFinal waits until every transaction sent before the call is final or has failed.
func (s *Sender) WaitAllFinal(ctx context.Context) error {
	var submissions []*Submission
	s.updateTracker(func(t *tracker) {
		for entry := range t.entries {
			submissions = append(submissions, entry.submission)
		}
		s.finalityWaiterCount++
		s.transport.requestFinality()
	})
	defer s.updateTracker(func(*tracker) { s.finalityWaiterCount-- })
	for _, submission := range submissions {
		select {
		case <-submission.done:
		case <-ctx.Done():
			return getContextError(ctx)
		}
	}
	return nil
}

func (s *Sender) sendRequests(ctx context.Context, delivery nodeDelivery, requests []Request) ([]*entry, error) {
	if len(requests) > s.options.PendingMax {
		return nil, fmt.Errorf("%d requests exceed PendingMax %d", len(requests), s.options.PendingMax)
	}
	addresses := make([]ledger.Address, len(requests))
	for index, request := range requests {
		if request.Key == nil || request.Lane >= ledger.LaneCount || len(request.Operations) == 0 {
			return nil, fmt.Errorf("request %d needs a key, a lane below %d and an operation", index, ledger.LaneCount)
		}
		addresses[index] = request.Key.Address()
	}
	entries, err := s.trackEntries(ctx, addresses, delivery.precondition, func(t *tracker, index int) *entry {
		added := t.addRequest(addresses[index], requests[index], s.salt)
		added.nodeDelivery = delivery
		if anchor := delivery.anchor; !anchor.Hash.IsZero() {
			added.transaction.Anchor, added.transaction.ExpiryHeight = anchor, anchor.Height+ledger.FinalityDepth+anchoredExpiryBlocks
		}
		return added
	})
	if err == nil {
		s.signEntries(entries)
		s.transport.submitEntries(ctx, s.refuseUnknownAccounts(entries))
	}
	return entries, err
}

// trackEntries waits for capacity, and then calls addEntry for the sender at each index of addresses.
// precondition may be nil.
func (s *Sender) trackEntries(
	ctx context.Context, addresses []ledger.Address, precondition func(*tracker) error, addEntry func(t *tracker, index int) *entry,
) ([]*entry, error) {
	if err := s.loadAccounts(ctx, addresses); err != nil {
		return nil, err
	}
	if err := s.capacity.Acquire(ctx, int64(len(addresses))); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	if s.isClosed {
		err = ErrClosed
	} else if precondition != nil {
		err = precondition(s.tracker)
	}
	if err != nil {
		s.capacity.Release(int64(len(addresses)))
		return nil, err
	}
	entries := make([]*entry, len(addresses))
	for index := range entries {
		entries[index] = addEntry(s.tracker, index)
	}
	return entries, nil
}

func (s *Sender) signEntries(entries []*entry) {
	signChunk := func(chunk []*entry) {
		for _, entry := range chunk {
			entry.setSigned(ledger.SignTransaction(s.chainID, entry.transaction, entry.key))
		}
	}
	chunkSize := 1 + len(entries)/runtime.GOMAXPROCS(0)
	inlineCount := min(chunkSize, len(entries))
	var signers sync.WaitGroup
	for chunk := range slices.Chunk(entries[inlineCount:], chunkSize) {
		signers.Go(func() { signChunk(chunk) })
	}
	signChunk(entries[:inlineCount])
	signers.Wait()
	s.updateTracker(func(t *tracker) { t.indexSigned(entries) })
}

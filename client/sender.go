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

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	defaultPendingMax     = 1 << 20
	pollsPerBlock         = 12
	pollIntervalFloor     = 20 * time.Millisecond
	concurrentRequestsMax = 16
	ledgerRequestTimeout  = 30 * time.Second
	// saltHeightMin is an expiry height that no chain reaches: 100,000 years of 3-second blocks.
	saltHeightMin = 1 << 40
)

// Ledger is what a Sender needs from the base ledger. A *ledgerhttp.Client implements it directly,
// and Client.NewRelay through a node.
type Ledger interface {
	GetInfo(ctx context.Context) (ledger.Info, error)
	GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error)
	GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error)
	SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error)
}

// SenderOptions tunes a Sender. The zero value selects the defaults.
type SenderOptions struct {
	// PollInterval is the period of polls and of retries after a connection error. The default is a
	// twelfth of the block interval.
	PollInterval time.Duration
	// PendingMax bounds the transactions that are not yet final; Send blocks at the bound.
	PendingMax int
}

// SenderStats counts a Sender's transactions.
type SenderStats struct {
	PendingCount int
	FinalCount   int
	FailedCount  int
	// ResubmittedCount counts the transactions that the mempool admitted on a later attempt.
	ResubmittedCount int
	// SubmitError is the connection error of the last attempt, or nil if it reached the ledger.
	SubmitError error
}

// Sender delivers transactions to the ledger and resubmits them until they are final. It is safe
// for concurrent use.
//
// Invariant: a request is signed exactly once. Every retry submits the same bytes, and the ledger
// consumes their sequence number once, so no lost reply, fork or lying relay executes it twice.
type Sender struct {
	ledger  Ledger
	chainID ledger.ChainID
	options SenderOptions
	// salt is the ExpiryHeight of every transaction. Without it, equal requests that two processes
	// send with one key would share an id, and both would take one execution for their own.
	salt     uint64
	capacity *semaphore.Weighted
	wake     chan struct{}
	stop     context.CancelFunc
	workers  sync.WaitGroup

	mutex    sync.Mutex
	tracker  *tracker
	isClosed bool
}

// NewSender connects to base and starts tracking. ctx bounds only the connection; call Close to stop.
func NewSender(ctx context.Context, base Ledger, options SenderOptions) (*Sender, error) {
	info, err := base.GetInfo(ctx)
	if err != nil {
		return nil, err
	}
	options.PollInterval = cmp.Or(options.PollInterval, computePollInterval(info.BlockIntervalMs))
	options.PendingMax = cmp.Or(options.PendingMax, defaultPendingMax)
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	sender := &Sender{
		ledger:   base,
		chainID:  info.ChainID,
		options:  options,
		salt:     saltHeightMin + rand.Uint64N(saltHeightMin),
		capacity: semaphore.NewWeighted(int64(options.PendingMax)),
		wake:     make(chan struct{}, 1),
		stop:     stop,
		tracker:  newTracker(info.Head.Height),
	}
	sender.tracker.onResolved = func() { sender.capacity.Release(1) }
	sender.workers.Go(func() { sender.observeLedger(background) })
	sender.workers.Go(func() { sender.resubmitUntilStopped(background) })
	return sender, nil
}

func computePollInterval(blockIntervalMs uint64) time.Duration {
	return max(time.Duration(blockIntervalMs)*time.Millisecond/pollsPerBlock, pollIntervalFloor)
}

// Close stops resubmitting. Submissions that are not final fail with ErrClosed.
func (s *Sender) Close() {
	s.stop()
	s.workers.Wait()
	s.updateTracker(func(t *tracker) {
		s.isClosed = true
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
	entries, err := s.trackRequests(ctx, requests)
	if err != nil {
		return nil, err
	}
	s.signEntries(entries)
	s.submitEntries(ctx, entries)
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
	})
	for _, submission := range submissions {
		select {
		case <-submission.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *Sender) trackRequests(ctx context.Context, requests []Request) ([]*entry, error) {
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
	return s.trackEntries(ctx, addresses, func(t *tracker, index int) *entry {
		return t.addRequest(addresses[index], requests[index], s.salt)
	})
}

// trackEntries waits for capacity, and then calls addEntry for the sender at each index of addresses.
func (s *Sender) trackEntries(
	ctx context.Context, addresses []ledger.Address, addEntry func(t *tracker, index int) *entry,
) ([]*entry, error) {
	if err := s.loadAccounts(ctx, addresses); err != nil {
		return nil, err
	}
	if err := s.capacity.Acquire(ctx, int64(len(addresses))); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		s.capacity.Release(int64(len(addresses)))
		return nil, ErrClosed
	}
	entries := make([]*entry, len(addresses))
	for index := range entries {
		entries[index] = addEntry(s.tracker, index)
	}
	return entries, nil
}

// loadAccounts reads the accounts whose sequence numbers are unknown or stale.
func (s *Sender) loadAccounts(ctx context.Context, addresses []ledger.Address) error {
	var missing []ledger.Address
	s.updateTracker(func(t *tracker) { missing = slices.DeleteFunc(slices.Clone(addresses), t.hasCurrentAccount) })
	slices.SortFunc(missing, ledger.Address.Compare)
	return requestEach(ctx, slices.Compact(missing), func(ctx context.Context, address ledger.Address) error {
		account, err := s.ledger.GetAccount(ctx, address)
		if err != nil {
			return fmt.Errorf("read ledger account %s: %w", address, err)
		}
		account.Address = address
		s.SetAccount(account)
		return nil
	})
}

func (s *Sender) signEntries(entries []*entry) {
	var signers sync.WaitGroup
	for chunk := range slices.Chunk(entries, 1+len(entries)/runtime.GOMAXPROCS(0)) {
		signers.Go(func() {
			for _, entry := range chunk {
				entry.setSigned(ledger.SignTransaction(s.chainID, entry.transaction, entry.key))
			}
		})
	}
	signers.Wait()
	s.updateTracker(func(t *tracker) { t.indexSigned(entries) })
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/proof"
)

const (
	defaultPendingMax = 1 << 20
	retriesPerBlock   = 12
	// defaultBlockInterval stands for that of a ledger that is stepped manually.
	defaultBlockInterval = 240 * time.Millisecond
	blockIntervalMsMax   = 60_000
	pollIntervalFloor    = 20 * time.Millisecond
	// saltHeightMin is an expiry height that no chain reaches: 100,000 years of 3-second blocks.
	saltHeightMin = 1 << 40

	// openRequestsMax bounds a Sender's connections to nodes.
	openRequestsMax = 48
	// requestBytesMax is the encoded size of the transactions that fit in a node's request body as base64.
	requestBytesMax = 360 << 10
	// gapLengthMax is the longest gap that the ledger lets a sender fill.
	gapLengthMax = 1<<16 - 1
	// refusalBlocksMax gives the sender of a funding transfer that a fork has dropped the time to resubmit it.
	refusalBlocksMax = 6
)

// Ledger is what a Sender needs from the base ledger. A *ledgerhttp.Client implements it directly,
// and Client.NewLedgerProxy through nodes. Any other implementation also needs the FollowBlocks of a ledger.Client.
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
	// RequireReceipts verifies every transaction like a payment, so that no node can invent an order's or a cancel's success. It is
	// off because each call then waits for finality and for custody's next batch, up to ten blocks more. Turn it on if the nodes are
	// not yours and a false order would cost you. See journal/client-verification.md.
	RequireReceipts bool
	// ConfirmOnSecondNode is the former name of RequireReceipts.
	ConfirmOnSecondNode bool
}

func (o *SenderOptions) requiresReceipts() bool { return o.RequireReceipts || o.ConfirmOnSecondNode }

// SenderStats counts a Sender's transactions.
type SenderStats struct {
	PendingCount int
	FinalCount   int
	FailedCount  int
	// ResubmittedCount counts the transactions that the mempool admitted on a later attempt. Those sent through nodes are not counted.
	ResubmittedCount int
	// SubmitError is the connection error of the last attempt, or nil if it reached the ledger.
	SubmitError error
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
	transport     transport.Transport
	// client and network are nil if the transport reaches the ledger directly. verifier is also nil if network has no descriptor.
	client   *Client
	network  *api.Network
	verifier *proof.Verifier
	heads    *verify.Heads
	// salt is the ExpiryHeight of every request. Without it, equal requests that two processes send with one key would
	// share an id, and both would take one execution for their own.
	salt       uint64
	capacity   *semaphore.Weighted
	orderSlots chan struct{}
	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup

	mutex sync.Mutex
	driver
}

// NewSender connects to base and starts tracking. ctx bounds only the connection; call Close to stop.
func NewSender(ctx context.Context, base Ledger, options SenderOptions) (*Sender, error) {
	info, err := base.GetInfo(ctx)
	if err != nil {
		return nil, err
	}
	return newSender(ctx, base, info, options)
}

func newSender(ctx context.Context, base Ledger, info ledger.Info, options SenderOptions) (_ *Sender, err error) {
	if options.PollInterval < 0 || options.PendingMax < 0 {
		return nil, fmt.Errorf("PollInterval is %s and PendingMax is %d, expected at least 0", options.PollInterval, options.PendingMax)
	}
	blockInterval := cmp.Or(time.Duration(min(info.BlockIntervalMs, blockIntervalMsMax))*time.Millisecond, defaultBlockInterval)
	options.PollInterval = cmp.Or(options.PollInterval, max(blockInterval/retriesPerBlock, pollIntervalFloor))
	options.PendingMax = cmp.Or(options.PendingMax, defaultPendingMax)
	s := &Sender{
		ledger: base, chainID: info.ChainID, options: options, blockInterval: blockInterval, salt: saltHeightMin + rand.Uint64N(saltHeightMin),
		capacity: semaphore.NewWeighted(int64(options.PendingMax)), orderSlots: make(chan struct{}, unsentOrdersMax),
	}
	config := submit.Config{
		NodeCount: 1, RetryDelay: options.PollInterval, AddJitter: nodepool.AddJitter, SubmitTimeout: submit.Never, ShedTimeout: orderDelayMax,
		GapLengthMax: gapLengthMax, RefusalBlocksMax: refusalBlocksMax,
	}
	var direct *transport.Direct
	switch base := base.(type) {
	case ledgerProxy:
		nodes, network := *base.client, *base.network
		if s.verifier, err = nodes.verifyNetwork(&network); err != nil {
			return nil, err
		}
		s.client, s.network, s.heads = &nodes, &network, verify.NewHeads(s.verifier)
		nodes.caller.ObserveHead = s.heads.Observe
		s.transport = transport.NewNodes(nodes.caller, network.GenesisHash, blockInterval)
		config.NodeCount, config.OpenRequestsMax = nodes.caller.Len(), openRequestsMax
		config.RequestLengthMax, config.RequestBytesMax = api.SubmitTransactionsMax, requestBytesMax
	case transport.Ledger:
		direct = transport.NewDirect(base, info)
		s.transport = direct
		// The transport divides a request itself, which keeps the order of its transactions.
		config.HasNoHeartbeats, config.OpenRequestsMax, config.RequestLengthMax, config.RequestBytesMax = true, math.MaxInt, math.MaxInt, math.MaxInt
	default:
		return nil, fmt.Errorf("base has type %T, expected the result of NewLedgerProxy or a Ledger with FollowBlocks", base)
	}
	s.lifetime, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.driver = newDriver(config)
	if direct != nil {
		s.workers.Go(func() { direct.FollowBlocks(s.lifetime, options.PollInterval) })
	}
	return s, nil
}

// Close stops resubmitting. Submissions that are not final fail with ErrClosed.
func (s *Sender) Close() {
	s.update(func() {
		s.isClosed = true
		for _, e := range s.entries {
			s.endEntry(e, nil, ErrClosed)
		}
	})
	s.stop()
	s.workers.Wait()
}

// GetStats returns the current counters.
func (s *Sender) GetStats() SenderStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	if direct, isDirect := s.transport.(*transport.Direct); isDirect {
		stats.ResubmittedCount = direct.CountResubmissions()
	}
	return stats
}

// Send assigns sequence numbers to requests in order, signs them and makes the first attempt to
// submit them. It returns one Submission for each, which reports a refusal; an attempt that cannot
// reach the ledger is repeated in the background. After an error, nothing was sent.
func (s *Sender) Send(ctx context.Context, requests ...Request) ([]*Submission, error) {
	if s.client != nil && slices.ContainsFunc(requests, func(request Request) bool { return s.needsReceipt(request.Operations) }) {
		if err := s.client.checkNetworkIDKnown(s.network); err != nil {
			return nil, err
		}
	}
	attempts := &attemptCounter{remainingCount: len(requests), done: make(chan struct{})}
	entries, err := s.sendRequests(ctx, requests, func(e *entry) { e.attempts = attempts }, nil)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	submissions := make([]*Submission, len(entries))
	for index, e := range entries {
		submissions[index] = e.submission
	}
	select {
	case <-attempts.done:
	case <-ctx.Done():
	}
	return submissions, nil
}

// WaitAllFinal waits until every transaction sent before the call is final or has failed.
func (s *Sender) WaitAllFinal(ctx context.Context) error {
	var submissions []*Submission
	s.update(func() {
		for _, e := range s.entries {
			if !e.isNoOp {
				submissions = append(submissions, e.submission)
			}
		}
	})
	for _, submission := range submissions {
		select {
		case <-submission.done:
		case <-ctx.Done():
			return nodepool.GetContextError(ctx)
		}
	}
	return nil
}

// sendRequests passes each entry to prepare before its delivery starts. precondition, unless nil, can prevent all of them.
// Both are called with the mutex.
func (s *Sender) sendRequests(ctx context.Context, requests []Request, prepare func(*entry), precondition func() error) ([]*entry, error) {
	if len(requests) > s.options.PendingMax {
		return nil, fmt.Errorf("%d requests exceed PendingMax %d", len(requests), s.options.PendingMax)
	}
	addresses, formatErrors := make([]ledger.Address, len(requests)), make([]error, len(requests))
	for index, request := range requests {
		if request.Key == nil || request.Lane >= ledger.LaneCount || len(request.Operations) == 0 {
			return nil, fmt.Errorf("request %d needs a key, a lane below %d and an operation", index, ledger.LaneCount)
		}
		addresses[index] = request.Key.Address()
		// A node would refuse the whole HTTP request for one malformed transaction.
		unsigned := ledger.SignedTransaction{ChainID: s.chainID, Transaction: ledger.Transaction{ExpiryHeight: s.salt, Operations: request.Operations}}
		_, formatErrors[index] = ledger.DecodeSignedTransaction(unsigned.Encode())
	}
	if err := s.loadAccounts(ctx, addresses); err != nil {
		return nil, err
	}
	entries := make([]*entry, len(requests))
	return entries, s.addEntries(ctx, len(requests), precondition, func(index int) {
		request, sender := requests[index], s.accounts[addresses[index]]
		sender.key = request.Key
		e := s.newEntry(ledger.Transaction{
			Sender: addresses[index], Lane: request.Lane, AuthorityVersion: sender.authorityVersion, ExpiryHeight: s.salt, Operations: request.Operations,
			Sequence: s.machine.GetNextSequence(submit.Lane{Account: addresses[index], Index: request.Lane}, sender.sequences[request.Lane]),
		}, request.Key)
		prepare(e)
		switch entries[index] = e; {
		case formatErrors[index] != nil:
			s.endEntry(e, nil, &RefusedError{Code: ledger.SubmitMalformed, Message: formatErrors[index].Error()})
		case sender.isMissing: // Nothing could revoke it once sent, since such a sender cannot send a no-op either.
			message := fmt.Sprintf("account %s does not exist; send it a transfer first", addresses[index])
			s.endEntry(e, nil, &RefusedError{Code: ledger.SubmitUnknownAccount, Message: message})
		default:
			s.startDelivery(e)
		}
	})
}

// sendSigned is sendRequests for a transaction that already has its sequence number and signature.
func (s *Sender) sendSigned(ctx context.Context, call *traderCall, signed *ledger.SignedTransaction) (sent *entry, err error) {
	id := signed.ComputeID()
	err = s.addEntries(ctx, 1, func() error {
		if earlier := s.entries[id]; earlier != nil && !earlier.submission.isDone() {
			return fmt.Errorf("%w; its id is %s", ErrAlreadySubmitted, id)
		} else if earlier != nil {
			s.endEntry(earlier, nil, nil) // Its call has ended as unconfirmed, and this one takes over.
		}
		return nil
	}, func(int) {
		sent = s.newEntry(signed.Transaction, nil)
		sent.call, sent.getSigned = call, func() *ledger.SignedTransaction { return signed }
		s.startDelivery(sent)
	})
	return sent, err
}

// addEntries waits for the capacity for count entries, and calls addEntry for each with the mutex.
func (s *Sender) addEntries(ctx context.Context, count int, precondition func() error, addEntry func(index int)) error {
	err := s.capacity.Acquire(ctx, int64(count))
	if err != nil {
		return err
	}
	s.update(func() {
		if s.isClosed {
			err = ErrClosed
		} else if precondition != nil {
			err = precondition()
		}
		if err != nil {
			s.capacity.Release(int64(count))
			return
		}
		s.stats.PendingCount += count
		for index := range count {
			addEntry(index)
		}
	})
	return err
}

func (s *Sender) takeLateFailures() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failures := s.lateFailures
	s.lateFailures = nil
	return errors.Join(failures...)
}

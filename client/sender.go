package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	defaultPendingMax = 1 << 20
	retriesPerBlock   = 12
	// defaultBlockInterval stands for that of a ledger that is stepped manually.
	defaultBlockInterval = 240 * time.Millisecond
	blockIntervalMsMax   = 60_000
	// pollIntervalFloor keeps the clients of short blocks from flooding a node that restarts.
	pollIntervalFloor = 50 * time.Millisecond
	// saltHeightMin is an expiry height that no chain reaches: 100,000 years of 3-second blocks.
	saltHeightMin = 1 << 40

	// gapLengthMax is the longest gap that the ledger lets a sender fill.
	gapLengthMax = 1<<16 - 1
	// reportedGapLengthMax bounds the gap that a node's sequence number can make a Sender fill. Later cancels wait for those no-ops.
	reportedGapLengthMax = 1 << 12
	// A node may keep a transaction out of inclusionBlocksMin blocks, and out of as many as come within inclusionTimeFloor, which
	// exceeds the round trips to the ledger.
	inclusionBlocksMin = 3
	inclusionTimeFloor = 1500 * time.Millisecond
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
	// PollInterval is the first delay before a retry after a connection error. The default is a twelfth of the block interval, or 50 ms.
	PollInterval time.Duration
	// PendingMax bounds the transactions that are not yet final; Send blocks at the bound.
	PendingMax int
	// IsKeyShared reads a key's first sequence number from the ledger instead of a node's own view, which can lack what
	// another node forwarded. It is off because that read may cross a region. Turn it on if another process may have
	// just used the key. See journal/client-submissions.md.
	IsKeyShared bool
	// RequireReceipts verifies every transaction like a payment, so that no node can invent an order's or a cancel's success. It is
	// off because each call then waits for finality and for custody's next batch, up to 30 s by default. Turn it on if the nodes are
	// not yours and a false order would cost you. See journal/client-verification.md.
	RequireReceipts bool
	// ReserveSequence, if set, is called before a request is sent as transaction. finalSequence follows the last number of its lane
	// that the Sender has seen become final, or is 0. A program that bounds the numbers there knows after a crash which may still
	// execute. An error fails the request unsent. It must not call the Sender or modify transaction.
	ReserveSequence func(transaction *ledger.Transaction, finalSequence uint64) error
}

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
	// droppedBlockCount is the number of blocks after which a transaction that is in none counts as dropped.
	droppedBlockCount uint64
	// direct is nil if the Sender uses nodes.
	direct *transport.Direct
	// client, network and catalog are nil if direct is set. verifier is also nil if network has no descriptor.
	client   *Client
	network  *api.Network
	catalog  *protocol.LatestCatalog
	verifier *proof.Verifier
	heads    *verify.Heads
	// rulesVersion is nil if direct is set.
	rulesVersion *transport.RulesVersion
	// salt is the ExpiryHeight of every request. Without it, equal requests that two processes send with one key would
	// share an id, and both would take one execution for their own.
	salt     uint64
	capacity *semaphore.Weighted
	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup
	// accountReads shares one read among the transactions that a key rotation has outdated, and among interrupted sequence polls.
	accountReads singleflight.Group
	receiptSlots receiptSlotTable
	// newestCall is the top of a lock-free stack of the calls that have started and have no ordinal yet.
	newestCall atomic.Pointer[callRegistration]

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
	options.PollInterval = cmp.Or(options.PollInterval, max(blockInterval/retriesPerBlock, min(pollIntervalFloor, time.Duration(info.BlockIntervalMs)*time.Millisecond)))
	options.PendingMax = cmp.Or(options.PendingMax, defaultPendingMax)
	s := &Sender{
		ledger: base, chainID: info.ChainID, options: options, blockInterval: blockInterval, salt: saltHeightMin + rand.Uint64N(saltHeightMin),
		capacity: semaphore.NewWeighted(int64(options.PendingMax)),
	}
	config := submit.Config{
		NodeCount: 1, RetryDelay: options.PollInterval, AddJitter: nodepool.AddJitter, GapLengthMax: gapLengthMax, InclusionBlocksMax: inclusionBlocksMin,
		HasCredit:       func(node int) bool { return s.getLink(node).HasCredit() },
		GetResponseTime: func(node int) time.Duration { return s.getLink(node).GetResponseTime() },
	}
	if info.BlockIntervalMs != 0 {
		config.InclusionBlocksMax = max(inclusionBlocksMin, uint64(inclusionTimeFloor/blockInterval))
	}
	// The sender of a funding transfer that a fork has dropped needs the time to resubmit it.
	s.droppedBlockCount = 2 * config.InclusionBlocksMax
	config.RefusalBlocksMax = s.droppedBlockCount
	switch base := base.(type) {
	case ledgerProxy:
		nodes, network := *base.client, *base.network
		if s.verifier, err = nodes.verifyNetwork(&network); err != nil {
			return nil, err
		}
		s.client, s.network, s.heads = &nodes, &network, nodes.connections.getHeads(network.NetworkID, s.verifier)
		s.verifier = s.heads.GetVerifier()
		s.verifier.LearnHandovers(nodes.handoverProof)
		s.verifier.LearnHandovers(network.SignedHead)
		s.catalog = nodes.getLatestCatalog(network.NetworkID, s.verifier)
		s.rulesVersion = nodes.connections.streams.GetRulesVersion(network.NetworkID)
		s.rulesVersion.Observe(getRulesVersion(&network), network.Stale)
		nodes.caller.ObserveHead = s.heads.Observe
		config.NodeCount, config.GapLengthMax = nodes.caller.Len(), reportedGapLengthMax
	case transport.Ledger:
		s.direct, config.HasNoHeartbeats = transport.NewDirect(base, info), true
	default:
		return nil, fmt.Errorf("base has type %T, expected the result of NewLedgerProxy or a Ledger with FollowBlocks", base)
	}
	s.lifetime, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.driver = newDriver(config)
	if s.direct != nil {
		s.workers.Go(func() { s.direct.FollowBlocks(s.lifetime, options.PollInterval) })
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
		s.failWaitingCalls(ErrClosed, func(*traderCall) bool { return true })
		for _, node := range s.nodes {
			if node.link != nil {
				node.link.Close()
			}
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
	if s.direct != nil {
		stats.ResubmittedCount = s.direct.CountResubmissions()
	}
	return stats
}

// Send assigns sequence numbers to requests in order, signs them and makes the first attempt to
// submit them. It returns one Submission for each, which reports a refusal; an attempt that cannot
// reach the ledger is repeated in the background. After an error, nothing was sent.
//
// Through nodes, it adds the exchange's id to the operations that have no protocol.Conditions. It adds no placement deadline.
func (s *Sender) Send(ctx context.Context, requests ...Request) ([]*Submission, error) {
	if s.client != nil && slices.ContainsFunc(requests, func(request Request) bool { return s.needsReceipt(request.Operations) }) {
		if err := s.client.checkNetworkIDKnown(s.network); err != nil {
			return nil, err
		}
	}
	err := s.prepareRequests(ctx, requests)
	if err != nil || len(requests) == 0 {
		return nil, err
	}
	requests, formatErrors := slices.Clone(requests), make([]error, len(requests))
	for index := range requests {
		requests[index].Operations = s.attachExchangeID(requests[index].Operations)
		formatErrors[index] = s.checkFormat(requests[index].Operations)
	}
	attempts := &attemptCounter{remainingCount: len(requests), done: make(chan struct{})}
	submissions := make([]*Submission, len(requests))
	err = s.updateWithCapacity(ctx, len(requests), func() error {
		for index, request := range requests {
			e := s.newRequestEntry(request)
			e.attempts, submissions[index] = attempts, e.submission
			s.startRequestEntry(e, formatErrors[index])
		}
		return nil
	})
	if err != nil {
		return nil, err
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

// prepareRequests reads what the signatures of requests need.
func (s *Sender) prepareRequests(ctx context.Context, requests []Request) error {
	if len(requests) > s.options.PendingMax {
		return fmt.Errorf("%d requests exceed PendingMax %d", len(requests), s.options.PendingMax)
	}
	addresses := make([]ledger.Address, len(requests))
	for index, request := range requests {
		if request.Key == nil || request.Lane >= ledger.LaneCount || len(request.Operations) == 0 {
			return fmt.Errorf("request %d needs a key, a lane below %d and an operation", index, ledger.LaneCount)
		}
		if request.Key.PublicKey().IsEVM() {
			if err := checkRequestRecipients(request); err != nil {
				return fmt.Errorf("request %d: %w", index, err)
			}
		}
		addresses[index] = request.Key.Address()
	}
	return s.loadAccounts(ctx, addresses)
}

// checkFormat returns why the ledger would find a transaction malformed. A node would refuse the whole message for it.
func (s *Sender) checkFormat(operations []ledger.Operation) error {
	unsigned := ledger.SignedTransaction{ChainID: s.chainID, Transaction: ledger.Transaction{ExpiryHeight: s.salt, Operations: operations}}
	_, err := ledger.DecodeSignedTransaction(unsigned.Encode())
	return err
}

// newRequestEntry gives request its sequence number. startRequestEntry must follow before the mutex is released.
func (s *Sender) newRequestEntry(request Request) *entry {
	address := request.Key.Address()
	sender := s.accounts[address]
	sender.key = request.Key
	e := s.newEntry(ledger.Transaction{
		Sender: address, Lane: request.Lane, AuthorityVersion: sender.authorityVersion, ExpiryHeight: s.salt, Operations: request.Operations,
		Sequence: s.machine.GetNextSequence(submit.Lane{Account: address, Index: request.Lane}, sender.sequences[request.Lane]),
	}, request.Key)
	handovers, _ := s.getHandovers()
	e.handoverCount = handovers.Len()
	return e
}

func (s *Sender) startRequestEntry(e *entry, formatErr error) {
	var reservationErr error
	if reserve := s.options.ReserveSequence; reserve != nil {
		reservationErr = reserve(&e.transaction, s.machine.GetFinalSequence(e.getLane()))
	}
	switch s.stats.PendingCount++; {
	case formatErr != nil:
		s.endEntry(e, nil, &RefusedError{Code: ledger.SubmitMalformed, Message: formatErr.Error()})
	case reservationErr != nil:
		s.endEntry(e, nil, reservationErr)
	case s.accounts[e.transaction.Sender].isMissing: // Nothing could revoke it once sent, since such a sender cannot send a no-op either.
		message := fmt.Sprintf("account %s does not exist; send it a transfer first", e.transaction.Sender)
		s.endEntry(e, nil, &RefusedError{Code: ledger.SubmitUnknownAccount, Message: message})
	default:
		s.startDelivery(e)
	}
}

// sendSigned starts the delivery of a transaction that already has its sequence number and signature.
func (s *Sender) sendSigned(ctx context.Context, call *traderCall, signed *ledger.SignedTransaction) error {
	id := signed.ComputeID()
	return s.updateWithCapacity(ctx, 1, func() error {
		if earlier := s.entries[id]; earlier != nil && !earlier.submission.isDone() {
			return fmt.Errorf("%w; its id is %s", ErrAlreadySubmitted, id)
		} else if earlier != nil {
			s.endEntry(earlier, nil, nil) // Its call has ended as unconfirmed, and this one takes over.
		}
		call.entry = s.newEntry(signed.Transaction, nil)
		call.entry.sizeBytes = len(signed.Encode())
		call.entry.call, call.entry.getSigned = call, func() *ledger.SignedTransaction { return signed }
		s.stats.PendingCount++
		s.startDelivery(call.entry)
		return nil
	})
}

// updateWithCapacity waits for the capacity for count entries, and calls addEntries with the mutex. After an error it must have added none.
func (s *Sender) updateWithCapacity(ctx context.Context, count int, addEntries func() error) error {
	if s.capacity.Acquire(ctx, int64(count)) != nil {
		return nodepool.GetContextError(ctx)
	}
	err := ErrClosed
	s.update(func() {
		if !s.isClosed {
			err = addEntries()
		}
		if err != nil {
			s.capacity.Release(int64(count))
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

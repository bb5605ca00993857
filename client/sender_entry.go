package client

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// signatureBytesMax exceeds what a chain id and one signature add to a transaction.
const signatureBytesMax = 128 + ledger.ChainIDBytesMax

// entry is what a Sender keeps of a transaction besides the state in its submit.Machine. The Sender's mutex guards it.
type entry struct {
	// handoverCount is proof.Query.HandoverCount. It is 0 for a no-op or a transaction that was signed elsewhere, which may be older.
	handoverCount int
	submission    *Submission
	transaction   ledger.Transaction
	// getSigned signs at its first call, which needs no mutex.
	getSigned func() *ledger.SignedTransaction
	sizeBytes int
	startTime time.Time
	// isNoOp marks a no-op that the Sender added, which counts toward neither its statistics nor PendingMax.
	isNoOp       bool
	isKeyless    bool
	needsReceipt bool
	// node is the last to which it was sent, if wasSent.
	node    int
	wasSent bool
	// mayBeHeld is set once a node has taken it, or has left it unanswered.
	mayBeHeld bool
	kind      submit.Kind
	// call is nil unless a Trader sent the transaction, and attempts unless Send still waits for its first attempt.
	call     *traderCall
	attempts *attemptCounter

	// claimed is a node's last outcome, or nil. proved replaces it once receipts have been verified.
	claimed, proved *api.TransactionLookup
	// refusals holds the last message of the ledger or of a node for each code. problem is the last failure of a verification.
	refusals map[ledger.SubmitCode]string
	problem  error
	// consumedHeight is a node's head at the first refusal with ledger.SubmitSequenceConsumed, or 0.
	consumedHeight uint64
	// hasFailed is set once it can never execute.
	hasFailed bool
}

// attemptCounter lets Send wait for the first attempts of its transactions.
type attemptCounter struct {
	remainingCount int
	done           chan struct{}
}

func (e *entry) markAttempted() {
	if attempts := e.attempts; attempts != nil {
		if e.attempts, attempts.remainingCount = nil, attempts.remainingCount-1; attempts.remainingCount == 0 {
			close(attempts.done)
		}
	}
}

func (e *entry) hasRefusal(code ledger.SubmitCode) bool {
	_, found := e.refusals[code]
	return found
}

func (e *entry) getLane() submit.Lane {
	return submit.Lane{Account: e.transaction.Sender, Index: e.transaction.Lane}
}

func (s *Sender) needsReceipt(operations []ledger.Operation) bool {
	return s.client != nil && (s.options.RequireReceipts || verify.HasPayment(operations))
}

// newEntry takes a nil key for a transaction that was signed elsewhere.
func (s *Sender) newEntry(transaction ledger.Transaction, key *ledger.PrivateKey) *entry {
	encoded := transaction.AppendTo(nil)
	e := &entry{submission: newSubmission(), transaction: transaction, sizeBytes: len(encoded) + signatureBytesMax, startTime: time.Now(), isKeyless: key == nil}
	e.submission.id = ledger.ComputeTransactionID(s.chainID, encoded)
	e.getSigned = sync.OnceValue(func() *ledger.SignedTransaction { return ledger.SignTransaction(s.chainID, e.transaction, key) })
	return e
}

// newNoOp returns the no-op for a sequence number. It has no salt, so that any process can ask for its receipt.
func newNoOp(lane submit.Lane, sequence, authorityVersion uint64) ledger.Transaction {
	return ledger.Transaction{
		Sender: lane.Account, Lane: lane.Index, Sequence: sequence, AuthorityVersion: authorityVersion, Operations: protocol.WrapOperations(protocol.NoOp{}),
	}
}

// addNoOp does nothing without the key of lane.
func (s *Sender) addNoOp(lane submit.Lane, sequence uint64) {
	if sender := s.accounts[lane.Account]; sender != nil && sender.key != nil {
		if e := s.newEntry(newNoOp(lane, sequence, sender.authorityVersion), sender.key); s.entries[e.submission.id] == nil {
			e.isNoOp = true
			s.startDelivery(e)
		}
	}
}

func (s *Sender) startDelivery(e *entry) {
	operations := e.transaction.Operations
	e.needsReceipt = !e.isNoOp && s.needsReceipt(operations)
	delivery := submit.Delivery{
		ID: e.submission.id, Lane: e.getLane(), Sequence: e.transaction.Sequence, NeedsReceipt: e.needsReceipt,
		IsResumed: e.isKeyless, IsKeyless: e.isKeyless, Deadline: submit.Never,
	}
	switch {
	case e.isNoOp:
		e.kind = submit.KindNoOp
	case e.call != nil && e.call.isOrder:
		delivery.Deadline = e.call.deadline
	case api.IsUrgent(operations):
		e.kind = submit.KindUrgent
		delivery.CancelsAll = e.call != nil && slices.ContainsFunc(s.decodeOperations(operations), func(operation protocol.Operation) bool {
			return operation == protocol.CancelAll{Market: protocol.AllMarkets}
		})
	}
	delivery.Kind, s.entries[delivery.ID] = e.kind, e
	s.machine.Add(delivery)
}

// endEntry stops the delivery of e, and resolves it unless that has happened.
func (s *Sender) endEntry(e *entry, outcome *api.TransactionLookup, err error) {
	s.machine.Remove(e.submission.id)
	delete(s.entries, e.submission.id)
	if _, isRefused := errors.AsType[*RefusedError](err); s.client != nil && (isRefused || errors.Is(err, ErrOverloaded)) {
		e.hasFailed = true
		s.client.unconfirmedIDs.Remove(e.submission.id)
	}
	s.resolveEntry(e, outcome, err)
	if !e.isNoOp {
		s.capacity.Release(1)
	}
}

// resolveEntry tells the caller of e its final outcome, or err.
func (s *Sender) resolveEntry(e *entry, outcome *api.TransactionLookup, err error) {
	if e.isNoOp || e.submission.isDone() {
		return
	}
	if s.stats.PendingCount--; err == nil {
		s.stats.FinalCount++
		e.submission.markIncluded(outcome.Inclusion.Height)
		s.finalHeight = max(s.finalHeight, outcome.Inclusion.Height)
	} else {
		s.stats.FailedCount++
	}
	e.submission.err = err
	close(e.submission.done)
	e.markAttempted()
	if e.call != nil {
		s.assignOrdinals()
		e.call.finalOutcome, e.call.callCountAtResolution = outcome, s.callCount
		e.call.changed.Send()
		s.recordLateFailure(e)
	}
}

func (s *Sender) newUnconfirmedError(id ledger.Hash, transaction *ledger.Transaction, cause error) *UnconfirmedError {
	return &UnconfirmedError{
		TransactionID: id, ChainID: s.chainID, Sender: transaction.Sender, Lane: transaction.Lane, Sequence: transaction.Sequence,
		IsWalletTransfer: s.network != nil && !concernsExchange(s.network, transaction.Operations), Cause: cause,
	}
}

func (s *Sender) explainUnconfirmed(e *entry, cause error) *UnconfirmedError {
	return s.newUnconfirmedError(e.submission.id, &e.transaction, cause)
}

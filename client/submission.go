package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
)

// ErrClosed means that the Sender was closed. A transaction that it had submitted may still execute.
var ErrClosed = errors.New("sender is closed")

// RefusedError means that the ledger does not admit a transaction, and that no copy of it can execute later.
type RefusedError struct {
	Code    ledger.SubmitCode
	Message string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("ledger refused the transaction (%s): %s", e.Code, e.Message)
}

// Submission is the caller's handle on one signed transaction. It is safe for concurrent use.
type Submission struct {
	id ledger.Hash
	// lastHeight is the block that most recently included the transaction.
	lastHeight atomic.Uint64
	included   chan struct{}
	// done is closed once the transaction is final or err is set.
	done chan struct{}
	err  error
}

func newSubmission() *Submission {
	return &Submission{included: make(chan struct{}), done: make(chan struct{})}
}

func (s *Submission) isDone() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

func (s *Submission) markIncluded(height uint64) {
	if height != 0 && s.lastHeight.Swap(height) == 0 {
		close(s.included)
	}
}

// ID returns the transaction id, which no resubmission changes.
func (s *Submission) ID() ledger.Hash { return s.id }

// Done returns a channel that is closed once the transaction is final or Err is set.
func (s *Submission) Done() <-chan struct{} { return s.done }

// Err returns the reason why the transaction failed, or nil while it has not. After an *UnconfirmedError or ErrClosed,
// it may still execute.
func (s *Submission) Err() error {
	if s.isDone() {
		return s.err
	}
	return nil
}

// WaitIncluded waits until a block has included the transaction and returns its height. A fork may
// still move the transaction to another block.
func (s *Submission) WaitIncluded(ctx context.Context) (uint64, error) {
	return s.waitFor(ctx, s.included)
}

// WaitFinal waits until a final block includes the transaction and returns its height.
func (s *Submission) WaitFinal(ctx context.Context) (uint64, error) { return s.waitFor(ctx, s.done) }

func (s *Submission) waitFor(ctx context.Context, stage <-chan struct{}) (uint64, error) {
	select {
	case <-stage:
	case <-s.done:
	case <-ctx.Done():
		return 0, nodepool.GetContextError(ctx)
	}
	if err := s.Err(); err != nil {
		return 0, err
	}
	return s.lastHeight.Load(), nil
}

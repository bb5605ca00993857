package service

import (
	"errors"
	"fmt"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

var errPanic = errors.New("internal error in the ledger")

// ledgerState guards the ledger in memory. It is safe for concurrent use.
type ledgerState struct {
	// chainMutex serializes the changes of the chain. On the leader it is held through a commit.
	chainMutex sync.Mutex

	// mutex guards the fields below. It is taken after chainMutex, and is not held during a commit.
	mutex  sync.Mutex
	ledger *ledgersim.Ledger
	// uncommitted is set while ledger has an update that a majority may lack.
	uncommitted *uncommittedUpdate
	// failure is set when ledger must no longer be read: it differs from the disk, or is closed.
	failure error
	// reportPanic is called with the mutex held, after a panic has cost the mempool.
	reportPanic func(error)
}

// callWithRecovery converts a panic of use into an error that wraps errPanic. Otherwise net/http would recover it, and
// the next block would be built from a half-changed mempool. The caller holds the mutex.
func (s *ledgerState) callWithRecovery(use func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v", errPanic, value)
			s.ledger.DiscardMempool()
			s.reportPanic(err)
		}
	}()
	return use()
}

// Close waits for the change in progress and makes every later call fail.
func (s *ledgerState) Close() {
	_ = s.changeChain(func() error { // After a failure, every call fails already.
		s.failure = httpapi.ErrClosed
		return nil
	})
}

// useLedger calls use with the mutex held. use may change the mempool, but not the chain. It must not reveal
// the effects of s.uncommitted.
func (s *ledgerState) useLedger(use func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	return s.callWithRecovery(use)
}

// readLedger returns the result of calling read with the mutex held, and the update that was then uncommitted.
func readLedger[Result any](
	state *ledgerState, read func(*ledgersim.Ledger) Result,
) (result Result, uncommitted *uncommittedUpdate, err error) {
	err = state.useLedger(func() error {
		result, uncommitted = read(state.ledger), state.uncommitted
		return nil
	})
	return result, uncommitted, err
}

// changeChain is useLedger for a caller that applies committed blocks. It waits for proposeUpdate to return.
func (s *ledgerState) changeChain(change func() error) error {
	s.chainMutex.Lock()
	defer s.chainMutex.Unlock()
	return s.useLedger(func() error {
		err := s.callWithRecovery(change)
		if errors.Is(err, errPanic) {
			s.failure = err // The accounts may be half changed.
		}
		return err
	})
}

// proposeUpdate calls build with the mutex held, and then commit without it, so that admission and queries
// continue meanwhile. If commit fails or build panics, it calls restore with the mutex held, and that result becomes s.failure.
func (s *ledgerState) proposeUpdate(
	build func(*ledgersim.Ledger) (store.Update, error), commit func(store.Update) error, restore func(commitErr error) error,
) error {
	s.chainMutex.Lock()
	defer s.chainMutex.Unlock()
	var update store.Update
	err := s.useLedger(func() error {
		committedHeight := s.ledger.Head().Height
		err := s.callWithRecovery(func() (err error) {
			update, err = build(s.ledger)
			return err
		})
		if errors.Is(err, errPanic) {
			s.failure = restore(err)
		} else if err == nil {
			s.uncommitted = &uncommittedUpdate{Update: update, committedHeight: committedHeight, ended: make(chan struct{})}
		}
		return err
	})
	if err != nil {
		return err
	}
	err = commit(update)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		if s.failure = restore(err); s.failure != nil {
			err = s.failure
		}
	}
	s.uncommitted.commitErr = err
	close(s.uncommitted.ended)
	s.uncommitted = nil
	return err
}

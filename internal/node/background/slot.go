package background

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const preemptionPollInterval = 100 * time.Millisecond

// ErrPreempted is the result of a replay that a Slot has refused or cancelled.
var ErrPreempted = errors.New("another replay has precedence")

// Slot runs one replay at a time, in the order of the calls, because each holds a copy of the state.
type Slot struct {
	isReserved func() bool
	lock       *semaphore.Weighted
	// waitingCount and urgentCount count the calls of RunReplay and of RunUrgentReplay that wait for lock.
	waitingCount, urgentCount atomic.Int32
}

// NewSlot returns a Slot that preempts every replay while isReserved, unless nil, returns true.
func NewSlot(isReserved func() bool) *Slot {
	return &Slot{isReserved: isReserved, lock: semaphore.NewWeighted(1)}
}

// RunReplay waits for the slot and calls replay, which must load its own chain and not keep it.
func (s *Slot) RunReplay(ctx context.Context, replay func(context.Context) error) error {
	s.waitingCount.Add(1)
	err := s.lock.Acquire(ctx, 1)
	s.waitingCount.Add(-1)
	if err != nil {
		return err
	}
	return s.runAndRelease(ctx, s.isPreempted, replay)
}

// RunLowPriorityReplay is RunReplay, but a waiting call of RunReplay preempts it too.
func (s *Slot) RunLowPriorityReplay(ctx context.Context, replay func(context.Context) error) error {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	return s.runAndRelease(ctx, func() bool { return s.isPreempted() || s.waitingCount.Load() > 0 }, replay)
}

// RunUrgentReplay preempts the slot's other replays, and calls replay once they have ended, or after timeout.
// Later ones wait for it. It ignores isReserved.
func (s *Slot) RunUrgentReplay(timeout time.Duration, replay func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	acquired := make(chan struct{})
	s.urgentCount.Add(1)
	go func() {
		err := s.lock.Acquire(ctx, 1)
		s.urgentCount.Add(-1)
		if err == nil {
			close(acquired)
			<-ctx.Done()
			s.lock.Release(1)
		}
	}()
	select {
	case <-acquired:
	case <-time.After(timeout):
	}
	replay()
}

// runAndRelease requires that the caller has acquired s.lock.
func (s *Slot) runAndRelease(ctx context.Context, isPreempted func() bool, replay func(context.Context) error) error {
	defer s.lock.Release(1)
	if isPreempted() {
		return ErrPreempted
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, preemptionPollInterval) {
			if isPreempted() {
				cancel(ErrPreempted)
			}
		}
	}()
	err := replay(ctx)
	if err != nil && errors.Is(context.Cause(ctx), ErrPreempted) {
		return ErrPreempted
	}
	return err
}

func (s *Slot) isPreempted() bool {
	return s.urgentCount.Load() > 0 || (s.isReserved != nil && s.isReserved())
}

package background

import (
	"context"
	"errors"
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
}

// NewSlot returns a Slot that preempts every replay while isReserved, unless nil, returns true.
func NewSlot(isReserved func() bool) *Slot {
	return &Slot{isReserved: isReserved, lock: semaphore.NewWeighted(1)}
}

// RunReplay waits for the slot and calls replay, which must load its own chain and not keep it.
func (s *Slot) RunReplay(ctx context.Context, replay func(context.Context) error) error {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.lock.Release(1)
	if s.isPreempted() {
		return ErrPreempted
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, preemptionPollInterval) {
			if s.isPreempted() {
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
	return s.isReserved != nil && s.isReserved()
}

package replication

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// ReadAgeUsual is an age within which a healthy replica has a confirmed read without asking for one.
	ReadAgeUsual = electionTimeout
	// Each read costs a round of heartbeats, so shortestReadInterval bounds what clients can add to Raft's traffic.
	shortestReadInterval = 10 * time.Millisecond
	longestReadInterval  = 200 * time.Millisecond
)

// readScheduler shares each of Raft's ReadIndex rounds among all waiting readers. The id of a read is the
// time since startTime at which it was requested.
type readScheduler struct {
	startTime   time.Time
	demand      wait.Signal
	requests    chan uint64
	confirmedID wait.Value[uint64]
}

func newReadScheduler() *readScheduler {
	scheduler := &readScheduler{startTime: time.Now(), demand: wait.NewSignal(), requests: make(chan uint64)}
	scheduler.confirmedID.Store(0)
	return scheduler
}

func (r *readScheduler) requestReads(ctx context.Context) error {
	for wait.Sleep(ctx, shortestReadInterval) {
		select {
		case <-r.demand:
		case <-time.After(longestReadInterval):
		case <-ctx.Done():
		}
		select {
		case r.requests <- uint64(time.Since(r.startTime)):
		case <-ctx.Done():
		}
	}
	return nil
}

func (r *readScheduler) publishConfirmation(id uint64) {
	if previousID, _ := r.confirmedID.Load(); id > previousID {
		r.confirmedID.Store(id)
	}
}

// ConfirmRead returns once this replica has applied every command that was committed ageMax before the call.
// With an ageMax of 0 it takes a round trip to a majority, and holds whatever the clocks do. It waits for as long
// as there is no leader, so ctx must end with the Leadership.
func (g *Group) ConfirmRead(ctx context.Context, ageMax time.Duration) error {
	expiredID := time.Since(g.reads.startTime) - ageMax
	for {
		confirmedID, advanced := g.reads.confirmedID.Load()
		if g.isSingle() || time.Duration(confirmedID) > expiredID {
			return nil
		}
		g.reads.demand.Send()
		select {
		case <-advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

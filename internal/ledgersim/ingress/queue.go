package ingress

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/time/rate"
)

const (
	// BodyBytesMax caps Upload.BodyBytes. It is also the burst that an idle Queue admits at once.
	BodyBytesMax = 2 << 20
	// listedWeight is the number of other clients whose share a listed client has.
	listedWeight   = 16
	waitTimeout    = 10 * time.Second
	queueLengthMax = 4096
)

// ErrOverloaded means that an Upload waited too long, or was the last of a full Queue.
var ErrOverloaded = errors.New("the ledger receives more submissions than its blocks can hold; retry with fewer at once")

// Upload describes a request body that has not been read.
type Upload struct {
	ClientKey string
	IsListed  bool
	BodyBytes int
}

// Queue admits uploads at a rate in bytes, by self-clocked fair queueing. Clients have equal shares, which their
// waiting uploads divide. So a small upload overtakes large ones, even of the same client. It is safe for
// concurrent use.
type Queue struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
	timer   *time.Timer
	waiters *btree.BTreeG[*waiter]
	// waiterCounts has an entry for each client with waiters.
	waiterCounts map[string]int
	// virtualTime is the largest finishTime that has been admitted.
	virtualTime  uint64
	arrivalCount uint64
}

type waiter struct {
	Upload
	finishTime   uint64
	arrivalIndex uint64
	result       chan error
}

// NewQueue returns an empty Queue.
func NewQueue(bytesPerSecond int) *Queue {
	q := &Queue{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), BodyBytesMax), waiterCounts: map[string]int{}}
	q.waiters = btree.NewBTreeG(func(first, second *waiter) bool {
		return cmp.Or(cmp.Compare(first.finishTime, second.finishTime), cmp.Compare(first.arrivalIndex, second.arrivalIndex)) < 0
	})
	q.timer = time.AfterFunc(waitTimeout, func() { q.updateState(func() {}) })
	q.timer.Stop()
	return q
}

// SetRate replaces the rate with a positive one.
func (q *Queue) SetRate(bytesPerSecond int) {
	q.updateState(func() { q.limiter.SetLimit(rate.Limit(bytesPerSecond)) })
}

// WaitForAdmission returns nil when upload may be read, or ErrOverloaded, or the cause of ctx.
func (q *Queue) WaitForAdmission(ctx context.Context, upload Upload) error {
	ctx, cancel := context.WithTimeoutCause(ctx, waitTimeout, ErrOverloaded)
	defer cancel()
	added := &waiter{Upload: upload, result: make(chan error, 1)}
	q.updateState(func() { q.addWaiter(added) })
	select {
	case err := <-added.result:
		return err
	case <-ctx.Done():
		q.updateState(func() { q.removeWaiter(added, context.Cause(ctx)) })
		return <-added.result
	}
}

func (q *Queue) addWaiter(added *waiter) {
	q.waiterCounts[added.ClientKey]++
	cost := added.BodyBytes * q.waiterCounts[added.ClientKey]
	if !added.IsListed {
		cost *= listedWeight
	}
	q.arrivalCount++
	added.finishTime, added.arrivalIndex = q.virtualTime+uint64(cost), q.arrivalCount
	q.waiters.Set(added)
	if last, _ := q.waiters.Max(); q.waiters.Len() > queueLengthMax {
		q.removeWaiter(last, ErrOverloaded)
	}
}

// removeWaiter gives removed its result, unless it has one.
func (q *Queue) removeWaiter(removed *waiter, result error) {
	if _, found := q.waiters.Delete(removed); !found {
		return
	}
	if q.waiterCounts[removed.ClientKey]--; q.waiterCounts[removed.ClientKey] == 0 {
		delete(q.waiterCounts, removed.ClientKey)
	}
	removed.result <- result
}

// updateState calls update with the mutex held, and then admits the waiters that the rate allows.
func (q *Queue) updateState(update func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	update()
	for first, found := q.waiters.Min(); found; first, found = q.waiters.Min() {
		if now := time.Now(); !q.limiter.AllowN(now, first.BodyBytes) {
			delaySeconds := (float64(first.BodyBytes) - q.limiter.TokensAt(now)) / float64(q.limiter.Limit())
			q.timer.Reset(time.Duration(delaySeconds*float64(time.Second)) + time.Microsecond)
			return
		}
		q.virtualTime = max(q.virtualTime, first.finishTime)
		q.removeWaiter(first, nil)
	}
}

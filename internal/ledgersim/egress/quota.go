package egress

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// A signer's writes have ClassSigner for one second in quotaDivisor, after a burst of quotaBurst. A block costs an
	// honest signer a fraction of a second.
	quotaDivisor = 2
	quotaBurst   = 8 * time.Second
	// trackedSignersMax exceeds the keys of several authorities.
	trackedSignersMax = 1024
)

// signerQuotas bounds the time for which one key, or whoever replays its credential, keeps the other classes waiting.
// It counts time and not bytes, because a client that stops reading costs the most. It is safe for concurrent use.
type signerQuotas struct {
	mutex sync.Mutex
	// refillTimes holds the time at which each key's quota is full again.
	refillTimes *simplelru.LRU[string, time.Time]
}

func newSignerQuotas() *signerQuotas {
	refillTimes, _ := simplelru.NewLRU[string, time.Time](trackedSignersMax, nil) // It fails only for a size below 1.
	return &signerQuotas{refillTimes: refillTimes}
}

// tryBeginWrite charges key for suspensionTimeout, if it has that much. endWrite refunds the part that has not passed.
func (q *signerQuotas) tryBeginWrite(key string) (endWrite func(), isAllowed bool) {
	startTime := time.Now()
	return func() { q.tryCharge(key, min(0, time.Since(startTime)-suspensionTimeout)) }, q.tryCharge(key, suspensionTimeout)
}

func (q *signerQuotas) tryCharge(key string, cost time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	refillTime, _ := q.refillTimes.Get(key)
	refillDelay := max(0, refillTime.Sub(now)) + quotaDivisor*cost
	if refillDelay > quotaDivisor*quotaBurst {
		return false
	}
	q.refillTimes.Add(key, now.Add(refillDelay))
	return true
}

// sharedQuota lets all signers together suspend the other classes for half of the time, after a burst of quotaBurst.
// Two keys that take turns could otherwise do so all the time.
type sharedQuota struct {
	// debt is the time with a suspension, less the later time without one.
	debt       time.Duration
	updateTime time.Time
}

func (q *sharedQuota) advanceTime(wasSuspended bool) {
	now := time.Now()
	elapsed := now.Sub(q.updateTime)
	if q.updateTime = now; wasSuspended {
		q.debt += elapsed
	} else {
		q.debt -= min(q.debt, elapsed)
	}
}

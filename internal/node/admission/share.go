package admission

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// controlPeriod is the time between two changes of a Share's rate.
	controlPeriod = 100 * time.Millisecond
	// bucketsMax bounds a Share's memory. The client that was charged longest ago is forgotten first.
	bucketsMax = 1 << 17
	// demandMin is the part of Limits.TotalPerSecondMin below which a client's demand is neglected.
	demandMin = 1e-4
	// Share.fillRate grows by at most fillStepMax in a period, because credit takes two periods to become work.
	fillStepMax = 1.5
)

// Limits configures a Share. Costs have the unit of their class.
type Limits struct {
	// ClientPerSecondMax and ClientBurstMax bound each client. They shrink together while work waits.
	ClientPerSecondMax, ClientBurstMax float64
	// TotalPerSecondMin is what all clients together get at any delay, since a delay under light traffic has another cause.
	TotalPerSecondMin float64
	// DelayTarget is the delay above which the rate falls.
	DelayTarget time.Duration
}

// bucket is the state of one client.
type bucket struct {
	// emptyLevel is the value of Share.level at which the balance is 0.
	emptyLevel float64
	// demand is the client's smoothed cost in one second. It is 0 exactly if the bucket is not in Share.active.
	demand float64
	// heapIndex is the index in Share.exhausted, or -1.
	heapIndex int
	waiters   []func()
}

// Share divides one class of work among the clients, max-min fairly. It takes time as an input, and is not safe for concurrent use.
type Share struct {
	limits   Limits
	capacity capacity
	random   *rand.Rand
	// totalPerSecondMax is the argument of LimitTotal.
	totalPerSecondMax float64
	// downstreamPerSecond is the argument of SetDownstreamRate.
	downstreamPerSecond float64
	// level is what each bucket has been offered so far, and rate its fair increase in one second.
	level, rate float64
	// fillRate is the actual increase. It exceeds rate while no work waits and a crowd leaves the total unused, because its debts can take
	// minutes to repay at its fair rate, and many belong to clients that have left.
	fillRate float64
	buckets  *simplelru.LRU[string, *bucket]
	// exhausted holds the buckets whose balance is not positive.
	exhausted bucketHeap
	// active holds the buckets that were charged recently, and periodCost is the sum of the current period's charges.
	active     []*bucket
	periodCost float64

	advanceTime, periodTime time.Time
	delaySum                time.Duration
	delayCount              int
}

// NewShare returns a Share whose buckets are full.
func NewShare(limits Limits, now time.Time) *Share {
	s := &Share{
		limits: limits, capacity: capacity{spareSeconds: spareDurationMax.Seconds()}, totalPerSecondMax: math.Inf(1), downstreamPerSecond: math.Inf(1),
		random: rand.New(rand.NewPCG(0, 0)), rate: limits.ClientPerSecondMax, fillRate: limits.ClientPerSecondMax, advanceTime: now, periodTime: now,
	}
	s.buckets, _ = simplelru.NewLRU(bucketsMax, func(_ string, forgotten *bucket) { // It fails only for a size below 1.
		if forgotten.heapIndex >= 0 {
			heap.Remove(&s.exhausted, forgotten.heapIndex)
			forgotten.wakeWaiters()
		}
	})
	return s
}

// LimitTotal caps what all clients together get in one second, whatever the delay. Infinity removes the cap.
func (s *Share) LimitTotal(perSecond float64) { s.totalPerSecondMax = perSecond }

// SetDownstreamRate caps the total at what the receiver of the work takes in a second, but not below Limits.TotalPerSecondMin.
func (s *Share) SetDownstreamRate(perSecond float64) {
	s.downstreamPerSecond = max(perSecond, s.limits.TotalPerSecondMin)
}

// Advance fills the buckets up to the time now, at which work waits for delay.
func (s *Share) Advance(now time.Time, delay time.Duration) {
	s.delaySum, s.delayCount = s.delaySum+delay, s.delayCount+1
	if elapsed := now.Sub(s.periodTime); elapsed >= controlPeriod {
		s.updateRate(elapsed)
		s.periodTime, s.delaySum, s.delayCount = now, 0, 0
	}
	s.level, s.advanceTime = s.level+s.fillRate*now.Sub(s.advanceTime).Seconds(), now
	for len(s.exhausted) > 0 && s.exhausted[0].emptyLevel < s.level {
		heap.Pop(&s.exhausted).(*bucket).wakeWaiters()
	}
}

func (s *Share) updateRate(elapsed time.Duration) {
	delay, hasCrowd := s.delaySum/time.Duration(s.delayCount), len(s.exhausted) >= crowdClientCount
	total := min(s.totalPerSecondMax, s.downstreamPerSecond, s.capacity.update(&s.limits, elapsed, delay, s.periodCost, hasCrowd))
	rate := s.limits.ClientPerSecondMax
	if total < rate*float64(len(s.active)+len(s.exhausted)+1) {
		demands, unboundedCount := make([]float64, 0, len(s.active)), len(s.exhausted)
		for _, active := range s.active {
			switch {
			case active.heapIndex >= 0:
			case s.level-active.emptyLevel < s.getBurst()/2: // It uses its credit as fast as that arrives.
				unboundedCount++
			default:
				demands = append(demands, active.demand)
			}
		}
		// No client gets more than the total, so that one which has been idle cannot undo the limit.
		rate = min(rate, total, computeFairLevel(total, demands, unboundedCount))
	}
	decay := math.Exp(-elapsed.Seconds() / smoothingDuration.Seconds())
	s.active = slices.DeleteFunc(s.active, func(active *bucket) bool {
		if active.demand *= decay; active.demand < demandMin*s.limits.TotalPerSecondMin {
			active.demand = 0
		}
		return active.demand == 0
	})
	s.fillRate *= min(math.Sqrt(total*elapsed.Seconds()/max(1, s.periodCost)), fillStepMax)
	if !hasCrowd || delay > s.limits.DelayTarget || s.fillRate < rate {
		s.fillRate = rate
	}
	s.rate, s.fillRate, s.periodCost = rate, min(s.fillRate, s.limits.ClientPerSecondMax), 0
}

// GetFraction returns the part of ClientPerSecondMax that each client gets now.
func (s *Share) GetFraction() float64 { return s.rate / s.limits.ClientPerSecondMax }

// GetAdmittedShare returns the part of the active clients that do not wait for a balance because the node is busy.
func (s *Share) GetAdmittedShare() float64 {
	if s.GetFraction() == 1 {
		return 1
	}
	return 1 - float64(len(s.exhausted))/float64(max(1, len(s.active), len(s.exhausted)))
}

// CountExhausted returns the number of clients whose balance is not positive.
func (s *Share) CountExhausted() int { return len(s.exhausted) }

// getBurst is positive, so that a client which has been idle may always send once.
func (s *Share) getBurst() float64 { return max(1, s.limits.ClientBurstMax*s.GetFraction()) }

// GetBalance returns what client may spend now. It is negative while the client repays a debt.
func (s *Share) GetBalance(client string) float64 {
	if known, isKnown := s.buckets.Peek(client); isKnown {
		return min(s.level-known.emptyLevel, s.getBurst())
	}
	return s.getBurst()
}

// EstimateWait returns the time until client has a positive balance at the current rate, or waitMax if that is sooner.
func (s *Share) EstimateWait(client string, waitMax time.Duration) time.Duration {
	debt := -s.GetBalance(client)
	switch {
	case debt < 0:
		return 0
	case debt >= s.fillRate*waitMax.Seconds():
		return waitMax
	default:
		return time.Duration(debt/s.fillRate*float64(time.Second)) + time.Millisecond
	}
}

// Charge takes cost from the balance of client, even if that leaves a debt.
func (s *Share) Charge(client string, cost float64) {
	if cost <= 0 {
		return
	}
	charged, isKnown := s.buckets.Get(client)
	if !isKnown {
		charged = &bucket{emptyLevel: math.Inf(-1), heapIndex: -1}
		s.buckets.Add(client, charged)
	}
	if charged.demand == 0 {
		s.active = append(s.active, charged)
	}
	charged.demand, s.periodCost = charged.demand+cost/smoothingDuration.Seconds(), s.periodCost+cost
	if s.rate < s.limits.ClientPerSecondMax {
		// Without jitter, the clients that ran out of credit together would get it back together.
		cost *= 0.5 + s.random.Float64()
	}
	charged.emptyLevel = max(charged.emptyLevel, s.level-s.getBurst()) + cost
	if charged.heapIndex >= 0 {
		heap.Fix(&s.exhausted, charged.heapIndex)
	} else if charged.emptyLevel >= s.level {
		heap.Push(&s.exhausted, charged)
	}
}

// AwaitBalance calls wake once, as soon as client has a positive balance. wake must not block or use the Share.
func (s *Share) AwaitBalance(client string, wake func()) {
	if known, isKnown := s.buckets.Peek(client); isKnown && known.heapIndex >= 0 && len(known.waiters) < waitersMax {
		known.waiters = append(known.waiters, wake)
	} else if !isKnown || known.heapIndex < 0 {
		wake()
	}
}

// waitersMax bounds the callbacks of one client, which may have closed their connections. A further one is never called,
// and its connection learns of its credit with the next heartbeat.
const waitersMax = 1024

func (b *bucket) wakeWaiters() {
	for _, wake := range b.waiters {
		wake()
	}
	b.waiters = nil
}

// bucketHeap implements heap.Interface, with the smallest debt first.
type bucketHeap []*bucket

func (h bucketHeap) Len() int           { return len(h) }
func (h bucketHeap) Less(i, j int) bool { return h[i].emptyLevel < h[j].emptyLevel }

func (h bucketHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *bucketHeap) Push(item any) {
	pushed := item.(*bucket)
	pushed.heapIndex, *h = len(*h), append(*h, pushed)
}

func (h *bucketHeap) Pop() any {
	lastIndex := len(*h) - 1
	popped := (*h)[lastIndex]
	popped.heapIndex, (*h)[lastIndex], *h = -1, nil, (*h)[:lastIndex]
	return popped
}

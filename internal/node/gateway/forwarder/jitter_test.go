package forwarder

import (
	"math/rand/v2"
	"testing"
	"time"
)

// offerOrdersWithJitter adds a new random delay below jitter to the round trips every 50 ms. Its results cover all of duration.
func (l *pacedLoad) offerOrdersWithJitter(duration, jitter time.Duration) (admittedPerSecond int, cancelDelayMax time.Duration) {
	const step = 50 * time.Millisecond
	random, admittedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range duration / step {
		l.useLedger(func() { l.extraDelay = time.Duration(random.Int64N(int64(jitter))) })
		l.offerOrders(step)
		admittedCount, cancelDelayMax = admittedCount+l.admittedCount, max(cancelDelayMax, l.cancelDelayMax)
	}
	return admittedCount / int(duration/time.Second), cancelDelayMax
}

func TestJitterOfTheRouteLimitsNoOrders(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.offerOrdersWithJitter(10*time.Second, 200*time.Millisecond)
		if admittedPerSecond, _ := l.offerOrdersWithJitter(20*time.Second, 200*time.Millisecond); admittedPerSecond < offeredPerSecond {
			l.t.Errorf("the node admitted %d transactions a second, expected at least %d", admittedPerSecond, offeredPerSecond)
		}
	})
}

// The ledger reports all of its queue, or none of it.
func TestJitterHidesNoSlowLedger(t *testing.T) {
	const jitter = 200 * time.Millisecond
	for reportedMax, expectedDelayMax := range map[time.Duration]time.Duration{time.Hour: time.Second, time.Microsecond: 2 * time.Second} {
		runWithPacedLoad(t, func(l *pacedLoad) {
			l.offerOrdersWithJitter(5*time.Second, jitter)
			l.useLedger(func() { l.serviceTime, l.reportedServiceTimeMax = 2*offerInterval, reportedMax })
			l.offerOrdersWithJitter(10*time.Second, jitter)
			if _, cancelDelayMax := l.offerOrdersWithJitter(20*time.Second, jitter); cancelDelayMax > expectedDelayMax {
				l.t.Errorf("with reports of up to %s, a cancel took %s, expected at most %s", reportedMax, cancelDelayMax, expectedDelayMax)
			}
			l.useLedger(func() { l.serviceTime = 0 })
			l.offerOrdersWithJitter(30*time.Second, jitter)
			if admittedPerSecond, _ := l.offerOrdersWithJitter(5*time.Second, jitter); admittedPerSecond < offeredPerSecond {
				l.t.Errorf("after the ledger's recovery, the node admitted %d transactions a second, expected at least %d", admittedPerSecond, offeredPerSecond)
			}
		})
	}
}

// Batches overtake each other in front of the queue, so its start resembles jitter. With 0, the ledger is of release 0.5.0.
func TestUnreportedQueueStartsTheLimitInTime(t *testing.T) {
	for _, reportedMax := range []time.Duration{0, time.Microsecond, 50 * time.Millisecond} {
		runWithPacedLoad(t, func(l *pacedLoad) {
			l.useLedger(func() { l.serviceTime, l.reportedServiceTimeMax = 4*offerInterval, reportedMax })
			if l.offerOrders(10 * time.Second); l.cancelDelayMax > 2*time.Second {
				l.t.Errorf("with reports of up to %s, a cancel took %s, expected at most 2s", reportedMax, l.cancelDelayMax)
			}
		})
	}
}

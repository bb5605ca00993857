package forwarder

import (
	"math"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// pacedLoad offers offeredPerSecond orders from orderSenderCount accounts. One more account only cancels.
	offeredPerSecond = 400
	orderSenderCount = 50
	offerInterval    = time.Second / offeredPerSecond
)

// pacedLoad admits orders as the node's policy would, up to Forwarder.GetOrderLimit.
type pacedLoad struct {
	*fixture
	inputDelay              time.Duration
	orderCount, cancelCount int
	creditBytes             float64
	// admittedBytesPerSecondMin is what the load admits under any limit.
	admittedBytesPerSecondMin float64
	pendingCancels            map[Receipt]time.Time
	// These describe the last call of offerOrders.
	cancelDelayMax              time.Duration
	admittedCount, limitedCount int
}

func runWithPacedLoad(t *testing.T, run func(*pacedLoad)) {
	runWithLedgerOptions(t, orderSenderCount+1, ledgersim.Options{Profile: ledger.ProfileFast, MempoolBytesMax: 1 << 30}, func(f *fixture) {
		load := &pacedLoad{fixture: f, pendingCancels: map[Receipt]time.Time{}}
		load.offerOrders(2 * time.Second)
		require.Equal(t, 0, load.limitedCount)
		run(load)
	})
}

func (l *pacedLoad) offerOrders(duration time.Duration) {
	const offersPerCancel = 40
	l.cancelDelayMax, l.admittedCount, l.limitedCount = 0, 0, 0
	for index := range int(duration / offerInterval) {
		limit := l.GetOrderLimit(l.inputDelay)
		if !math.IsInf(limit, 1) {
			l.limitedCount++
		}
		if l.creditBytes = min(l.creditBytes+max(limit, l.admittedBytesPerSecondMin)*offerInterval.Seconds(), ledger.DataBytesMax); l.creditBytes > 0 {
			receipt := l.submitOne(l.signOperations(l.orderCount%orderSenderCount, uint64(l.orderCount/orderSenderCount), newFiller(ledger.DataBytesMax)))
			l.creditBytes -= float64(receipt.GetTransaction().WorkBytes)
			l.orderCount, l.admittedCount = l.orderCount+1, l.admittedCount+1
		}
		if index%offersPerCancel == 0 {
			l.pendingCancels[l.submitOne(l.signOperations(orderSenderCount, uint64(l.cancelCount), cancel))] = time.Now()
			l.cancelCount, l.admittedCount = l.cancelCount+1, l.admittedCount+1
		}
		time.Sleep(offerInterval)
		for receipt, startTime := range l.pendingCancels {
			if l.cancelDelayMax = max(l.cancelDelayMax, time.Since(startTime)); receipt.GetState().Stage == api.StageMempool {
				delete(l.pendingCancels, receipt)
			}
		}
	}
}

func TestSlowLedgerStaysBusyAndDelaysNoCancel(t *testing.T) {
	for _, capacityPerSecond := range []int{offeredPerSecond / 2, offeredPerSecond / 4} {
		runWithPacedLoad(t, func(l *pacedLoad) {
			const measuredSeconds = 10
			l.useLedger(func() { l.serviceTime = time.Second / time.Duration(capacityPerSecond) })
			l.offerOrders(10 * time.Second)
			l.offerOrders(measuredSeconds * time.Second)
			if usedPercent := 100 * l.admittedCount / measuredSeconds / capacityPerSecond; usedPercent < 70 || l.cancelDelayMax > roundTrip+500*time.Millisecond {
				l.t.Errorf("at a capacity of %d a second, the load used %d%% of it and a cancel took %s", capacityPerSecond, usedPercent, l.cancelDelayMax)
			}
			l.useLedger(func() { l.serviceTime = 0 })
			l.offerOrders(6 * time.Second)
			l.offerOrders(time.Second)
			require.Equal(l.t, 0, l.limitedCount)
			time.Sleep(time.Second)
			l.useLedger(func() { require.Equal(l.t, l.orderCount+l.cancelCount, len(l.arrivals)) })
		})
	}
}

func TestSuddenlySlowLedgerGetsLittleBeforeTheLimit(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.useLedger(func() { l.serviceTime = 3 * offerInterval })
		l.offerOrders(4 * time.Second)
		if delayMax := 1250 * time.Millisecond; l.cancelDelayMax > delayMax {
			l.t.Errorf("a cancel took %s, expected at most %s", l.cancelDelayMax, delayMax)
		}
	})
}

func TestExpectedFailureSuddenlySlowLedgerDelaysNoCancelBeyondASecond(t *testing.T) {
	var cancelDelayMax time.Duration
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.useLedger(func() { l.serviceTime = 4 * offerInterval })
		l.offerOrders(4 * time.Second)
		cancelDelayMax = l.cancelDelayMax
	})
	require.ExpectedFailure(t, "LIMIT-5", cancelDelayMax > time.Second)
}

func TestPauseOfTheLedgerLeavesNoLimit(t *testing.T) {
	for _, pause := range []time.Duration{200 * time.Millisecond, 450 * time.Millisecond, 1500 * time.Millisecond} {
		runWithPacedLoad(t, func(l *pacedLoad) {
			l.useLedger(func() { l.idleTime = time.Now().Add(pause) })
			l.offerOrders(pause + 2*time.Second)
			l.offerOrders(time.Second)
			require.Equal(l.t, 0, l.limitedCount)
		})
	}
}

func TestMoreDistantLeaderStartsNoLimit(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.useLedger(func() { l.extraDelay = roundTrip })
		l.HandleLedgerConnect()
		l.offerOrders(5 * time.Second)
		require.Equal(l.t, 0, l.limitedCount)
	})
}

func TestNewConnectionsAfterAnIdlePeriodStartNoLimit(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		time.Sleep(time.Minute)
		l.useLedger(func() { l.extraDelay = roundTrip })
		l.offerOrders(3 * roundTrip)
		l.useLedger(func() { l.extraDelay = 0 })
		l.offerOrders(2 * time.Second)
		require.Equal(l.t, 0, l.limitedCount)
	})
}

func TestLongerRouteEndsItsLimit(t *testing.T) {
	for _, extraDelay := range []time.Duration{130 * time.Millisecond, roundTrip, 2 * roundTrip} {
		runWithPacedLoad(t, func(l *pacedLoad) {
			l.useLedger(func() { l.extraDelay = extraDelay })
			l.offerOrders(5 * time.Second)
			if limitedDuration := time.Duration(l.limitedCount) * offerInterval; limitedDuration > 2200*time.Millisecond {
				l.t.Errorf("a rise by %s limited orders for %s, expected at most 2.2s", extraDelay, limitedDuration)
			}
			l.offerOrders(time.Second)
			require.Equal(l.t, 0, l.limitedCount)
		})
	}
}

// The route stays the same, while the ledger slows until it carries less than pacedBytesPerSecondMin, and less than the node admits.
func TestOwnQueueAtTheLedgerStaysShortBelowTheMinimumRate(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.admittedBytesPerSecondMin = 32_000
		for _, offerCount := range []time.Duration{4, 8, 16, 24} {
			l.useLedger(func() { l.serviceTime = offerCount * offerInterval })
			l.offerOrders(5 * time.Second)
		}
		if l.offerOrders(time.Minute); l.cancelDelayMax > time.Second {
			l.t.Errorf("a cancel took %s, expected at most 1s", l.cancelDelayMax)
		}
	})
}

func TestLimitEndsAlthoughRoundTripsStayAboveTheirLeast(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.useLedger(func() { l.serviceTime = 2 * offerInterval })
		l.offerOrders(3 * time.Second)
		l.useLedger(func() { l.serviceTime, l.jitterDelay = 0, 40*time.Millisecond })
		l.offerOrders(9 * time.Second)
		l.offerOrders(time.Second)
		require.Equal(l.t, 0, l.limitedCount)
	})
}

func TestLimitDoesNotOutlastAnIdlePeriod(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.useLedger(func() { l.serviceTime = 4 * offerInterval })
		l.offerOrders(4 * time.Second)
		time.Sleep(time.Second)
		l.useLedger(func() { l.serviceTime = 0 })
		time.Sleep(time.Minute)
		l.offerOrders(2 * roundTrip)
		l.offerOrders(time.Second)
		require.Equal(l.t, 0, l.limitedCount)
	})
}

func TestWaitForTheOwnProcessorStartsNoLimit(t *testing.T) {
	runWithPacedLoad(t, func(l *pacedLoad) {
		l.inputDelay = 100 * time.Millisecond
		l.useLedger(func() { l.extraDelay = localWaitCount * l.inputDelay })
		l.offerOrders(3 * time.Second)
		require.Equal(l.t, 0, l.limitedCount)
	})
}

// A full window lets the node send nothing for a period, which is no idle one.
func TestLimitStartsAgainBehindAFullWindow(t *testing.T) {
	for _, offerCount := range []time.Duration{3, 4} {
		runWithPacedLoad(t, func(l *pacedLoad) {
			l.admittedBytesPerSecondMin = 32_000
			l.useLedger(func() { l.linkTime = offerCount * offerInterval })
			l.offerOrders(5 * time.Second)
			if l.offerOrders(40 * time.Second); l.cancelDelayMax > 2500*time.Millisecond {
				l.t.Errorf("at 1/%d of the needed capacity, a cancel took %s, expected at most 2.5s", offerCount, l.cancelDelayMax)
			}
		})
	}
}

package forwarder

import (
	"slices"
	"time"
)

// journal/bugs/NODE-603-jitter-mistaken-for-a-queue.md has the measurements behind these values.
const (
	// jitterMax bounds the queue that jitter can hide on the link to the ledger.
	jitterMax = 400 * time.Millisecond
	// An estimate lasts jitterPeriodCount periods, and so does a suspension. That must be less than baselinePeriodCount,
	// so that a queue which the estimate has hidden drains before the baseline includes it.
	jitterPeriodCount = 8
	// The start of a queue can look like jitter for two periods, so only that of jitterPeriodCountMin periods delays a limit.
	jitterPeriodCountMin = 3
	// jitterProbeRatio is the most by which a limit rises in a period while the route has jitter.
	jitterProbeRatio = 0.1
)

// jitterEstimator measures how much the time on the route varies, which is a round trip less the service time that the ledger reports.
// The estimate is 0 for a ledger that reports none. It is also 0 while the ledger has a queue, because a replica that lacks
// processor time reads its requests late, and that wait is not in its report.
type jitterEstimator struct {
	// differencesMax holds for each recent period, newest first, the most route time that one of its batches without a delay
	// saved against an earlier batch which it overtook. A queue on the link delays every batch, and keeps their order.
	differencesMax [jitterPeriodCount]time.Duration
	// These describe the last batch sent whose round trip was near the baseline. newestPeriodIndex is the period of its answer.
	newestSendTime    time.Time
	newestRouteTime   time.Duration
	newestPeriodIndex int
	// serviceTimes holds the reports of the current period. serviceBaselines is to them what pacer.baselines is to round trips.
	serviceTimes         []time.Duration
	serviceBaselines     [2]time.Duration
	suspendedPeriodCount int
}

func newJitterEstimator() jitterEstimator {
	return jitterEstimator{serviceBaselines: [2]time.Duration{noBaseline, noBaseline}}
}

// computeJitter returns the largest difference that periodCount of the recent periods have reached.
func (j *jitterEstimator) computeJitter(periodCount int) time.Duration {
	sorted := j.differencesMax
	slices.Sort(sorted[:])
	return min(sorted[len(sorted)-periodCount], jitterMax)
}

func (j *jitterEstimator) recordAnswer(answered *batch, roundTrip time.Duration, isNearBaseline bool) {
	serviceTime := time.Duration(answered.serviceTime.Load())
	if serviceTime == 0 {
		return
	}
	j.serviceTimes, j.serviceBaselines[0] = append(j.serviceTimes, serviceTime), min(j.serviceBaselines[0], serviceTime)
	routeTime, wasOvertaken := max(0, roundTrip-serviceTime), answered.sendTime.Before(j.newestSendTime)
	if wasOvertaken && j.suspendedPeriodCount == 0 && j.newestPeriodIndex < jitterPeriodCount {
		j.differencesMax[j.newestPeriodIndex] = max(j.differencesMax[j.newestPeriodIndex], routeTime-j.newestRouteTime)
	} else if !wasOvertaken && isNearBaseline {
		j.newestSendTime, j.newestRouteTime, j.newestPeriodIndex = answered.sendTime, routeTime, 0
	}
}

// clearEstimate also ignores the batches in flight that have been overtaken.
func (j *jitterEstimator) clearEstimate() {
	j.differencesMax, j.newestPeriodIndex = [jitterPeriodCount]time.Duration{}, jitterPeriodCount
}

// checkServiceTimes suspends the estimate if the period's median service time exceeds its baseline by more than queueDelayMax.
func (j *jitterEstimator) checkServiceTimes(queueDelayMax time.Duration) {
	slices.Sort(j.serviceTimes)
	if len(j.serviceTimes) > 0 && j.serviceTimes[len(j.serviceTimes)/2]-min(j.serviceBaselines[0], j.serviceBaselines[1]) > queueDelayMax {
		j.clearEstimate()
		j.suspendedPeriodCount = jitterPeriodCount
	}
}

func (j *jitterEstimator) startPeriod() {
	j.serviceTimes, j.suspendedPeriodCount = j.serviceTimes[:0], max(0, j.suspendedPeriodCount-1)
	copy(j.differencesMax[1:], j.differencesMax[:])
	j.differencesMax[0], j.newestPeriodIndex = 0, j.newestPeriodIndex+1
}

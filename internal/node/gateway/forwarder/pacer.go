package forwarder

import (
	"math"
	"slices"
	"time"
)

// journal/ledger-pacing.md has the measurements behind these values.
const (
	// Besides the urgent transactions, the rate always covers pacedBytesPerSecondMin, and so does the window over a route of routeRoundTripMax.
	// That exceeds the 200 orders which the admission policy admits at any delay.
	pacedBytesPerSecondMin = 48 << 10
	routeRoundTripMax      = 220 * time.Millisecond
	// pacedBatchInterval replaces limits.batchInterval while the rate is limited or the ledger is overdue, because large batches cost the ledger less.
	pacedBatchInterval = 80 * time.Millisecond
	// The rate holds a lane back for at most pacedWaitMax, because its client may send the next cancel through another node.
	pacedWaitMax = 500 * time.Millisecond
	// The admission of orders aims at a queue of pacedQueueDuration, which keeps the limit in use, and corrects it within queueDrainDuration.
	pacedQueueDuration = 150 * time.Millisecond
	queueDrainDuration = time.Second

	// The baseline is the least round trip of the last one to two times baselinePeriodCount periods.
	baselinePeriodCount = 20
	noBaseline          = time.Duration(math.MaxInt64)
	// A queue would shrink or grow. So if the median round trips of steadyPeriodCount delayed periods differ by at most
	// half of delayTarget, the route has become longer, and their least round trip is the baseline.
	steadyPeriodCount = 3
	// An answer waits for the node's own processor about localWaitCount times, which says nothing about the ledger.
	localWaitCount = 3

	// The limit starts after onsetPeriodCount periods in a row with onsetDelayRatio times delayTarget, or after one with severeDelayRatio times.
	// The backlog of an outage or a fork needs catchUpPeriodCount periods.
	onsetDelayRatio    = 2
	severeDelayRatio   = 3
	onsetPeriodCount   = 2
	catchUpPeriodCount = 3
	// After an idle period or a new leader, requests open connections on their way, so warmUpPeriodCount periods start no limit.
	warmUpPeriodCount = 3
	// The first limit is decreaseFactorMin times the answered rate, because the ledger has a backlog. Each later period with
	// a delay lowers it by decreaseGain for each delayTarget of excess, but not below that, because a ledger with a backlog answers at its capacity.
	decreaseFactorMin = 0.5
	decreaseGain      = 0.05
	// A decrease starts from at most answerRateMargin times the answered rate. Without the margin, the noise of that rate would only lower the limit.
	answerRateMargin = 1.2
	// A period with more than delayTarget adds congestionScoreStep to the score. One with less than a quarter of it takes 1 away,
	// as does any other after punctualPeriodCountMin in a row, because the jitter of a route can exceed that quarter.
	congestionScoreStep    = 3
	congestionScoreMax     = 16
	punctualPeriodCountMin = 8
	// sendTimesMax bounds pacer.sendTimes while every batch fails.
	sendTimesMax = 64
)

// pacer limits the rate of submissions while the ledger's answers show that they wait there. The orders then wait in the
// pool instead, where urgent lanes pass them, and the ledger keeps the processor time for its blocks. Sizes are Transaction.WorkBytes.
type pacer struct {
	// period is the least time between two changes of the rate. delayTarget is by how much its median round trip may exceed the baseline.
	period, delayTarget time.Duration

	// baselines holds the least round trip of the current periods, and of those before. Only batches sent after resetTime count.
	baselines   [2]time.Duration
	resetTime   time.Time
	periodCount int
	// jitter estimates by how much a round trip may exceed the baseline without a queue.
	jitter jitterEstimator
	// delayedPeriods holds the latest periods in a row whose delay would start or lower a limit, up to steadyPeriodCount.
	delayedPeriods []periodRoundTrips
	// sendTimes lists the batches after the newest one that has had an answer, which took lastRoundTrip.
	sendTimes     []time.Time
	lastRoundTrip time.Duration

	// The current period has these answers, and has sent sentBytes.
	periodStartTime                       time.Time
	roundTrips                            []time.Duration
	answeredBytes, urgentBytes, sentBytes int
	// inputDelaySum adds up the period's inputDelayCount samples of the wait for the node's own processor.
	inputDelaySum   time.Duration
	inputDelayCount int
	// answerRate is the smoothed bytes that the ledger answers in a second, and urgentRate the urgent part of that.
	answerRate, urgentRate float64

	// congestedPeriodCount counts the latest periods in a row whose delay exceeded onsetDelayRatio times delayTarget.
	congestedPeriodCount int
	// punctualPeriodCount counts those whose delay was within delayTarget.
	punctualPeriodCount int
	// busyPeriodCount counts the periods since the last that was idle, or since resetTime.
	busyPeriodCount int
	// congestionScore is 0 unless bytesPerSecond is in force. That rises by one part in congestionScore in a period without delay,
	// so a limit that one pause has caused ends at once, and a lasting one changes in small steps.
	congestionScore int
	bytesPerSecond  float64
	// allowanceBytes is what may be sent at refillTime. Urgent lanes can make it negative.
	allowanceBytes float64
	refillTime     time.Time
	inFlightBytes  int
	// probeRatio is the part by which the next period may raise bytesPerSecond.
	probeRatio float64
}

type periodRoundTrips struct{ least, median time.Duration }

func newPacer(limits limits) pacer {
	return pacer{
		period: limits.pacingPeriod, delayTarget: limits.ledgerDelayTarget, baselines: [2]time.Duration{noBaseline, noBaseline}, jitter: newJitterEstimator(),
	}
}

func (p *pacer) getBaseline() time.Duration { return min(p.baselines[0], p.baselines[1]) }

func (p *pacer) isLimiting() bool { return p.congestionScore > 0 }

// getJitter needs fewer periods under a limit, because few batches overtake others at pacedBatchInterval.
func (p *pacer) getJitter() time.Duration {
	if p.isLimiting() {
		return p.jitter.computeJitter(1)
	}
	return p.jitter.computeJitter(jitterPeriodCountMin)
}

// getSendRateMax is bytesPerSecond with its minimum. The window uses bytesPerSecond itself, so that it follows a slower ledger.
func (p *pacer) getSendRateMax() float64 {
	return max(p.bytesPerSecond, p.urgentRate+pacedBytesPerSecondMin)
}

// allowance is the work up to which a batch takes lanes that are not urgent.
type allowance struct {
	// agedBytes applies to the lanes that have waited for pacedWaitMax, and bytes to the others.
	bytes, agedBytes int
}

// refillAllowance lets aged lanes exceed the rate, but not the window, so that nothing accumulates at a ledger which has slowed further.
func (p *pacer) refillAllowance(now time.Time, isCatchingUp bool) allowance {
	if !p.isLimiting() {
		roomBytes := math.MaxInt
		// A limit starts only after some late answers, and cancels would wait behind all that is sent until then.
		if !isCatchingUp && p.isLedgerOverdue(now) {
			roomBytes = p.computeWindowRoom(p.answerRate)
		}
		return allowance{roomBytes, roomBytes}
	}
	sendRate := p.getSendRateMax()
	p.allowanceBytes = min(p.allowanceBytes+sendRate*now.Sub(p.refillTime).Seconds(), 2*sendRate*pacedBatchInterval.Seconds())
	p.refillTime = now
	roomBytes := p.computeWindowRoom(p.bytesPerSecond)
	return allowance{bytes: min(int(p.allowanceBytes), roomBytes), agedBytes: roomBytes}
}

// computeWindowRoom returns the bytes that may still be sent to a ledger which answers bytesPerSecond. The minimum window does not
// depend on the baseline: a ledger may be too slow for it, and the baseline then includes the node's own queue.
func (p *pacer) computeWindowRoom(bytesPerSecond float64) int {
	windowDuration := severeDelayRatio * p.delayTarget
	windowBytesMin := (p.urgentRate + pacedBytesPerSecondMin) * (windowDuration + routeRoundTripMax).Seconds()
	if baseline := p.getBaseline(); baseline != noBaseline {
		windowDuration += baseline
	}
	return int(max(bytesPerSecond*windowDuration.Seconds(), windowBytesMin)) - p.inFlightBytes
}

// isLedgerOverdue reports whether the last answer, or the next, has the delay of an onset.
func (p *pacer) isLedgerOverdue(now time.Time) bool {
	roundTrip := p.lastRoundTrip
	if len(p.sendTimes) > 0 {
		roundTrip = max(roundTrip, now.Sub(p.sendTimes[0]))
	}
	return p.busyPeriodCount >= warmUpPeriodCount && p.computeDelay(roundTrip) > onsetDelayRatio*p.delayTarget
}

// computeDelay returns the part of roundTrip that was spent waiting at the ledger.
func (p *pacer) computeDelay(roundTrip time.Duration) time.Duration {
	return max(0, max(0, roundTrip-p.getBaseline())-p.getJitter()-localWaitCount*p.inputDelaySum/time.Duration(max(1, p.inputDelayCount)))
}

func (p *pacer) recordBatch(sent *batch) {
	p.sentBytes, p.inFlightBytes = p.sentBytes+sent.workBytes, p.inFlightBytes+sent.workBytes
	p.allowanceBytes = max(p.allowanceBytes-float64(sent.workBytes), -p.getSendRateMax()*p.period.Seconds())
	if len(p.sendTimes) < sendTimesMax {
		p.sendTimes = append(p.sendTimes, sent.sendTime)
	}
}

func (p *pacer) recordInputDelay(delay time.Duration) {
	p.inputDelaySum, p.inputDelayCount = p.inputDelaySum+delay, p.inputDelayCount+1
}

// resetBaseline must follow each change of the path to the ledger's leader.
func (p *pacer) resetBaseline(now time.Time) {
	p.baselines, p.resetTime, p.roundTrips = [2]time.Duration{noBaseline, noBaseline}, now, p.roundTrips[:0]
	p.busyPeriodCount, p.delayedPeriods, p.jitter = 0, nil, newJitterEstimator()
}

// recordAnswer also ends the period if that is due, so a silent ledger changes nothing.
func (p *pacer) recordAnswer(answered *batch, now time.Time, isCatchingUp bool) {
	p.answeredBytes, p.urgentBytes = p.answeredBytes+answered.workBytes, p.urgentBytes+answered.urgentBytes
	roundTrip := now.Sub(answered.sendTime)
	if len(p.sendTimes) > 0 && !p.sendTimes[0].After(answered.sendTime) {
		p.sendTimes = slices.DeleteFunc(p.sendTimes, func(sendTime time.Time) bool { return !sendTime.After(answered.sendTime) })
		p.lastRoundTrip = roundTrip
	}
	if answered.sendTime.Before(p.resetTime) {
		return
	}
	p.roundTrips, p.baselines[0] = append(p.roundTrips, roundTrip), min(p.baselines[0], roundTrip)
	p.jitter.recordAnswer(answered, roundTrip, roundTrip-p.getBaseline() <= p.delayTarget)
	elapsed := now.Sub(p.periodStartTime)
	if elapsed < p.period {
		return
	}
	p.jitter.checkServiceTimes(p.delayTarget / 2)
	slices.Sort(p.roundTrips)
	median := p.roundTrips[(len(p.roundTrips)-1)/2]
	p.followLongerRoute(periodRoundTrips{p.roundTrips[0], median})
	delay := p.computeDelay(median)
	p.answerRate += (float64(p.answeredBytes)/elapsed.Seconds() - p.answerRate) / 2
	p.urgentRate += (float64(p.urgentBytes)/elapsed.Seconds() - p.urgentRate) / 2
	// Behind a full window the node sends nothing, but still gets answers.
	if p.busyPeriodCount++; float64(max(p.sentBytes, p.answeredBytes))/elapsed.Seconds() < pacedBytesPerSecondMin && p.congestedPeriodCount == 0 {
		p.busyPeriodCount = 0
	}
	p.updateLimit(float64(delay)/float64(p.delayTarget), float64(p.sentBytes)/elapsed.Seconds(), int(elapsed/p.period), isCatchingUp)
	if p.periodCount++; p.periodCount%baselinePeriodCount == 0 {
		p.baselines = [2]time.Duration{noBaseline, p.baselines[0]}
		p.jitter.serviceBaselines = [2]time.Duration{noBaseline, p.jitter.serviceBaselines[0]}
	}
	p.jitter.startPeriod()
	p.inputDelaySum, p.inputDelayCount = 0, 0
	p.periodStartTime, p.roundTrips, p.answeredBytes, p.urgentBytes, p.sentBytes = now, p.roundTrips[:0], 0, 0, 0
}

// followLongerRoute raises the baseline if the delay stays the same.
func (p *pacer) followLongerRoute(ended periodRoundTrips) {
	delayMin := p.delayTarget
	if !p.isLimiting() { // Otherwise the baseline would follow a queue that grows slowly, and no limit would start.
		delayMin *= onsetDelayRatio
	}
	if p.computeDelay(ended.median) <= delayMin {
		p.delayedPeriods = nil
		return
	}
	p.delayedPeriods = append(p.delayedPeriods[max(0, len(p.delayedPeriods)+1-steadyPeriodCount):], ended)
	least, medianMin, medianMax := ended.least, ended.median, ended.median
	for _, delayed := range p.delayedPeriods {
		least, medianMin, medianMax = min(least, delayed.least), min(medianMin, delayed.median), max(medianMax, delayed.median)
	}
	if len(p.delayedPeriods) == steadyPeriodCount && medianMax-medianMin <= p.delayTarget/2 {
		p.baselines = [2]time.Duration{least, least}
	}
}

// updateLimit follows a period whose median round trip exceeded the baseline by delayRatio times delayTarget. For lack of
// answers, it may have lasted several periods, which elapsedPeriodCount counts.
func (p *pacer) updateLimit(delayRatio, sendRate float64, elapsedPeriodCount int, isCatchingUp bool) {
	if p.congestedPeriodCount++; delayRatio <= onsetDelayRatio || p.busyPeriodCount <= warmUpPeriodCount {
		p.congestedPeriodCount = 0
	}
	if p.punctualPeriodCount += elapsedPeriodCount; delayRatio > 1 {
		p.punctualPeriodCount = 0
	}
	p.probeRatio = 0
	switch {
	case !p.isLimiting():
		periodCountMin := onsetPeriodCount
		if isCatchingUp {
			periodCountMin = catchUpPeriodCount
		} else if delayRatio > severeDelayRatio {
			periodCountMin = 1
		}
		if p.congestedPeriodCount >= periodCountMin {
			p.bytesPerSecond, p.congestionScore = decreaseFactorMin*p.answerRate, 1
			p.jitter.clearEstimate() // The start of the queue may have caused it.
		}
	case delayRatio > 1:
		p.bytesPerSecond = min(p.bytesPerSecond, answerRateMargin*p.answerRate) * (1 - decreaseGain*(delayRatio-1))
		p.congestionScore = min(p.congestionScore+congestionScoreStep, congestionScoreMax)
	case p.getJitter() > p.delayTarget && p.bytesPerSecond < 2*sendRate:
		// The jitter may hide a queue, so the limit rises in small steps, and ends only once it is far above the load.
		p.probeRatio = (1 - delayRatio) * jitterProbeRatio
		p.bytesPerSecond *= 1 + p.probeRatio
	default:
		p.probeRatio = (1 - delayRatio) / float64(p.congestionScore)
		p.bytesPerSecond = max(p.bytesPerSecond, min(p.bytesPerSecond*(1+p.probeRatio), 2*sendRate))
		if 4*delayRatio < 1 || p.punctualPeriodCount > punctualPeriodCountMin {
			p.congestionScore = max(0, p.congestionScore-elapsedPeriodCount)
		}
	}
	p.bytesPerSecond = max(p.bytesPerSecond, decreaseFactorMin*p.answerRate)
}

// computeOrderLimit returns the bytes of orders that the node should admit in a second while queuedBytes wait, or infinity.
func (p *pacer) computeOrderLimit(queuedBytes int) float64 {
	if !p.isLimiting() {
		return math.Inf(1)
	}
	missingBytes := p.getSendRateMax()*pacedQueueDuration.Seconds() - float64(queuedBytes)
	return max(0, p.getSendRateMax()*(1+p.probeRatio)-p.urgentRate+missingBytes/queueDrainDuration.Seconds())
}

package admission

import (
	"math"
	"slices"
	"time"
)

// The constants are times, so they suit a processor of any speed (journal/trader-stream.md).
const (
	// drainDuration is the time in which the delay should return to its target. It exceeds the round trip of credit.
	drainDuration = 700 * time.Millisecond
	// smoothingDuration is the time constant of the measured service rate.
	smoothingDuration = 500 * time.Millisecond
	// probeDuration is the time without delay after which the total is e times the service rate. The exponent grows with
	// the square of that time, so a short gap in an overload admits little more, and the limit ends about a second after it.
	probeDuration = 600 * time.Millisecond
	// At spareDurationMax the limit ends. A delay above the target takes that time away spareLossFactor times as fast, so
	// that one slow garbage collection limits nobody.
	spareDurationMax = 1200 * time.Millisecond
	spareLossFactor  = 3
	// While a crowd waits for credit, the spare time stops at crowdSpareDurationMax, which about doubles the rate. The crowd's debts
	// hide its demand for a while, and it then returns all at once.
	crowdSpareDurationMax = 500 * time.Millisecond
	// decreaseWeightMin lets the service rate follow a node that has lost nearly all of its capacity.
	decreaseWeightMin = 0.02
)

// capacity derives the total rate to admit from the rate at which the node has served work.
type capacity struct {
	// servedCost over servedSeconds is the measured rate. Work that arrives in one second while the delay grows by d takes 1+d to serve.
	servedCost, servedSeconds float64
	delay                     time.Duration
	// serviceRate falls only while work waits, because a rate that the limit itself has lowered says nothing about the node.
	serviceRate float64
	// spareSeconds is the recent time with a delay below the target, weighted by how far it was below.
	spareSeconds float64
}

// update returns the total rate to admit, after a period in which work of admittedCost arrived and waited for delay.
func (c *capacity) update(limits *Limits, elapsed, delay time.Duration, admittedCost float64, hasCrowd bool) float64 {
	decay := math.Exp(-elapsed.Seconds() / smoothingDuration.Seconds())
	c.servedCost = decay*c.servedCost + admittedCost
	c.servedSeconds, c.delay = decay*c.servedSeconds+max(0, (elapsed+delay-c.delay).Seconds()), delay
	spareChange := elapsed.Seconds() * (1 - float64(delay)/float64(limits.DelayTarget))
	measuredRate := max(limits.TotalPerSecondMin, c.servedCost/max(c.servedSeconds, elapsed.Seconds()))
	if delay > limits.DelayTarget {
		spareChange *= spareLossFactor
		// While little is admitted, the delay is that of a backlog, and its noise would pass for the rate.
		weight := min(1, max(decreaseWeightMin, admittedCost/elapsed.Seconds()/max(c.serviceRate, measuredRate)))
		c.serviceRate += (measuredRate - c.serviceRate) * weight * min(1, -spareChange/smoothingDuration.Seconds())
	}
	c.serviceRate = max(c.serviceRate, measuredRate)
	spareSecondsMax := spareDurationMax.Seconds()
	if hasCrowd {
		spareSecondsMax = max(c.spareSeconds, crowdSpareDurationMax.Seconds())
	}
	c.spareSeconds = min(max(c.spareSeconds+spareChange, 0), spareSecondsMax)
	exponent := (limits.DelayTarget-delay).Seconds()/drainDuration.Seconds() + math.Pow(c.spareSeconds/probeDuration.Seconds(), 2)
	if c.spareSeconds == spareDurationMax.Seconds() {
		c.serviceRate = measuredRate
		return math.Inf(1)
	}
	return max(limits.TotalPerSecondMin, c.serviceRate*math.Exp(exponent))
}

// computeFairLevel returns the level at which the demands, each capped at that level, add up to total. Besides demands, which
// it sorts, unboundedCount clients take any level. The result is infinite if total covers every demand.
func computeFairLevel(total float64, demands []float64, unboundedCount int) float64 {
	slices.Sort(demands)
	for index, demand := range demands {
		if level := total / float64(len(demands)-index+unboundedCount); level <= demand {
			return level
		}
		total -= demand
	}
	if unboundedCount == 0 {
		return math.Inf(1)
	}
	return total / float64(unboundedCount)
}

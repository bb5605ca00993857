package controller

import (
	"cmp"
	"slices"
)

// The bounds of the estimate matter on a manually stepped ledger, whose gaps are arbitrary.
const (
	intervalMsMin     = 100
	intervalMsMax     = 5_000
	intervalMsDefault = 3_000
	intervalSampleMax = 7
)

// intervalEstimator derives the block interval from the producer's timestamps, so that every timeout
// scales with it and no ledger endpoint can distort it.
type intervalEstimator struct {
	lastTimestampMs uint64
	// gapsMs holds the latest gaps between blocks, oldest first.
	gapsMs []uint64
	// medianMs is 0 until the first gap.
	medianMs uint64
	// repeatCount counts the latest blocks that have their predecessor's timestamp.
	repeatCount int
}

// addTimestamp ignores the blocks of a fork, which share one timestamp.
func (e *intervalEstimator) addTimestamp(timestampMs uint64) {
	if e.lastTimestampMs != 0 && timestampMs > e.lastTimestampMs {
		e.gapsMs = append(e.gapsMs[max(0, len(e.gapsMs)+1-intervalSampleMax):], timestampMs-e.lastTimestampMs)
		e.medianMs = slices.Sorted(slices.Values(e.gapsMs))[len(e.gapsMs)/2]
	}
	e.repeatCount++
	if timestampMs != e.lastTimestampMs {
		e.repeatCount = 0
	}
	e.lastTimestampMs = timestampMs
}

// hasConstantTimestamps reports whether more blocks repeat a timestamp than a fork explains, as after the ledger's clock has
// stepped back. The estimate then says nothing about the present interval.
func (e *intervalEstimator) hasConstantTimestamps() bool { return e.repeatCount >= intervalSampleMax }

func (e *intervalEstimator) computeShareMs(percent uint64) uint64 {
	intervalMs := min(max(cmp.Or(e.medianMs, intervalMsDefault), intervalMsMin), intervalMsMax)
	return intervalMs * percent / 100
}

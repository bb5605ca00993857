package ledgerclient

import (
	"math"
	"slices"
	"time"
)

// An endpoint's round trip is the least among its last roundTripSamplesMax probes.
const roundTripSamplesMax = 4

// endpointDistance is what the probes have shown of one endpoint.
type endpointDistance struct {
	isLeader   bool
	roundTrips []time.Duration
}

// recordProbe follows each probe of the endpoint at index, and calls HandleLeaderRoundTrip if that is the active one.
func (f *Follower) recordProbe(index int, isLeader bool, roundTrip time.Duration) {
	f.mutex.Lock()
	probed := &f.distances[index]
	probed.isLeader, probed.roundTrips = isLeader, append(probed.roundTrips[max(0, len(probed.roundTrips)+1-roundTripSamplesMax):], roundTrip)
	leaderRoundTripMs := uint64(math.MaxUint64)
	for _, known := range f.distances {
		if known.isLeader {
			// A node that streams from a distant replica gets its blocks too late to collect early.
			leaderRoundTripMs = min(leaderRoundTripMs, uint64(max(slices.Min(known.roundTrips), slices.Min(probed.roundTrips)).Milliseconds()))
		}
	}
	f.mutex.Unlock()
	if f.config.HandleLeaderRoundTrip != nil && int32(index) == f.client.activeIndex.Load() {
		f.config.HandleLeaderRoundTrip(leaderRoundTripMs)
	}
}

package consensus

import (
	"slices"
	"time"
)

// unreachable exceeds every round trip. A sum of a few does not overflow.
const unreachable = time.Hour

// Path is what a replica has measured of the network path to another one. The zero value means that the other does not answer.
type Path struct {
	IsAnswering bool `json:"is_answering"`
	// RoundTripMin is the round trip with empty queues, and RoundTripPeak the longest of the last seconds.
	RoundTripMin  time.Duration `json:"round_trip_min_ns"`
	RoundTripPeak time.Duration `json:"round_trip_peak_ns"`
}

// Paths is indexed by replica. The entries of the measuring replica and of learners are zero.
type Paths [IndexCount]Path

// SetPaths replaces the measurements. They affect only when and which replica campaigns, so no value is unsafe.
func (n *Node) SetPaths(paths Paths) { n.paths = paths }

func (p Path) getRoundTrip() time.Duration {
	if !p.IsAnswering {
		return unreachable
	}
	return p.RoundTripMin
}

// computeMajorityRoundTrip returns the least time of a commit by the measuring replica, which is one of replicaCount > 1.
func (p Paths) computeMajorityRoundTrip(replicaCount int) time.Duration {
	var roundTrips []time.Duration
	for _, path := range p {
		roundTrips = append(roundTrips, path.getRoundTrip())
	}
	slices.Sort(roundTrips)
	return roundTrips[replicaCount/2-1]
}

package replication

import (
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
)

const (
	peakPeriod = 5 * time.Second
	// pongAgeMax is below the shortest election timeout, so a replica that was lost with the leader no longer counts at the election.
	pongAgeMax = 6 * egress.PingInterval
)

// recentPeak is the maximum of the samples of the present peakPeriod and the previous one.
type recentPeak struct {
	periodStart       time.Time
	current, previous time.Duration
}

func (p *recentPeak) addSample(sample time.Duration, now time.Time) (peak time.Duration) {
	if now.Sub(p.periodStart) >= peakPeriod {
		*p = recentPeak{periodStart: now, previous: p.current}
	}
	p.current = max(p.current, sample)
	return max(p.current, p.previous)
}

// MeasurePaths returns the results of the pings to the other voters. It must follow Start.
func (g *Group) MeasurePaths() (paths consensus.Paths) {
	for _, index := range g.Peers.ListOtherVoters() {
		measured := g.links[index]
		paths[index] = consensus.Path{
			IsAnswering:  time.Since(*measured.timelyPongTime.Load()) < pongAgeMax,
			RoundTripMin: time.Duration(measured.roundTripMin.Load()), RoundTripPeak: time.Duration(measured.roundTripPeak.Load()),
		}
	}
	return paths
}

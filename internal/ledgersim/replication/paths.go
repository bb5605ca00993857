package replication

import (
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
)

const (
	peakPeriod = 5 * time.Second
	// A longer route shows within two minimumPeriods. One exceeds the longest burst on an inbound link, congestionDurationMax.
	minimumPeriod = 30 * time.Second
	// idleSamplesMin of a period must have met no queue of this replica's making.
	idleSamplesMin = 20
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

// recentMinimum estimates a path's round trip with empty queues. It falls at once, and rises to the least sample of a period.
// A period ends only after idle samples, because the estimate of a full link would otherwise grow with its queue, and the
// queue with the estimate. The zero value is ready for use.
type recentMinimum struct {
	periodStart           time.Time
	estimate, periodLeast time.Duration
	idleCount             int
}

func (m *recentMinimum) addSample(sample time.Duration, isIdle bool, now time.Time) (estimate time.Duration) {
	if m.periodStart.IsZero() {
		*m = recentMinimum{periodStart: now, estimate: sample, periodLeast: sample}
	}
	m.estimate, m.periodLeast = min(m.estimate, sample), min(m.periodLeast, sample)
	if isIdle {
		m.idleCount++
	}
	if m.idleCount >= idleSamplesMin && now.Sub(m.periodStart) >= minimumPeriod {
		*m = recentMinimum{periodStart: now, estimate: m.periodLeast, periodLeast: sample}
	}
	return m.estimate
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

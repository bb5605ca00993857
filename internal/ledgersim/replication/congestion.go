package replication

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// A pong is late if it has met a queue of pongDelayMax, which the replicas' own traffic never causes.
	pongDelayMax = 400 * time.Millisecond
	// The inbound rate is measured from silenceThreshold after a majority's last timely pong until half of the shortest election timeout.
	silenceThreshold = 100 * time.Millisecond
	// congestionHoldTime covers TCP's backoff, or new connections, after the queue has drained.
	congestionHoldTime = 5 * time.Second
	// congestionDurationMax is what 100 Mbit/s needs for the initial TCP windows of all connections that a replica accepts.
	// Anything longer is a flood of packets, and another replica should lead.
	congestionDurationMax = 20 * time.Second
)

// inboundCounter reads the kernel's counts, which include the requests that no handler has read. One goroutine uses it.
type inboundCounter struct {
	previous      procfs.NetDev
	receivedBytes uint64
}

// countReceivedBytes fails outside Linux.
func (c *inboundCounter) countReceivedBytes() (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	interfaces, err := proc.NetDev()
	if err == nil {
		c.addSample(interfaces)
	}
	return c.receivedBytes, err
}

// addSample counts only the busiest interface, because a bond, a bridge or a VLAN counts each packet of its device again.
func (c *inboundCounter) addSample(interfaces procfs.NetDev) {
	var increaseMax uint64
	for name, current := range interfaces {
		if previous, found := c.previous[name]; found && name != "lo" && current.RxBytes > previous.RxBytes {
			increaseMax = max(increaseMax, current.RxBytes-previous.RxBytes)
		}
	}
	c.previous, c.receivedBytes = interfaces, c.receivedBytes+increaseMax
}

// runCongestionDetection sets isCongested while the other replicas are silent because this one's inbound link is full. No server
// can prevent that: each connection may send a TCP window without being asked (journal/inbound-bursts.md).
func (g *Group) runCongestionDetection(ctx context.Context) error {
	var sampleTime, saturationTime time.Time
	var sampleBytes uint64
	rateWindow := electionTimeout/2 - silenceThreshold
	if g.IsFast {
		rateWindow = consensus.FastElectionTicks*TickInterval/2 - silenceThreshold
	}
	for wait.Sleep(ctx, TickInterval) {
		silence := g.measureMajoritySilence()
		if silence < silenceThreshold {
			sampleTime = time.Time{}
		} else if elapsed := time.Since(sampleTime); elapsed >= rateWindow && silence < congestionDurationMax {
			receivedBytes, err := g.Peers.CountReceivedBytes()
			if err == nil && float64(receivedBytes)-float64(sampleBytes) >= g.SaturationBytesPerSecond*elapsed.Seconds() && !g.isInboundLinkClear() {
				saturationTime = time.Now()
			}
			sampleTime, sampleBytes = time.Now(), receivedBytes
		}
		isCongested := time.Since(saturationTime) < congestionHoldTime
		if wasCongested := g.isCongested.Swap(isCongested); isCongested && !wasCongested {
			g.Logger.Warn("the inbound link is full; sending keepalives to the other replicas")
		}
	}
	return nil
}

// measureMajoritySilence returns the time for which too few replicas for a majority have answered a ping in time.
func (g *Group) measureMajoritySilence() time.Duration {
	var silences []time.Duration
	voters := g.Peers.GetMembers().ListVoters()
	for _, index := range voters {
		if index != g.Peers.Index {
			silences = append(silences, time.Since(*g.links[index].timelyPongTime.Load()))
		}
	}
	slices.Sort(silences)
	return silences[len(voters)/2-1]
}

// mayBeCongested reports whether a burst can still explain the silence of l's replica. This bounds the effect of
// recorded datagrams, which a replica cannot recognize after its restart.
func (l *link) mayBeCongested() bool {
	return time.Since(*l.timelyPongTime.Load()) < congestionDurationMax+congestionHoldTime
}

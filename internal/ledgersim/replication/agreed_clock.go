package replication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	clockSampleInterval = 5 * time.Second
	// ownSamplesMax makes a forward jump of the local clock count only after it has lasted for 5 minutes.
	ownSamplesMax = 60
)

// agreedClock keeps one wrong clock from dating a block in the future, which would fix the time of every later
// block, since timestamps never decrease. Each sample is the Unix time at which, by some wall clock, the local
// monotonic clock read 0.
type agreedClock struct {
	mutex         sync.Mutex
	ownOriginsMs  []int64
	peerOriginsMs map[int]int64
}

func newAgreedClock(now time.Time) *agreedClock {
	return &agreedClock{ownOriginsMs: []int64{now.UnixMilli()}, peerOriginsMs: map[int]int64{}}
}

func (c *agreedClock) recordOwnTime(timeMs int64, uptime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ownOriginsMs = append(c.ownOriginsMs[max(0, len(c.ownOriginsMs)+1-ownSamplesMax):], timeMs-uptime.Milliseconds())
}

func (c *agreedClock) recordPeerTime(index int, timeMs int64, uptime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peerOriginsMs[index] = timeMs - uptime.Milliseconds()
}

func (c *agreedClock) keepVoters(members consensus.Members) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.peerOriginsMs, func(index int, _ int64) bool { return !members.IsVoter(index) })
}

func (c *agreedClock) countPeerSamples() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.peerOriginsMs)
}

// computeTime returns the local time unless it is further from the median of all clocks than a sample's error.
// Of two middle values the earlier counts, because the next block corrects an early timestamp.
func (c *agreedClock) computeTime(uptime time.Duration) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	originMs := slices.Min(c.ownOriginsMs)
	originsMs := slices.AppendSeq([]int64{originMs}, maps.Values(c.peerOriginsMs))
	slices.Sort(originsMs)
	if medianMs := originsMs[(len(originsMs)-1)/2]; max(medianMs-originMs, originMs-medianMs) > statusTimeout.Milliseconds() {
		originMs = medianMs
	}
	return time.UnixMilli(originMs).Add(uptime)
}

func (g *Group) sampleClocks(ctx context.Context) {
	g.clock.recordOwnTime(time.Now().UnixMilli(), time.Since(g.startTime))
	members := g.Peers.GetMembers()
	// A replica that does not answer keeps its last sample.
	_, _ = remoteReplicas{g}.QueryStatuses(ctx, g.Peers.ListOthers(), consensus.Announcement{Members: members})
	g.clock.keepVoters(members)
}

func (g *Group) runClockSampling(ctx context.Context) error {
	for g.sampleClocks(ctx); wait.Sleep(ctx, clockSampleInterval); {
		g.sampleClocks(ctx)
	}
	return nil
}

// ComputeBlockTime is GetAgreedTime for the leader. One that started before the other replicas can be elected before
// it has sampled their clocks. It asks only once, so that a silent replica delays only one block.
func (g *Group) ComputeBlockTime() time.Time {
	if g.clock.countPeerSamples() < g.Peers.CountVoters()/2 {
		g.lateSampling.Do(func() { g.sampleClocks(g.lifetime) })
	}
	return g.GetAgreedTime()
}

// GetAgreedTime returns the time by the samples so far. It never waits.
func (g *Group) GetAgreedTime() time.Time { return g.clock.computeTime(time.Since(g.startTime)) }

package replication

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// A replica sends a probe to each other one at every tick, by UDP. The echoes show whether UDP works, and whether the
// inbound link is really full: unrelated traffic on a fast link neither delays nor drops them.

const (
	// Raft refuses these local types from the network, so no other message has them.
	probeType = raftpb.MsgBeat
	echoType  = raftpb.MsgCheckQuorum
	// A path is clear if timelyEchoesMin of its last probeWindow probes had a timely echo, the newest within echoAgeMax.
	probeWindow     = 20
	timelyEchoesMin = 18
	echoAgeMax      = 4 * TickInterval
)

// echoRecord holds the echoes of one link. It is safe for concurrent use.
type echoRecord struct {
	mutex sync.Mutex
	// Bit i of timelyMask is set if the probe with index newestIndex-i had a timely echo.
	newestIndex, timelyMask uint64
	roundTripMin            recentMinimum
	arrivalTime             time.Time
}

func (e *echoRecord) recordEcho(probeIndex uint64, roundTrip time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if probeIndex <= e.newestIndex {
		return
	}
	e.timelyMask <<= probeIndex - e.newestIndex
	// The replica's own traffic never causes pongDelayMax, so every sample counts as idle.
	if roundTrip < e.roundTripMin.addSample(roundTrip, true, time.Now())+pongDelayMax {
		e.timelyMask |= 1
	}
	e.newestIndex, e.arrivalTime = probeIndex, time.Now()
}

func (e *echoRecord) isPathClear() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Since(e.arrivalTime) < echoAgeMax && bits.OnesCount64(e.timelyMask&(1<<probeWindow-1)) >= timelyEchoesMin
}

func (e *echoRecord) getArrivalTime() time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.arrivalTime
}

// sendProbes runs until ctx ends. A probe's Index counts the probes, and its Commit is the result of getDatagramSequence.
func (g *Group) sendProbes(ctx context.Context) error {
	for probeIndex := uint64(1); wait.Sleep(ctx, TickInterval); probeIndex++ {
		for _, other := range g.Peers.ListOthers() {
			g.sendDatagram(&raftpb.Message{
				Type: probeType.Enum(), From: new(uint64(g.Peers.Index + 1)), To: new(uint64(other.Index + 1)),
				Index: &probeIndex, Commit: new(g.getDatagramSequence()),
			})
		}
	}
	return nil
}

// handleEcho ignores the echo of an earlier process's probe.
func (g *Group) handleEcho(sender *link, echo *raftpb.Message) {
	if now := g.getDatagramSequence(); echo.GetCommit() >= uint64(g.startTime.UnixNano()) && echo.GetCommit() <= now {
		sender.echoes.recordEcho(echo.GetIndex(), time.Duration(now-echo.GetCommit()))
	}
}

// isInboundLinkClear reports whether enough replicas for a majority have a clear path.
func (g *Group) isInboundLinkClear() bool {
	clearCount := 0
	for _, index := range g.Peers.ListOtherVoters() {
		if g.links[index].echoes.isPathClear() {
			clearCount++
		}
	}
	return clearCount >= g.Peers.CountVoters()/2
}

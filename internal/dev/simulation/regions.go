package simulation

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/regions"
)

// jitterMsMax bounds the random part of a one-way delay among regions.
const jitterMsMax = 5

// regionModel gives the delays of a reference network whose ledger has a replica in each region.
type regionModel struct {
	*regions.Topology
	nodeCount    int
	leaderRegion int
	// cutOffRegion is -1 unless a region is cut off.
	cutOffRegion int
}

func (m *regionModel) getRegion(n *node) int { return m.GetSignerRegion(n.index, m.nodeCount) }

func (m *regionModel) getDelayMs(from, to int) uint64 { return uint64(m.RoundTripsMs[from][to] / 2) }

// computePublicationDelayMs returns the time from a block's production until the replica in region knows that a majority has it.
func (m *regionModel) computePublicationDelayMs(region int) uint64 {
	var delaysMs []uint64
	for _, replicaRegion := range m.ReplicaRegions {
		if replicaRegion != m.cutOffRegion {
			delaysMs = append(delaysMs, m.getDelayMs(m.leaderRegion, replicaRegion)+m.getDelayMs(replicaRegion, region))
		}
	}
	slices.Sort(delaysMs)
	return delaysMs[len(m.ReplicaRegions)/2]
}

func (p *process) drawPeerDelayMs(peer *node) uint64 {
	if p.regions == nil {
		return p.drawDelayMs()
	}
	return p.regions.getDelayMs(p.regions.getRegion(p.node), p.regions.getRegion(peer)) + p.random.Uint64N(jitterMsMax)
}

// drawLedgerDelayMs returns the one-way delay of a call to the ledger's leader.
func (p *process) drawLedgerDelayMs() uint64 {
	if p.regions == nil {
		return p.drawDelayMs()
	}
	return p.regions.getDelayMs(p.regions.getRegion(p.node), p.regions.leaderRegion) + p.random.Uint64N(jitterMsMax)
}

func (p *process) drawStreamDelayMs() uint64 {
	if p.regions == nil {
		return p.drawDelayMs()
	}
	return p.regions.computePublicationDelayMs(p.regions.getRegion(p.node)) + p.random.Uint64N(jitterMsMax)
}

// probeLeader stands for the runtime's probes of the ledger's endpoints.
func (p *process) probeLeader() {
	roundTripMs := uint64(math.MaxUint64)
	if p.canReachLedger() {
		roundTripMs = 2 * p.drawLedgerDelayMs()
	}
	p.handleInput(func() { p.controller.SetLeaderRoundTrip(roundTripMs) })
}

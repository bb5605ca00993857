package audit

import (
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// heartbeatDelayBlocks separates the final height that a current node reports from the block that
// includes the report. A fork or a retry can make a heartbeat late by as much again.
const heartbeatDelayBlocks = ledger.FinalityDepth + 1

// heartbeatRecord is what one heartbeat shows of its node.
type heartbeatRecord struct {
	Height uint64
	// NextHeightMax is the last block in which the node's next heartbeat is on time.
	NextHeightMax uint64
	// IsHealthy means that the node reported the right hash and did not lag.
	IsHealthy bool
}

func newHeartbeatRecord(height uint64, parameters protocol.Parameters, isHealthy bool) heartbeatRecord {
	return heartbeatRecord{height, height + parameters[protocol.HeartbeatIntervalBlocks] + heartbeatDelayBlocks, isHealthy}
}

func (a *Auditor) recordLiveness(sender ledger.Address, finalHeight uint64, isHashCorrect bool) {
	height, parameters := a.getHead().Height, a.chain.State().Signers().Parameters()
	isHealthy := isHashCorrect && height <= finalHeight+heartbeatDelayBlocks+parameters[protocol.LagBlocksMax]
	a.Agreement.Heartbeats[sender] = append(a.Agreement.Heartbeats[sender],
		newHeartbeatRecord(height, parameters, isHealthy))
}

// deleteHeartbeatsBefore keeps each node's last heartbeat before height, which describes the blocks after it.
func (l *agreementLog) deleteHeartbeatsBefore(height uint64) {
	for signer, heartbeats := range l.Heartbeats {
		l.Heartbeats[signer] = slices.Delete(heartbeats, 0, max(0, countHeartbeatsBefore(heartbeats, height)-1))
	}
}

func countHeartbeatsBefore(heartbeats []heartbeatRecord, height uint64) int {
	return sort.Search(len(heartbeats), func(index int) bool { return heartbeats[index].Height >= height })
}

// hasLiveThreshold reports whether the heartbeats show that signers of threshold weight could sign
// for the block at height, which is above the start block.
func (a *Auditor) hasLiveThreshold(height uint64) bool {
	authority := a.Custody.Authorities[a.findBlock(height-1).AuthorityVersion]
	var liveWeight uint64
	for _, key := range authority.Keys {
		if a.isNodeLive(key.Key.Address(), height) {
			liveWeight += key.Weight
		}
	}
	return liveWeight >= authority.Threshold
}

// isNodeLive judges in hindsight: a node was live between two healthy heartbeats if the second was on time.
func (a *Auditor) isNodeLive(signer ledger.Address, height uint64) bool {
	heartbeats := a.Agreement.Heartbeats[signer]
	nextIndex := countHeartbeatsBefore(heartbeats, height)
	previous := newHeartbeatRecord(a.genesis.Start.Height, a.genesis.Parameters, true)
	if nextIndex > 0 {
		previous = heartbeats[nextIndex-1]
	}
	next := heartbeatRecord{Height: a.getHead().Height + 1, IsHealthy: true}
	if nextIndex < len(heartbeats) {
		next = heartbeats[nextIndex]
	}
	return previous.IsHealthy && next.IsHealthy && next.Height <= previous.NextHeightMax
}

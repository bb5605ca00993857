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

// nodeStatus is what heartbeats show of a node, from worst to best.
type nodeStatus uint8

const (
	// nodeDown sends no punctual heartbeat with the right hash.
	nodeDown nodeStatus = iota
	nodeLagging
	// nodeHealthy is behind by at most the lag_blocks_max parameter.
	nodeHealthy
	nodeCurrent
)

// heartbeatRecord is what one heartbeat shows of its node.
type heartbeatRecord struct {
	Height uint64
	// NextHeightMax is the last block in which the node's next heartbeat is on time.
	NextHeightMax uint64
	Status        nodeStatus
}

func newHeartbeatRecord(height uint64, parameters protocol.Parameters, status nodeStatus) heartbeatRecord {
	return heartbeatRecord{height, height + parameters[protocol.HeartbeatIntervalBlocks] + heartbeatDelayBlocks, status}
}

func (a *Auditor) recordLiveness(sender ledger.Address, finalHeight uint64, isHashCorrect bool) {
	height, parameters := a.getHead().Height, a.getRegistry().Parameters()
	status := nodeCurrent
	switch punctualHeight := finalHeight + heartbeatDelayBlocks; {
	case !isHashCorrect:
		status = nodeDown
	case height > punctualHeight+parameters[protocol.LagBlocksMax]:
		status = nodeLagging
	case height > punctualHeight:
		status = nodeHealthy
	}
	a.Agreement.Heartbeats[sender] = append(a.Agreement.Heartbeats[sender], newHeartbeatRecord(height, parameters, status))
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

// hasThreshold reports whether signers of threshold weight had at least statusMin before the block at
// height, whose parent must be retained.
func (a *Auditor) hasThreshold(height uint64, statusMin nodeStatus) bool {
	authority := a.Custody.Authorities[a.findBlock(height-1).AuthorityVersion]
	var weight uint64
	for _, key := range authority.Keys {
		if a.getNodeStatus(key.Key.Address(), height) >= statusMin {
			weight += key.Weight
		}
	}
	return weight >= authority.Threshold
}

// getNodeStatus judges in hindsight: between two heartbeats a node has the worse of their statuses, if
// the second was on time.
func (a *Auditor) getNodeStatus(signer ledger.Address, height uint64) nodeStatus {
	heartbeats := a.Agreement.Heartbeats[signer]
	nextIndex := countHeartbeatsBefore(heartbeats, height)
	previous := newHeartbeatRecord(a.genesis.Start.Height, a.genesis.Parameters, nodeCurrent)
	if nextIndex > 0 {
		previous = heartbeats[nextIndex-1]
	}
	next := heartbeatRecord{Height: a.getHead().Height + 1, Status: nodeCurrent}
	if nextIndex < len(heartbeats) {
		next = heartbeats[nextIndex]
	}
	if next.Height > previous.NextHeightMax {
		return nodeDown
	}
	return min(previous.Status, next.Status)
}

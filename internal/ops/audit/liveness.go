package audit

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// heartbeatDelayBlocks separates the final height that a current node reports from the block that
// includes the report. A fork or a retry can make a heartbeat late by as much again.
const heartbeatDelayBlocks = ledger.FinalityDepth + 1

// heartbeatRecord is what one heartbeat shows of its node.
type heartbeatRecord struct {
	height uint64
	// nextHeightMax is the last block in which the node's next heartbeat is on time.
	nextHeightMax uint64
	// isHealthy means that the node reported the right hash and did not lag.
	isHealthy bool
}

func newHeartbeatRecord(height uint64, parameters protocol.Parameters, isHealthy bool) heartbeatRecord {
	return heartbeatRecord{height, height + parameters[protocol.HeartbeatIntervalBlocks] + heartbeatDelayBlocks, isHealthy}
}

func (a *Auditor) recordLiveness(sender ledger.Address, finalHeight uint64, isHashCorrect bool) {
	height, parameters := a.getHead().Height, a.chain.State().Signers().Parameters()
	isHealthy := isHashCorrect && height <= finalHeight+heartbeatDelayBlocks+parameters[protocol.LagBlocksMax]
	a.agreement.heartbeats[sender] = append(a.agreement.heartbeats[sender],
		newHeartbeatRecord(height, parameters, isHealthy))
}

// hasLiveThreshold reports whether the heartbeats show that signers of threshold weight could sign
// for the block at height, which is above the start block.
func (a *Auditor) hasLiveThreshold(height uint64) bool {
	authority := a.findBlock(height - 1).authority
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
	heartbeats := a.agreement.heartbeats[signer]
	nextIndex, _ := slices.BinarySearchFunc(heartbeats, height, func(heartbeat heartbeatRecord, target uint64) int {
		return cmp.Compare(heartbeat.height, target)
	})
	previous := newHeartbeatRecord(a.genesis.Start.Height, a.genesis.Parameters, true)
	if nextIndex > 0 {
		previous = heartbeats[nextIndex-1]
	}
	next := heartbeatRecord{height: a.getHead().Height + 1, isHealthy: true}
	if nextIndex < len(heartbeats) {
		next = heartbeats[nextIndex]
	}
	return previous.isHealthy && next.isHealthy && next.height <= previous.nextHeightMax
}

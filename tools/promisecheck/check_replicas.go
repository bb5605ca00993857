package main

import (
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	failoverMsMax = 6000
	// objectionMs is how long each leader waits before the first block after a reboot of a majority.
	objectionMs = 10_000
	// replicaSilenceMs is the time without a response after which a replica counts as down.
	replicaSilenceMs = 1000
)

// checkReplicas requires that a block that was final on any replica is in the final chain, and that all replicas
// end with that chain.
func (c *checker) checkReplicas(r *result) {
	for index, hash := range c.ReplicaHashes {
		r.evidence["replicas"]++
		r.require(c.hasBlock(c.lastHeight, hash), "replica %d ends with hash %s (zero if it did not answer) for block %d, expected %s",
			index, hash, c.lastHeight, c.hashes[c.lastHeight])
	}
	for index, stream := range c.splitPublications() {
		latest := map[uint64]*publication{}
		for _, block := range stream {
			if block.IsDisconnect {
				continue
			}
			latest[block.Height] = block
			if final := latest[ledger.ComputeFinalHeight(block.Height)]; final != nil {
				r.evidence["final_blocks"]++
				r.require(!c.isOrphan(final.Height, final.Hash), "block %d (%s) was final on replica %d, but is not in the chain",
					final.Height, final.Hash, index)
			}
		}
	}
}

// checkFailover requires the next block within failoverMsMax of the previous block, of the loss of the leader, or of
// the return of a majority, whichever is last. After each declared reboot, one block may instead follow the whole
// of objectionMs, in which nodes can show newer blocks than the replicas' disks have. So may the first block
// after an outage of a majority that lasted, with the election, for objectionMs.
func (c *checker) checkFailover(r *result) {
	publishedMs := c.findPublicationTimes()
	lossTimesMs := c.findLeaderLosses()
	for height, previousMs := range publishedMs {
		nextMs, found := publishedMs[height+1]
		if !found {
			continue
		}
		r.recordMax("block_gap_ms_max", int(nextMs-previousMs))
		startMs := previousMs
		// A leader may publish a block between its last status and its failure.
		lossIndex := slices.IndexFunc(lossTimesMs, func(lossMs int64) bool {
			return previousMs-2*replicaPollInterval.Milliseconds() <= lossMs && lossMs < nextMs
		})
		if lossIndex >= 0 {
			startMs = min(max(lossTimesMs[lossIndex], previousMs), previousMs+c.BlockIntervalMs)
		}
		returnMs := c.findMajorityReturn(previousMs, nextMs)
		delayMs := nextMs - max(startMs, returnMs)
		// The election follows the return, and its leader waits if the previous block, which is dated before its publication, is objectionMs old.
		isAfterOutage := returnMs > previousMs && delayMs >= objectionMs-replicaSilenceMs && nextMs-previousMs >= 2*objectionMs-replicaSilenceMs
		if isAfterOutage && delayMs <= objectionMs+failoverMsMax {
			r.evidence["waits_after_outage"]++
			delayMs -= objectionMs
		} else if waitStartMs, found := c.findObjectionStart(previousMs, nextMs, lossTimesMs); found && nextMs-waitStartMs >= objectionMs {
			r.evidence["waits_after_reboot"]++
			r.require(r.evidence["waits_after_reboot"] <= c.rebootCount,
				"block %d waited %d ms after a restart, but only %d reboots were declared", height+1, nextMs-waitStartMs, c.rebootCount)
			delayMs = nextMs - waitStartMs - objectionMs
		}
		if lossIndex >= 0 {
			r.evidence["leader_changes"] = len(lossTimesMs)
			r.recordMax("failover_ms_max", int(delayMs))
		}
		r.require(delayMs <= failoverMsMax, "block %d took %d ms with a majority of the replicas running, expected at most %d",
			height+1, delayMs, failoverMsMax)
	}
}

// findObjectionStart reports whether a majority of the replicas started between startMs and endMs. It then returns the
// time at which that majority was down, or at which its first leader was lost during the wait. No further loss counts.
func (c *checker) findObjectionStart(startMs, endMs int64, lossTimesMs []int64) (timeMs int64, found bool) {
	if endMs-startMs+replicaSilenceMs < objectionMs { // No such time could be objectionMs before endMs.
		return 0, false
	}
	startTimesMs, restartsMs := map[int]int64{}, map[int]int64{}
	for _, received := range c.replicaResponses {
		var status ledgerapi.ReplicaStatus
		if json.Unmarshal(received.Body, &status) != nil || status.StartTimeMs == 0 {
			continue
		}
		index := received.NodeIndex
		isRestart := startTimesMs[index] != 0 && startTimesMs[index] != status.StartTimeMs
		if isRestart && restartsMs[index] == 0 && startMs < received.ReceivedMs && received.ReceivedMs < endMs {
			restartsMs[index] = received.ReceivedMs
		}
		startTimesMs[index] = status.StartTimeMs
	}
	majorityIndex := len(c.ReplicaHashes) / 2
	if len(restartsMs) <= majorityIndex {
		return 0, false
	}
	timeMs = slices.Sorted(maps.Values(restartsMs))[majorityIndex] - replicaSilenceMs
	for _, lossMs := range lossTimesMs {
		if timeMs < lossMs && lossMs < min(endMs, timeMs+objectionMs) {
			return lossMs, true
		}
	}
	return timeMs, true
}

// findLeaderLosses returns, for each term but the last, when its leader last reported that it leads.
func (c *checker) findLeaderLosses() []int64 {
	lastSeenMs := map[uint64]int64{}
	var lastTerm uint64
	for _, received := range c.replicaResponses {
		var status ledgerapi.ReplicaStatus
		if json.Unmarshal(received.Body, &status) == nil && status.IsLeader && status.Term >= lastTerm {
			lastSeenMs[status.Term] = received.ReceivedMs
			lastTerm = status.Term
		}
	}
	delete(lastSeenMs, lastTerm)
	return slices.Sorted(maps.Values(lastSeenMs))
}

// findMajorityReturn returns the time from which a majority of the replicas answered without interruption until
// endMs. It is 0 if they already did at startMs.
func (c *checker) findMajorityReturn(startMs, endMs int64) int64 {
	answeredMs, returnedMs := map[int]int64{}, map[int]int64{}
	for _, received := range c.replicaResponses {
		if received.IsRefused {
			continue
		}
		previousMs := answeredMs[received.NodeIndex]
		if previousMs < endMs-replicaSilenceMs && received.ReceivedMs > max(startMs, previousMs+replicaSilenceMs) {
			returnedMs[received.NodeIndex] = received.ReceivedMs
		}
		answeredMs[received.NodeIndex] = received.ReceivedMs
	}
	returnTimesMs := make([]int64, max(1, len(c.ReplicaHashes)))
	for index := range returnTimesMs {
		returnTimesMs[index] = returnedMs[index]
		if answeredMs[index] < endMs-replicaSilenceMs {
			returnTimesMs[index] = math.MaxInt64
		}
	}
	slices.Sort(returnTimesMs)
	return returnTimesMs[len(returnTimesMs)/2]
}

package main

import (
	"encoding/json"
	"slices"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// recoveryMs is how long a stopped signer or replica excuses a delay, a suspension or an election.
const recoveryMs = 15_000

// checkFullBlocks requires that a block stays within the default cap, and that a full one delays no payout beyond two
// blocks, suspends nobody and causes no election. Unlike the other latency checks, it does not excuse a signer that lags
// or does not answer, because the overload may be the cause. It excuses only forks and processes that stopped
// before the overload, which therefore cannot have crashed them.
func (c *checker) checkFullBlocks(r *result) {
	blockBytesMax := c.getProfile().BlockBytesMax()
	fullBlockBytesMin := blockBytesMax * 3 / 4
	publishedMs, lossTimesMs, stopTimesMs := c.findPublicationTimes(), c.findLeaderLosses(), c.findProcessStops()
	for height, encoded := range c.EncodedBlocks {
		if fullMs := publishedMs[uint64(height)]; len(encoded) >= fullBlockBytesMin {
			stopTimesMs = slices.DeleteFunc(stopTimesMs, func(stopMs int64) bool { return fullMs <= stopMs && stopMs <= fullMs+recoveryMs })
		}
	}
	mustPay := map[uint64]bool{}
	for height := r.firstHeight + 1; height+postedLatencyBlocksMax < uint64(len(c.EncodedBlocks)); height++ {
		byteCount, dueHeight := len(c.EncodedBlocks[height]), height+postedLatencyBlocksMax
		r.require(byteCount <= blockBytesMax, "block %d has %d bytes, expected at most %d", height, byteCount, blockBytesMax)
		if byteCount < fullBlockBytesMin {
			continue
		}
		if hasTimeInRange(stopTimesMs, publishedMs[height]-recoveryMs, publishedMs[dueHeight]) {
			r.evidence["excused_blocks"]++
			continue
		}
		r.evidence["full_blocks"]++
		r.evidence["payouts"] += c.paymentCounts[dueHeight]
		mustPay[dueHeight] = !c.isForked(dueHeight-1) && !c.isForked(dueHeight)
		r.require(!hasTimeInRange(lossTimesMs, publishedMs[height-1], publishedMs[height+1]), "the leader changed at full block %d", height)
		r.require(c.countSuspended(dueHeight) <= c.countSuspended(dueHeight-1), "a signer was suspended after full block %d", height)
	}
	c.checkOverduePayouts(r, postedLatencyBlocksMax, mustPay)
}

// findProcessStops returns the times at which a signer or a replica refused a connection. A replica can also restart
// between two polls, so the result includes its last response before each change of its start time. Silence alone proves nothing.
func (c *checker) findProcessStops() (timesMs []int64) {
	for _, received := range slices.Concat(c.responses, c.replicaResponses) {
		if received.IsRefused && received.NodeIndex < len(c.Genesis.Operators) {
			timesMs = append(timesMs, received.ReceivedMs)
		}
	}
	startTimesMs, answeredMs := map[int]int64{}, map[int]int64{}
	for _, received := range c.replicaResponses {
		var status ledgerapi.ReplicaStatus
		if json.Unmarshal(received.Body, &status) != nil || status.StartTimeMs == 0 {
			continue
		}
		index := received.NodeIndex
		// After a longer silence, the restart may have followed an election instead of causing it.
		if startTimesMs[index] != 0 && startTimesMs[index] != status.StartTimeMs && received.ReceivedMs-answeredMs[index] <= recoveryMs {
			timesMs = append(timesMs, answeredMs[index])
		}
		startTimesMs[index], answeredMs[index] = status.StartTimeMs, received.ReceivedMs
	}
	return timesMs
}

func (c *checker) countSuspended(height uint64) int {
	return len(c.listSuspendedWeights(c.authorities[height], height))
}

func hasTimeInRange(timesMs []int64, startMs, endMs int64) bool {
	return slices.ContainsFunc(timesMs, func(timeMs int64) bool { return startMs <= timeMs && timeMs <= endMs })
}

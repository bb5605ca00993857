package main

import (
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	refundDeadlineMs = 120_000
	// partitionDetectionMs exceeds the 10 s for which a node still counts a silent peer.
	partitionDetectionMs = 12_000
)

// findPayingHeights returns the blocks that must pay whatever was owed before them: no fork published
// them, the ledger stayed connected, and a threshold was signing at their parent with enough peers.
func (c *checker) findPayingHeights(hasEnoughPeers func(*api.Status) bool) map[uint64]bool {
	isInterrupted := map[uint64]bool{}
	for _, block := range c.publications {
		if block.IsDisconnect {
			isInterrupted[block.Height] = true
		}
	}
	signers := c.findAvailableSigners(hasEnoughPeers)
	mustPay := map[uint64]bool{}
	for height := range c.lastHeight {
		// A rotation in the next block can make either authority the one that signs.
		hasThreshold := true
		for _, authority := range c.authorities[height : height+2] {
			var weight uint64
			for _, key := range authority.Keys {
				if signers[signerAtHeight{key.Key, height}] {
					weight += key.Weight
				}
			}
			hasThreshold = hasThreshold && weight >= authority.Threshold
		}
		mustPay[height+1] = hasThreshold && !isInterrupted[height] && !c.isForked(height+1)
	}
	return mustPay
}

// findPublicationTimes returns when the first replica delivered each height.
func (c *checker) findPublicationTimes() map[uint64]int64 {
	publishedMs := map[uint64]int64{}
	for _, block := range slices.Backward(c.publications) {
		if !block.IsDisconnect {
			publishedMs[block.Height] = block.ReceivedMs
		}
	}
	return publishedMs
}

// hasThresholdOfPeers assumes that every peer of the node is a member of the authority.
func (c *checker) hasThresholdOfPeers(status *api.Status) bool {
	signerCount := len(c.authorities[status.Height].Keys)
	return (status.PeerCount+1)*protocol.BasisPointsPerUnit > signerCount*int(c.Genesis.Parameters[protocol.ThresholdBasisPoints])
}

type signerAtHeight struct {
	key    ledger.PublicKey
	height uint64
}

// findAvailableSigners returns the nodes that were signing at a block in the first three quarters of
// its interval, and within partitionDetectionMs did not report a lack of peers.
func (c *checker) findAvailableSigners(hasEnoughPeers func(*api.Status) bool) map[signerAtHeight]bool {
	publishedMs := c.findPublicationTimes()
	isAvailable := map[signerAtHeight]bool{}
	for received, status := range decodeResponses[api.Status](c.record, statusPath) {
		height := status.Height
		if !status.Signing || !c.hasBlock(height, status.BlockHash) {
			continue
		}
		if !hasEnoughPeers(status) {
			for ; height > 0 && publishedMs[height+1] > received.ReceivedMs-partitionDetectionMs; height-- {
				delete(isAvailable, signerAtHeight{status.SigningKey, height})
			}
		} else if 4*received.ReceivedMs < publishedMs[height]+3*publishedMs[height+1] {
			isAvailable[signerAtHeight{status.SigningKey, height}] = true
		}
	}
	return isAvailable
}

// checkLatency requires that no payout waits through a block that had to pay and had a free slot.
func (c *checker) checkLatency(r *result) {
	var latencies []int
	for id, owed := range c.debts {
		for _, paid := range c.payments[id] {
			latencies = append(latencies, int(paid.height-owed.height))
			if c.mustPay[owed.height+1] {
				r.evidence["payouts_due_in_next_block"]++
			}
		}
	}
	c.checkOverduePayouts(r, 1, c.mustPay)
	slices.Sort(latencies)
	if len(latencies) > 0 {
		r.evidence["blocks_p50"] = latencies[len(latencies)/2]
		r.evidence["blocks_p99"] = latencies[len(latencies)*99/100]
		r.evidence["blocks_max"] = latencies[len(latencies)-1]
	}
}

// checkOverduePayouts requires that each block in mustPay is full or leaves no payout that is ageBlocks old.
func (c *checker) checkOverduePayouts(r *result, ageBlocks uint64, mustPay map[uint64]bool) {
	skippedCounts := make([]int, c.lastHeight+1)
	for id, owed := range c.debts {
		for _, paid := range c.payments[id] {
			for height := owed.height + ageBlocks; height < paid.height; height++ {
				skippedCounts[height]++
			}
		}
	}
	for height := range c.lastHeight + 1 {
		if !mustPay[height] || skippedCounts[height] == 0 || c.paymentCounts[height]+c.countDepositSlots(height) >= ledger.TransfersPerBlockMax {
			continue
		}
		r.evidence["unfilled_blocks"]++
		r.require(c.isMisalignedByFault(height),
			"block %d paid %d payouts and left %d, with a threshold signing %s",
			height, c.paymentCounts[height], skippedCounts[height], c.describeLoad(height))
	}
}

// isMisalignedByFault reports whether the next batch did not fit in block height, after a fork or an outage
// had left a block partly filled since that batch was sealed. A sealed batch cannot be cut again.
func (c *checker) isMisalignedByFault(height uint64) bool {
	for _, block := range c.blocks[height+1:] {
		for _, batch := range block.Transactions {
			if batch.Sender != c.Genesis.Custody.Address {
				continue
			}
			for earlier := batch.Anchor.Height + 1; earlier < height; earlier++ {
				if !c.mustPay[earlier] && c.paymentCounts[earlier]%ledger.TransfersPerBlockMax != 0 {
					return c.paymentCounts[height]+batch.CountTransfers() > ledger.TransfersPerBlockMax
				}
			}
			return false
		}
	}
	return false
}

// checkRefundDeadline allows 40 blocks, or 480 in the fast profile, whatever failed meanwhile, which is stricter than P2. Keep
// outages during an eviction shorter than that.
func (c *checker) checkRefundDeadline(r *result) {
	refundCounts := map[uint64]int{}
	for id, owed := range c.debts {
		if owed.kind != protocol.LimitRefund {
			continue
		}
		refundCounts[owed.height]++
		r.recordMax("refunds_per_eviction_max", refundCounts[owed.height])
		if r.require(len(c.payments[id]) > 0, "refund %s of block %d was never paid", id, owed.height) {
			latency := int(c.payments[id][0].height - owed.height)
			r.recordMax("blocks_max", latency)
			r.require(latency <= int(c.getProfile().CountBlocks(refundDeadlineMs)), "refund %s of block %d took %d blocks", id, owed.height, latency)
		}
	}
}

package main

import (
	"encoding/json"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	postedLatencyBlocksMax = 2
	// fastPostedLatencyBlocksMax is the bound of docs/signature-exchange.md for the fast profile.
	fastPostedLatencyBlocksMax = 4
	// A node may make no progress for progressBlocksMin blocks, or for progressMsMax if that is longer.
	progressBlocksMin, progressMsMax = 10, 10_000
	// catchUpMsMax is the time for the blocks that a deriver publishes at once after an outage.
	catchUpMsMax = 3000
	// stallMs is the period of missed blocks from which a node reports a stall: 2 blocks in the standard profile.
	stallMs = 6000
)

// checkPostedSignatures requires valid posts, and payment within two blocks at which a threshold was signing,
// however few peers each node had.
func (c *checker) checkPostedSignatures(r *result) {
	signingKeys := map[ledger.Address]ledger.PublicKey{}
	for _, operator := range c.Genesis.Operators {
		for _, key := range c.listSigningKeys(operator) {
			signingKeys[key.Address()] = key
		}
	}
	for final, post := range decodeOperations[protocol.PostSignatures](c) {
		for _, posted := range post.Signatures {
			r.evidence["posts"]++
			r.require(signingKeys[final.Sender].Verify(posted.BatchID, posted.Signature),
				"block %d: %s posted an invalid signature of batch %d", final.height, final.Sender, posted.Sequence)
		}
	}
	hasThreshold := c.findPayingHeights(func(*api.Status) bool { return true })
	hasDirectThreshold := c.findPayingHeights(func(status *api.Status) bool { return !status.Stale })
	mustPay, latencyBlocksMax := map[uint64]bool{}, uint64(postedLatencyBlocksMax)
	if c.getProfile() == ledger.ProfileFast {
		latencyBlocksMax = fastPostedLatencyBlocksMax
	}
	for height := range hasThreshold {
		mustPay[height] = height >= r.firstHeight+latencyBlocksMax
		for age := range latencyBlocksMax {
			mustPay[height] = mustPay[height] && hasThreshold[height-age]
		}
		if mustPay[height] && !hasDirectThreshold[height] {
			r.evidence["relayed_payouts"] += c.paymentCounts[height]
		}
		if mustPay[height] && !c.mustPay[height] {
			r.evidence["partitioned_blocks"]++
			r.evidence["partitioned_payouts"] += c.paymentCounts[height]
		}
	}
	c.checkOverduePayouts(r, latencyBlocksMax, mustPay)
}

// checkProgress requires that a node connected to every operator does not stay at one block, or unable to sign as a
// member of the authority, while its peers advance. The latency checks would take it for failed.
// A member that is live must sign at once.
func (c *checker) checkProgress(r *result) {
	for received, status := range decodeResponses[api.Status](c.record, statusPath) {
		if status.State != api.StateLive || !c.hasBlock(status.Height, status.BlockHash) {
			continue
		}
		_, isMember := c.authorities[status.Height].FindKey(status.SigningKey)
		r.require(status.Signing || !isMember, "%s: a live member of the authority does not sign at block %d", received, status.Height)
	}
	type progress struct{ height, networkHeight uint64 }
	var networkHeight uint64
	progressBlocksMax := max(progressBlocksMin, c.getProfile().CountBlocks(progressMsMax))
	lastProgress, streams := map[int]progress{}, c.splitPublications()
	for _, received := range c.responses {
		if received.Path != statusPath {
			continue
		}
		var status api.Status
		if json.Unmarshal(received.Body, &status) != nil || status.PeerCount+1 < len(c.Genesis.Operators) {
			delete(lastProgress, received.NodeIndex)
			continue
		}
		if networkHeight = max(networkHeight, status.Height); c.EVM != nil { // A node takes blocks only from its own deriver.
			networkHeight = 0
			for _, block := range streams[received.NodeIndex] {
				if !block.IsDisconnect && block.ReceivedMs+catchUpMsMax < received.ReceivedMs {
					networkHeight = max(networkHeight, block.Height)
				}
			}
		}
		wasPaused := networkHeight > received.LedgerHeight+1
		_, isMember := c.authorities[min(status.Height, c.lastHeight)].FindKey(status.SigningKey)
		last, found := lastProgress[received.NodeIndex]
		if !found || (status.Height != last.height && (status.Signing || !isMember)) || wasPaused {
			lastProgress[received.NodeIndex] = progress{status.Height, max(networkHeight, status.Height)}
			continue
		}
		r.evidence["statuses"]++
		r.require(networkHeight <= last.networkHeight+progressBlocksMax, "%s: signed no block after %d, while its peers went from %d to %d",
			received, last.height, last.networkHeight, networkHeight)
	}
}

// countMissedBlocks returns, for each height, how many consecutive blocks had no custody transaction although a
// batch was outstanding. Custody has priority, so they had room. Nobody can sign within a fork, so it resets the count.
func (c *checker) countMissedBlocks() map[uint64]int {
	missedCounts := map[uint64]int{}
	var previousHeight uint64
	for _, batch := range c.batches {
		for height := max(batch.Anchor.Height, previousHeight) + 1; height < batch.height; height++ {
			if !c.isForked(height) {
				missedCounts[height] = missedCounts[height-1] + 1
			}
		}
		previousHeight = batch.height
	}
	return missedCounts
}

// checkStallReports requires that each live node reports a stall and its cause, and none at the end of the run.
func (c *checker) checkStallReports(r *result) {
	missedCounts := c.countMissedBlocks()
	for received, status := range decodeResponses[api.Status](c.record, statusPath) {
		if status.State != api.StateLive || status.Height < r.firstHeight {
			continue
		}
		settlement := status.Settlement
		if status.Height >= c.lastHeight+trailingBlockCount-1 {
			r.require(settlement.State == api.SettlementPaying, "%s: settlement is %q after every payout was paid", received, settlement.State)
		}
		if missedCounts[status.Height] <= int(c.getProfile().CountBlocks(stallMs)) || !c.hasBlock(status.Height, status.BlockHash) {
			continue
		}
		r.evidence["statuses_in_stalls"]++
		r.recordMax("missed_blocks_max", missedCounts[status.Height])
		isReported := settlement.State == api.SettlementStalled || settlement.State == api.SettlementFrozen
		r.require(isReported && settlement.Detail != "", "%s: settlement is %q with detail %q at block %d, after %d missed blocks",
			received, settlement.State, settlement.Detail, status.Height, missedCounts[status.Height])
	}
}

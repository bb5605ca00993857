package main

import (
	"reflect"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkPublications requires that only an announced fork replaces a published block, and never a final one.
// A block that a crash lost would be produced again on the same branch.
func (c *checker) checkPublications(r *result) {
	for height := c.Genesis.Start.Height + 1; height <= c.lastHeight; height++ {
		r.require(c.blocks[height].Parent == c.hashes[height-1], "block %d is not the child of block %d", height, height-1)
		checkHeader(r, c.blocks[height], c.blocks[height-1])
	}
	for _, stream := range c.splitPublications() {
		c.checkBlockStream(r, stream)
	}
}

// checkHeader requires that neither the header version nor the time falls, and that no transaction is included after its expiry.
func checkHeader(r *result, block, parent *ledger.Block) {
	r.require(block.Version() >= parent.Version() && block.TimestampMs >= parent.TimestampMs,
		"block %d has a lower header version or an earlier time than its parent", block.Height)
	for index, transaction := range block.Transactions {
		isLate := (transaction.ExpiryHeight != 0 && block.Height > transaction.ExpiryHeight) ||
			(transaction.ExpiryTimeMs != 0 && block.TimestampMs > transaction.ExpiryTimeMs)
		r.require(!isLate, "transaction %d of block %d had expired", index, block.Height)
	}
}

// splitPublications groups the publications by replica.
func (c *checker) splitPublications() map[int][]*publication {
	streams := map[int][]*publication{}
	for _, block := range c.publications {
		streams[block.ReplicaIndex] = append(streams[block.ReplicaIndex], block)
	}
	return streams
}

func (c *checker) checkBlockStream(r *result, stream []*publication) {
	var headHeight uint64
	latest := map[uint64]*publication{}
	for index, block := range stream {
		if block.IsDisconnect {
			continue
		}
		if index > 0 && stream[index-1].IsDisconnect {
			r.evidence["reconnections"]++
		}
		r.evidence["published_blocks"]++
		if previous := latest[block.Height]; previous != nil && previous.Hash != block.Hash {
			r.require(block.Height > ledger.ComputeFinalHeight(headHeight), "final block %d was replaced", block.Height)
		}
		if c.isOrphan(block.Height, block.Hash) {
			r.evidence["orphaned_blocks"]++
			r.require(c.EVM != nil || c.isForked(block.Height) && c.blocks[block.Height].Branch > block.Branch,
				"published block %d (%s) was lost without a fork", block.Height, block.Hash)
		}
		latest[block.Height] = block
		headHeight = max(headHeight, block.Height)
	}
}

// isForked reports whether height is in a replacement branch, all of which is published at once.
func (c *checker) isForked(height uint64) bool {
	return slices.ContainsFunc(c.Forks, func(fork ledgerapi.Fork) bool {
		return fork.FirstHeight <= height && height <= fork.TipHeight
	})
}

// findTipHeights maps each block of a replacement branch to the height of the tip with which it was published.
func (c *checker) findTipHeights() map[ledger.BlockRef]uint64 {
	tipHeights := map[ledger.BlockRef]uint64{}
	for _, block := range c.publications {
		forkNumber := block.Branch
		if c.HasRestore && forkNumber > firstRestoredBranch {
			forkNumber = forkNumber - firstRestoredBranch + c.restoredForkIndex
		}
		if forkNumber > 0 && forkNumber <= uint64(len(c.Forks)) {
			tipHeights[block.BlockRef] = max(block.Height, c.Forks[forkNumber-1].TipHeight)
		}
	}
	return tipHeights
}

// checkRequests requires that the traders' transactions on the ledger are exactly those that the client confirmed.
func (c *checker) checkRequests(r *result) {
	isConfirmed, isTrader := map[ledger.Hash]bool{}, map[ledger.Address]bool{}
	for _, sent := range c.requests {
		isTrader[sent.Sender] = true
		if sent.WasSettled {
			r.evidence["settled_requests"]++
		}
		if sent.HasTopUp && sent.RefusalCode != "" {
			r.evidence["top_ups_after_"+sent.RefusalCode]++
		}
		if sent.Outcome == nil {
			r.evidence["failed_requests"]++
			r.require(!sent.IsUnconfirmed, "a request of %s never became final: %q", sent.Sender, sent.Error)
			continue
		}
		r.evidence["confirmed_requests"]++
		r.evidence["operations"] += len(sent.Operations)
		id, height := sent.Outcome.ID, sent.Outcome.Inclusion.Height
		r.require(!isConfirmed[id], "transaction %s confirmed two requests", id)
		isConfirmed[id] = true
		final, found := c.transactions[id]
		if found && sent.Client == clientTypeScript && isNoOp(final.Operations[len(final.Operations)-1]) { // It is the client's nonce.
			final.IncludedTransaction = new(*final.IncludedTransaction)
			final.Operations = final.Operations[:len(final.Operations)-1]
		}
		r.require(found && final.height == height && final.Sender == sent.Sender && reflect.DeepEqual(c.removeConditions(r, id, final, sent), c.deriveOperations(sent)),
			"transaction %s was confirmed in block %d, which lacks the request", id, height)
		r.require(sent.hasOutcomes(), "transaction %s has %d outcomes for %d operations",
			id, len(sent.Outcome.Operations), len(sent.Operations))
	}
	for id, final := range c.transactions {
		// The client fills a gap in its sequence numbers with a no-op.
		r.require(!isTrader[final.Sender] || isConfirmed[id] || (len(final.Operations) == 1 && isNoOp(final.Operations[0])),
			"transaction %s executed in block %d, but the client did not confirm it", id, final.height)
	}
}

func isNoOp(operation ledger.Operation) bool {
	decoded, _ := protocol.DecodeOperation(operation.Data)
	_, isMatch := decoded.(protocol.NoOp)
	return isMatch
}

// hasOutcomes reports whether r is final with one outcome for each operation. A rotation of the sender's key, which is last, has none.
func (r *request) hasOutcomes() bool {
	count := len(r.Operations)
	return r.Outcome != nil && (len(r.Outcome.Operations) == count || r.Operations[count-1].Authority != nil && len(r.Outcome.Operations) == count-1)
}

// checkEarlyOutcomes requires an error of WaitAllFinal for each call that returned another result than the final one.
func (c *checker) checkEarlyOutcomes(r *result) {
	for _, sent := range c.requests {
		if sent.EarlyStatuses == nil {
			continue
		}
		r.evidence["calls"]++
		var finalStatuses []string
		if sent.Outcome != nil {
			finalStatuses = listStatuses(sent.Outcome)
		}
		if !slices.Equal(sent.EarlyStatuses, finalStatuses) {
			r.evidence["changed_by_forks"]++
			r.require(sent.LateError != "", "the call of %s at %d ms returned %q and ended as %q, and WaitAllFinal returned no error",
				sent.Sender, sent.StartMs, sent.EarlyStatuses, finalStatuses)
		}
	}
}

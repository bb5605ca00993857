package main

import (
	"bytes"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// decodeCheckpoint returns the zero value unless batch ends with a checkpoint.
func decodeCheckpoint(batch finalTransaction) protocol.Checkpoint {
	const prefixBytes = 2 // The format version and the kind.
	data := batch.Operations[len(batch.Operations)-1].Data
	checkpoint := protocol.ReadCheckpoint(codec.NewReader(data[min(prefixBytes, len(data)):]))
	if !bytes.Equal(data, protocol.EncodeCheckpointData(checkpoint)) {
		return protocol.Checkpoint{}
	}
	return checkpoint
}

// checkCheckpoints requires that each batch publishes its anchor's parent, with the state hash that nodes serve for it.
func (c *checker) checkCheckpoints(r *result) {
	stateHashes := map[ledger.Hash]ledger.Hash{}
	for _, batch := range c.batches {
		if batch.Anchor.Height < r.firstHeight {
			continue
		}
		r.evidence["checkpoints"]++
		checkpoint := decodeCheckpoint(batch)
		r.require(checkpoint.Height+1 == batch.Anchor.Height && c.hasBlock(checkpoint.Height, checkpoint.BlockHash),
			"batch %d has no checkpoint of the parent of block %d", batch.Sequence, batch.Anchor.Height)
		previous, found := stateHashes[checkpoint.BlockHash]
		r.require(!found || previous == checkpoint.StateHash, "block %d has two different checkpoints", checkpoint.Height)
		stateHashes[checkpoint.BlockHash] = checkpoint.StateHash
	}
	for _, pathPart := range []string{statusPath, blockPathPrefix} {
		for received, served := range decodeResponses[protocol.Checkpoint](c.record, pathPart) {
			if expected, found := stateHashes[served.BlockHash]; found {
				r.evidence["comparisons"]++
				r.require(served.StateHash == expected, "%s: block %d has state hash %s, but its checkpoint has %s",
					received, served.Height, served.StateHash, expected)
			}
		}
	}
}

// checkProofs requires that each served proof verifies and yields the record's balances, and that no altered copy verifies.
func (c *checker) checkProofs(r *result) {
	isPublished := map[protocol.Checkpoint]bool{}
	for _, batch := range c.batches {
		isPublished[decodeCheckpoint(batch)] = true
	}
	changes := c.collectBalanceChanges()
	for _, trial := range c.proofTrials {
		verified := trial.Verified
		if verified == nil {
			r.evidence["unverified"]++
			r.require(trial.IsStale, "node %d served a proof that does not verify: %q", trial.NodeIndex, trial.Error)
			continue
		}
		for name, isAccepted := range trial.IsAccepted {
			r.evidence["altered"]++
			r.require(!isAccepted, "the proof of %s at block %d was accepted with alteration %q", verified.Address, verified.Height, name)
		}
		if verified.CertifiedHeight > c.lastHeight {
			continue
		}
		r.evidence["verified"]++
		r.require(isPublished[verified.Checkpoint], "node %d proved block %d, whose checkpoint is not on the ledger",
			trial.NodeIndex, verified.Height)
		totals := map[string]int64{}
		for _, balance := range verified.Balances {
			totals[balance.Asset] += parseUnits(balance.Available) + parseUnits(balance.Held)
		}
		for _, asset := range c.Genesis.Assets {
			expected := sumChanges(changes[holding{verified.Address, asset.Symbol}], verified.Height)
			r.require(totals[asset.Symbol] == expected, "node %d proved %d units of %s for %s at block %d, expected %d",
				trial.NodeIndex, totals[asset.Symbol], asset.Symbol, verified.Address, verified.Height, expected)
		}
	}
}

// checkSnapshotTrials requires that a node loads no altered snapshot, rejects no unaltered one, and catches up either way.
func (c *checker) checkSnapshotTrials(r *result) {
	for _, trial := range c.snapshotTrials {
		if trial.IsLoaded {
			r.evidence["loaded"]++
		}
		if trial.IsRejected {
			r.evidence["rejected_"+trial.Alteration]++
		}
		if trial.Alteration == noAlteration {
			r.require(!trial.IsRejected, "node %d rejected an unaltered snapshot: %q", trial.NodeIndex, trial.LogTail)
		} else {
			r.require(!trial.IsLoaded, "node %d loaded a snapshot with alteration %q", trial.NodeIndex, trial.Alteration)
		}
		r.require(trial.IsLive, "node %d did not become live after alteration %q: %q", trial.NodeIndex, trial.Alteration, trial.LogTail)
	}
}

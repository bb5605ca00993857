package main

import (
	"encoding/json"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// version2Fixture is a real record of run-local, with 10 nodes, 6 traders and three ledger replicas. To keep it small,
// it lacks repeated statuses, book streams and logs, and only node 1 has proofs and responses other than statuses.
const version2Fixture = "testdata/record-v2.jsonl.gz"

// editAuthorities edits the authority of every rotation.
func editAuthorities(edit func(*ledger.Authority)) func(*record) {
	return func(f *record) {
		for _, batch := range indexChain(f).batches {
			if authority := batch.Operations[0].Authority; authority != nil {
				edit(authority)
			}
		}
	}
}

func editCheckpoints(edit func(*protocol.Checkpoint)) func(*record) {
	return func(f *record) {
		for _, batch := range indexChain(f).batches {
			checkpoint := decodeCheckpoint(batch)
			edit(&checkpoint)
			batch.Operations[len(batch.Operations)-1].Data = protocol.EncodeCheckpointData(checkpoint)
		}
	}
}

func editSettlement(edit func(*api.Settlement)) func(*record) {
	return func(f *record) {
		for received, status := range decodeResponses[api.Status](f, statusPath) {
			edit(&status.Settlement)
			received.Body, _ = json.Marshal(status)
		}
	}
}

// delayFailover postpones each block that was published after the first loss of a leader.
func delayFailover(f *record) {
	lossMs := (&checker{record: f}).findLeaderLosses()[0]
	for _, block := range f.publications {
		if block.ReceivedMs > lossMs {
			block.ReceivedMs += failoverMsMax
		}
	}
}

// delayPartitionedBatches adds a third block to the batches that needed posted signatures.
func delayPartitionedBatches(f *record) {
	for _, batch := range slices.Backward(indexChain(f).batches) {
		if batch.height == batch.Anchor.Height+postedLatencyBlocksMax && int(batch.height)+1 < len(f.blocks) {
			next := f.blocks[batch.height+1]
			next.Transactions = append([]ledger.IncludedTransaction{*batch.IncludedTransaction}, next.Transactions...)
			batch.Sender = ledger.Address{}
		}
	}
}

func listVersion2Corruptions() []corruption {
	return []corruption{
		{"suspension", "suspends weight", editAuthorities(func(a *ledger.Authority) { a.Keys = a.Keys[1:] })},
		{"suspension", "sets threshold", editAuthorities(func(a *ledger.Authority) { a.Threshold-- })},
		{"suspension", "the owner", editAuthorities(func(a *ledger.Authority) { a.Keys[0].Owner = ledger.Address{1} })},
		{"suspension", "the limit fell", editResponses(limitPath, func(_ *response, l *api.Limit) { l.Limit = "149.999" })},
		{"suspension", "the limit fell", func(f *record) { // An authority that understates the weights is no excuse.
			editAuthorities(func(a *ledger.Authority) {
				for index := range a.Keys {
					a.Keys[index].Weight = 1
				}
			})(f)
			editResponses(limitPath, func(_ *response, l *api.Limit) {
				if c := indexChain(f); c.authorities[min(l.Height, c.lastHeight)].Keys[0].Weight == 1 {
					l.Limit = "149.999"
				}
			})(f)
		}},
		{"suspension", "unseated", editResponses(signersPath, func(_ *response, s *api.Signers) { s.Operators[0].ElectedWeight = "0" })},
		{"posted-signatures", "with a threshold signing", delayPartitionedBatches},
		{"posted-signatures", "invalid signature", func(f *record) { f.Genesis.Operators[5].SigningKey[0]++ }},
		{"node-progress", "signed no block after 1,", editResponses(statusPath, func(_ *response, s *api.Status) { s.Height = 1 })},
		{"node-progress", "does not sign", editResponses(statusPath, func(_ *response, s *api.Status) { s.Signing = s.Height%2 == 0 })},
		{"node-progress", "signed no block", editResponses(statusPath, func(_ *response, s *api.Status) { s.Signing = false })},
		{"stall-reports", "after 3 missed", editSettlement(func(s *api.Settlement) { s.State = api.SettlementPaying })},
		{"stall-reports", `detail ""`, editSettlement(func(s *api.Settlement) { s.Detail = "" })},
		{"stall-reports", "after every payout", editSettlement(func(s *api.Settlement) { s.State = api.SettlementStalled })},
		{"checkpoints", "its checkpoint has", editCheckpoints(func(c *protocol.Checkpoint) { c.StateHash[0]++ })},
		{"checkpoints", "no checkpoint", editCheckpoints(func(c *protocol.Checkpoint) { c.BlockHash[0]++ })},
		{"balance-proofs", "not on the ledger", editCheckpoints(func(c *protocol.Checkpoint) { c.StateHash[0]++ })},
		{"balance-proofs", "units of", func(f *record) { f.proofTrials[0].Verified.Balances[0].Held = "7.777" }},
		{"balance-proofs", "was accepted", func(f *record) { f.proofTrials[0].IsAccepted["leaf"] = true }},
		{"balance-proofs", "does not verify", func(f *record) { f.proofTrials[0].Verified = nil }},
		{"snapshot-sources", "loaded a snapshot", func(f *record) { f.snapshotTrials[1].IsLoaded = true }},
		{"snapshot-sources", "rejected an unaltered", func(f *record) { f.snapshotTrials[0].IsRejected = true }},
		{"snapshot-sources", "did not become live", func(f *record) { f.snapshotTrials[1].IsLive = false }},
		{"ledger-replicas", "ends with hash", func(f *record) { f.ReplicaHashes[2][0]++ }},
		{"ledger-replicas", "was final on replica", func(f *record) { f.blocks[9].TimestampMs++ }},
		{"ledger-failover", "with a majority", delayFailover},
	}
}

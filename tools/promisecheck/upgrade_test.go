package main

import (
	"encoding/json"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// upgradeFixture is a real record with 4 nodes, 6 traders, two gateways and three ledger replicas. Its genesis has rules
// version 1, and a vote activates version 3. To keep it small, it lacks repeated statuses, and only node 1 has other responses.
const upgradeFixture = "testdata/record-upgrade.jsonl.gz"

func editStages(stage api.Stage, edit func(*stageReport)) func(*record) {
	return func(f *record) {
		for _, report := range f.stageReports {
			if report.Stage == stage {
				edit(report)
			}
		}
	}
}

func replaceStage(actual, claimed api.Stage) func(*record) {
	return editStages(actual, func(report *stageReport) { report.Stage = claimed })
}

// resizeBlocks gives every block the encoded size byteCount, and then applies edits.
func resizeBlocks(byteCount int, edits ...func(*record)) func(*record) {
	return func(f *record) {
		f.EncodedBlocks = slices.Repeat([][]byte{make([]byte, byteCount)}, len(f.EncodedBlocks))
		for _, edit := range edits {
			edit(f)
		}
	}
}

// addElection raises the term in the last quarter of the replicas' statuses.
func addElection(f *record) {
	for _, received := range f.replicaResponses[len(f.replicaResponses)*3/4:] {
		var status ledgerapi.ReplicaStatus
		if json.Unmarshal(received.Body, &status) == nil {
			status.Term++
			received.Body, _ = json.Marshal(status)
		}
	}
}

// fillTransferSlots adds payments until the last blockCount blocks have no free slot.
func fillTransferSlots(blockCount int) func(*record) {
	return func(f *record) {
		paymentCounts := indexChain(f).paymentCounts
		for _, block := range f.blocks[len(f.blocks)-blockCount:] {
			var batch ledger.IncludedTransaction
			batch.Sender = f.Genesis.Custody.Address
			freeSlotCount := ledger.TransfersPerBlockMax - paymentCounts[block.Height]
			batch.Operations = slices.Repeat([]ledger.Operation{{Transfer: &ledger.Transfer{}}}, freeSlotCount)
			block.Transactions = append(block.Transactions, batch)
		}
	}
}

func listUpgradeCorruptions() []corruption {
	removeSigner := func(f *record) {
		batches := indexChain(f).batches
		batches[len(batches)-2].Operations[0] = ledger.Operation{Authority: &ledger.Authority{Keys: f.Authority.Keys[1:]}}
	}
	return []corruption{
		// The checks of rules version 2 apply after the upgrade, although the genesis has version 1.
		{"checkpoints", "its checkpoint has", editCheckpoints(func(c *protocol.Checkpoint) { c.StateHash[0]++ })},
		{"suspension", "suspends weight", removeSigner},
		{"posted-signatures", "with a threshold signing", delayBatches(postedLatencyBlocksMax)},
		{"stall-reports", "after every payout", editSettlement(func(s *api.Settlement) { s.State = api.SettlementStalled })},
		{"balance-proofs", "does not verify", func(f *record) { f.proofTrials[0].Verified = nil }},

		{"rules-upgrade", "expected 1", editResponses(networkPath, func(_ *response, n *api.Network) { n.Parameters["rules_version"] = "3" })},
		{"rules-upgrade", "expected 3", editResponses(networkPath, func(_ *response, n *api.Network) { n.Parameters["rules_version"] = "1" })},
		{"submission-stages", "holds it", replaceStage(api.StagePaid, api.StageQueued)},
		{"submission-stages", "holds it", replaceStage(api.StageIncluded, api.StageRefused)},
		{"submission-stages", `"paid", but that needs`, replaceStage(api.StageIncluded, api.StagePaid)},
		{"submission-stages", `"final", but that needs`, replaceStage(api.StagePaid, api.StageFinal)},
		{"submission-stages", "no stage", replaceStage(api.StageMempool, "")},
		{"submission-stages", "lacks it", editStages(api.StageIncluded, func(s *stageReport) { s.InclusionHeight-- })},
		{"submission-stages", "does not know", editStages(api.StageMempool, func(s *stageReport) { s.LedgerState = ledgerapi.StateUnknown })},
		{"G5-quotes", "crossed", editResponses("/book", func(_ *response, b *api.Book) { b.Asks = b.Bids })},
		{"G5-quotes", "stale price", editResponses(limitPath, func(_ *response, l *api.Limit) { l.PriceStale = true })},
		{"G7-full-blocks", "bytes, expected", resizeBlocks(ledger.DefaultBlockBytesMax + 1)},
		{"G7-full-blocks", "and left", resizeBlocks(ledger.DefaultBlockBytesMax, delayBatches(postedLatencyBlocksMax), func(f *record) { f.responses = nil })},
		{"G7-full-blocks", "leader changed", resizeBlocks(ledger.DefaultBlockBytesMax, addElection)},
		{"G7-full-blocks", "was suspended", resizeBlocks(ledger.DefaultBlockBytesMax, removeSigner)},
		{"deposit-slots", "6 consecutive blocks", fillTransferSlots(depositWaitBlocksMax + 1)},
	}
}

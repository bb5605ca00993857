package exchange

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// outcomeBatchIntervalMs spaces the batches that only carry outcomes. Anyone can make one due, and every signer must sign it.
const outcomeBatchIntervalMs = 3 * ledger.SecondMs

func (x *executor) sealBatches(isRotationDue bool, nonDataTransactions []ledger.IncludedTransaction) {
	request := x.registry.NewSealRequest(isRotationDue)
	request.Anchor = ledger.BlockRef{Height: x.checkpoint.Height, Hash: x.checkpoint.BlockHash}
	request.AnchorTransactions = nonDataTransactions
	for coin := range protocol.AssetID(x.accounts.denseAssetCount) {
		if x.catalog.IsCoin(coin) {
			request.HoldingCount += x.accounts.heldBalanceCounts[coin]
		}
	}
	request.Checkpoint, request.IsCheckpointDue = x.getParentCheckpoint()
	if x.rules.HasOutcomeChain {
		request.Outcomes = x.extendOutcomeChain()
		// On an EVM chain each batch costs gas, so outcomes wait for the next payout or checkpoint.
		request.AreOutcomesDue = x.outcomes.isBatchDue && x.checkpoint.Height%x.registry.Profile().CountBlocks(outcomeBatchIntervalMs) == 0 &&
			!x.chainID.IsEVM()
	}
	request.AreLateRefundsDue = x.areLateRefundsDue()
	x.events.Sealed = x.outbox.Seal(request)
	x.events.Outstanding = x.outbox.Outstanding()
	if len(x.events.Sealed) > 0 {
		x.outcomes.isBatchDue = false
	}
}

// recordSettlement tells the registry what the block did with the outstanding batches.
func (x *executor) recordSettlement() {
	x.registry.RecordSettlement(x.events.Executed, x.outbox.Outstanding())
}

package exchange

import (
	"github.com/kaldera-market/kaldera/ledger"
)

func (x *executor) sealBatches(isRotationDue bool) {
	request := x.registry.NewSealRequest(isRotationDue)
	request.Anchor = ledger.BlockRef{Height: x.checkpoint.Height, Hash: x.checkpoint.BlockHash}
	request.AnchorTransactions = x.events.Source.Transactions
	request.Checkpoint, request.IsCheckpointDue = x.getParentCheckpoint()
	x.events.Sealed = x.outbox.Seal(request)
}

// recordSettlement tells the registry what the block did with the outstanding batches.
func (x *executor) recordSettlement() {
	x.registry.RecordSettlement(x.events.Executed, x.outbox.Outstanding())
}

package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
)

func (x *executor) sealBatches(isRotationDue bool) {
	request := payout.SealRequest{Anchor: ledger.BlockRef{Height: x.checkpoint.Height, Hash: x.checkpoint.BlockHash}}
	set := x.registry.Sealing()
	if isRotationDue {
		set, request.NextAuthority = x.registry.Active(), &x.registry.Pending().Authority
	}
	request.AuthorityVersion, request.Authority = set.Version, &set.Authority
	request.Checkpoint, request.IsCheckpointDue = x.getParentCheckpoint()
	x.events.Sealed = x.outbox.Seal(request)
}

// recordSettlement tells the registry what the block did with the outstanding batches.
func (x *executor) recordSettlement() {
	for _, batch := range x.events.Executed {
		if batch.IsRotation() {
			x.registry.CompleteRotation()
		}
	}
}

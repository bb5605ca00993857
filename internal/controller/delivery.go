package controller

import (
	"fmt"
	"maps"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// repairTimeoutPercent is the share of the timeout base after which a block is sought by another route.
const repairTimeoutPercent = 25

// GetDeliveryView returns the input of the node's delivery.Engine as of the head block.
func (c *Controller) GetDeliveryView() delivery.View {
	final := c.chain.Final()
	view := delivery.View{
		Final:      ledger.BlockRef{Height: final.Height, Hash: final.BlockHash},
		Sources:    make(map[ledger.PublicKey][]shard.OwnerID, len(c.sources)),
		TimeoutMs:  c.computeTimeoutMs(repairTimeoutPercent),
		IntervalMs: c.getIntervalMs(),
		EpochMin:   max(c.config.EpochMin, c.highestHeads.GetLast().GetEpoch()),
	}
	for key, source := range c.sources {
		view.Sources[key] = source.owners
	}
	return view
}

// deliverySource describes a key whose operator was last elected, or in a signer set, at the block at height.
type deliverySource struct {
	owners []shard.OwnerID
	height uint64
}

// updateSources follows each change of the head. A key stays a source until its removal is final, because a fork
// can undo the removal, and the key may then be the only one that has the new branch.
func (c *Controller) updateSources() {
	maps.DeleteFunc(c.sources, func(_ ledger.PublicKey, source deliverySource) bool { return source.height < c.chain.Final().Height })
	for key, owners := range indexElectedKeys(c.getRegistry()) {
		c.sources[key] = deliverySource{owners, c.chain.Head().Height}
	}
}

func indexElectedKeys(signers *registry.Registry) map[ledger.PublicKey][]shard.OwnerID {
	ownersByKey := make(map[ledger.PublicKey][]shard.OwnerID, len(signers.Operators()))
	for _, set := range append([]*registry.Set{signers.Elected()}, signers.Sets()...) {
		for _, member := range set.Members {
			// During a key replacement, a peer authenticates with any of its operator's keys.
			keys := signers.ListOperatorKeys(member)
			var owners []shard.OwnerID
			for _, key := range keys {
				owners = append(owners, shard.ComputeOwnerID(key))
			}
			for _, key := range keys {
				ownersByKey[key] = append(ownersByKey[key], owners...)
			}
		}
	}
	return ownersByKey
}

// HandleDeliveryReport processes the latest report of the node's delivery.Engine.
func (c *Controller) HandleDeliveryReport(report delivery.Report) {
	c.updateEpoch(&report)
	// The mempool check is timed from the first shard, so that a slow block does not also postpone the posts.
	if c.state == Live && report.ManifestHeight > 0 {
		c.ObserveLedgerHead(report.EpochProof.GetEpoch(), report.ManifestHeight)
	}
	if len(report.Routes) > 0 {
		c.ObserveLedgerHead(report.EpochProof.GetEpoch(), report.RouteHeight)
		c.poster.skipsCheck = c.poster.skipsCheck || (!c.relay.IsActive() && !c.isCaughtUp() && c.countCollectionBlocks() == 0)
	}
	c.relay.SetRoutes(report.Routes)
	if fork := report.FinalFork; !fork.Hash.IsZero() && c.state != Halted {
		c.setHalt(&Halt{
			Reason: HaltFinalFork, Height: c.chain.Final().Height,
			Message: fmt.Sprintf("the ledger replaced final block %d with block %s, which has %d signed descendants", fork.Height, fork.Hash, ledger.FinalityDepth),
		})
	}
}

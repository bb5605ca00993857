package controller

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// repairTimeoutPercent is the share of the block interval after which a block is sought by another route.
const repairTimeoutPercent = 25

// GetDeliveryView returns the input of the node's delivery.Engine as of the head block.
func (c *Controller) GetDeliveryView() delivery.View {
	signers, final := c.getRegistry(), c.chain.Final()
	view := delivery.View{
		Final:     ledger.BlockRef{Height: final.Height, Hash: final.BlockHash},
		Sources:   make(map[ledger.PublicKey][]shard.OwnerID, len(signers.Operators())),
		TimeoutMs: c.interval.computeShareMs(repairTimeoutPercent),
	}
	for _, set := range append([]*registry.Set{signers.Elected()}, signers.Sets()...) {
		for _, member := range set.Members {
			owners := []shard.OwnerID{shard.ComputeOwnerID(member.SigningKey)}
			// During a key replacement, a peer authenticates with either of its operator's keys.
			if operator, found := signers.FindOperator(member.Owner); found && operator.SigningKey != member.SigningKey {
				owners = append(owners, shard.ComputeOwnerID(operator.SigningKey))
				view.Sources[operator.SigningKey] = append(view.Sources[operator.SigningKey], owners...)
			}
			view.Sources[member.SigningKey] = append(view.Sources[member.SigningKey], owners...)
		}
	}
	return view
}

// HandleDeliveryReport processes the latest report of the node's delivery.Engine.
func (c *Controller) HandleDeliveryReport(report delivery.Report) {
	// The mempool check is timed from the first shard, so that a slow block does not also postpone the posts.
	if c.state == Live {
		c.ObserveLedgerHeight(report.ManifestHeight)
	}
	if len(report.Routes) > 0 {
		c.ObserveLedgerHeight(report.RouteHeight)
		c.poster.skipsCheck = c.poster.skipsCheck || (!c.relay.IsActive() && !c.isCaughtUp())
	}
	c.relay.SetRoutes(report.Routes)
	if fork := report.FinalFork; !fork.Hash.IsZero() && c.state != Halted {
		c.setHalt(&Halt{
			Reason: HaltFinalFork, Height: c.chain.Final().Height,
			Message: fmt.Sprintf("the ledger replaced final block %d with block %s, which has %d signed descendants", fork.Height, fork.Hash, ledger.FinalityDepth),
		})
	}
}

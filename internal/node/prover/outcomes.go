package prover

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// CommittedOutcomes is one block's outcomes, and what links them to a batch.
type CommittedOutcomes struct {
	Pages [][]byte
	// Previous is the outcome chain's value before the block, and Links those of the later blocks that Batch covers.
	Previous ledger.Hash
	Links    []ledger.Hash
	Batch    Location
}

// BuildProof returns the proof for the block's transaction at transactionIndex. The caller adds that of c.Batch.
func (c *CommittedOutcomes) BuildProof(transactionIndex int) *api.OutcomeProof {
	pageIndex := transactionIndex / protocol.OutcomePageLength
	return &api.OutcomeProof{
		Page: c.Pages[pageIndex], Path: ledger.BuildMerklePath(protocol.HashOutcomePages(c.Pages), pageIndex),
		Previous: c.Previous, Links: c.Links,
	}
}

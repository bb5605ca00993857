package server

import (
	"cmp"
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/protocol"
)

// findEVMResult returns the batch of a payout, and the final height in which the token has paid or refused it.
func (r *receiptSearch) findEVMResult(view *history.View, id protocol.PayoutID, paid history.Payout, isPaid bool) (result prover.Location, found bool) {
	if isPaid {
		return prover.Location{Height: paid.Height, ID: paid.TransactionID}, true
	}
	deferral, _, _ := readState(r.Server, 0, func(state *exchange.State) *payout.Deferral { // Without a state, the search continues.
		location, _ := state.Payouts().Find(id)
		return location.Deferral
	})
	if deferral == nil || deferral.RefusedHeight == 0 || deferral.RefusedHeight > view.FinalHeight() {
		return result, false
	}
	return prover.Location{Height: deferral.RefusedHeight, ID: deferral.BatchID}, true
}

func (r *receiptSearch) setEVMPayment(view *history.View, result prover.Location) error {
	batch, found := view.FindTransaction(result.ID)
	if !found {
		return explainGap("batch "+result.ID.String(), view.GetCoverage(history.ClassFunds), r.transaction.Height)
	}
	r.evmPayment = &api.EVMPayment{Batch: api.EVMCertificate{Height: batch.Height, BatchID: result.ID}, Height: result.Height}
	return nil
}

// addEVMParts adds the transaction or the conflict only together with the outcome that authenticates its block.
func (r *receiptSearch) addEVMParts(ctx context.Context, archive prover.Archive, receipt *api.Receipt) error {
	if receipt.EVMPayment = r.evmPayment; r.outcomes == nil {
		return nil
	}
	inclusion, index, err := r.inclusions.ProveIncluded(ctx, archive, *cmp.Or(r.transaction, r.conflict))
	switch {
	case err != nil && r.until == api.PartPayment:
		return nil
	case err != nil:
		return err
	case r.conflict != nil:
		receipt.Conflict = inclusion
	default:
		receipt.Transaction = inclusion
	}
	receipt.Outcome = r.outcomes.BuildProof(index)
	receipt.Outcome.EVMBatch = &api.EVMCertificate{Height: r.outcomes.Batch.Height, BatchID: r.outcomes.Batch.ID}
	return nil
}

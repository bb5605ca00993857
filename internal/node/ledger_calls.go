package node

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func (r *stepRunner) submitTransactions(ctx context.Context, submission controller.Submission) {
	start := time.Now()
	if !submission.IsAnonymous() {
		ctx = ledgerhttp.WithSigningKeys(ctx, r.keys)
	}
	results, err := r.ledger.BroadcastTransactions(ctx, submission.Transactions)
	switch {
	case ctx.Err() != nil:
	case err != nil:
		r.submitWarning.Do(func() { r.Logger.Warn("submitting to the ledger failed", "error", err) })
	case submission.HoldsBatches():
		r.metrics.observeStage(stageSubmit, start)
		r.Logger.Debug("submitted batches", "first_sequence", submission.Transactions[0].Transaction.Sequence,
			"count", len(results), "first_code", results[0].Code, "anchor_height", submission.Transactions[0].Transaction.Anchor.Height,
			"sent_unix_ms", start.UnixMilli())
	case results[0].Code == ledger.SubmitUnknownAccount:
		r.submitWarning.Do(func() {
			r.Logger.Warn("the signing key has no ledger account, so heartbeats are refused; transfer any amount to it",
				"address", submission.Transactions[0].Transaction.Sender)
		})
	}
	r.runStep(func() { r.controller.HandleSubmitResults(submission, results) })
}

func (r *stepRunner) queryAccount(ctx context.Context, address ledger.Address) {
	// Nothing proves the sequence number that a heartbeat needs, so no single endpoint may supply them
	// all. A query about custody is urgent instead, and goes to the endpoint that is known to answer.
	getAccount := r.ledger.SampleAccount
	if address == r.genesis.Custody.Address {
		getAccount = r.ledger.GetAccountHedged
	}
	var answer *ledger.Account
	if account, err := getAccount(ledgerhttp.WithSigningKeys(ctx, r.keys), address); err == nil {
		answer = &account
	}
	r.runStep(func() { r.controller.HandleAccount(address, answer) })
}

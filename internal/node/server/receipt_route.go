package server

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// receiptPollInterval paces a wait on a node whose own blocks do not follow the ledger. Each poll asks the ledger.
const receiptPollInterval = time.Second

func (s *Server) registerReceiptRoute() {
	registerOperation(s, "Where is my money?", s.getReceipt,
		operation{fromState, "GET /v1/transactions/{id}/receipt", "get-receipt", "Proofs of a transaction, its outcome and its payment"})
}

type receiptInput struct {
	ID             ledger.Hash     `path:"id"`
	Height         uint64          `query:"height" doc:"The block that includes the transaction. With it, the node also finds one whose records are pruned."`
	OperationIndex int             `query:"operation" minimum:"0" maximum:"2047" doc:"The withdrawal or deposit whose payment to prove."`
	Sender         ledger.Address  `query:"sender" doc:"With lane and sequence: also look for another transaction with that sequence number."`
	Lane           uint8           `query:"lane" maximum:"3"`
	Sequence       uint64          `query:"sequence"`
	Until          api.ReceiptPart `query:"until" enum:"final,outcome,payment" default:"final" doc:"The part for which to wait."`
	TimeoutMs      uint64          `query:"timeout_ms" maximum:"30000" doc:"How long to wait for that part."`
}

func (i *receiptInput) getTimeout() time.Duration {
	return time.Duration(i.TimeoutMs) * time.Millisecond
}

// getReceipt searches after each block that can bring the awaited part, and builds the proofs once.
func (s *Server) getReceipt(ctx context.Context, input *receiptInput) (api.Receipt, error) {
	if input.Sender.IsZero() && (input.Lane != 0 || input.Sequence != 0) {
		return api.Receipt{}, render.NewError(api.CodeInvalidRequest, "lane and sequence require sender")
	}
	deadline := time.After(input.getTimeout())
	// The node's own blocks answer for most receipts, and a program may need two for each order.
	if s.gateway.Outcomes.FindHeight(input.ID) == 0 && s.findFinalHeight(input.ID) == 0 {
		if err := s.limits.chargeClient(getClient(ctx), costLedger-costState); err != nil {
			return api.Receipt{}, err
		}
	}
	search, isAdmitted := &receiptSearch{Server: s}, false
	for isLast := input.TimeoutMs == 0; ; {
		_, headReplaced := s.history.GetHead()
		status, err := s.getServingStatus()
		if err != nil {
			return api.Receipt{}, err
		}
		if isLast || !status.isCurrent() || (!search.awaitsBatch() && !search.awaitsInclusion()) {
			search = &receiptSearch{
				Server: s, input: input, status: status,
				isUnknownToLedger: search.isUnknownToLedger, searchedFrom: search.searchedFrom, transaction: search.transaction,
			}
			err = search.findParts(ctx)
			if _, isPending := errors.AsType[pendingError](err); err == nil || (isPending && isLast) {
				receipt, err := search.buildReceipt(ctx, err)
				s.work.chargeWork(getClient(ctx), countProofRecords(&receipt))
				return receipt, err
			} else if !isPending {
				return api.Receipt{}, err
			}
		}
		if !isAdmitted {
			release, err := s.admitReceiptWait(getClient(ctx))
			if err != nil {
				return api.Receipt{}, err
			}
			defer release()
			isAdmitted = true
		}
		var poll <-chan time.Time
		if !status.isCurrent() {
			if err := s.limits.chargeClient(getClient(ctx), costLedger); err != nil {
				return api.Receipt{}, err
			}
			poll = time.After(receiptPollInterval)
		}
		select {
		case <-headReplaced:
		case <-poll:
		case <-deadline:
			isLast = true
		case <-ctx.Done():
			isLast = true
		}
	}
}

// admitReceiptWait counts a waiting receipt among the client's waits and the node's held connections, until release is called.
func (s *Server) admitReceiptWait(sender client) (release func(), err error) {
	releaseWait, err := s.limits.admitWait(sender)
	if err != nil {
		return nil, err
	}
	releaseConnection := s.limits.holdConnection()
	return func() {
		releaseConnection()
		releaseWait()
	}, nil
}

// countProofRecords returns the work of encoding the transactions in receipt.
func countProofRecords(receipt *api.Receipt) (recordCount int) {
	const bytesPerRecord = 128
	proofs := []*api.InclusionProof{receipt.Transaction, receipt.Conflict, receipt.Payment}
	if receipt.Outcome != nil {
		proofs = append(proofs, &receipt.Outcome.Batch)
	}
	for _, proof := range proofs {
		if proof != nil {
			recordCount += len(proof.Leaf) / bytesPerRecord
		}
	}
	return recordCount
}

// buildReceipt proves the parts that findParts has located. A failure is an error only for a part that the client needs.
func (r *receiptSearch) buildReceipt(ctx context.Context, pending error) (receipt api.Receipt, err error) {
	receipt.AsOf = r.status.newAsOf(r.status.Head, r.status.Final.Height)
	if pending != nil {
		receipt.Detail = pending.Error()
	}
	archive := chargedArchive{r.Server, getClient(ctx)}
	if r.options.Genesis.EVM != nil {
		err = r.addEVMParts(ctx, archive, &receipt)
		return receipt, convertProverError(err)
	}
	if r.conflict != nil {
		receipt.Conflict, _, err = r.inclusions.ProveFinal(ctx, archive, *r.conflict)
	}
	if r.transaction == nil {
		return receipt, convertProverError(err)
	}
	var transactionIndex int
	if receipt.Transaction, transactionIndex, err = r.inclusions.ProveFinal(ctx, archive, *r.transaction); err != nil {
		return receipt, convertProverError(err)
	}
	if r.payment != nil {
		if receipt.Payment, _, err = r.inclusions.ProveFinal(ctx, archive, *r.payment); err != nil && r.until == api.PartPayment {
			return receipt, convertProverError(err)
		}
	}
	if r.outcomes != nil {
		if batch, _, err := r.inclusions.ProveIncluded(ctx, archive, r.outcomes.Batch); err == nil {
			receipt.Outcome = r.outcomes.BuildProof(transactionIndex)
			receipt.Outcome.Batch = *batch
		} else if r.until == api.PartOutcome {
			return receipt, convertProverError(err)
		}
	}
	return receipt, nil
}

func convertProverError(err error) error {
	_, isRefusal := errors.AsType[*api.Error](err)
	switch {
	case err == nil || isRefusal:
		return err
	case errors.Is(err, prover.ErrHeaderVersion):
		return render.NewError(api.CodeNoReceipt, "%v", err)
	case errors.Is(err, prover.ErrBusy):
		return render.NewError(api.CodeOverloaded, "%v; retry or use another node", err)
	default:
		return render.NewError(api.CodeLedgerUnavailable, "%v; retry or use another node", err)
	}
}

// chargedArchive makes a client pay for the blocks that the ledger must send for its receipt.
type chargedArchive struct {
	server *Server
	sender client
}

func (a chargedArchive) GetHeads(ctx context.Context, height uint64) (ledgerapi.SignedHeads, error) {
	if err := a.server.limits.chargeClient(a.sender, costDownload); err != nil {
		return ledgerapi.SignedHeads{}, err
	}
	return callLedger(ctx, a.server.ledgerProxy, func() (ledgerapi.SignedHeads, error) { return a.server.options.Ledger.GetHeads(ctx, height) })
}

func (a chargedArchive) GetBlock(ctx context.Context, height uint64) ([]byte, error) {
	if err := a.server.limits.chargeClient(a.sender, costDownload); err != nil {
		return nil, err
	}
	return callLedger(ctx, a.server.ledgerProxy, func() ([]byte, error) { return a.server.options.Ledger.GetBlock(ctx, height) })
}

// getSignedHead returns nil before the node's first block.
func (s *Server) getSignedHead() []byte {
	if head := s.recentBlocks.GetBranch().GetHead(); head != nil {
		return head.SignedHeader
	}
	return s.options.Backend.GetStatus().SignedHead
}

func (s *Server) setHeadHeader(header http.Header) {
	if signedHead := s.getSignedHead(); signedHead != nil {
		header.Set(api.HeadHeader, base64.StdEncoding.EncodeToString(signedHead))
	}
}

package proof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

// Query names what a receipt must be about.
type Query struct {
	ID ledger.Hash
	// Slot is that of the transaction with ID. Without it, no receipt can prove a conflict.
	Slot *Slot
	// OperationIndex selects the withdrawal or deposit whose payment the receipt may prove.
	OperationIndex int
	// HandoverCount is the length of Verifier.GetHandovers when the transaction was signed. No earlier key can have included it,
	// so a receipt that such a key has signed is forged, whatever height it names.
	HandoverCount int
}

// Slot is one sequence number of an account. A chain executes at most one transaction in each slot.
type Slot struct {
	Sender   ledger.Address
	Lane     uint8
	Sequence uint64
}

// NewQuery returns the Query for the first operation of transaction.
func NewQuery(chainID ledger.ChainID, transaction *ledger.Transaction) Query {
	slot := GetSlot(transaction)
	return Query{ID: transaction.ComputeID(chainID), Slot: &slot}
}

// GetSlot returns the slot of transaction.
func GetSlot(transaction *ledger.Transaction) Slot {
	return Slot{Sender: transaction.Sender, Lane: transaction.Lane, Sequence: transaction.Sequence}
}

// Result is what a receipt proves. A nil field is unproved, which says nothing about the transaction.
type Result struct {
	// Transaction is the queried transaction in a final block. The ledger has executed its transfers.
	Transaction *Included
	// Conflict is another final transaction in the queried slot. It is the only proof that the queried transaction will
	// never execute: a node can hide an executed transaction, and show a header past its expiry.
	Conflict *Included
	Outcome  *Outcome
	// Payment can be set without Transaction on an EVM chain.
	Payment *Payment
	// Refusal is a transfer that the token of an EVM chain has refused. A later claimPayment may have paid it.
	Refusal *Payment
}

// Outcome is what the exchange did with a final transaction.
type Outcome struct {
	// Failures lists the transaction's operations that had no effect.
	Failures []protocol.Failure
}

// Payment is the final transfer out of custody that the queried operation caused.
type Payment struct {
	// Included is the batch that holds Transfer. On an EVM chain, its Header has only the Height, the TimestampMs and the
	// Origin of the payment, which can be later than the batch.
	Included
	Kind     protocol.PayoutKind
	PayoutID protocol.PayoutID
	Transfer ledger.Transfer
	// EVMTransactionHash names the call that has paid or refused Transfer.
	EVMTransactionHash evmrpc.Hash
}

// matchTransfer reports whether operation pays p.PayoutID, in which case it has set Kind and Transfer.
func (p *Payment) matchTransfer(operation ledger.Operation) bool {
	if operation.Transfer == nil {
		return false
	}
	memo, err := protocol.ParsePayoutMemo(operation.Transfer.Memo)
	p.Kind, p.Transfer = memo.Kind, *operation.Transfer
	return err == nil && memo.ID == p.PayoutID
}

// VerifyReceipt returns what receipt proves about query. If any part is invalid, it returns only an error.
func (v *Verifier) VerifyReceipt(query Query, receipt *api.Receipt) (*Result, error) {
	return v.VerifyReceiptContext(context.Background(), query, receipt)
}

// VerifyReceiptContext is VerifyReceipt with the context of the requests to an EVM endpoint.
func (v *Verifier) VerifyReceiptContext(ctx context.Context, query Query, receipt *api.Receipt) (*Result, error) {
	verifyParts := v.verifyParts
	if v.network.EVM != nil {
		verifyParts = v.verifyEVMParts
	}
	result, err := verifyParts(ctx, query, receipt)
	if err != nil {
		return nil, classifyError(fmt.Errorf("receipt of transaction %s: %w", query.ID, err))
	}
	return result, nil
}

func (v *Verifier) verifyParts(ctx context.Context, query Query, receipt *api.Receipt) (result *Result, err error) {
	result = new(Result)
	switch {
	case receipt.Transaction != nil && receipt.Conflict != nil:
		return nil, errors.New("transaction and conflict exclude each other")
	case receipt.Transaction == nil && (receipt.Outcome != nil || receipt.Payment != nil):
		return nil, errors.New("outcome and payment require transaction")
	case receipt.Conflict != nil:
		result.Conflict, err = v.verifyConflict(query, receipt.Conflict)
	case receipt.Transaction != nil:
		result.Transaction, err = v.verifyTransaction(query.ID, receipt.Transaction)
	}
	if included := cmp.Or(result.Transaction, result.Conflict); err == nil && included != nil && included.Header.Handovers.Len() < query.HandoverCount {
		return nil, fmt.Errorf("block %d is signed by a key that had retired before the transaction was signed", included.Header.Height)
	}
	if err == nil && receipt.Outcome != nil {
		result.Outcome, err = v.verifyOutcome(ctx, result.Transaction, receipt.Outcome)
	}
	if err == nil && receipt.Payment != nil {
		result.Payment, err = v.verifyPayment(query, receipt.Payment)
	}
	if err == nil && result.Payment != nil {
		err = checkKeyOrder(result.Transaction, &result.Payment.Included)
	}
	return result, err
}

// checkKeyOrder refuses a batch that a key before that of the transaction has signed.
func checkKeyOrder(transaction, batch *Included) error {
	if !batch.Header.Handovers.StartsWith(transaction.Header.Handovers) {
		return fmt.Errorf("block %d is signed by a key that had retired at block %d", batch.Header.Height, transaction.Header.Height)
	}
	return nil
}

func (v *Verifier) verifyTransaction(id ledger.Hash, claim *api.InclusionProof) (*Included, error) {
	included, err := v.findIncluded(claim, ledger.FinalityDepth, func(candidate *Included) bool { return candidate.ID == id })
	if err != nil {
		return nil, fmt.Errorf("transaction: %w", err)
	}
	return included, nil
}

func (v *Verifier) verifyConflict(query Query, claim *api.InclusionProof) (*Included, error) {
	included, err := v.findIncluded(claim, ledger.FinalityDepth, func(candidate *Included) bool {
		return query.Slot != nil && GetSlot(candidate.Transaction) == *query.Slot && candidate.ID != query.ID
	})
	if err != nil {
		return nil, fmt.Errorf("conflict: %w", err)
	}
	return included, nil
}

func (v *Verifier) verifyPayment(query Query, claim *api.InclusionProof) (*Payment, error) {
	payment := &Payment{PayoutID: protocol.ComputePayoutID(v.network.ChainID, query.ID, query.OperationIndex)}
	batch, err := v.findCustodyOperation(claim, ledger.FinalityDepth, payment.matchTransfer)
	if err != nil {
		return nil, fmt.Errorf("payment %s: %w", payment.PayoutID, err)
	}
	payment.Included = *batch
	return payment, nil
}

// verifyOutcome needs no descendants of the batch: the ledger includes it only with the signatures of the threshold,
// and they sign the chain's value for a block that was already final.
func (v *Verifier) verifyOutcome(ctx context.Context, included *Included, claim *api.OutcomeProof) (*Outcome, error) {
	if len(claim.Links) > api.OutcomeLinksMax || len(claim.Path) > ledger.MerklePathLengthMax {
		return nil, fmt.Errorf("outcome has %d links and %d siblings, the maxima are %d and %d",
			len(claim.Links), len(claim.Path), api.OutcomeLinksMax, ledger.MerklePathLengthMax)
	}
	chainID := v.network.ChainID
	contentHash := included.Header.ComputeContentHash(chainID, included.Header.ComputeHash(chainID))
	link := protocol.ComputeOutcomeLinkOfRoot(chainID, contentHash, ledger.FoldMerklePath(claim.Page, claim.Path))
	expected := protocol.OutcomeCommitment{Height: included.Header.Height + uint64(len(claim.Links)), Chain: claim.Previous}
	for _, link := range slices.Concat([]ledger.Hash{link}, claim.Links) {
		expected.Chain = protocol.ExtendOutcomeChain(chainID, expected.Chain, link)
	}
	if err := v.verifyCommitment(ctx, included, claim, expected); err != nil {
		return nil, fmt.Errorf("batch with outcome chain %s at height %d: %w", expected.Chain, expected.Height, err)
	}
	pageIndex, failures, err := protocol.DecodeOutcomePage(claim.Page)
	if err != nil {
		return nil, err
	}
	if expected := included.Index / protocol.OutcomePageLength; pageIndex != expected {
		return nil, fmt.Errorf("outcome page has index %d, expected %d", pageIndex, expected)
	}
	isForeign := func(failure protocol.Failure) bool { return failure.TransactionIndex != included.Index }
	return &Outcome{Failures: append([]protocol.Failure(nil), slices.DeleteFunc(failures, isForeign)...)}, nil
}

func (v *Verifier) verifyCommitment(ctx context.Context, included *Included, claim *api.OutcomeProof, expected protocol.OutcomeCommitment) error {
	isExpected := func(operation ledger.Operation) bool {
		commitment, isCommitment := protocol.DecodeOutcomeData(operation.Data)
		return isCommitment && commitment == expected
	}
	if v.network.EVM == nil {
		batch, err := v.findCustodyOperation(&claim.Batch, 0, isExpected)
		if err != nil {
			return err
		}
		return checkKeyOrder(included, batch)
	}
	batch, err := v.loadBatch(ctx, claim.EVMBatch)
	if err == nil && !slices.ContainsFunc(batch.Transaction.Operations, isExpected) {
		err = fmt.Errorf("batch %s has another commitment", batch.ID)
	}
	return err
}

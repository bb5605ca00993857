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

// On an EVM chain no signature of a header counts, because each operator's deriver has its own key. Everything follows from
// the custody contract's logs instead: a batch has the checkpoint and the outcome chain, and that chain covers each header.

// loadBatch returns the custody transaction that certificate names.
func (v *Verifier) loadBatch(ctx context.Context, certificate *api.EVMCertificate) (*Included, error) {
	if certificate == nil {
		return nil, errors.New("the EVM certificate is missing")
	}
	final, err := v.loadFinalHeight(ctx, certificate.Height)
	if err != nil {
		return nil, err
	}
	batch := final.batches[certificate.BatchID]
	if batch == nil {
		return nil, fmt.Errorf("the contract did not accept batch %s in height %d", certificate.BatchID, certificate.Height)
	}
	return &Included{ID: certificate.BatchID, Header: final.header, Transaction: batch}, nil
}

func (v *Verifier) loadFinalHeight(ctx context.Context, height uint64) (*finalHeight, error) {
	switch {
	case v.loadHeight == nil:
		return nil, ErrNoEVMEndpoint
	case height <= v.network.StartHeight:
		return nil, fmt.Errorf("height is %d, expected one above the start height %d", height, v.network.StartHeight)
	default:
		return v.loadHeight(ctx, height)
	}
}

func (v *Verifier) verifyEVMParts(ctx context.Context, query Query, receipt *api.Receipt) (result *Result, err error) {
	result = new(Result)
	switch {
	case receipt.Payment != nil:
		return nil, errors.New("an EVM chain has evm_payment in place of payment")
	case receipt.Conflict != nil && (receipt.Transaction != nil || receipt.EVMPayment != nil):
		return nil, errors.New("conflict excludes transaction and evm_payment")
	case (cmp.Or(receipt.Transaction, receipt.Conflict) == nil) != (receipt.Outcome == nil):
		return nil, errors.New("on an EVM chain, outcome and transaction or conflict require each other")
	case receipt.Conflict != nil:
		if result.Conflict, err = v.verifyConflict(query, receipt.Conflict); err == nil {
			_, err = v.verifyOutcome(ctx, result.Conflict, receipt.Outcome)
		}
	case receipt.Transaction != nil:
		if result.Transaction, err = v.verifyTransaction(query.ID, receipt.Transaction); err == nil {
			result.Outcome, err = v.verifyOutcome(ctx, result.Transaction, receipt.Outcome)
		}
	}
	if err == nil && receipt.EVMPayment != nil {
		err = v.verifyEVMPayment(ctx, query, receipt.EVMPayment, result)
	}
	return result, err
}

// verifyEVMPayment sets result.Payment or result.Refusal.
func (v *Verifier) verifyEVMPayment(ctx context.Context, query Query, claim *api.EVMPayment, result *Result) error {
	batch, err := v.loadBatch(ctx, &claim.Batch)
	if err != nil {
		return fmt.Errorf("evm_payment: %w", err)
	}
	payment := &Payment{Included: *batch, PayoutID: protocol.ComputePayoutID(v.network.ChainID, query.ID, query.OperationIndex)}
	transfers := slices.DeleteFunc(slices.Clone(batch.Transaction.Operations), func(operation ledger.Operation) bool { return operation.Transfer == nil })
	index := slices.IndexFunc(transfers, payment.matchTransfer)
	if index < 0 {
		return fmt.Errorf("batch %s has no transfer of payout %s", batch.ID, payment.PayoutID)
	}
	final, err := v.loadFinalHeight(ctx, claim.Height)
	if err != nil {
		return fmt.Errorf("evm_payment: %w", err)
	}
	coin, _ := v.network.EVM.FindCoin(payment.Transfer.Coin) // The contract accepts no other.
	paid, refused := findTransferLogs(final.logs, batch.Transaction.Sequence, uint64(index), coin.Token, payment.Transfer.To)
	switch payment.Header = final.header; {
	case paid != nil:
		payment.EVMTransactionHash, result.Payment = paid.TransactionHash, payment
	case refused != nil:
		payment.EVMTransactionHash, result.Refusal = refused.TransactionHash, payment
	default:
		return fmt.Errorf("no log of height %d pays or refuses transfer %d of batch %s", claim.Height, index, batch.ID)
	}
	return nil
}

// findTransferLogs returns the logs that pay and that refuse the transfer at index of the batch with sequence. A claim pays
// whatever the contract has attempted before it, and still owes to that recipient.
func findTransferLogs(logs []evmrpc.Log, sequence, index uint64, token, recipient ledger.Address) (paid, refused *evmrpc.Log) {
	var processed, claimed *evmrpc.Log
	for _, entry := range logs {
		if words, isMatch := decodeWords(entry, topicTransfersProcessed, 0); isMatch && words[0] == sequence && words[1] <= index && index < words[2] {
			processed = &entry
		}
		if words, isMatch := decodeWords(entry, topicPaymentRefused, 2); isMatch && words[1] == sequence && words[2] == index {
			refused = &entry
		}
		if words, isMatch := decodeWords(entry, topicPaymentClaimed, 2); isMatch && (words[1] > sequence || (words[1] == sequence && index < words[2])) &&
			entry.Topics[1].ConvertToAddress() == token && entry.Topics[2].ConvertToAddress() == recipient {
			claimed = cmp.Or(claimed, &entry)
		}
	}
	if refused != nil {
		return claimed, refused
	}
	return cmp.Or(processed, claimed), nil
}

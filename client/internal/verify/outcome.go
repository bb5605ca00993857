package verify

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// Need names the part of a receipt that the outcome of one operation lacks.
type Need struct {
	Part           api.ReceiptPart
	OperationIndex int
}

// Evidence collects the verified receipts of one final transaction.
type Evidence struct {
	network  *protocol.Network
	included *proof.Included
	outcome  *proof.Outcome
	// payments and refusals are indexed by operation. A refusal is a payment that a token has refused, and that is still claimable.
	payments, refusals map[int]*proof.Payment
	// claimed is a node's outcome, and claims its operations by index. It supplies only orders, the explanation of a proved
	// reason, and the results that need no receipt.
	claimed *api.TransactionLookup
	claims  map[int]api.OperationOutcome
	// provesAll extends the proof from the payments to every operation.
	provesAll bool
}

// NewEvidence starts from result, which proves the transaction and answers a query for its first operation. claimed may be nil.
func NewEvidence(network *protocol.Network, result *proof.Result, claimed *api.TransactionLookup, provesAll bool) *Evidence {
	evidence := &Evidence{
		network: network, included: result.Transaction, payments: map[int]*proof.Payment{}, refusals: map[int]*proof.Payment{}, provesAll: provesAll,
	}
	evidence.SetClaim(cmp.Or(claimed, new(api.TransactionLookup)))
	evidence.Add(0, result)
	return evidence
}

// NeedsLaterCatalog reports whether transaction transfers a token that catalog lacks.
func NeedsLaterCatalog(catalog *protocol.Catalog, transaction *ledger.Transaction) bool {
	return slices.ContainsFunc(transaction.Operations, func(operation ledger.Operation) bool {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		transfer, isTransfer := decoded.(protocol.TransferToken)
		return isTransfer && int(transfer.Asset) >= len(catalog.Assets)
	})
}

// SetClaim replaces the node's outcome. Unless provesAll is set, FindNeed may then need more.
func (e *Evidence) SetClaim(claimed *api.TransactionLookup) {
	e.claimed, e.claims = claimed, map[int]api.OperationOutcome{}
	for _, claim := range claimed.Operations {
		e.claims[claim.Index] = claim
	}
}

// Add records the answer to a query for the operation at operationIndex.
func (e *Evidence) Add(operationIndex int, result *proof.Result) {
	e.outcome, e.payments[operationIndex] = cmp.Or(e.outcome, result.Outcome), cmp.Or(e.payments[operationIndex], result.Payment)
	e.refusals[operationIndex] = result.Refusal
	e.included = cmp.Or(result.Transaction, e.included) // A wallet knows only its own EVM block, and not the time of its height.
}

// FindNeed returns what must still be proved. Without includesPayouts, an accepted withdrawal or a refund may be unpaid,
// unless the node claims otherwise.
func (e *Evidence) FindNeed(includesPayouts bool) (need Need, found bool) {
	for index, operation := range e.included.Transaction.Operations {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		_, isWithdrawal := decoded.(protocol.Withdraw)
		switch isPaid := e.payments[index] != nil || e.refusals[index] != nil; {
		case isWithdrawal && isPaid: // The payment shows that the withdrawal was accepted.
		case isWithdrawal && e.outcome == nil: // A node answers this with the outcome if that is a rejection.
			return Need{api.PartPayment, index}, true
		case e.outcome == nil && e.needsOutcome(index):
			return Need{api.PartOutcome, index}, true
		case !isPaid && e.CausesPayout(index) && (includesPayouts || isPaymentFinal(e.claims[index].Payout)):
			return Need{api.PartPayment, index}, true
		}
	}
	return Need{}, false
}

func isPaymentFinal(payout *api.Payout) bool {
	return payout != nil && payout.Payment != nil && payout.Payment.Final
}

func (e *Evidence) needsOutcome(index int) bool {
	operation := e.included.Transaction.Operations[index]
	if operation.Kind() != ledger.KindData {
		return e.isDeposit(operation)
	}
	request := e.parseRequest(index).Operation
	if delegated, isDelegated := request.(protocol.Delegated); isDelegated {
		request = delegated.Operation
	}
	return e.provesAll || isPaymentOperation(operation) || !describesKind(e.claims[index], api.FormatOperationKind(request))
}

// describesKind reports whether claim can be the outcome of an operation of kind. Rules that lack the kind reject it as malformed.
func describesKind(claim api.OperationOutcome, kind string) bool {
	return claim.Kind == kind || (claim.Kind == api.FormatOperationKind(nil) && claim.Status == api.OperationRejected)
}

// HasPayment reports whether operations deposit, withdraw or transfer. A last transfer of one base unit after other requests is no
// payment: it creates the ledger account of a key that they register.
func HasPayment(operations []ledger.Operation) bool {
	if count := len(operations); count > 1 && operations[0].Data != nil && isAccountCreation(operations[count-1].Transfer) {
		operations = operations[:count-1]
	}
	return slices.ContainsFunc(operations, isPaymentOperation)
}

func isAccountCreation(transfer *ledger.Transfer) bool {
	return transfer != nil && transfer.Amount == 1 && transfer.Memo == ""
}

func isPaymentOperation(operation ledger.Operation) bool {
	switch decoded, _ := protocol.DecodeOperation(operation.Data); decoded.(type) {
	case protocol.Withdraw, protocol.TransferToken:
		return true
	default:
		return operation.Transfer != nil
	}
}

func (e *Evidence) isDeposit(operation ledger.Operation) bool {
	return operation.Transfer != nil && operation.Transfer.To == e.network.CustodyAddress
}

// findFailure returns the zero value for an operation that took effect, or whose outcome is unproved.
func (e *Evidence) findFailure(index int) (failure protocol.Failure) {
	if e.outcome != nil {
		if position := slices.IndexFunc(e.outcome.Failures, func(f protocol.Failure) bool { return f.OperationIndex == index }); position >= 0 {
			failure = e.outcome.Failures[position]
		}
	}
	return failure
}

// parseRequest returns what the operation at index asks of the exchange. For a deposit, that is its memo.
func (e *Evidence) parseRequest(index int) protocol.DepositMemo {
	operation := e.included.Transaction.Operations[index]
	if operation.Transfer == nil {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		return protocol.DepositMemo{Operation: decoded}
	}
	var memo protocol.DepositMemo
	if coin, isListed := e.network.Catalog.FindCoin(operation.Transfer.Coin); isListed && e.isDeposit(operation) {
		memo, _ = protocol.ParseDepositMemo(&e.network.Catalog, coin, operation.Transfer.Memo) // An invalid one has a failure.
	}
	return memo
}

// CausesPayout reports whether the operation at index is a withdrawal or a refund, as far as the receipts show.
func (e *Evidence) CausesPayout(index int) bool {
	_, isWithdrawal := e.parseRequest(index).Operation.(protocol.Withdraw)
	failure := e.findFailure(index)
	return failure.IsRefunded || (isWithdrawal && failure.Reason == protocol.ReasonNone)
}

// BuildOutcome requires that FindNeed finds nothing. Every field that concerns a payment comes from the receipts.
func (e *Evidence) BuildOutcome() *api.TransactionLookup {
	inclusion := describeInclusion(e.included)
	outcome := &api.TransactionLookup{
		Lookup: api.Lookup{AsOf: e.claimed.AsOf, History: e.claimed.History}, ID: e.included.ID, Status: api.TransactionIncluded,
		Inclusion: &inclusion, Operations: []api.OperationOutcome{},
	}
	outcome.FinalHeight = inclusion.Height
	for index, operation := range e.included.Transaction.Operations {
		if transfer := operation.Transfer; transfer != nil && !e.isDeposit(operation) {
			outcome.WalletTransfers = append(outcome.WalletTransfers,
				api.WalletTransfer{OperationIndex: index, To: transfer.To, Asset: transfer.Coin, Amount: e.formatAmount(transfer)})
		} else if transfer != nil || operation.Kind() == ledger.KindData {
			outcome.Operations = append(outcome.Operations, e.buildOperation(index, e.claims[index]))
		}
		if payment := cmp.Or(e.payments[index], e.refusals[index]); payment != nil {
			outcome.FinalHeight = max(outcome.FinalHeight, payment.Header.Height)
		}
	}
	// The receipt's headers reach this block, and a node's higher one is unproved. An open order is as of the node's block.
	hasOpenOrder := slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Order != nil && operation.Order.Status == api.OrderOpen
	})
	height := outcome.FinalHeight + ledger.FinalityDepth
	if outcome.Height > height || (outcome.Height < height && (!hasOpenOrder || outcome.Height < outcome.FinalHeight)) {
		outcome.Height, outcome.BlockHash = height, ledger.Hash{}
	}
	outcome.SetSender(e.network.ChainID, e.included.Transaction.Sender)
	outcome.Summary = e.formatAccounts(api.SummarizeTransaction(*outcome))
	return outcome
}

func describeInclusion(included *proof.Included) api.Inclusion {
	return api.Inclusion{Height: included.Header.Height, TimestampMs: included.Header.TimestampMs, Final: true, TransactionID: included.ID}
}

func (e *Evidence) buildOperation(index int, claim api.OperationOutcome) api.OperationOutcome {
	operation, request, failure := e.included.Transaction.Operations[index], e.parseRequest(index), e.findFailure(index)
	built := api.OperationOutcome{Index: index, Kind: "deposit", Status: api.OperationApplied}
	if delegated, isDelegated := request.Operation.(protocol.Delegated); isDelegated {
		request.Operation, built.Account = delegated.Operation, delegated.Account
	}
	if operation.Transfer == nil {
		built.Kind = api.FormatOperationKind(request.Operation)
	}
	claimedReason := *cmp.Or(claim.Reason, new(api.Reason))
	if failure.Reason != protocol.ReasonNone {
		built.Status, built.Reason = api.OperationRejected, &api.Reason{Code: failure.Reason.String()}
		if claimedReason.Code == built.Reason.Code {
			built.Reason.Explanation = claimedReason.Explanation
		}
	}
	agrees := claim.Status == built.Status && claimedReason.Code == cmp.Or(built.Reason, new(api.Reason)).Code
	if !isPaymentOperation(operation) && describesKind(claim, built.Kind) && (agrees || e.outcome == nil) {
		return claim
	}
	if _, isWithdrawal := request.Operation.(protocol.Withdraw); agrees && request.Operation != nil && !isWithdrawal {
		built.Order = claim.Order
	}
	e.addFunds(&built, request, failure)
	built.Summary = cmp.Or(api.SummarizeEffects(built), fmt.Sprintf("The %s was applied.", api.DescribeKind(built.Kind)))
	if payment := e.payments[index]; payment != nil && e.network.ChainID.IsEVM() {
		built.Summary += fmt.Sprintf(" Its EVM transaction is %s.", payment.EVMTransactionHash)
	} else if built.Payout != nil && built.Payout.Status == api.PayoutQueued {
		built.Summary += " It may have been paid since, but no receipt shows that yet."
	}
	built.Summary = e.formatAccounts(built.Summary)
	return built
}

func (e *Evidence) formatAccounts(text string) string {
	return string(api.FormatAccounts(e.network.ChainID, []byte(text)))
}

// addFunds sets the deposit, the token transfer and the payout of built.
func (e *Evidence) addFunds(built *api.OperationOutcome, request protocol.DepositMemo, failure protocol.Failure) {
	catalog, sender, inclusion := &e.network.Catalog, e.included.Transaction.Sender, describeInclusion(e.included)
	payout := api.Payout{ID: protocol.ComputePayoutID(e.network.ChainID, e.included.ID, built.Index), Owner: sender, To: sender, Status: api.PayoutQueued, Cause: inclusion}
	if transfer := e.included.Transaction.Operations[built.Index].Transfer; transfer != nil {
		if _, isListed := catalog.FindCoin(transfer.Coin); !isListed || transfer.Amount == 0 || failure.Reason == protocol.ReasonDepositLost {
			return // The exchange neither credits nor refunds it.
		}
		built.Deposit = &api.Deposit{
			Inclusion: inclusion, OperationIndex: built.Index, From: sender, Beneficiary: sender,
			Asset: transfer.Coin, Amount: e.formatAmount(transfer), Status: api.DepositCredited,
		}
		if failure.IsRefunded {
			built.Deposit.Status, built.Deposit.Reason, built.Deposit.RefundID = api.DepositRefunded, built.Reason, payout.ID
			payout.Kind, payout.Asset, payout.Amount = protocol.DepositRefund.String(), transfer.Coin, built.Deposit.Amount
		} else if built.Reason == nil {
			built.Deposit.Beneficiary = cmp.Or(request.Beneficiary, sender)
		}
	}
	if withdrawal, isWithdrawal := request.Operation.(protocol.Withdraw); isWithdrawal && built.Reason == nil {
		payout.Kind, payout.To, payout.Memo = protocol.Withdrawal.String(), cmp.Or(withdrawal.To, sender), withdrawal.Memo
		payout.Asset, payout.Amount = catalog.Assets[withdrawal.Asset].Symbol, catalog.FormatAmount(withdrawal.Asset, withdrawal.Amount)
	}
	if transfer, isTransfer := request.Operation.(protocol.TransferToken); isTransfer && built.Reason == nil {
		built.TokenTransfer = &api.TokenTransfer{
			Inclusion: inclusion, OperationIndex: built.Index, From: sender, To: transfer.To,
			Asset: fmt.Sprint("base units of asset ", transfer.Asset), Amount: strconv.FormatUint(transfer.Amount, 10),
		}
		if catalog.IsToken(transfer.Asset) {
			built.TokenTransfer.Asset, built.TokenTransfer.Amount = catalog.Assets[transfer.Asset].Symbol, catalog.FormatAmount(transfer.Asset, transfer.Amount)
		}
	}
	if payment := e.payments[built.Index]; payment != nil {
		payout.Status, payout.BatchID, payout.Payment = api.PayoutPaid, payment.ID, new(describeInclusion(&payment.Included))
		payout.To, payout.Asset, payout.Amount = payment.Transfer.To, payment.Transfer.Coin, e.formatAmount(&payment.Transfer)
	} else if refusal := e.refusals[built.Index]; refusal != nil {
		payout.Status, payout.BatchID = api.PayoutRefused, refusal.ID
	}
	if payout.Kind != "" {
		built.Payout = &payout
	}
}

// formatAmount uses base units for a coin that the exchange does not list.
func (e *Evidence) formatAmount(transfer *ledger.Transfer) string {
	if coin, isListed := e.network.Catalog.FindCoin(transfer.Coin); isListed {
		return e.network.Catalog.FormatAmount(coin, transfer.Amount)
	}
	return strconv.FormatUint(transfer.Amount, 10)
}

// MaskFinality returns a copy of a node's outcome in which nothing is final, because no receipt has shown that yet.
func MaskFinality(claimed *api.TransactionLookup) *api.TransactionLookup {
	masked := *claimed
	masked.Inclusion, masked.Operations = clonePointer(claimed.Inclusion), slices.Clone(claimed.Operations)
	masked.Inclusion.Final = false
	for index := range masked.Operations {
		operation := &masked.Operations[index]
		if operation.Deposit = clonePointer(operation.Deposit); operation.Deposit != nil {
			operation.Deposit.Final = false
		}
		if operation.TokenTransfer = clonePointer(operation.TokenTransfer); operation.TokenTransfer != nil {
			operation.TokenTransfer.Final = false
		}
		if operation.Payout = clonePointer(operation.Payout); operation.Payout != nil {
			operation.Payout.Cause.Final = false
			if operation.Payout.Payment = clonePointer(operation.Payout.Payment); operation.Payout.Payment != nil {
				operation.Payout.Payment.Final = false
			}
		}
		operation.Summary = cmp.Or(api.SummarizeEffects(*operation), operation.Summary)
	}
	masked.Summary = api.SummarizeTransaction(masked)
	return &masked
}

func clonePointer[T any](original *T) *T {
	if original == nil {
		return nil
	}
	return new(*original)
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	unconfirmedCode       = "unconfirmed"
	partiallyExecutedCode = "partially_executed"
)

// hintedError is an error together with what the user should do next.
type hintedError struct {
	error
	hint string
}

func (e *hintedError) Unwrap() error { return e.error }

// addHint returns nil if err is nil.
func addHint(err error, hint string) error {
	if err == nil {
		return nil
	}
	return &hintedError{err, hint}
}

// outcomeError is the error of a call that has also returned its outcome, so a block holds its transaction.
type outcomeError struct {
	error
	transactionID ledger.Hash
}

func (e *outcomeError) Unwrap() error { return e.error }

// errorReport is the JSON form of a failed command.
type errorReport struct {
	Message       string      `json:"message"`
	Code          string      `json:"code,omitempty"`
	Hint          string      `json:"hint,omitempty"`
	TransactionID ledger.Hash `json:"transaction_id,omitzero"`
	// ProvisionalReason is the reason code of a rejection that a fork can still undo.
	ProvisionalReason string `json:"provisional_reason,omitempty"`
}

// printError writes err on standard error and, with --json, on standard output unless the command
// has already printed its one object.
func printError(command *cobra.Command, err error) {
	report := classifyError(err)
	report.Message = err.Error()
	if executed, hasOutcome := errors.AsType[*outcomeError](err); hasOutcome && report.TransactionID.IsZero() {
		report.TransactionID = executed.transactionID
	}
	if hinted, hasHint := errors.AsType[*hintedError](err); hasHint {
		report.Hint = hinted.hint
	}
	if command.Annotations[settlesAnnotation] != "" && !isDecided(err) && report.Code != unconfirmedCode {
		report.Code, report.Hint = unconfirmedCode, "the transaction may still execute; correct this command and run it again"
	}
	printNotice(command, "error: %s", report.Message)
	if report.Hint != "" {
		printNotice(command, "hint: %s", report.Hint)
	}
	if command.Root().Annotations[resultPrintedAnnotation] == "" {
		// The exit code already reports a failure.
		_ = printResult(command, map[string]errorReport{"error": report}, func(io.Writer) {})
	}
}

func classifyError(err error) errorReport {
	if cause, found := errors.AsType[*client.UnconfirmedError](err); found && !cause.ReplacementID.IsZero() {
		replacement := *cause
		replacement.TransactionID = cause.ReplacementID
		return errorReport{Code: unconfirmedCode, TransactionID: cause.TransactionID, Hint: fmt.Sprintf(
			"if the other transaction is a speed-up of this one, run `kaldera %s` with the same --key and --node; otherwise this one can never execute",
			formatSettleArguments(&replacement))}
	} else if found {
		return errorReport{Code: unconfirmedCode, TransactionID: cause.TransactionID, Hint: fmt.Sprintf(
			"the transaction may still execute; before you repeat the command, run `kaldera %s` with the same --key and --node", formatSettleArguments(cause))}
	}
	if errors.Is(err, client.ErrPartiallyExecuted) {
		return errorReport{Code: partiallyExecutedCode, Hint: "do not repeat the command; `kaldera balance` shows where your coins are"}
	}
	if cause, found := errors.AsType[*client.RejectedError](err); found {
		if cause.Provisional != nil {
			report := classifyError(cause.Provisional)
			if report.ProvisionalReason = cause.Reason.Code; errors.Is(err, client.ErrUnusedAccount) {
				report.Hint = unusedAccountHint + "; " + report.Hint
			}
			return report
		}
		if errors.Is(err, client.ErrUnusedAccount) {
			return errorReport{Code: unusedAccountCode, TransactionID: cause.TransactionID, Hint: unusedAccountHint}
		}
		return errorReport{
			Code: cause.Reason.Code, TransactionID: cause.TransactionID, Hint: rejectionHints[cause.Reason.Code],
		}
	}
	if errors.Is(err, client.ErrUnusedAccount) {
		return errorReport{Code: unusedAccountCode, Hint: unusedAccountHint + "; if it means its own address, name that"}
	}
	if cause, found := errors.AsType[*client.RefusedError](err); found {
		if strings.Contains(cause.Message, protocol.OperationFee.String()) { // A gateway on an EVM chain uses the ledger's code.
			return errorReport{Code: string(cause.Code), Hint: relayFeeHint}
		}
		return errorReport{Code: string(cause.Code), Hint: cmp.Or(refusalHints[cause.Code], "nothing was executed")}
	}
	if cause, found := errors.AsType[*client.InsufficientFundsError](err); found {
		return errorReport{Code: protocol.ReasonInsufficientBalance.String(), Hint: suggestFunding(cause)}
	}
	if cause, found := errors.AsType[*api.Error](err); found {
		return errorReport{Code: cause.Code}
	}
	for _, known := range sentinelErrors {
		if errors.Is(err, known.err) {
			return errorReport{Code: known.code, Hint: known.hint}
		}
	}
	return errorReport{}
}

var sentinelErrors = []struct {
	err        error
	code, hint string
}{
	{launch.ErrKeyInUse, protocol.ReasonKeyInUse.String(), "nothing was bonded; make a proof of another key"},
	{launch.ErrBondedWithoutKey, partiallyExecutedCode, "do not repeat the bond; register a key with `kaldera operator replace-key`"},
	{client.ErrFarPrice, protocol.ReasonPriceOutOfBand.String(), "correct the price or the amount, or add --allow-far-price if it is intended"},
	{client.ErrNoSwapRoute, protocol.ReasonNotFilled.String(), "nothing was sent; `kaldera quote` and `kaldera book` show what the markets offer"},
	{client.ErrSettlementStalled, "settlement_stalled", "you may be unable to withdraw; wait, or add --" + allowStalledFlag},
	{client.ErrMarketHalted, protocol.ReasonMarketHalted.String(), haltedMarketHint},
	{client.ErrMarketClosed, protocol.ReasonMarketClosed.String(), closedMarketHint},
	{client.ErrTradeOnlyKey, protocol.ReasonNotAuthorized.String(), "use the account's own key"},
	{keyfile.ErrTradeKey, protocol.ReasonNotAuthorized.String(), "use the account's own key"},
	{client.ErrWalletRequired, "wallet_required", "name a wallet's key file with --key, create one with `kaldera key new --evm`, or add --account for a trade-only key"},
	{client.ErrEVMEndpointRequired, "evm_endpoint_required", "name one that you trust with --" + evmEndpointFlag + " or " + evmEndpointVariable},
	{client.ErrPaymentRefused, "payment_refused", "do not repeat the command; once the token allows it, run `kaldera claim COIN --to ADDRESS`"},
	{client.ErrNetworkIDRequired, "network_id_required", "get the id from the network's operators, and pass it once as --" + networkIDFlag},
	{client.ErrOutdatedRules, "outdated_rules", "until the network is upgraded, add --" + trustNodeFlag +
		" if you accept the node's word, and give any period in blocks"},
	{client.ErrOtherExchange, "other_exchange", "nothing was sent; build a new file with --unsigned"},
	{client.ErrAlreadySubmitted, "already_submitted", "do not build a new file; `kaldera lookup ID` shows its outcome"},
	{client.ErrOverloaded, api.CodeOverloaded, "repeat the command in a few seconds; cancels and withdrawals still work"},
	{client.ErrUnavailable, "unavailable", "name a live node with --node or " +
		nodeURLVariable + ", or start one with `kaldera devnet`"},
	{launch.ErrKeyProofRequired, "", "check --key; a new operator runs `kaldera operator key-proof` and adds --proof FILE"},
	{admin.ErrActivationHeightRequired, "", "open a proposal with --activation-in PERIOD, " +
		"or choose one with --activation-height"},
	{launch.ErrCustodyKeyRequired, "", "add --custody-key FILE, or --dry-run to only check the inputs"},
	{launch.ErrFundingKeyRequired, "", "add --funding-key with any key that has coins on the ledger"},
	{launch.ErrOutputExists, "", "remove it, or name another file with --output"},
}

func suggestFunding(shortage *client.InsufficientFundsError) string {
	missing := protocol.FormatAmount(shortage.Required-shortage.Available, shortage.Asset.Decimals) +
		" " + shortage.Asset.Symbol
	switch {
	case shortage.IsOnLedger:
		return "`kaldera balance` shows where your coins are; on a devnet, `kaldera faucet` gives more"
	case shortage.Asset.IsCoin:
		return "run `kaldera deposit " + missing + "` or more, or cancel orders that hold coins (`kaldera orders`)"
	default:
		return "buy " + missing + " with `kaldera order buy`, or cancel orders that hold tokens (`kaldera orders`)"
	}
}

const (
	sharedKeyHint     = "another program used this key at the same time; nothing was executed, so run the command again"
	unusedAccountCode = "unused_account"
	unusedAccountHint = "if --key is a trade-only key, add --account with the address that granted it"
	closedMarketHint  = "`kaldera markets` shows which markets are open"
	haltedMarketHint  = "you can still cancel; `kaldera markets` shows which markets are open"
)

// addResigningHint replaces the hint of a refusal that submitting the same file again cannot overcome.
func addResigningHint(err error) error {
	permanentCodes := []ledger.SubmitCode{ledger.SubmitSequenceConflict, ledger.SubmitSequenceConsumed, ledger.SubmitExpired}
	if refusal, found := errors.AsType[*client.RefusedError](err); found && slices.Contains(permanentCodes, refusal.Code) {
		return addHint(err, "the file has expired, or another transaction took its sequence number; build and sign a new one")
	}
	if cause, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err); isUnconfirmed {
		return addHint(err, fmt.Sprintf("the transaction may still execute; submit the same file again instead of building a new one, "+
			"or run `kaldera %s` with its key", formatSettleArguments(cause)))
	}
	return err
}

const relayFeeHint = "nothing was executed; the relay fee needs an available balance and, for a trade-only key, " +
	"the allowance that `kaldera trade-key list` shows; `kaldera cancel --all` still works"

var refusalHints = map[ledger.SubmitCode]string{
	ledger.SubmitUnknownAccount:    "any holder of coins can run `kaldera transfer AMOUNT COIN YOUR_ADDRESS`",
	ledger.SubmitInsufficientFunds: "nothing was executed; transfers that wait for a block count against the balance too",
	ledger.SubmitRecipientClosed:   "nothing was executed; the recipient accepts no transfer, as the custody account of a closed exchange",
	ledger.SubmitLedgerFull:        "nothing was executed; the ledger is short of space, and still admits cancels and withdrawals to existing accounts",
	ledger.SubmitUnauthorized:      "nothing was executed; `kaldera key rotate` has replaced this key, so use the new one, or run it again if it was interrupted",
	ledger.SubmitSequenceConflict:  sharedKeyHint,
	ledger.SubmitSequenceConsumed:  sharedKeyHint,
}

// rejectionHints names the next command for each reason code. The node's answer explains the reason.
var rejectionHints = func() map[string]string {
	hints := map[string]string{}
	add := func(hint string, reasons ...protocol.Reason) {
		for _, reason := range reasons {
			hints[reason.String()] = hint
		}
	}
	add("`kaldera balance` shows what is available", protocol.ReasonInsufficientBalance)
	add("`kaldera orders` lists your open orders, and `kaldera lookup ID` says what became of one",
		protocol.ReasonUnknownOrder, protocol.ReasonDuplicateOrderID)
	add("`kaldera book MARKET` shows the prices and quantities on offer",
		protocol.ReasonWouldTrade, protocol.ReasonNotFilled, protocol.ReasonNoLiquidity, protocol.ReasonPriceOutOfBand)
	add("cancel your order on the other side first; `kaldera orders` lists it", protocol.ReasonSelfTrade)
	add("`kaldera markets` lists tick sizes, lot sizes and minimums",
		protocol.ReasonInvalidPrice, protocol.ReasonInvalidQuantity)
	add("`kaldera limit` shows the remaining capacity", protocol.ReasonCustodyLimit, protocol.ReasonCustodyCap)
	add("`kaldera limit ADDRESS` shows how much of the account limit your bids use", protocol.ReasonAccountLimit)
	add("try again once your queued payout is paid; `kaldera lookup` shows it", protocol.ReasonPayoutQueueFull)
	add(haltedMarketHint, protocol.ReasonMarketHalted)
	add(closedMarketHint, protocol.ReasonMarketClosed)
	add("bid for less, or offer a better price than the market's worst bids", protocol.ReasonMarketLimit)
	add("`kaldera tokens` shows each token's issuer and supply", protocol.ReasonNotIssuer, protocol.ReasonSupplyLimit)
	add("try again later, or use an account that already holds the token", protocol.ReasonHoldersFull)
	add("`kaldera trade-key list ACCOUNT` shows the keys that have not expired",
		protocol.ReasonNotAuthorized, protocol.ReasonTradeKeysFull, protocol.ReasonUnknownTradeKey)
	add("check this machine's clock, or use a longer period, such as a larger --expires-in", protocol.ReasonExpired)
	add("nothing was placed, and an order to replace is cancelled; check this machine's clock, and run the command again", protocol.ReasonPlacementLate)
	add("nothing was placed; `kaldera cancel-after` sets the dead-man switch", protocol.ReasonSwitchNotSet)
	add("the transaction was built for another exchange, or by an older release; build a new one", protocol.ReasonWrongExchange)
	add("correct this machine's clock", protocol.ReasonClockAhead)
	add("check that --key names the owner key; `kaldera operator list` shows every operator",
		protocol.ReasonNotOperator, protocol.ReasonNotSigner)
	add("`kaldera operator list` shows the operators' owner addresses", protocol.ReasonUnknownCandidate)
	add("create a new signing key and run `kaldera operator key-proof` for it", protocol.ReasonKeyInUse,
		protocol.ReasonInvalidKeyProof)
	return hints
}()

package api

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"github.com/kaldera-market/kaldera/protocol"
)

// FormatOperationKind returns OperationOutcome.Kind for a data operation, which is nil if it is malformed.
func FormatOperationKind(operation protocol.Operation) string {
	if operation == nil {
		return "malformed"
	}
	var kind []rune
	for index, letter := range reflect.TypeOf(operation).Name() {
		if index > 0 && unicode.IsUpper(letter) {
			kind = append(kind, '_')
		}
		kind = append(kind, unicode.ToLower(letter))
	}
	return string(kind)
}

// kindNouns names the requests that a trader sends, by OperationOutcome.Kind.
var kindNouns = map[string]string{
	"deposit":             "deposit",
	"place_order":         "order",
	"replace_order":       "replacement",
	"replace_ladder":      "ladder",
	"swap":                "swap",
	"cancel_order":        "cancellation",
	"cancel_all":          "cancellation",
	"withdraw":            "withdrawal",
	"transfer_token":      "transfer",
	"issue_token":         "issuance",
	"grant_trade_key":     "grant",
	"revoke_trade_key":    "revocation",
	"schedule_cancel_all": "dead-man switch",
}

// DescribeKind returns the noun for an OperationOutcome.Kind.
func DescribeKind(kind string) string {
	return cmp.Or(kindNouns[kind], strings.ReplaceAll(kind, "_", " ")+" operation")
}

func describeBlock(inclusion Inclusion) string {
	if inclusion.Final {
		return fmt.Sprintf("block %d (final)", inclusion.Height)
	}
	return fmt.Sprintf("block %d (not yet final)", inclusion.Height)
}

func appendReason(summary string, reason *Reason) string {
	if reason == nil {
		return summary
	}
	return summary + " " + reason.Explanation
}

// SummarizePayout says where a payout's coins are.
func SummarizePayout(payout Payout) string {
	subject := fmt.Sprintf("The %s of %s %s to %s",
		strings.ReplaceAll(payout.Kind, "_", " "), payout.Amount, payout.Asset, payout.To)
	if payout.Memo != "" { // Only a withdrawal has text.
		subject += fmt.Sprintf(" with memo %q", protocol.PayoutMemo{Kind: protocol.Withdrawal, ID: payout.ID, Text: payout.Memo})
	}
	switch {
	case payout.Payment != nil:
		return fmt.Sprintf("%s was paid by ledger transaction %s in %s.",
			subject, payout.BatchID, describeBlock(*payout.Payment))
	case payout.Status == PayoutPaid:
		return subject + " was paid in a block that this node's history does not have yet."
	case payout.Status == PayoutAccepted:
		return subject + " is not paid yet: the contract has accepted its batch, and needs another transaction to complete it."
	case payout.Status == PayoutRefused:
		return subject + " is not paid: the token refused the transfer. Once the token allows it, anyone can call the contract's claimPayment for that address."
	case payout.Status == PayoutSealed:
		return fmt.Sprintf("%s is at position %d, in a sealed batch that waits for signatures or a block.",
			subject, payout.QueuePosition)
	case payout.QueuePosition == 0:
		return subject + " is in the payout queue."
	default:
		return fmt.Sprintf("%s is at position %d in the payout queue.", subject, payout.QueuePosition)
	}
}

// SummarizeOrder says what happened to an order. refund is nil unless it was evicted.
func SummarizeOrder(order Order, refund *Payout) string {
	state := "is open"
	if order.Closed != nil {
		status := order.Status
		if order.Reason != nil && order.Reason.Code == protocol.ReasonTriggered.String() {
			status = order.Reason.Code
		}
		state = fmt.Sprintf("was %s in %s", status, describeBlock(*order.Closed))
	}
	price := order.Price
	if order.Type == protocol.MarketOrder.String() {
		price = "market"
	} else if order.TriggerPrice == "" && (order.TimeInForce == protocol.ImmediateOrCancel.String() || order.TimeInForce == protocol.FillOrKill.String()) {
		price += " or better" // The page sends a market order as such an order, whose limit is far from the price paid.
	}
	summary := appendReason(fmt.Sprintf("Order %d (%s %s %s at %s) %s, with %s filled.",
		order.ID, order.Side, order.Quantity, order.Market, price+describeStop(order), state, order.Filled), order.Reason)
	if order.Closed == nil && order.LastFill != nil {
		summary += " Its last fill is in " + describeBlock(*order.LastFill) + "."
	}
	if refund != nil {
		summary += " " + SummarizePayout(*refund)
	}
	return summary
}

// describeStop returns what follows the price in the description of order.
func describeStop(order Order) string {
	direction := "falls"
	if order.Side == protocol.Buy.String() {
		direction = "rises"
	}
	switch {
	case order.TriggerPrice == "":
		return ""
	case order.Type == protocol.StopOrder.String():
		return fmt.Sprintf(" once the price %s to %s", direction, order.TriggerPrice)
	case order.Type == protocol.OCOOrder.String():
		return fmt.Sprintf(", or at %s once the price %s to %s", order.StopLimitPrice, direction, order.TriggerPrice)
	default:
		return ", triggered at " + order.TriggerPrice
	}
}

// SummarizeEffects describes the rejection, deposit, order, swap, transfer and payout of outcome. It returns "" if there is none.
func SummarizeEffects(outcome OperationOutcome) string {
	var sentences []string
	if deposit := outcome.Deposit; deposit != nil && deposit.Status == DepositCredited {
		sentences = append(sentences, fmt.Sprintf("The deposit of %s %s was credited to %s.",
			deposit.Amount, deposit.Asset, deposit.Beneficiary))
		if outcome.Reason != nil {
			sentences = append(sentences, appendReason("Its memo had no effect.", outcome.Reason))
		}
	} else if outcome.Reason != nil {
		sentences = append(sentences, appendReason(fmt.Sprintf("The %s was rejected.", DescribeKind(outcome.Kind)), outcome.Reason))
	}
	if order := outcome.Order; order != nil && order.Status != OrderRejected {
		sentences = append(sentences, SummarizeOrder(*order, nil))
	}
	if outcome.Swap != nil {
		sentences = append(sentences, summarizeSwap(outcome.Swap))
	}
	if transfer := outcome.TokenTransfer; transfer != nil {
		sentences = append(sentences, fmt.Sprintf("%s %s was transferred to %s.", transfer.Amount, transfer.Asset, transfer.To))
	}
	if outcome.Payout != nil {
		sentences = append(sentences, SummarizePayout(*outcome.Payout))
	}
	return strings.Join(sentences, " ")
}

// SummarizeTransaction combines the outcomes of a transaction's operations.
func SummarizeTransaction(lookup TransactionLookup) string {
	summary := "The transaction is in " + describeBlock(*lookup.Inclusion)
	// A no-op, such as a nonce, only makes the id of its transaction unique.
	outcomes := slices.DeleteFunc(slices.Clone(lookup.Operations), func(outcome OperationOutcome) bool {
		return outcome.Kind == "no_op"
	})
	if len(outcomes) > 0 {
		summary += ". " + summarizeOutcomes(outcomes)
	} else {
		summary += " and had no effect on the exchange."
	}
	switch transfers := lookup.WalletTransfers; {
	case len(transfers) > 1:
		summary += fmt.Sprintf(" It made %d transfers to accounts other than custody.", len(transfers))
	case len(transfers) == 0:
	case len(outcomes) == 1 && outcomes[0].Kind == "grant_trade_key": // The transfer creates the key's ledger account.
		summary += fmt.Sprintf(" It also sent %s %s to %s.", transfers[0].Amount, transfers[0].Asset, transfers[0].To)
	default:
		summary += fmt.Sprintf(" It sent %s %s to %s, which is not the custody account.",
			transfers[0].Amount, transfers[0].Asset, transfers[0].To)
	}
	return summary
}

// SummarizeTheft says what a theft is and what follows from it.
func SummarizeTheft(theft Theft) string {
	return fmt.Sprintf("Transaction %s in %s is a theft from custody: %d operators signed it, and the exchange never requested it. "+
		"The exchange executes nothing from that block on, and custody may hold less than it owes.",
		theft.TransactionID, describeBlock(theft.Inclusion), len(theft.Signers))
}

// SummarizeIgnoredTransaction describes a transaction that the ledger has in the block at height, which is not below that of theft.
func SummarizeIgnoredTransaction(height uint64, theft Theft) string {
	return fmt.Sprintf("The ledger has the transaction in block %d, but the exchange has executed nothing since a theft from custody in %s. "+
		"Its transfers moved coins on the ledger, and none was credited as a deposit.", height, describeBlock(theft.Inclusion))
}

func summarizeOutcomes(outcomes []OperationOutcome) string {
	if len(outcomes) == 1 {
		return outcomes[0].Summary
	}
	rejectedCount := 0
	for _, outcome := range outcomes {
		if outcome.Status == OperationRejected {
			rejectedCount++
		}
	}
	return fmt.Sprintf("Operations applied: %d, rejected: %d.", len(outcomes)-rejectedCount, rejectedCount)
}

package render

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2/casing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// GetRequestKind returns api.OperationOutcome.Kind for any request but a payout.
func GetRequestKind(request history.Request) string {
	switch request.Kind {
	case ledger.KindTransfer:
		return "deposit"
	case ledger.KindSetAuthority:
		return "rotation"
	default:
		operation, _ := request.DecodeOperation(ledger.Address{})
		if operation == nil {
			return "malformed"
		}
		return casing.Snake(reflect.TypeOf(operation).Name())
	}
}

// kindNouns names the requests that a trader sends, by api.OperationOutcome.Kind.
var kindNouns = map[string]string{
	"deposit":             "deposit",
	"place_order":         "order",
	"replace_order":       "replacement",
	"cancel_order":        "cancellation",
	"cancel_all":          "cancellation",
	"withdraw":            "withdrawal",
	"transfer_token":      "transfer",
	"grant_trade_key":     "grant",
	"revoke_trade_key":    "revocation",
	"schedule_cancel_all": "dead-man switch",
}

func describeKind(kind string) string {
	return cmp.Or(kindNouns[kind], strings.ReplaceAll(kind, "_", " ")+" operation")
}

func describeBlock(inclusion api.Inclusion) string {
	if inclusion.Final {
		return fmt.Sprintf("block %d (final)", inclusion.Height)
	}
	return fmt.Sprintf("block %d (not yet final)", inclusion.Height)
}

func appendReason(summary string, reason *api.Reason) string {
	if reason == nil {
		return summary
	}
	return summary + " " + reason.Explanation
}

// SummarizePayout says where a payout's coins are.
func SummarizePayout(payout api.Payout) string {
	subject := fmt.Sprintf("The %s of %s %s to %s",
		strings.ReplaceAll(payout.Kind, "_", " "), payout.Amount, payout.Asset, payout.To)
	if payout.Memo != "" { // Only a withdrawal has text.
		subject += fmt.Sprintf(" with memo %q", protocol.PayoutMemo{Kind: protocol.Withdrawal, ID: payout.ID, Text: payout.Memo})
	}
	switch {
	case payout.Payment != nil:
		return fmt.Sprintf("%s was paid by ledger transaction %s in %s.",
			subject, payout.BatchID, describeBlock(*payout.Payment))
	case payout.Status == api.PayoutPaid:
		return subject + " was paid in a block that this node's history does not have yet."
	case payout.Status == api.PayoutSealed:
		return fmt.Sprintf("%s is at position %d, in a sealed batch that waits for signatures or a block.",
			subject, payout.QueuePosition)
	case payout.QueuePosition == 0:
		return subject + " is in the payout queue."
	default:
		return fmt.Sprintf("%s is at position %d in the payout queue.", subject, payout.QueuePosition)
	}
}

// SummarizeOrder says what happened to an order. refund is nil unless it was evicted.
func SummarizeOrder(order api.Order, refund *api.Payout) string {
	state := "is open"
	if order.Closed != nil {
		state = fmt.Sprintf("was %s in %s", order.Status, describeBlock(*order.Closed))
	}
	price := order.Price
	if order.Type == protocol.MarketOrder.String() {
		price = "market"
	}
	summary := appendReason(fmt.Sprintf("Order %d (%s %s %s at %s) %s, with %s filled.",
		order.ID, order.Side, order.Quantity, order.Market, price, state, order.Filled), order.Reason)
	if order.Closed == nil && order.LastFill != nil {
		summary += " Its last fill is in " + describeBlock(*order.LastFill) + "."
	}
	if refund != nil {
		summary += " " + SummarizePayout(*refund)
	}
	return summary
}

// SummarizeOutcome says what an operation did and where its funds are now. operation is nil unless
// outcome is that of a data operation.
func (r Renderer) SummarizeOutcome(outcome api.OperationOutcome, operation protocol.Operation) string {
	var sentences []string
	if deposit := outcome.Deposit; deposit != nil && deposit.Status == api.DepositCredited {
		sentences = append(sentences, fmt.Sprintf("The deposit of %s %s was credited to %s.",
			deposit.Amount, deposit.Asset, deposit.Beneficiary))
		if outcome.Reason != nil {
			sentences = append(sentences, appendReason("Its memo had no effect.", outcome.Reason))
		}
	} else if outcome.Reason != nil {
		sentences = append(sentences, appendReason(fmt.Sprintf("The %s was rejected.", describeKind(outcome.Kind)), outcome.Reason))
	}
	if order := outcome.Order; order != nil && order.Status != api.OrderRejected {
		sentences = append(sentences, SummarizeOrder(*order, nil))
	}
	if transfer := outcome.TokenTransfer; transfer != nil {
		sentences = append(sentences, fmt.Sprintf("%s %s was transferred to %s.", transfer.Amount, transfer.Asset, transfer.To))
	}
	if outcome.Payout != nil {
		sentences = append(sentences, SummarizePayout(*outcome.Payout))
	}
	if len(sentences) == 0 {
		sentences = append(sentences, r.describeApplied(outcome.Kind, operation))
	}
	if coverage := describeCoverage(outcome); coverage != "" {
		sentences = append(sentences, coverage)
	}
	return strings.Join(sentences, " ")
}

// describeCoverage names the account of a cancel-all or a dead-man switch, and the number of orders that it covers.
func describeCoverage(outcome api.OperationOutcome) string {
	switch {
	case outcome.Kind != api.KindCancelAll && outcome.Kind != api.KindScheduleCancelAll:
		return ""
	case outcome.OrderCount == nil:
		return fmt.Sprintf("The account is %s.", outcome.Account)
	case *outcome.OrderCount == 1:
		return fmt.Sprintf("This covers 1 order of account %s.", outcome.Account)
	default:
		return fmt.Sprintf("This covers %d orders of account %s.", *outcome.OrderCount, outcome.Account)
	}
}

// describeDeadline names the signed time and height, of which at least one is set.
func describeDeadline(deadline protocol.Deadline, height uint64) string {
	switch {
	case deadline.IsZero():
		return fmt.Sprint("block ", height)
	case height == 0:
		return api.FormatTimeMs(deadline.TimeMs)
	default:
		return fmt.Sprintf("%s or block %d, whichever comes first", api.FormatTimeMs(deadline.TimeMs), height)
	}
}

// describeApplied describes an applied operation that created no order, transfer or payout.
func (r Renderer) describeApplied(kind string, operation protocol.Operation) string {
	switch operation := operation.(type) {
	case protocol.CancelAll:
		if operation.Market == protocol.AllMarkets {
			return "All open orders were cancelled."
		}
		return fmt.Sprintf("All open orders in %s were cancelled.", r.FormatMarket(operation.Market))
	case protocol.GrantTradeKey:
		return fmt.Sprintf("%s may trade for the account until %s.", operation.Key, describeDeadline(operation.Deadline, operation.ExpiryHeight))
	case protocol.RevokeTradeKey:
		return fmt.Sprintf("%s may no longer trade for the account.", operation.Key)
	case protocol.ScheduleCancelAll:
		if operation == (protocol.ScheduleCancelAll{}) {
			return "The scheduled cancellation of all orders was removed."
		}
		return fmt.Sprintf("The cancellation of all orders was scheduled for %s.", describeDeadline(operation.Deadline, operation.Height))
	case protocol.Bond:
		return fmt.Sprintf("%s %s was added to the bond.", r.formatBond(operation.Amount), r.Assets[r.BondAsset].Symbol)
	case protocol.Unbond:
		return "The operator asked to leave. Its unbonding period starts once it is out of the signer set; " +
			"at signers_min, the bond stays locked until a replacement joins."
	case protocol.SetSigningKey:
		return fmt.Sprintf("The operator's signing key was set to %s.", operation.Key)
	case protocol.Approve:
		if operation.Revoke {
			return fmt.Sprintf("The approval of candidate %s was revoked.", operation.Candidate)
		}
		return fmt.Sprintf("The approval of candidate %s was recorded.", operation.Candidate)
	case protocol.ApproveBond:
		if operation.Bond == 0 {
			return fmt.Sprintf("The approval of operator %s was revoked.", operation.Owner)
		}
		return fmt.Sprintf("The approval of operator %s with a bond of up to %s %s was recorded.",
			operation.Owner, r.formatBond(operation.Bond), r.Assets[r.BondAsset].Symbol)
	case protocol.Expel:
		if operation.Revoke {
			return fmt.Sprintf("The vote to expel operator %s was revoked.", operation.Owner)
		}
		return fmt.Sprintf("The vote to expel operator %s was recorded.", operation.Owner)
	case protocol.MarketVote:
		return fmt.Sprintf("The vote to %s %s from block %d was recorded.",
			describeMarketAction(operation), r.FormatMarket(operation.Market), operation.ActivationHeight)
	case protocol.Vote:
		return fmt.Sprintf("The vote to set %s to %s from block %d was recorded.",
			operation.Parameter, r.FormatParameter(operation.Parameter, operation.Value), operation.ActivationHeight)
	case protocol.ClaimFees:
		return "The operator's fees were moved to its exchange balance."
	default:
		return fmt.Sprintf("The %s was applied.", describeKind(kind))
	}
}

func describeMarketAction(vote protocol.MarketVote) string {
	switch {
	case !vote.IsHaltVote():
		return "change the rules of"
	case vote.Rules.IsHalted:
		return "halt"
	default:
		return "resume"
	}
}

// SummarizeTransaction combines the outcomes of a transaction's operations.
func SummarizeTransaction(lookup api.TransactionLookup) string {
	summary := "The transaction is in " + describeBlock(*lookup.Inclusion)
	// A no-op, such as a nonce, only makes the id of its transaction unique.
	outcomes := slices.DeleteFunc(slices.Clone(lookup.Operations), func(outcome api.OperationOutcome) bool {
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

func summarizeOutcomes(outcomes []api.OperationOutcome) string {
	if len(outcomes) == 1 {
		return outcomes[0].Summary
	}
	rejectedCount := 0
	for _, outcome := range outcomes {
		if outcome.Status == api.OperationRejected {
			rejectedCount++
		}
	}
	return fmt.Sprintf("Operations applied: %d, rejected: %d.", len(outcomes)-rejectedCount, rejectedCount)
}

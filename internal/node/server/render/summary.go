package render

import (
	"cmp"
	"fmt"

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
		return api.FormatOperationKind(operation)
	}
}

// SummarizeOutcome says what an operation did and where its funds are now. operation is nil unless
// outcome is that of a data operation.
func (r Renderer) SummarizeOutcome(outcome api.OperationOutcome, operation protocol.Operation) string {
	summary := api.SummarizeEffects(outcome)
	if ladder, isLadder := operation.(protocol.ReplaceLadder); isLadder && summary == "" {
		summary = api.SummarizeLadder(outcome, r.FormatMarket(ladder.Market))
	} else if summary == "" {
		summary = r.describeApplied(outcome.Kind, operation)
	}
	if coverage := describeCoverage(outcome); coverage != "" {
		summary += " " + coverage
	}
	return summary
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

func (r Renderer) describeFeeAllowance(grant protocol.GrantTradeKey) string {
	if !r.ChainID.IsEVM() {
		return ""
	}
	return fmt.Sprintf(", with an allowance of %d relay fees", cmp.Or(grant.FeeAllowance, protocol.DefaultFeeAllowance))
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
		return fmt.Sprintf("Key %s may trade for the account until %s%s.",
			operation.Key, api.DescribeDeadline(operation.Deadline, operation.ExpiryHeight), r.describeFeeAllowance(operation))
	case protocol.RevokeTradeKey:
		return fmt.Sprintf("Key %s may no longer trade for the account.", operation.Key)
	case protocol.ScheduleCancelAll:
		if operation == (protocol.ScheduleCancelAll{}) {
			return "The scheduled cancellation of all orders was removed."
		}
		return fmt.Sprintf("The cancellation of all orders was scheduled for %s.", api.DescribeDeadline(operation.Deadline, operation.Height))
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
	case protocol.ListingVote:
		return fmt.Sprintf("The vote to list %s from block %d was recorded.", operation.Symbol, operation.ActivationHeight)
	case protocol.DelistingVote:
		return fmt.Sprintf("The vote to delist %s in block %d was recorded.", r.FormatMarket(operation.Market), operation.ActivationHeight)
	case protocol.IssueToken:
		return fmt.Sprintf("%s %s was issued.", r.FormatAmount(operation.Asset, operation.Amount), r.Assets[operation.Asset].Symbol)
	case protocol.ClaimFees:
		return "The operator's fees were moved to its exchange balance."
	default:
		return fmt.Sprintf("The %s was applied.", api.DescribeKind(kind))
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

package client

import (
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// DescribeOperations returns one line for each operation, decoded from the bytes that a signature covers.
// Every field appears, so that a signer approves nothing unseen. Until VerifyExchange has succeeded, no transfer is
// called a deposit, and the text that depends on the file's catalog is marked as unverified.
func (f *TransactionFile) DescribeOperations() []string {
	lines := make([]string, len(f.Transaction.Operations))
	id := f.ComputeID()
	for index, operation := range f.Transaction.Operations {
		lines[index] = f.describeLedgerOperation(operation, protocol.ComputePayoutID(f.ChainID, id, index))
	}
	return lines
}

// describeLedgerOperation takes the id of the payout that operation causes if it is a withdrawal.
func (f *TransactionFile) describeLedgerOperation(operation ledger.Operation, payoutID protocol.PayoutID) string {
	switch operation.Kind() {
	case ledger.KindTransfer:
		return f.describeTransfer(operation.Transfer)
	case ledger.KindSetAuthority:
		return describeAuthority(operation.Authority)
	case ledger.KindSetSubstituteKey:
		return fmt.Sprintf("LET KEY %s SIGN FOR THE SENDER'S SEAT in account %s, with proof %x",
			operation.Substitute.Key, operation.Substitute.Account, operation.Substitute.Proof[:])
	}
	decoded, err := protocol.DecodeOperation(operation.Data)
	if err != nil {
		return fmt.Sprintf("UNKNOWN OPERATION %x (%v)", operation.Data, err)
	}
	if withdrawal, isWithdrawal := decoded.(protocol.Withdraw); isWithdrawal {
		withdrawal.Memo = protocol.PayoutMemo{Kind: protocol.Withdrawal, ID: payoutID, Text: withdrawal.Memo}.String()
		decoded = withdrawal
	}
	return f.describeOperation(decoded)
}

func describeAuthority(authority *ledger.Authority) string {
	keys := make([]string, len(authority.Keys))
	for index, key := range authority.Keys {
		keys[index] = fmt.Sprintf("%s with weight %d", key.Key, key.Weight)
		if authority.HasOwners() {
			keys[index] += fmt.Sprint(" and owner ", key.Owner)
		}
	}
	return fmt.Sprintf("GIVE CONTROL OF THE ACCOUNT, with threshold %d, to the keys %s", authority.Threshold, strings.Join(keys, ", "))
}

func (f *TransactionFile) describeTransfer(transfer *ledger.Transfer) string {
	amount := fmt.Sprintf("%d base units of %q", transfer.Amount, transfer.Coin)
	if coin, found := f.Catalog.FindCoin(transfer.Coin); found {
		amount = f.selectText(amount, f.formatAmount(coin, transfer.Amount))
	}
	if f.isVerified && transfer.To == f.CustodyAddress {
		return fmt.Sprintf("Deposit %s into custody %s with memo %q", amount, transfer.To, transfer.Memo)
	}
	return fmt.Sprintf("Transfer %s on the ledger to %s with memo %q", amount, transfer.To, transfer.Memo)
}

func (f *TransactionFile) describeOperation(operation protocol.Operation) string {
	switch operation := operation.(type) {
	case protocol.Withdraw:
		return fmt.Sprintf("Withdraw %s to %s with memo %q",
			f.describeAmount(operation.Asset, operation.Amount), operation.To, operation.Memo)
	case protocol.TransferToken:
		return fmt.Sprintf("Transfer %s to %s", f.describeAmount(operation.Asset, operation.Amount), operation.To)
	case protocol.IssueToken:
		return "Issue " + f.describeAmount(operation.Asset, operation.Amount)
	case protocol.PlaceOrder:
		return "Place " + f.describeOrder(operation)
	case protocol.ReplaceOrder:
		return fmt.Sprintf("Replace order %d by %s (a quantity of 0 keeps the remainder, and a limit price of 0 the price)%s",
			operation.ID, f.describeOrder(operation.Order), describeKeptTerms(operation.Keeps))
	case protocol.Swap:
		return f.describeSwap(operation)
	case protocol.CancelOrder:
		return fmt.Sprint("Cancel order ", operation.ID)
	case protocol.ScheduleCancelAll:
		if operation == (protocol.ScheduleCancelAll{}) {
			return "Turn the dead-man switch off"
		}
		return "Cancel all orders at " + describeEnd(operation.Deadline, operation.Height)
	case protocol.RevokeTradeKey:
		return fmt.Sprint("Revoke the trade-only key ", operation.Key)
	case protocol.NoOp:
		return fmt.Sprint("Do nothing, with nonce ", operation.Nonce)
	case protocol.CancelAll:
		return "Cancel the orders in " + f.describeMarket(operation.Market)
	case protocol.GrantTradeKey:
		return fmt.Sprintf("Let %s trade for the account up to %s", operation.Key, describeEnd(operation.Deadline, operation.ExpiryHeight))
	case protocol.Delegated:
		return fmt.Sprintf("For account %s: %s", operation.Account, f.describeOperation(operation.Operation))
	default:
		return f.describeOperatorOperation(operation)
	}
}

func (f *TransactionFile) describeOperatorOperation(operation protocol.Operation) string {
	switch operation := operation.(type) {
	case protocol.Bond:
		return "Bond " + f.describeBond(operation.Amount)
	case protocol.Unbond:
		return "Ask to leave the signer set"
	case protocol.ClaimFees:
		return "Claim the operator's fees"
	case protocol.SetSigningKey:
		return fmt.Sprintf("Set the node's signing key to %s, with proof %x", operation.Key, operation.Proof[:])
	case protocol.SetEndpoint:
		return fmt.Sprintf("Set the node's endpoint to %q", operation.Endpoint)
	case protocol.Approve:
		return describeBallot(fmt.Sprint("approve candidate ", operation.Candidate), operation.Revoke)
	case protocol.ApproveBond:
		if operation.Bond == 0 {
			return describeBallot(fmt.Sprint("approve operator ", operation.Owner), true)
		}
		return fmt.Sprintf("Vote to approve operator %s for a bond of up to %s", operation.Owner, f.describeBond(operation.Bond))
	case protocol.Expel:
		return describeBallot(fmt.Sprint("expel operator ", operation.Owner), operation.Revoke)
	case protocol.Vote:
		value := fmt.Sprint(operation.Value)
		if operation.Parameter.IsBondAmount() {
			value = f.describeBond(operation.Value)
		}
		return fmt.Sprintf("Vote to set %s to %s from block %d", operation.Parameter, value, operation.ActivationHeight)
	case protocol.MarketVote:
		return fmt.Sprintf("Vote for %s from block %d", f.describeMarketVote(operation), operation.ActivationHeight)
	case protocol.ListingVote:
		return f.describeListingVote(&operation)
	case protocol.DelistingVote:
		return fmt.Sprintf("Vote to delist %s in block %d", f.describeMarket(operation.Market), operation.ActivationHeight)
	default:
		return fmt.Sprintf("AN OPERATION THAT ONLY A NODE SENDS: %T %+v", operation, operation)
	}
}

func (f *TransactionFile) describeListingVote(vote *protocol.ListingVote) string {
	text := fmt.Sprintf("Vote to list %q from block %d", vote.Symbol, vote.ActivationHeight)
	if token := vote.Token; !token.IsZero() {
		text += fmt.Sprintf(", with %d decimals, issuer %s, an initial supply of %s and a maximum of %s", token.Decimals, token.Issuer,
			protocol.FormatAmount(token.InitialSupply, token.Decimals), protocol.FormatAmount(token.SupplyMax, token.Decimals))
	}
	for index, terms := range vote.Markets {
		if coin := protocol.AssetID(index); !terms.IsZero() {
			text += fmt.Sprintf("; a market at %s with tick %s, a lot of %d base units, minimum %s and %d basis points of the limit",
				f.describeAmount(coin, terms.InitialPrice), f.describeAmount(coin, terms.TickSize), terms.LotSize,
				f.describeAmount(coin, terms.OrderValueMin), terms.LimitBasisPoints)
		}
	}
	return text
}

func describeEnd(deadline protocol.Deadline, height uint64) string {
	if deadline.IsZero() {
		return api.DescribeDeadline(deadline, height)
	}
	return fmt.Sprintf("%s (at most %d ms after its inclusion)", api.DescribeDeadline(deadline, height), deadline.DurationMs)
}

func describeKeptTerms(keeps protocol.KeptTerms) (text string) {
	for index, name := range []string{"market and side", "fills, which the quantity includes", "time in force instead", "expiry instead", "time priority, or else change nothing"} {
		if keeps.Has(1 << index) {
			text += "; keep its " + name
		}
	}
	return text
}

func describeBallot(action string, isRevocation bool) string {
	if isRevocation {
		return "Revoke the vote to " + action
	}
	return "Vote to " + action
}

func (f *TransactionFile) describeOrder(order protocol.PlaceOrder) string {
	if int(order.Market) >= len(f.Catalog.Markets) {
		return fmt.Sprintf("order %+v in an unknown market", order)
	}
	market := f.Catalog.Markets[order.Market]
	expiry := "no expiry"
	if order.ExpiryHeight != 0 || !order.Deadline.IsZero() {
		expiry = "valid up to " + describeEnd(order.Deadline, order.ExpiryHeight)
	}
	prices := f.describeUnits(market.Coin, order.Price)
	if order.Type.HasStop() {
		prices += ", with trigger price " + f.describeUnits(market.Coin, order.TriggerPrice)
	}
	if order.Type == protocol.OCOOrder {
		prices += " and stop limit price " + f.describeUnits(market.Coin, order.StopLimitPrice)
	}
	return fmt.Sprintf("%s order %d in %s to %s %s at %s, %s, %s", order.Type, order.ID, f.describeMarket(order.Market),
		order.Side, f.describeUnits(market.Token, order.Quantity), prices, order.TimeInForce, expiry)
}

func (f *TransactionFile) describeSwap(swap protocol.Swap) string {
	legs, reason := f.Catalog.ResolveRoute(nil, swap.Asset, swap.Markets)
	if reason != protocol.ReasonNone {
		return fmt.Sprintf("Swap %+v on an invalid route", swap)
	}
	markets := make([]string, len(legs))
	for index, leg := range legs {
		markets[index] = f.describeMarket(leg.Market)
	}
	return fmt.Sprintf("Swap %s through %s for at least %s, with first order id %d", f.describeAmount(swap.Asset, swap.Amount),
		strings.Join(markets, " and "), f.describeUnits(legs[len(legs)-1].Output, swap.Minimum), swap.ID)
}

func (f *TransactionFile) describeMarketVote(vote protocol.MarketVote) string {
	id, rules := vote.Market, vote.Rules
	if int(id) >= len(f.Catalog.Markets) {
		return fmt.Sprintf("the rules %+v of unknown market %d", rules, id)
	}
	subject := f.describeMarket(id)
	if rules.IsHalted {
		subject += " halted"
	} else if vote.IsHaltVote() {
		subject += " open"
	}
	if vote.IsHaltVote() {
		return subject
	}
	market := f.Catalog.Markets[id]
	return fmt.Sprintf("%s with tick %s, lot %s and minimum %s", subject,
		f.describeUnits(market.Coin, rules.TickSize), f.describeUnits(market.Token, rules.LotSize),
		f.describeUnits(market.Coin, rules.OrderValueMin))
}

func (f *TransactionFile) describeMarket(market protocol.MarketID) string {
	switch {
	case market == protocol.AllMarkets:
		return "all markets"
	case int(market) >= len(f.Catalog.Markets):
		return fmt.Sprintf("unknown market %d", market)
	default:
		return f.selectText(fmt.Sprint("market ", market), f.Catalog.FormatMarket(market))
	}
}

func (f *TransactionFile) describeAmount(asset protocol.AssetID, amount uint64) string {
	if int(asset) >= len(f.Catalog.Assets) {
		return fmt.Sprintf("%d base units of unknown asset %d", amount, asset)
	}
	return f.selectText(fmt.Sprintf("%d base units of asset %d", amount, asset), f.formatAmount(asset, amount))
}

// describeUnits is describeAmount for an asset that the catalog implies, and the signed bytes do not name.
func (f *TransactionFile) describeUnits(asset protocol.AssetID, amount uint64) string {
	return f.selectText(fmt.Sprint(amount, " base units"), f.formatAmount(asset, amount))
}

func (f *TransactionFile) describeBond(amount uint64) string {
	return f.describeUnits(f.Catalog.BondAsset, amount)
}

func (f *TransactionFile) formatAmount(asset protocol.AssetID, amount uint64) string {
	text := f.Catalog.FormatAmount(asset, amount) + " " + f.Catalog.Assets[asset].Symbol
	if f.isVerified {
		text += fmt.Sprintf(" (%d base units)", amount)
	}
	return text
}

// selectText takes two descriptions of one value: from the signed bytes alone, and with the file's catalog.
func (f *TransactionFile) selectText(signedText, catalogText string) string {
	if f.isVerified {
		return catalogText
	}
	return fmt.Sprintf("%s (unverified: %s)", signedText, catalogText)
}

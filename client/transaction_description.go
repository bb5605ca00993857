package client

import (
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// DescribeOperations returns one line for each operation, decoded from the bytes that a signature covers.
// Every field appears, so that a signer approves nothing unseen.
func (f *TransactionFile) DescribeOperations() []string {
	lines := make([]string, len(f.Transaction.Operations))
	for index, operation := range f.Transaction.Operations {
		lines[index] = f.describeLedgerOperation(operation)
	}
	return lines
}

func (f *TransactionFile) describeLedgerOperation(operation ledger.Operation) string {
	switch operation.Kind() {
	case ledger.KindTransfer:
		return f.describeTransfer(operation.Transfer)
	case ledger.KindSetAuthority:
		return fmt.Sprintf("GIVE CONTROL OF THE ACCOUNT to the authority %+v", *operation.Authority)
	}
	decoded, err := protocol.DecodeOperation(operation.Data)
	if err != nil {
		return fmt.Sprintf("UNKNOWN OPERATION %x (%v)", operation.Data, err)
	}
	return f.describeOperation(decoded)
}

func (f *TransactionFile) describeTransfer(transfer *ledger.Transfer) string {
	amount := fmt.Sprintf("%d base units of %q", transfer.Amount, transfer.Coin)
	if coin, found := f.Catalog.FindCoin(transfer.Coin); found {
		amount = f.describeAmount(coin, transfer.Amount)
	}
	if transfer.To == f.CustodyAddress {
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
	case protocol.PlaceOrder:
		return "Place " + f.describeOrder(operation)
	case protocol.ReplaceOrder:
		return fmt.Sprintf("Replace order %d by %s (a quantity of 0 keeps the remainder)",
			operation.ID, f.describeOrder(operation.Order))
	case protocol.CancelAll:
		return "Cancel the orders in " + f.describeMarket(operation.Market)
	case protocol.GrantTradeKey:
		return fmt.Sprintf("Let %s trade for the account up to block %d", operation.Key, operation.ExpiryHeight)
	case protocol.Delegated:
		return fmt.Sprintf("For account %s: %s", operation.Account, f.describeOperation(operation.Operation))
	case protocol.Bond:
		return "Bond " + f.describeAmount(f.Catalog.BondAsset, operation.Amount)
	case protocol.MarketVote:
		return fmt.Sprintf("Vote for %s from block %d", f.describeMarketRules(operation.Market, operation.Rules), operation.ActivationHeight)
	default:
		return strings.TrimPrefix(fmt.Sprintf("%T %+v", operation, operation), "protocol.")
	}
}

func (f *TransactionFile) describeOrder(order protocol.PlaceOrder) string {
	if int(order.Market) >= len(f.Catalog.Markets) {
		return fmt.Sprintf("order %+v in an unknown market", order)
	}
	market := f.Catalog.Markets[order.Market]
	return fmt.Sprintf("%s order %d to %s %s at %s, %s, expiry height %d", order.Type, order.ID, order.Side,
		f.describeAmount(market.Token, order.Quantity), f.describeAmount(market.Coin, order.Price),
		order.TimeInForce, order.ExpiryHeight)
}

func (f *TransactionFile) describeMarketRules(id protocol.MarketID, rules protocol.MarketRules) string {
	if int(id) >= len(f.Catalog.Markets) {
		return fmt.Sprintf("the rules %+v of unknown market %d", rules, id)
	}
	state := "open"
	if rules.IsHalted {
		state = "halted"
	}
	market := f.Catalog.Markets[id]
	return fmt.Sprintf("%s %s with tick %s, lot %s and minimum %s", f.Catalog.FormatMarket(id), state,
		f.describeAmount(market.Coin, rules.TickSize), f.describeAmount(market.Token, rules.LotSize),
		f.describeAmount(market.Coin, rules.OrderValueMin))
}

func (f *TransactionFile) describeMarket(market protocol.MarketID) string {
	switch {
	case market == protocol.AllMarkets:
		return "all markets"
	case int(market) >= len(f.Catalog.Markets):
		return fmt.Sprintf("unknown market %d", market)
	default:
		return f.Catalog.FormatMarket(market)
	}
}

func (f *TransactionFile) describeAmount(asset protocol.AssetID, amount uint64) string {
	if int(asset) >= len(f.Catalog.Assets) {
		return fmt.Sprintf("%d base units of unknown asset %d", amount, asset)
	}
	return fmt.Sprintf("%s %s (%d base units)", f.Catalog.FormatAmount(asset, amount), f.Catalog.Assets[asset].Symbol, amount)
}

package exchange_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func formatAmount(amount uint64) string {
	return strings.TrimSuffix(protocol.FormatAmount(amount, 3), ".000")
}

func (s scenario) findName(address ledger.Address) string {
	if index := slices.IndexFunc(traderNames, func(name string) bool { return s.findAddress(name) == address }); index >= 0 {
		return traderNames[index]
	}
	isOwner := func(operator protocol.GenesisOperator) bool { return operator.Owner == address }
	return fmt.Sprint("operator", slices.IndexFunc(s.genesis.Operators, isOwner))
}

// formatEvents prints each event after the number of the transaction that caused it, or after "end".
func (s scenario) formatEvents(block *event.Block) string {
	outputs := map[uint32]string{} // NoCause converts to the largest key.
	addLine := func(cause event.Cause, format string, arguments ...any) {
		prefix := fmt.Sprint(cause.TransactionIndex + 1)
		if cause == event.NoCause {
			prefix = "end"
		}
		outputs[uint32(cause.TransactionIndex)] += prefix + ": " + fmt.Sprintf(format, arguments...) + "\n"
	}
	formatFunds := func(amount uint64, asset protocol.AssetID) string {
		return formatAmount(amount) + " " + s.genesis.Assets[asset].Symbol
	}
	for _, rejection := range block.Rejections {
		if rejection.Account == block.Source.Transactions[rejection.Cause.TransactionIndex].Sender {
			addLine(rejection.Cause, "rejected, %s", rejection.Reason)
		} else {
			addLine(rejection.Cause, "rejected for %s, %s", s.findName(rejection.Account), rejection.Reason)
		}
	}
	for _, deposit := range block.Deposits {
		if deposit.RefundReason == protocol.ReasonNone {
			addLine(deposit.Cause, "credited %s to %s",
				formatFunds(deposit.Amount, deposit.Asset), s.findName(deposit.Beneficiary))
		}
	}
	for _, trade := range block.Trades {
		addLine(trade.Cause, "traded %s @ %s for %s, maker fee %s, taker fee %s", formatAmount(trade.Quantity),
			formatAmount(trade.Price), formatAmount(trade.Value),
			formatAmount(trade.Maker.Fee), formatAmount(trade.Taker.Fee))
	}
	for _, order := range block.Orders {
		status := [...]string{
			event.OrderOpen:      "open with " + formatAmount(order.Remaining),
			event.OrderFilled:    "filled",
			event.OrderCancelled: fmt.Sprintf("closed with %s, %s", formatAmount(order.Remaining), order.Reason),
		}[order.Status]
		addLine(order.Cause, "%s#%d %s", s.findName(order.Owner), order.ID, status)
	}
	for _, transfer := range block.TokenTransfers {
		addLine(transfer.Cause, "transferred %s to %s",
			formatFunds(transfer.Amount, transfer.Asset), s.findName(transfer.To))
	}
	for _, fee := range block.AccountFees {
		addLine(fee.Cause, "%s paid an opening fee of %s", s.findName(fee.Owner), formatFunds(fee.Amount, fee.Asset))
	}
	for _, queued := range block.Queued {
		addLine(queued.Cause, "queued %s of %s to %s",
			queued.Kind, formatFunds(queued.Amount, queued.Asset), s.findName(queued.To))
	}
	for _, batch := range block.Executed {
		addLine(event.NoCause, "batch %d executed", batch.Transaction.Sequence)
	}
	for _, batch := range block.Sealed {
		addLine(event.NoCause, "batch %d sealed, transfer count %d", batch.Transaction.Sequence, len(batch.Payouts))
	}
	if block.Theft != nil {
		for _, signer := range block.Theft.Signers {
			addLine(event.NoCause, "%s signed a theft in block %d", s.findName(signer), block.Theft.Height)
		}
	}
	var output string
	for _, index := range slices.Sorted(maps.Keys(outputs)) {
		output += outputs[index]
	}
	return output
}

func (s scenario) formatAccounts() (output string) {
	for account := range s.chain.State().Accounts() {
		initial := make([]uint64, len(s.genesis.Assets))
		if index := slices.Index(traderNames, s.findName(account.Owner)); index >= 0 && index < len(s.genesis.Allocations) {
			initial = s.genesis.Allocations[index].Balances
		}
		output += s.findName(account.Owner)
		for asset, amount := range initial {
			balance := account.Balances[asset]
			if balance != (exchange.Balance{Available: amount}) {
				output += fmt.Sprintf("  %s %s", s.genesis.Assets[asset].Symbol, formatAmount(balance.Available))
			}
			if balance.Held > 0 {
				output += fmt.Sprintf(" + %s held", formatAmount(balance.Held))
			}
		}
		output += "\n"
	}
	return output
}

func (s scenario) formatOrders() (output string) {
	compareAge := func(a, b exchange.Order) int { return cmp.Compare(a.Sequence, b.Sequence) }
	for _, order := range slices.SortedFunc(s.chain.State().Orders(), compareAge) {
		output += fmt.Sprintf("%s#%d %s %s %s @ %s\n", s.findName(order.Owner), order.ID, order.Side,
			formatAmount(order.Remaining), s.genesis.FormatMarket(order.Market), formatAmount(order.Price))
	}
	return output
}

func (s scenario) formatControls(name string) string {
	controls := s.chain.State().GetControls(s.findAddress(name))
	output := fmt.Sprintln("cancel all at", controls.CancelAllHeight)
	for _, key := range controls.TradeKeys {
		output += fmt.Sprintln("key", s.findName(key.Key), "until", key.ExpiryHeight)
	}
	return output
}

package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// lookupRunner answers one `kaldera lookup`.
type lookupRunner struct {
	command      *cobra.Command
	nodes        *client.Client
	key          keyFlag
	itemCountMax int
	height       uint64
}

func newLookupCommand() *cobra.Command {
	runner := lookupRunner{command: &cobra.Command{
		Use:   "lookup [TRANSACTION_ID | PAYOUT_ID | ORDER_ID | ADDRESS]",
		Short: "Find out where your money is",
		Long: `Show the status of a deposit, order, withdrawal or refund: its reason, its position in the queue
and the ledger transaction that paid it. With an address or no argument, show the account's
balances, open orders and latest activity.`,
		Example: "  kaldera lookup\n  kaldera lookup 7\n  kaldera lookup 5f1c0a9e6b7d4c3a8e2f9b1d0c7a6e54",
		Args:    cobra.MaximumNArgs(1),
	}}
	runner.key.register(runner.command)
	runner.key.registerAccount(runner.command)
	runner.command.Flags().IntVar(&runner.itemCountMax, "limit", 10,
		"for an account, show this `number` of rows of each list")
	runner.command.Flags().Uint64Var(&runner.height, "height", 0, "for a transaction whose records are pruned, the `height` of its block, which a statement lists")
	return runWithClient(runner.command, func(nodes *client.Client, arguments []string) error {
		runner.nodes = nodes
		if len(arguments) == 0 || strings.HasPrefix(strings.ToLower(arguments[0]), "kal1") || strings.HasPrefix(arguments[0], "0x") {
			return runner.showAccount(arguments)
		}
		return runner.showRecord(arguments[0])
	})
}

func (r *lookupRunner) showRecord(text string) error {
	if id := new(ledger.Hash); id.UnmarshalText([]byte(text)) == nil {
		return r.showTransaction(*id)
	}
	if id := new(protocol.PayoutID); id.UnmarshalText([]byte(text)) == nil {
		return r.showPayout(*id)
	}
	if memo, err := protocol.ParsePayoutMemo(text); err == nil {
		return r.showPayout(memo.ID)
	}
	if id, err := parseOrderID(text); err == nil {
		return r.showOrder(id)
	}
	return fmt.Errorf("%.80q is not a transaction id (64 hexadecimal digits), a payout id (32), an order id or an address",
		text)
}

func (r *lookupRunner) showTransaction(id ledger.Hash) error {
	var outcome *api.TransactionLookup
	var err error
	if r.height == 0 {
		outcome, err = r.nodes.LookupTransaction(r.command.Context(), id)
	} else {
		outcome, err = r.nodes.LookupTransactionAt(r.command.Context(), id, r.height)
	}
	if err != nil {
		return err
	}
	return printResult(r.command, outcome, func(output io.Writer) {
		printOutcome(output, outcome)
		if theft := outcome.Theft; theft != nil && theft.TransactionID == id {
			printTable(output, "SIGNED BY", theft.Signers, func(owner ledger.Address) []any { return []any{owner} })
		}
		printWalletTransfers(output, outcome.WalletTransfers)
		printDate(output, "Included", outcome.Inclusion)
		for _, operation := range outcome.Operations {
			if operation.Payout != nil && operation.Payout.BatchID != id {
				printDate(output, "Paid", operation.Payout.Payment)
			}
		}
	})
}

func (r *lookupRunner) showPayout(id protocol.PayoutID) error {
	lookup, err := r.nodes.LookupPayout(r.command.Context(), id)
	if err != nil {
		return err
	}
	return printResult(r.command, lookup, func(output io.Writer) {
		fmt.Fprintln(output, lookup.Summary)
		printDate(output, "Queued", &lookup.Payout.Cause)
		printDate(output, "Paid", lookup.Payout.Payment)
	})
}

func (r *lookupRunner) showOrder(id uint64) error {
	owner, err := r.key.resolveAddress(nil)
	if err != nil {
		return err
	}
	lookup, err := r.nodes.LookupOrder(r.command.Context(), owner, id)
	if err != nil {
		return err
	}
	return printResult(r.command, lookup, func(output io.Writer) {
		fmt.Fprintln(output, lookup.Summary)
		printDate(output, "Closed", lookup.Order.Closed)
	})
}

func printWalletTransfers(output io.Writer, transfers []api.WalletTransfer) {
	if len(transfers) > 0 {
		printTable(output, "NOT DEPOSITED\tRECIPIENT", transfers, func(transfer api.WalletTransfer) []any {
			return []any{transfer.Amount + " " + transfer.Asset, transfer.To}
		})
	}
}

func printDate(output io.Writer, event string, inclusion *api.Inclusion) {
	if inclusion != nil && inclusion.TimestampMs != 0 {
		fmt.Fprintf(output, "%s at %s\n", event, formatTimestamp(inclusion.TimestampMs))
	}
}

// formatTimeAndBlock returns two cells of a table. A node that lacks a block knows only its height.
func formatTimeAndBlock(inclusion api.Inclusion) string {
	if inclusion.TimestampMs == 0 {
		return fmt.Sprintf("-\t%d", inclusion.Height)
	}
	return fmt.Sprintf("%s\t%d", formatTimestamp(inclusion.TimestampMs), inclusion.Height)
}

func (r *lookupRunner) showAccount(arguments []string) error {
	address, err := r.key.resolveAddress(arguments)
	if err != nil {
		return err
	}
	statement, err := r.nodes.GetStatement(r.command.Context(), address, r.itemCountMax)
	if err != nil {
		return err
	}
	if statement.IsCustody {
		return r.showCustody(address)
	}
	return printResult(r.command, statement, func(output io.Writer) {
		printHoldings(output, statement.Holdings)
		printSection(output, "Open orders", statement.OpenOrders, printOrders)
		printSection(output, "Fills", statement.Fills, printFills)
		printSection(output, "Deposits", statement.Deposits, printDeposits)
		printSection(output, "Withdrawals and refunds", statement.Payouts, printPayouts)
		printSection(output, "Token transfers", statement.TokenTransfers, printTokenTransfers)
		printSection(output, "Rejected operations", statement.Rejections, printRejections)
		printCoverage(output, statement.Deposits.History)
		printPruning(output, statement.Fills.History, statement.Deposits.History, statement.Payouts.History,
			statement.TokenTransfers.History, statement.Rejections.History)
	})
}

// showCustody prints the reserves, because custody has no account on the exchange.
func (r *lookupRunner) showCustody(address ledger.Address) error {
	reserves, err := r.nodes.GetReserves(r.command.Context())
	if err != nil {
		return err
	}
	return printResult(r.command, reserves, func(output io.Writer) {
		fmt.Fprintf(output, "%s is the custody account. It holds every trader's coins on the ledger.\n\n", address)
		printReserves(output, reserves)
	})
}

func printSection[T any](output io.Writer, title string, page *api.Page[T], printItems func(io.Writer, []T)) {
	if len(page.Items) == 0 {
		return
	}
	if page.NextCursor != "" {
		title += " (raise --limit for more)"
	}
	fmt.Fprintf(output, "\n%s\n", title)
	printItems(output, page.Items)
}

func printFills(output io.Writer, fills []api.Fill) {
	printTable(output, "TIME\tBLOCK\tORDER\tMARKET\tSIDE\tPRICE\tQUANTITY\tVALUE\tFEE", fills, func(fill api.Fill) []any {
		return []any{formatTimeAndBlock(fill.Inclusion), fill.OrderID, fill.Market, fill.Side, fill.Price, fill.Quantity, fill.Value,
			fill.Fee + " " + fill.FeeAsset}
	})
}

func printDeposits(output io.Writer, deposits []api.Deposit) {
	printTable(output, "TIME\tBLOCK\tAMOUNT\tSTATUS\tTRANSACTION", deposits, func(deposit api.Deposit) []any {
		status := formatStatus(deposit.Status, deposit.Reason)
		if deposit.Status == api.DepositCredited && deposit.Beneficiary != deposit.From {
			status += fmt.Sprintf(" to %s from %s", deposit.Beneficiary, deposit.From)
		}
		return []any{formatTimeAndBlock(deposit.Inclusion), deposit.Amount + " " + deposit.Asset, status, deposit.TransactionID}
	})
}

func printPayouts(output io.Writer, payouts []api.Payout) {
	printTable(output, "TIME\tBLOCK\tAMOUNT\tKIND\tPAYOUT\tSTATUS", payouts, func(payout api.Payout) []any {
		status := fmt.Sprintf("%s at position %d", payout.Status, payout.QueuePosition)
		if payout.Payment != nil {
			status = payout.Status + " " + formatInclusion(payout.Payment)
		}
		return []any{formatTimeAndBlock(payout.Cause), payout.Amount + " " + payout.Asset, payout.Kind, payout.ID, status}
	})
}

func printTokenTransfers(output io.Writer, transfers []api.TokenTransfer) {
	printTable(output, "TIME\tBLOCK\tAMOUNT\tFROM\tTO", transfers, func(transfer api.TokenTransfer) []any {
		return []any{formatTimeAndBlock(transfer.Inclusion), transfer.Amount + " " + transfer.Asset, transfer.From, transfer.To}
	})
}

func printRejections(output io.Writer, rejections []api.Rejection) {
	printTable(output, "TIME\tBLOCK\tOPERATION\tREASON\tTRANSACTION", rejections, func(rejection api.Rejection) []any {
		return []any{formatTimeAndBlock(rejection.Inclusion), rejection.Kind, rejection.Reason.Code, rejection.TransactionID}
	})
}

package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
)

func newBalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "balance [ADDRESS]",
		Short:   "Show balances on the exchange and on the ledger",
		Example: "  kaldera balance\n  kaldera balance ADDRESS --json\n  kaldera balance --verify --genesis genesis.json",
		Args:    cobra.MaximumNArgs(1),
	}
	var key keyFlag
	key.register(command)
	key.registerAccount(command)
	var verify verifyFlags
	verify.register(command)
	command.PreRunE = func(*cobra.Command, []string) error { return verify.validateFlags(command) }
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		address, err := key.resolveAddress(arguments)
		if err != nil {
			return err
		}
		if verify.isEnabled {
			return verify.printVerifiedBalances(command, nodes, address, key.path)
		}
		holdings, err := nodes.GetHoldings(command.Context(), address)
		if err != nil {
			return err
		}
		return printResult(command, holdings, func(output io.Writer) { printHoldings(output, holdings) })
	})
}

func printHoldings(output io.Writer, holdings *client.Holdings) {
	fmt.Fprintf(output, "%s at block %d\n", holdings.Address, holdings.Height)
	absentAmount := "-"
	if holdings.LedgerBalances == nil {
		absentAmount = "unknown"
	}
	printTable(output, "ASSET\tAVAILABLE\tIN ORDERS\tON LEDGER", holdings.Balances.Balances, func(balance api.Balance) []any {
		return []any{balance.Asset, balance.Available, balance.Held, cmp.Or(holdings.LedgerBalances[balance.Asset], absentAmount)}
	})
}

func newOrdersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "orders [ADDRESS]",
		Short:   "List open or closed orders",
		Example: "  kaldera orders\n  kaldera orders --closed --market KAL/COIN --limit 20",
		Args:    cobra.MaximumNArgs(1),
	}
	var key keyFlag
	var filter client.OrderFilter
	key.register(command)
	key.registerAccount(command)
	command.Flags().StringVar(&filter.Market, "market", "", "list only this `market`")
	command.Flags().BoolVar(&filter.IsClosed, "closed", false, "list filled, cancelled and rejected orders, newest first")
	orderCountMax := command.Flags().Int("limit", 100, "list at most this `number` of orders")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("market", completeFromCatalog(listMarketSymbols)))
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		address, err := key.resolveAddress(arguments)
		if err != nil {
			return err
		}
		orders, err := client.CollectPages(*orderCountMax, func(page client.PageRequest) (*api.Page[api.Order], error) {
			return nodes.ListOrders(command.Context(), address, filter, page)
		})
		if err != nil {
			return err
		}
		return printResult(command, orders, func(output io.Writer) {
			printOrders(output, orders.Items)
			if len(orders.Items) == 0 {
				fmt.Fprintf(output, "Account %s has no such order.\n", address)
			}
			if orders.NextCursor != "" {
				fmt.Fprintln(output, "More orders follow; raise --limit to list them.")
			}
			printCoverage(output, orders.History)
			if filter.IsClosed {
				printPruning(output, orders.History)
			}
		})
	})
}

func printOrders(output io.Writer, orders []api.Order) {
	printTable(output, "ID\tMARKET\tSIDE\tPRICE\tQUANTITY\tFILLED\tPOLICY\tSTATUS", orders, func(order api.Order) []any {
		price := order.Price
		if order.Type == "market" {
			price = order.Type
		}
		switch {
		case order.StopLimitPrice != "":
			price += fmt.Sprintf(" (or %s, trigger %s)", order.StopLimitPrice, order.TriggerPrice)
		case order.Type == "stop":
			price += fmt.Sprintf(" (trigger %s)", order.TriggerPrice)
		case order.TriggerPrice != "":
			price += fmt.Sprintf(" (triggered at %s)", order.TriggerPrice)
		}
		status := formatStatus(order.Status, order.Reason)
		return []any{order.ID, order.Market, order.Side, price, order.Quantity, order.Filled, order.TimeInForce, status}
	})
}

func formatStatus(status string, reason *api.Reason) string {
	if reason == nil || reason.Code == status {
		return status
	}
	return status + " (" + reason.Code + ")"
}

func printCoverage(output io.Writer, coverage *api.Coverage) {
	if coverage != nil && !coverage.Complete {
		fmt.Fprintln(output, "This node is backfilling or does not keep part of the history, so records may be missing.")
	}
}

// printPruning prints one notice for the latest block that retention has deleted from any of coverages.
func printPruning(output io.Writer, coverages ...*api.Coverage) {
	var retainedFrom uint64
	for _, coverage := range coverages {
		if coverage != nil && coverage.Pruned {
			retainedFrom = max(retainedFrom, coverage.RetainedFrom)
		}
	}
	if retainedFrom > 0 {
		fmt.Fprintf(output, "This node has pruned its history, so records before block %d may be missing.\n", retainedFrom)
	}
}

package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// addSwapArguments makes command take AMOUNT FROM TO and --via, and stores them in swap.
func addSwapArguments(command *cobra.Command, swap *client.Swap) {
	command.Args = cobra.ExactArgs(3)
	command.ValidArgsFunction = func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		return completeArgument(min(max(1, len(arguments)), 2), completeFromCatalog(listAssetSymbols))(command, arguments, prefix)
	}
	command.PreRun = func(_ *cobra.Command, arguments []string) {
		swap.Amount, swap.From, swap.To = arguments[0], arguments[1], arguments[2]
	}
	command.Flags().StringVar(&swap.Via, "via", "", "middle `asset` (default: that of the route that receives the most)")
}

func newSwapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "swap AMOUNT FROM TO",
		Short: "Exchange one asset for another in one step",
		Long: `Spend AMOUNT of the asset FROM for the asset TO, through one or two markets. The swap receives at least its minimum,
or nothing is traded. What whole lots leave of FROM and of the middle asset stays in your balance.`,
		Example: "  kaldera swap 100 COIN USD\n  kaldera swap 50 ORE ASH --via COIN --minimum 98",
	}
	var swap client.Swap
	addSwapArguments(command, &swap)
	flags := command.Flags()
	flags.StringVar(&swap.Minimum, "minimum", "", "least `amount` to receive, net of fees (default: the quote less --slippage)")
	flags.Func("slippage", "accept this `percentage` less than the quote (default 0.5)", func(text string) error {
		basisPoints, err := protocol.ParseAmount(strings.TrimSuffix(text, "%"), 2)
		swap.SlippageBasisPoints = &basisPoints
		return err
	})
	flags.BoolVar(&swap.AllowFarPrice, "allow-far-price", false, "accept a quote that is more than the price band below the reference prices")
	command.MarkFlagsMutuallyExclusive("minimum", "slippage")
	return runOrder(command, func(ctx context.Context, trader *client.Trader, _ []string) (*receipt, error) {
		return trader.Swap(ctx, swap)
	})
}

func newQuoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "quote AMOUNT FROM TO",
		Short:   "Show what a swap would receive",
		Example: "  kaldera quote 100 COIN USD",
	}
	var swap client.Swap
	var owner ledger.Address
	addSwapArguments(command, &swap)
	addAddressFlag(command, &owner, "account", "do not count the orders of the account with this `address`")
	return runWithClient(command, func(nodes *client.Client, _ []string) error {
		quote, err := nodes.GetSwapQuote(command.Context(), owner, swap)
		if err != nil {
			return err
		}
		if quote.Reason != nil {
			return fmt.Errorf("%w (%s): %s", client.ErrNoSwapRoute, quote.Reason.Code, quote.Reason.Explanation)
		}
		return printResult(command, quote, func(output io.Writer) { printSwapQuote(output, quote) })
	})
}

func printSwapQuote(output io.Writer, quote *api.SwapQuote) {
	fmt.Fprintf(output, "%s %s would receive %s %s, which is %s%% less than at the reference prices without fees.\n",
		quote.Amount, quote.From, quote.Received, quote.To, protocol.FormatAmount(quote.ShortfallBasisPoints, 2))
	printTable(output, "MARKET\tSIDE\tSPENT\tREMAINDER\tRECEIVED\tFEE", quote.Legs, func(leg api.SwapLeg) []any {
		spent, received := " "+leg.SpentAsset, " "+leg.ReceivedAsset
		return []any{leg.Market, leg.Side, leg.Spent + spent, leg.Remainder + spent, leg.Received + received, leg.Fee + received}
	})
}

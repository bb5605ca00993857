package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/protocol"
)

const allowFarPriceUsage = "accept a price that is beyond the price band, and so looks like a typo"

func newOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "order",
		Short:   "Place, replace or reduce orders",
		Example: "  kaldera order buy 10 KAL/COIN --price 3.9\n  kaldera order sell 5 KAL/COIN --market",
	}
	command.AddCommand(newPlaceOrderCommand(protocol.Buy), newPlaceOrderCommand(protocol.Sell), newReplaceOrderCommand(),
		newReduceOrderCommand(), newLadderCommand())
	return command
}

func newPlaceOrderCommand(side protocol.Side) *cobra.Command {
	prices := [][]string{protocol.Buy: {"4.2", "4.3", "3.5"}, protocol.Sell: {"3.8", "3.7", "4.5"}}[side]
	command := &cobra.Command{
		Use:   side.String() + " QUANTITY MARKET (--price PRICE | --market)",
		Short: "Place an order to " + side.String() + " tokens",
		Long: "Place an order to " + side.String() + ` tokens.

With --trigger-price it is a stop order, which holds its funds and waits. A sell is placed at --price once asks at or below
the trigger price have stood for 3 s, and a buy once bids at or above it have. With --stop-limit-price too, the order
rests at --price meanwhile, and the trigger moves what remains of it to the stop limit price.`,
		Example: fmt.Sprintf(`  kaldera order %[1]s 10 KAL/COIN --price 4
  kaldera order %[1]s 10 KAL/COIN --market
  kaldera order %[1]s 10 KAL/COIN --price 4 --time-in-force POST_ONLY --expires-in 5m --id 7
  kaldera order %[1]s 10 KAL/COIN --trigger-price %[2]s --price %[3]s
  kaldera order %[1]s 10 KAL/COIN --price %[4]s --trigger-price %[2]s --stop-limit-price %[3]s`, side, prices[0], prices[1], prices[2]),
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArgument(1, completeFromCatalog(listMarketSymbols)),
	}
	order, flags := client.Order{Side: side}, command.Flags()
	flags.StringVar(&order.Price, "price", "", "limit `price` in coins per token")
	flags.StringVar(&order.TriggerPrice, "trigger-price", "", "make it a stop order, which waits for this `price`")
	flags.StringVar(&order.StopLimitPrice, "stop-limit-price", "", "rest at --price, and move to this `price` at the trigger (one cancels the other)")
	isMarketOrder := flags.Bool("market", false, "trade at once at the best prices, within the price band")
	timeInForce := flags.String("time-in-force", "GTC",
		"`policy` for the part that does not trade at once: GTC, IOC, FOK or POST_ONLY")
	flags.Func("expires-in", "cancel the order after this `period`: "+periodSyntax+" (default: never)", func(text string) (err error) {
		if text != "0" {
			order.ExpiresIn, err = parsePeriod(text)
		}
		return err
	})
	flags.Func("id", "order `id`, distinct from those of your open orders (default: random)", func(text string) (err error) {
		order.ID, err = parseOrderID(text)
		if err == nil && order.ID == 0 {
			return errors.New("expected a positive integer")
		}
		return err
	})
	flags.BoolVar(&order.AllowFarPrice, "allow-far-price", false, allowFarPriceUsage)
	completeFlag(command, "time-in-force", "GTC", "IOC", "FOK", "POST_ONLY")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if order.TriggerPrice != "" && order.Price == "" {
			return errors.New("a stop order needs --price PRICE, the worst price that it accepts")
		}
		if *isMarketOrder == (order.Price != "") {
			return errors.New("an order needs exactly one of --price PRICE and --market")
		}
		if *isMarketOrder {
			order.Type = protocol.MarketOrder
		}
		order.TimeInForce, err = protocol.ParseTimeInForce(strings.ReplaceAll(*timeInForce, "-", "_"))
		return err
	}
	return runOrder(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		order.Quantity, order.Market = arguments[0], arguments[1]
		return trader.PlaceOrder(ctx, order)
	})
}

func newReplaceOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace ID",
		Short: "Change the price or quantity of an open order",
		Long: `Cancel an open order and place its replacement in one step. Both happen or neither, except that a late replacement only cancels.
The order keeps its id, its fills and its other terms, and loses its time priority unless only its quantity falls.`,
		Example: "  kaldera order replace 7 --price 3.95\n  kaldera order replace 7 --quantity 20",
		Args:    cobra.ExactArgs(1),
	}
	var change client.OrderChange
	command.Flags().StringVar(&change.Price, "price", "", "new limit `price` (default: unchanged)")
	command.Flags().StringVar(&change.Quantity, "quantity", "", "new `quantity`, including what is filled (default: unchanged)")
	command.Flags().StringVar(&change.TriggerPrice, "trigger-price", "", "new trigger `price` of a stop or oco order (default: unchanged)")
	command.Flags().StringVar(&change.StopLimitPrice, "stop-limit-price", "", "new limit `price` of an oco order after its trigger (default: unchanged)")
	command.Flags().BoolVar(&change.AllowFarPrice, "allow-far-price", false, allowFarPriceUsage)
	command.MarkFlagsOneRequired("price", "quantity", "trigger-price", "stop-limit-price")
	return runOrder(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		id, err := parseOrderID(arguments[0])
		if err != nil {
			return nil, err
		}
		return trader.ReplaceOrder(ctx, id, change)
	})
}

func newReduceOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "reduce ID QUANTITY",
		Short:   "Lower the quantity of an open order, which keeps its time priority",
		Long:    "Lower the quantity of an open order, which keeps its time priority. QUANTITY includes what the order has filled.",
		Example: "  kaldera order reduce 7 5",
		Args:    cobra.ExactArgs(2),
	}
	return runTransaction(allowTradeKeys(command), func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		id, err := parseOrderID(arguments[0])
		if err != nil {
			return nil, err
		}
		return trader.ReduceOrder(ctx, id, arguments[1])
	})
}

func newLadderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ladder MARKET (--bid QUANTITY@PRICE | --ask QUANTITY@PRICE)...",
		Short: "Replace all of your orders in a market with a ladder of quotes",
		Long: `Make the quotes your only orders in MARKET. An open order keeps its id and its time priority if a quote has
its price and at most its remainder; every other is cancelled. The exchange accepts or rejects each quote by itself.`,
		Example:           "  kaldera order ladder KAL/COIN --bid 10@3.95 --bid 20@3.9 --ask 10@4.05 --post-only",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArgument(0, completeFromCatalog(listMarketSymbols)),
	}
	var ladder client.Ladder
	flags := command.Flags()
	for name, quotes := range map[string]*[]client.Quote{"bid": &ladder.Bids, "ask": &ladder.Asks} {
		flags.Func(name, "one "+name+" as `QUANTITY@PRICE`; repeat it for each level", func(text string) error {
			quantity, price, found := strings.Cut(text, "@")
			if !found {
				return errors.New("expected QUANTITY@PRICE, such as 10@3.95")
			}
			*quotes = append(*quotes, client.Quote{Price: price, Quantity: quantity})
			return nil
		})
	}
	isPostOnly := flags.Bool("post-only", false, "reject each quote that would trade at once")
	flags.BoolVar(&ladder.AllowFarPrice, "allow-far-price", false, allowFarPriceUsage)
	command.MarkFlagsOneRequired("bid", "ask")
	return runOrder(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		if ladder.Market = arguments[0]; *isPostOnly {
			ladder.TimeInForce = protocol.PostOnly
		}
		return trader.ReplaceLadder(ctx, ladder)
	})
}

// runOrder is runTransaction for an order, whose fills it prints too.
func runOrder(command *cobra.Command, send sendAction) *cobra.Command {
	return runWithTrader(allowTradeKeys(command), func(ctx context.Context, trader *client.Trader, arguments []string) error {
		outcome, err := send(ctx, trader, arguments)
		if err != nil {
			return err
		}
		// The order is placed, so a failure to read its fills must not fail the command.
		fills, err := trader.ListTakerFills(ctx, outcome)
		if err != nil {
			printNotice(command, "the order's fills are unavailable: %v", err)
		}
		result := struct {
			*api.TransactionLookup
			Fills []api.Fill `json:"fills"`
		}{outcome, fills}
		printSuccess(command, outcome.ID, result, func(output io.Writer) {
			printOutcome(output, outcome)
			for _, operation := range outcome.Operations {
				if len(operation.Quotes) > 0 {
					printQuotes(output, operation.Quotes)
				}
			}
			if len(fills) > 0 {
				printFills(output, fills)
			}
		})
		return nil
	})
}

func printQuotes(output io.Writer, quotes []api.QuoteOutcome) {
	printTable(output, "ID\tSIDE\tPRICE\tQUANTITY\tFILLED\tSTATUS", quotes, func(quote api.QuoteOutcome) []any {
		return []any{quote.OrderID, quote.Side, quote.Price, quote.Quantity, cmp.Or(quote.Filled, "-"), formatStatus(quote.Status, quote.Reason)}
	})
}

func newCancelCommand() *cobra.Command {
	var isCancelAll bool
	command := &cobra.Command{
		Use:     "cancel (ID | --all [MARKET])",
		Short:   "Cancel one order or all of them",
		Example: "  kaldera cancel 7\n  kaldera cancel --all\n  kaldera cancel --all KAL/COIN",
		Args: func(command *cobra.Command, arguments []string) error {
			if isCancelAll {
				return cobra.MaximumNArgs(1)(command, arguments)
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		ValidArgsFunction: func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
			if !isCancelAll {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return completeArgument(0, completeFromCatalog(listMarketSymbols))(command, arguments, prefix)
		},
	}
	command.Flags().BoolVar(&isCancelAll, "all", false, "cancel every open order, or every one in MARKET")
	addAnnotation(allowTradeKeys(command), urgentAnnotation)
	return runTransaction(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		if isCancelAll {
			return trader.CancelAll(ctx, strings.Join(arguments, ""))
		}
		id, err := parseOrderID(arguments[0])
		if err != nil {
			return nil, err
		}
		return trader.CancelOrder(ctx, id)
	})
}

func parseOrderID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("order id %.40q is not an unsigned 64-bit integer", text)
	}
	return id, nil
}

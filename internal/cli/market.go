package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
)

func newMarketsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "markets",
		Short:   "List the markets with their prices and rules",
		Example: "  kaldera markets",
		Args:    cobra.NoArgs,
	}
	return runWithClient(command, func(nodes *client.Client, _ []string) error {
		markets, err := nodes.ListMarkets(command.Context())
		if err != nil {
			return err
		}
		tickers, err := nodes.ListTickers(command.Context())
		if err != nil {
			return err
		}
		markets.Stale = markets.Stale || tickers.Stale
		tickersByMarket := map[string]api.Ticker{}
		for _, ticker := range tickers.Items {
			tickersByMarket[ticker.Market] = ticker
		}
		result := struct {
			api.AsOf
			Markets []api.Market          `json:"markets"`
			Tickers map[string]api.Ticker `json:"tickers"`
			History *api.Coverage         `json:"history,omitempty"`
		}{markets.AsOf, markets.Items, tickersByMarket, tickers.History}
		return printResult(command, result, func(output io.Writer) {
			printMarkets(output, markets.Items, tickersByMarket)
			printCoverage(output, tickers.History)
		})
	})
}

func printMarkets(output io.Writer, markets []api.Market, tickersByMarket map[string]api.Ticker) {
	const header = "MARKET\tBID\tASK\tLAST\t24H VOLUME\tREFERENCE\tTICK\tLOT\tMIN VALUE\tMAKER/TAKER FEE\tSTATE"
	printTable(output, header, markets, func(market api.Market) []any {
		ticker := tickersByMarket[market.Symbol]
		return []any{
			market.Symbol, cmp.Or(ticker.Bid, "-"), cmp.Or(ticker.Ask, "-"), cmp.Or(ticker.Last, "-"), ticker.Volume,
			market.ReferencePrice, market.TickSize, market.LotSize, market.OrderValueMin,
			fmt.Sprintf("%d/%d bp", market.MakerFeeBasisPoints, market.TakerFeeBasisPoints), describeMarketStatus(market),
		}
	})
}

func newBookCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "book MARKET",
		Short:             "Show a market's order book",
		Example:           "  kaldera book KAL/COIN\n  kaldera book ORE/USD --depth 50",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArgument(0, completeFromCatalog(listMarketSymbols)),
	}
	depth := command.Flags().Int("depth", 10, "show this `number` of price levels on each side")
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		book, err := nodes.GetBook(command.Context(), arguments[0], *depth)
		if err != nil {
			return err
		}
		return printResult(command, book, func(output io.Writer) { printBook(output, book) })
	})
}

func printBook(output io.Writer, book *api.Book) {
	type row struct{ bid, ask api.Level }
	rows := make([]row, max(len(book.Bids), len(book.Asks)))
	for index, level := range book.Bids {
		rows[index].bid = level
	}
	for index, level := range book.Asks {
		rows[index].ask = level
	}
	fmt.Fprintf(output, "%s at block %d\n", book.Market, book.Height)
	printTable(output, "QUANTITY\tBID\tASK\tQUANTITY", rows, func(r row) []any {
		return []any{r.bid.Quantity(), r.bid.Price(), r.ask.Price(), r.ask.Quantity()}
	})
}

func newTradesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "trades MARKET",
		Short:             "List a market's latest trades",
		Example:           "  kaldera trades KAL/COIN --limit 50",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArgument(0, completeFromCatalog(listMarketSymbols)),
	}
	tradeCountMax := command.Flags().Int("limit", 20, "list at most this `number` of trades")
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		trades, err := client.CollectPages(*tradeCountMax, func(page client.PageRequest) (*api.Page[api.Trade], error) {
			return nodes.ListTrades(command.Context(), arguments[0], page)
		})
		if err != nil {
			return err
		}
		return printResult(command, trades, func(output io.Writer) {
			printTable(output, "TIME\tBLOCK\tTAKER\tPRICE\tQUANTITY\tVALUE", trades.Items, func(trade api.Trade) []any {
				return []any{
					formatTimestamp(trade.TimestampMs), trade.Height,
					trade.TakerSide, trade.Price, trade.Quantity, trade.Value,
				}
			})
			printCoverage(output, trades.History)
			printPruning(output, trades.History)
		})
	})
}

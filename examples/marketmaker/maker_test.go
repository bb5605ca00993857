package main

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestMakerSurvivesForksAndNodeFailure(t *testing.T) {
	network := devnettest.Start(t, 4)
	trader := network.NewTrader(0, client.TraderOptions{Confirmation: client.ConfirmIncluded})
	settings := strategy{market: "KAL/COIN", quantity: "10", levelCount: 2, stepBasisPoints: 100}
	maker, err := newMaker(trader, settings, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	network.StepDuring(func() {
		_, err = trader.Deposit(t.Context(), client.Funds{Amount: "500", Asset: "COIN"}, "")
		if err == nil {
			err = trader.WaitAllFinal(t.Context())
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	result := make(chan error, 1)
	go func() { result <- maker.quoteUntilDone(ctx) }()

	// The maker is alone in the book, so the book shows a missing, stale or doubled quote.
	stepUntilBook := func(expected string) {
		t.Helper()
		network.StepUntil("the book is "+expected, func() bool {
			book, err := network.Nodes()[3].Client.GetBook(t.Context(), settings.market, 10)
			if err != nil {
				t.Fatal(err)
			}
			if len(book.Bids) > 2 || len(book.Asks) > 2 || strings.Contains(fmt.Sprint(book.Levels), "20.000") {
				t.Fatalf("a quote is doubled: %v", book.Levels)
			}
			return fmt.Sprint(book.Bids, book.Asks) == expected
		})
	}
	const quotesAt4 = "[[3.960 10.000] [3.920 10.000]] [[4.040 10.000] [4.080 10.000]]"
	const quotesAt5 = "[[4.950 10.000] [4.900 10.000]] [[5.050 10.000] [5.100 10.000]]"
	stepUntilBook(quotesAt4)

	t.Log("a fork drops the quotes")
	network.DropTransactions(trader.Address(), 1)
	stepUntilBook(quotesAt4)

	t.Log("the maker's node is killed, the price moves and a fork drops the update")
	network.Nodes()[0].Kill()
	if err := network.SetPrices(map[protocol.MarketID]uint64{maker.marketID: 5_000}); err != nil {
		t.Fatal(err)
	}
	stepUntilBook(quotesAt5)
	network.DropTransactions(trader.Address(), 1)
	stepUntilBook(quotesAt5)

	t.Log("a taker consumes one and a half quotes, and a fork reorders the blocks")
	taker := network.NewTrader(1, client.TraderOptions{})
	network.StepDuring(func() {
		_, err = taker.PlaceOrder(t.Context(), client.Order{Market: settings.market, Side: protocol.Sell,
			Type: protocol.MarketOrder, Quantity: "15"})
	})
	if err != nil {
		t.Fatal(err)
	}
	network.Fork(2, ledgerapi.ForkReorder)
	stepUntilBook(quotesAt5)

	stop()
	network.StepDuring(func() { err = <-result })
	if err != nil {
		t.Fatal(err)
	}
	balances, err := trader.Client().GetBalances(t.Context(), trader.Address())
	if err != nil {
		t.Fatal(err)
	}
	if tokens := balances.Balances[maker.catalog.BondAsset]; tokens.Available != "1014.985" ||
		balances.Balances[0].Held != "0.000" {
		t.Fatalf("balances after the shutdown are %v, expected 15 KAL more, less the maker fee, and no open order",
			balances.Balances)
	}
}

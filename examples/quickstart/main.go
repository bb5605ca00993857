// Command quickstart takes a new key through a deposit, a trade and a withdrawal on a devnet.
//
//	kaldera devnet &
//	go run ./examples/quickstart
package main

import (
	"context"
	"flag"
	"fmt"
	"log"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/protocol"
)

func main() {
	nodeURL := flag.String("node", client.DefaultNodeURL, "API URL of a devnet's node")
	flag.Parse()
	if err := run(context.Background(), *nodeURL); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, nodeURL string) error {
	nodes, err := client.New(nodeURL)
	if err != nil {
		return err
	}
	trader, err := nodes.NewTrader(ctx, keyfile.Generate(), client.TraderOptions{})
	if err != nil {
		return err
	}
	defer trader.Close()
	if _, err := trader.RequestFunds(ctx); err != nil {
		return err
	}
	if err := printOutcome(trader.Deposit(ctx, client.Funds{Amount: "100", Asset: "COIN"}, "")); err != nil {
		return err
	}
	order := client.Order{Market: "KAL/COIN", Side: protocol.Buy, Type: protocol.MarketOrder, Quantity: "5"}
	if err := printOutcome(trader.PlaceOrder(ctx, order)); err != nil {
		return err
	}
	return printOutcome(trader.Withdraw(ctx, client.Funds{Amount: "20", Asset: "COIN"}, trader.Address(), ""))
}

func printOutcome(outcome *api.TransactionLookup, err error) error {
	if err == nil {
		fmt.Println(outcome.Summary)
	}
	return err
}

package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// This example prints a market's trades from whichever of two nodes is available.
func ExampleClient_Subscribe() {
	nodes, err := client.New("https://node-a.example", "https://node-b.example")
	if err != nil {
		log.Panic(err)
	}
	for message, err := range nodes.Subscribe(context.Background(),
		client.Subscription{Topic: api.TopicTradesPrefix + "KAL/COIN"}) {
		if err != nil {
			log.Panic(err)
		}
		if message.Type == api.MessageRollback {
			fmt.Println("a fork revoked the trades above block", message.Height)
		}
		for _, trade := range message.Trades {
			fmt.Println(trade.Height, trade.Quantity, "at", trade.Price)
		}
	}
}

// This example cancels all of an account's orders directly on the ledger, which needs no node.
func ExampleSender() {
	ctx := context.Background()
	key, keyErr := keyfile.Load("trader.key")
	base, baseErr := ledgerhttp.NewClient(ledgerhttp.DefaultURL)
	if err := errors.Join(keyErr, baseErr); err != nil {
		log.Panic(err)
	}
	sender, err := client.NewSender(ctx, base, client.SenderOptions{})
	if err != nil {
		log.Panic(err)
	}
	defer sender.Close()
	submissions, err := sender.Send(ctx, client.NewDataRequest(key, protocol.CancelAll{Market: protocol.AllMarkets}))
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(submissions[0].WaitFinal(ctx))
}

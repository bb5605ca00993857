// Command marketmaker quotes both sides of one market around its reference price. It uses only the
// public packages, and keeps quoting through forks and while any one of its nodes is live.
//
//	marketmaker -key maker.key -nodes https://node-a.example,https://node-b.example -market KAL/COIN
//
// The account needs the market's coin and token on the exchange. SIGINT cancels its quotes.
package main

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/keyfile"
)

func main() {
	var settings strategy
	keyPath := flag.String("key", "maker.key", "key file")
	nodeURLs := flag.String("nodes", client.DefaultNodeURL, "comma-separated API URLs of nodes")
	flag.StringVar(&settings.market, "market", "KAL/COIN", "market to quote")
	flag.StringVar(&settings.quantity, "quantity", "10", "tokens in each quote")
	flag.Uint64Var(&settings.levelCount, "levels", 3, "quotes on each side")
	flag.Uint64Var(&settings.stepBasisPoints, "step", 30, "distance between levels in basis points")
	flag.Parse()
	if err := run(*keyPath, strings.Split(*nodeURLs, ","), settings); err != nil {
		slog.Error("market maker failed", "error", err)
		os.Exit(1)
	}
}

func run(keyPath string, nodeURLs []string, settings strategy) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	key, err := keyfile.Load(keyPath)
	if err != nil {
		return err
	}
	nodes, err := client.New(nodeURLs...)
	if err != nil {
		return err
	}
	// Quotes need not wait for finality: the trader resubmits in the background what a fork drops.
	trader, err := nodes.NewTrader(ctx, key, client.TraderOptions{Confirmation: client.ConfirmIncluded})
	if err != nil {
		return err
	}
	defer trader.Close()
	maker, err := newMaker(trader, settings, slog.Default())
	if err != nil {
		return err
	}
	return maker.quoteUntilDone(ctx)
}

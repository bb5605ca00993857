// Command marketmaker quotes both sides of one market around its reference price. It uses only the
// public packages, and keeps quoting through forks and while any one of its nodes is live.
//
//	kaldera trade-key new --key maker.key --account ADDRESS
//	kaldera trade-key grant GRANT_ID --expires-in 30d
//	marketmaker -key maker.key -nodes https://node-a.example,https://node-b.example
//
// The reference price follows the quotes with a lag of a minute or more, so quotes around it lose money in a
// real move. For real funds, replace maker.getFairPrice by your own source.
//
// The account needs the market's coin and token on the exchange. SIGINT cancels the quotes. If the maker
// crashes or loses every node, the exchange's dead-man switch cancels all of the account's orders.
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
	"github.com/kaldera-market/kaldera/ledger"
)

func main() {
	var settings strategy
	keyPath := flag.String("key", "maker.key", "key file")
	var account ledger.Address
	flag.Func("account", "`address` that granted -key as a trade-only key (default: the one that its file names)", func(text string) error {
		return account.UnmarshalText([]byte(text))
	})
	nodeURLs := flag.String("nodes", client.DefaultNodeURL, "comma-separated API URLs of nodes")
	flag.StringVar(&settings.market, "market", "KAL/COIN", "market to quote")
	flag.StringVar(&settings.quantity, "quantity", "10", "tokens in each quote")
	flag.Uint64Var(&settings.levelCount, "levels", 3, "quotes on each side")
	flag.Uint64Var(&settings.stepBasisPoints, "step", 30, "distance between levels in basis points")
	flag.Uint64Var(&settings.cancelAfterBlocks, "cancel-after", 20, "period of the dead-man switch in blocks; 0 for none")
	flag.Parse()
	if err := run(*keyPath, account, strings.Split(*nodeURLs, ","), settings); err != nil {
		slog.Error("market maker failed", "error", err)
		os.Exit(1)
	}
}

func run(keyPath string, account ledger.Address, nodeURLs []string, settings strategy) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	key, account, err := keyfile.LoadWithAccount(keyPath, account)
	if err != nil {
		return err
	}
	nodes, err := client.New(nodeURLs...)
	if err != nil {
		return err
	}
	// Quotes need not wait for finality: the trader resubmits in the background what a fork drops.
	trader, err := nodes.NewTrader(ctx, key, client.TraderOptions{Confirmation: client.ConfirmIncluded, Account: account})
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

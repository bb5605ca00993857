package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
)

func newTradeKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trade-key",
		Short: "Let another key trade for your account",
		Long: `A trade-only key places, replaces and cancels your orders, with --account. It cannot withdraw or
transfer. A thief can still lose your balance by trading with it, so keep only working capital there.`,
		Example: `  kaldera trade-key grant BOT_ADDRESS --expires-in 30d
  kaldera order buy 10 KAL/COIN --price 3.9 --key bot.key --account YOUR_ADDRESS`,
	}
	command.AddCommand(newGrantTradeKeyCommand(), newRevokeTradeKeyCommand(), newListTradeKeysCommand())
	return command
}

func newGrantTradeKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant ADDRESS --expires-in PERIOD",
		Short: "Grant a trade-only key, or change its expiry",
		Long: `Let the key with ADDRESS trade for your account. If it has no ledger account, you pay it one base
unit of a coin to create one, or the minimum withdrawal if all your coins are on the exchange.`,
		Example: "  kaldera trade-key grant $(kaldera key show --key bot.key --address) --expires-in 30d",
		Args:    cobra.ExactArgs(1),
	}
	period := command.Flags().String("expires-in", "", "`period` of the grant: "+periodSyntax)
	requireFlags(command, "expires-in")
	return runTransaction(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		key, err := ledger.ParseAddress(arguments[0])
		if err != nil {
			return nil, err
		}
		blockCount, err := parsePeriod(*period, func() (uint64, error) { return trader.GetBlockIntervalMs(ctx, true) })
		if err != nil {
			return nil, fmt.Errorf("--expires-in: %w", err)
		}
		return trader.GrantTradeKey(ctx, key, blockCount)
	})
}

func newRevokeTradeKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke ADDRESS",
		Short:   "Revoke a trade-only key; its orders stay open",
		Example: "  kaldera trade-key revoke BOT_ADDRESS\n  kaldera cancel --all",
		Args:    cobra.ExactArgs(1),
	}
	addAnnotation(command, urgentAnnotation)
	return runTransaction(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		key, err := ledger.ParseAddress(arguments[0])
		if err != nil {
			return nil, err
		}
		return trader.RevokeTradeKey(ctx, key)
	})
}

func newListTradeKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list [ADDRESS]",
		Short:   "Show an account's trade-only keys and its dead-man switch",
		Example: "  kaldera trade-key list",
		Args:    cobra.MaximumNArgs(1),
	}
	var key keyFlag
	key.register(command)
	key.registerAccount(command)
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		address, err := key.resolveAddress(arguments)
		if err != nil {
			return err
		}
		controls, err := nodes.GetControls(command.Context(), address)
		if err != nil {
			return err
		}
		return printResult(command, controls, func(output io.Writer) { printControls(output, controls) })
	})
}

func printControls(output io.Writer, controls *api.Controls) {
	fmt.Fprintf(output, "%s at block %d\n", controls.Address, controls.Height)
	printTable(output, "TRADE KEY\tLAST BLOCK", controls.TradeKeys, func(grant api.TradeKey) []any {
		return []any{grant.Key, grant.ExpiryHeight}
	})
	if controls.CancelAllHeight == 0 {
		fmt.Fprintln(output, "The dead-man switch is off.")
	} else {
		fmt.Fprintf(output, "The dead-man switch cancels all orders at block %d.\n", controls.CancelAllHeight)
	}
}

func newCancelAfterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel-after (PERIOD | off)",
		Short: "Set the dead-man switch, which cancels all orders",
		Long: `Have the exchange cancel all your orders after PERIOD, unless you run this again before then.
PERIOD is ` + periodSyntax + ".",
		Example: "  kaldera cancel-after 60s\n  kaldera cancel-after off",
		Args:    cobra.ExactArgs(1),
	}
	addAnnotation(allowTradeKeys(command), urgentAnnotation)
	return runTransaction(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		if arguments[0] == "off" {
			return trader.CancelAllAfter(ctx, 0)
		}
		blockCount, err := parsePeriod(arguments[0], func() (uint64, error) { return trader.GetBlockIntervalMs(ctx, false) })
		if err != nil {
			return nil, err
		}
		return trader.CancelAllAfter(ctx, blockCount)
	})
}

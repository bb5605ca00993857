package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newTradeKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trade-key",
		Short: "Let another key trade for your account",
		Long: `A trade-only key places, replaces and cancels your orders. It cannot withdraw or
transfer. A thief can still lose your balance by trading with it, so keep only working capital there.`,
		Example: `  kaldera trade-key new --key bot.key --account YOUR_ADDRESS
  kaldera trade-key grant GRANT_ID --expires-in 30d
  kaldera order buy 10 KAL/COIN --price 3.9 --key bot.key`,
	}
	command.AddCommand(newCreateTradeKeyCommand(), newGrantTradeKeyCommand(), newRevokeTradeKeyCommand(), newListTradeKeysCommand())
	return command
}

func newCreateTradeKeyCommand() *cobra.Command {
	var path string
	var account ledger.Address
	command := &cobra.Command{
		Use:   "new --key FILE --account ADDRESS",
		Short: "Create the file of a trade-only key",
		Long: `Create a key file that names the account for which it trades, and print its grant id. The key
works once the account's owner has passed that id to trade-key grant.`,
		Example: "  kaldera trade-key new --key bot.key --account $(kaldera key show --address)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key := keyfile.Generate()
			saveKey, accountText := keyfile.SaveTradeKey, account.String()
			if strings.HasPrefix(getAddressText(command, "account"), "0x") {
				saveKey, accountText = keyfile.SaveEVMTradeKey, account.FormatEVM()
			}
			if err := saveKey(path, key, account); err != nil {
				return addExistingKeyHint(err)
			}
			return printKey(command, path, key, account, accountText)
		},
	}
	command.Flags().StringVar(&path, "key", "", "new key `file`")
	addAddressFlag(command, &account, "account", "`address` of the account for which the key trades")
	requireFlags(command, "key", "account")
	return command
}

// parseTradeKey returns the key that text names: an address, or a grant id for the account of owner.
func parseTradeKey(text string, owner *client.Trader) (ledger.Address, error) {
	if !strings.HasPrefix(strings.ToLower(text), keyfile.GrantIDPrefix) {
		return ledger.ParseAddress(text)
	}
	id, err := keyfile.ParseGrantID(text)
	if err == nil && id.Account != owner.Address() {
		err = fmt.Errorf("the grant id is for account %s, but this is account %s; nothing was sent", id.Account, owner.Address())
	}
	return id.Key, err
}

func newGrantTradeKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant (GRANT_ID | ADDRESS) --expires-in PERIOD",
		Short: "Grant a trade-only key, or change its expiry",
		Long: `Let a key trade for your account. If it has no ledger account, you pay it one base
unit of a coin to create one, or the minimum withdrawal if all your coins are on the exchange.
On an EVM chain you pay it nothing, and each grant replaces the key's remaining fee allowance.`,
		Example: "  kaldera trade-key grant $(kaldera key show --key bot.key --grant-id) --expires-in 30d",
		Args:    cobra.ExactArgs(1),
	}
	periodText := command.Flags().String("expires-in", "", "`period` of the grant: "+periodSyntax)
	feeAllowance := command.Flags().Uint32("fee-allowance", 0,
		fmt.Sprintf("on an EVM chain, the `number` of relay fees that the key may cost (default %d)", protocol.DefaultFeeAllowance))
	requireFlags(command, "expires-in")
	return runTransaction(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		key, err := parseTradeKey(arguments[0], trader)
		if err != nil {
			return nil, err
		}
		period, err := parsePeriod(*periodText)
		if err != nil {
			return nil, fmt.Errorf("--expires-in: %w", err)
		}
		if *feeAllowance == 0 && command.Flags().Changed("fee-allowance") {
			return nil, errors.New("--fee-allowance is 0, expected at least 1")
		}
		return trader.GrantTradeKeyWithAllowance(ctx, key, period, *feeAllowance)
	})
}

func newRevokeTradeKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke (GRANT_ID | ADDRESS)",
		Short:   "Revoke a trade-only key; its orders stay open",
		Example: "  kaldera trade-key revoke BOT_ADDRESS\n  kaldera cancel --all",
		Args:    cobra.ExactArgs(1),
	}
	addAnnotation(command, urgentAnnotation)
	return runTransaction(command, func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		key, err := parseTradeKey(arguments[0], trader)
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
		return printFormattedResult(command, controls, func(output io.Writer) { printControls(output, getChainID(command), controls) })
	})
}

func printControls(output io.Writer, chainID ledger.ChainID, controls *api.Controls) {
	fmt.Fprintf(output, "%s at block %d\n", chainID.FormatAddress(controls.Address), controls.Height)
	header := "TRADE KEY\tLAST BLOCK\tENDS BY"
	if chainID.IsEVM() {
		header += "\tFEE ALLOWANCE"
	}
	printTable(output, header, controls.TradeKeys, func(grant api.TradeKey) []any {
		row := []any{grant.Key, grant.ExpiryHeight, "-"}
		if grant.ExpiryTimeMs != 0 {
			row[2] = api.FormatTimeMs(grant.ExpiryTimeMs)
		}
		if chainID.IsEVM() {
			row = append(row, grant.FeeAllowance)
		}
		return row
	})
	switch {
	case controls.CancelAllHeight == 0:
		fmt.Fprintln(output, "The dead-man switch is off.")
	case controls.CancelAllTimeMs == 0:
		fmt.Fprintf(output, "The dead-man switch cancels all orders at block %d.\n", controls.CancelAllHeight)
	default:
		fmt.Fprintf(output, "The dead-man switch cancels all orders at block %d or at %s, whichever comes first.\n",
			controls.CancelAllHeight, api.FormatTimeMs(controls.CancelAllTimeMs))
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
		period, err := parsePeriod(arguments[0])
		if err != nil {
			return nil, err
		}
		return trader.CancelAllAfterPeriod(ctx, period)
	})
}

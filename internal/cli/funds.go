package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const coverTimeout = 2 * time.Second

func newFaucetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:         "faucet",
		Short:       "Get coins on a devnet's ledger",
		Example:     "  kaldera faucet",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{signsNothingAnnotation: "true"},
	}
	return runWithTrader(command, func(ctx context.Context, trader *client.Trader, _ []string) error {
		if _, err := trader.RequestFunds(ctx); err != nil {
			return err
		}
		account, err := trader.Client().GetLedgerAccount(ctx, trader.Address())
		if err != nil {
			return err
		}
		return printResult(command, account, func(output io.Writer) {
			printTable(output, "COIN\tON LEDGER", listCoinSymbols(&trader.Network().Catalog), func(coin string) []any {
				return []any{coin, account.Balances[coin]}
			})
		})
	})
}

func newDepositCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "deposit AMOUNT COIN",
		Short: "Move coins from the ledger to the exchange",
		Long: `Move coins from your ledger account to your exchange balance. A memo can credit another
trader or run a command; if the exchange rejects the command, it refunds the deposit.`,
		Example:           "  kaldera deposit 100 COIN\n  kaldera deposit 25 USD --memo 'buy 100 ASH @ 0.25'",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArgument(1, completeFromCatalog(listCoinSymbols)),
	}
	memo := command.Flags().String("memo", "", "deposit memo, such as 'deposit ADDRESS' or 'buy 100 ASH @ 0.25'")
	addAllowStalledFlag(command)
	return runTransaction(addAnnotation(command, paymentAnnotation), func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		outcome, err := trader.Deposit(ctx, client.Funds{Amount: arguments[0], Asset: arguments[1]}, *memo)
		if err == nil {
			printCover(ctx, command, trader.Client().WithMinHeight(outcome.Height))
		}
		return outcome, err
	})
}

// printCover follows a deposit that has succeeded, so a failure to read the reserves must not fail the command.
func printCover(ctx context.Context, command *cobra.Command, nodes *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, coverTimeout)
	defer cancel()
	if reserves, err := nodes.GetReserves(ctx); err == nil {
		printNotice(command, "The bonds that a theft forfeits cover %s%% of all deposited coins.", protocol.FormatAmount(reserves.CoveredBasisPoints, 2))
	}
}

func newWithdrawCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "withdraw AMOUNT COIN",
		Short:             "Move coins from the exchange to the ledger",
		Long:              "Withdraw coins from your exchange balance, and print the ledger transaction that paid them.",
		Example:           "  kaldera withdraw 20 COIN\n  kaldera withdraw 20 USD --to ADDRESS --memo 'invoice 17'",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArgument(1, completeFromCatalog(listCoinSymbols)),
	}
	addAddressFlag(command, new(ledger.Address), "to", "ledger `address` to pay (default: your own)")
	memo := command.Flags().String("memo", "", "text for the recipient, who gets the memo 'kaldera:withdrawal:ID TEXT'")
	return runTransaction(addAnnotation(command, paymentAnnotation), func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		var recipient ledger.Recipient
		if text := getAddressText(command, "to"); text != "" {
			var err error
			if recipient, err = trader.Network().ChainID.ParseRecipient(text); err != nil {
				return nil, fmt.Errorf("--to: %w", err)
			}
		}
		if *memo != "" {
			fmt.Fprintf(command.ErrOrStderr(), "The recipient will get the memo %q, with the payout id in place of ID.\n",
				"kaldera:withdrawal:ID "+*memo)
		}
		return trader.Withdraw(ctx, client.Funds{Amount: arguments[0], Asset: arguments[1]}, recipient, *memo)
	})
}

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer AMOUNT ASSET ADDRESS",
		Short: "Pay tokens or coins to another address",
		Long: `Pay another address. Tokens move between exchange balances. Coins move between ledger
accounts; to pay coins from your exchange balance, use withdraw --to.`,
		Example:           "  kaldera transfer 5 KAL ADDRESS\n  kaldera transfer 1 COIN ADDRESS",
		Args:              cobra.ExactArgs(3),
		ValidArgsFunction: completeArgument(1, completeFromCatalog(listAssetSymbols)),
	}
	return runTransaction(addAnnotation(command, paymentAnnotation), func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		recipient, err := trader.Network().ChainID.ParseRecipient(arguments[2])
		if err != nil {
			return nil, fmt.Errorf("recipient: %w", err)
		}
		return trader.Transfer(ctx, client.Funds{Amount: arguments[0], Asset: arguments[1]}, recipient)
	})
}

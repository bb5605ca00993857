package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/ops/launch"
)

func newGenesisAccountsCommand() *cobra.Command {
	var ledgerURLs []string
	var fundingKeyPath string
	var options launch.Options
	command := &cobra.Command{
		Use:   "create-accounts GENESIS",
		Short: "Give every holder in a genesis a ledger account",
		Long: `An address can send no operation until it has a ledger account. This command pays one base unit of a
coin to each holder that lacks one, at up to 500 a block. It can be repeated after an interruption.`,
		Example: "  kaldera genesis create-accounts genesis.json --funding-key treasury.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := config.LoadGenesis(arguments[0])
			if err != nil {
				return err
			}
			if genesis.EVM != nil {
				return errors.New("on an EVM chain every address already has an account")
			}
			options.FundingKey, err = loadOptionalKey(fundingKeyPath)
			if err != nil {
				return err
			}
			options.Ledger, _, err = launch.ConnectLedger(command.Context(), ledgerURLs)
			if err != nil {
				return err
			}
			options.ReportProgress = func(step string) { printNotice(command, "%s", step) }
			result, err := launch.CreateHolderAccounts(command.Context(), &options, genesis)
			if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
				return addHint(err, "earlier transfers may have created accounts; repeat the command, which pays only the remaining holders")
			}
			if err != nil {
				return err
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "%d of %d holders had no ledger account. %d accounts were created.\n",
					result.MissingCount, result.HolderCount, result.CreatedCount)
			})
		},
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	command.Flags().StringVar(&fundingKeyPath, "funding-key", "", "key `file` of any ledger account with coins")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "count the missing accounts, but send nothing")
	command.MarkFlagsOneRequired("funding-key", "dry-run")
	return command
}

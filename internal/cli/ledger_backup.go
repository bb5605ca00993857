package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func newLedgerBackupCommand() *cobra.Command {
	var directory, target, ledgerURL string
	command := &cobra.Command{
		Use:   "backup",
		Short: "Copy a running replica to a new directory",
		Long: `Copy a running replica to a new directory, from which a replica can start. Run it on the replica's machine.
The copy contains the producer key, so protect it like the replica's own directory.`,
		Example: "  kaldera ledger backup --dir ledger --to backup-2026-12-31",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ledgerClient, err := ledgerhttp.NewClient(ledgerURL)
			if err != nil {
				return err
			}
			head, err := service.Backup(command.Context(), directory, target, ledgerClient)
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"head": head}, func(output io.Writer) {
				fmt.Fprintf(output, "Saved the ledger at block %d in %s.\n", head.Height, target)
			})
		},
	}
	addLedgerDirectoryFlag(command, &directory)
	addLedgerURLFlag(command, &ledgerURL)
	command.Flags().StringVar(&target, "to", "", "new `directory` for the copy (required)")
	requireFlags(command, "to")
	return command
}

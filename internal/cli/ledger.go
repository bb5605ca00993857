package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func newLedgerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ledger",
		Short: "Create, run, mirror and control the simulated base ledger",
	}
	command.AddCommand(newLedgerInitCommand(), newLedgerRunCommand(), newLedgerMirrorCommand(),
		newLedgerRecoverCommand(), newLedgerRestoreCommand(), newLedgerBackupCommand(), newLedgerUpgradeCommand(),
		newLedgerReplicasCommand(), newLedgerHandoverCommand(), newLedgerStepCommand(), newLedgerForkCommand())
	return command
}

func addLedgerURLFlag(command *cobra.Command, ledgerURL *string) {
	command.Flags().StringVar(ledgerURL, "ledger", ledgerhttp.DefaultURL, "`URL` of the ledger")
}

func addLedgerURLsFlag(command *cobra.Command, ledgerURLs *[]string) {
	command.Flags().StringSliceVar(ledgerURLs, "ledger", []string{ledgerhttp.DefaultURL}, "`URL` of the ledger, or of each of its replicas")
}

func addLedgerDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "data `directory` (required)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	cobra.CheckErr(command.MarkFlagDirname("dir"))
}

func addForkModeFlag(command *cobra.Command, name string, mode *ledgerapi.ForkMode) {
	command.Flags().StringVar((*string)(mode), name, string(ledgerapi.ForkReorder),
		"reorder the orphaned transactions, drop a quarter of them as well, or split the subscribers between both branches")
	modes := []string{string(ledgerapi.ForkReorder), string(ledgerapi.ForkDrop), string(ledgerapi.ForkSplit)}
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name,
		cobra.FixedCompletions(modes, cobra.ShellCompDirectiveNoFileComp)))
}

// connectLedgerAdmin skips the silent URLs at the start of urls, because an admin call is never repeated. It asks for the
// replica's status, which, unlike the query of launch.ConnectLedger, is also answered while nodes can show their heads.
func connectLedgerAdmin(ctx context.Context, urls []string) (*ledgerhttp.Client, error) {
	const probeTimeout = 5 * time.Second
	ledgerClient, err := ledgerhttp.NewFailoverClient(urls...)
	for index := 1; err == nil && index < len(urls); index++ {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		_, probeErr := ledgerClient.GetReplicaStatus(probeContext) // A timeout activates the next URL.
		cancel()
		if !errors.Is(probeErr, context.DeadlineExceeded) {
			break
		}
	}
	return ledgerClient, err
}

func newLedgerStepCommand() *cobra.Command {
	var ledgerURLs []string
	var blockCount int
	command := &cobra.Command{
		Use:     "step",
		Short:   "Produce blocks on a ledger that runs with --manual or --admin",
		Example: "  kaldera ledger step --count 3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if blockCount < 1 {
				return fmt.Errorf("--count is %d, expected at least 1", blockCount)
			}
			ledgerClient, err := connectLedgerAdmin(command.Context(), ledgerURLs)
			if err != nil {
				return err
			}
			var head ledger.BlockRef
			for range blockCount {
				head, err = ledgerClient.Step(command.Context())
				if err != nil {
					return err
				}
			}
			return printResult(command, head, func(output io.Writer) {
				fmt.Fprintf(output, "The head is block %d with hash %s.\n", head.Height, head.Hash)
			})
		},
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	command.Flags().IntVar(&blockCount, "count", 1, "number of blocks")
	return command
}

func newLedgerForkCommand() *cobra.Command {
	var ledgerURLs []string
	var request ledgerapi.ForkRequest
	command := &cobra.Command{
		Use:     "fork",
		Short:   "Replace the top blocks of a ledger that runs with --manual or --admin",
		Example: "  kaldera ledger fork --depth 2 --mode drop",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ledgerClient, err := connectLedgerAdmin(command.Context(), ledgerURLs)
			if err != nil {
				return err
			}
			if request.Mode == ledgerapi.ForkSplit {
				return startSplit(command, ledgerClient, request)
			}
			fork, err := ledgerClient.Fork(command.Context(), request.Depth, request.Mode)
			if err != nil {
				return err
			}
			return printResult(command, fork, func(output io.Writer) {
				fmt.Fprintf(output, "The new branch has blocks %d to %d. It dropped %d of %d orphaned transactions.\n",
					fork.FirstHeight, fork.TipHeight, fork.DroppedCount, fork.OrphanedCount)
			})
		},
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	command.Flags().IntVar(&request.Depth, "depth", 1, "number of blocks to replace: 1 or 2")
	addForkModeFlag(command, "mode", &request.Mode)
	return command
}

func startSplit(command *cobra.Command, ledgerClient *ledgerhttp.Client, request ledgerapi.ForkRequest) error {
	if err := ledgerClient.StartSplit(command.Context(), request.Depth); err != nil {
		return err
	}
	return printResult(command, request, func(output io.Writer) {
		fmt.Fprintf(output, "A split of depth %d has started. It ends after %d blocks.\n", request.Depth, request.Depth+1)
	})
}

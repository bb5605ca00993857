package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/bench/ledgerload"
)

// addLedgerLoadFlags adds the flags that every load on a ledger has. The URL has no default, so that no load is accidental.
func addLedgerLoadFlags(command *cobra.Command, ledgerURLs *[]string, duration *time.Duration) {
	command.Args = cobra.NoArgs
	command.Flags().StringSliceVar(ledgerURLs, "ledger", nil, "`URL` of your test network's ledger, or of each of its replicas")
	cobra.CheckErr(command.MarkFlagRequired("ledger"))
	command.Flags().DurationVar(duration, "duration", 2*time.Minute, "length of the run")
}

func printRequestFailures(output io.Writer, failures ledgerload.RequestFailures) {
	if failures.FailureCount > 0 {
		fmt.Fprintf(output, "%d requests failed; the last: %s\n", failures.FailureCount, failures.LastFailure)
	}
}

func newBenchFillerCommand() *cobra.Command {
	var settings ledgerload.FillerConfig
	var duration time.Duration
	command := &cobra.Command{
		Use:   "filler --ledger URL",
		Short: "Fill every block of your test network with worthless transactions",
		Long: `Submits valid transactions as fast as the ledger reads them, from accounts that hold 5,000 COIN in all.
The network needs scenario prepare with --filler-accounts. Measure the payouts with kaldera audit.`,
		Example: "  kaldera bench filler --ledger http://alpha:8600 --accounts 100000 --content orders",
		RunE: func(command *cobra.Command, _ []string) error {
			filler, err := ledgerload.NewFiller(command.Context(), settings)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			result := filler.Run(ctx)
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "Submitted %d bytes, with the results %v.\n", result.SubmittedBytes, result.ResultCounts)
				printRequestFailures(output, result.RequestFailures)
			})
		},
	}
	addLedgerLoadFlags(command, &settings.LedgerURLs, &duration)
	flags := command.Flags()
	flags.Uint64Var(&settings.Seed, "seed", 1, "seed of scenario prepare")
	flags.IntVar(&settings.AccountCount, "accounts", 1, "number of senders: 1, or the value of --filler-accounts")
	flags.StringVar((*string)(&settings.Content), "content", string(ledgerload.ContentRandom),
		"random (incompressible) or orders (expensive to apply)")
	flags.IntVar(&settings.ConnectionCount, "connections", ledgerload.DefaultConnectionCount, "requests in flight, of 128 KiB each")
	flags.IntVar(&settings.BytesPerSecond, "rate", 0, "`bytes` a second (default: unlimited)")
	return command
}

func newBenchDownloadCommand() *cobra.Command {
	var ledgerURLs []string
	var duration time.Duration
	command := &cobra.Command{
		Use:     "download --ledger URL",
		Short:   "Download your test network's whole chain on many connections, again and again",
		Example: "  kaldera bench download --ledger http://alpha:8600,http://beta:8600 --connections 50",
	}
	addLedgerLoadFlags(command, &ledgerURLs, &duration)
	connectionCount := command.Flags().Int("connections", 50, "number of downloads at once")
	followsHead := command.Flags().Bool("follow", false, "follow the head after reaching it, instead of starting again")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), duration)
		defer cancel()
		result, err := ledgerload.RunDownloads(ctx, ledgerURLs, *connectionCount, *followsHead)
		if err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) {
			fmt.Fprintf(output, "Received %d blocks with %d bytes; %d downloads reached the head.\n",
				result.BlockCount, result.BlockBytes, result.ChainCount)
			printRequestFailures(output, result.RequestFailures)
		})
	}
	return command
}

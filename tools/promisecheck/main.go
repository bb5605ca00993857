package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "promisecheck", Short: "Test a network's promises from outside", SilenceUsage: true}
	root.AddCommand(newRecordCommand(), newCheckCommand(), newProxyCommand())
	if root.ExecuteContext(context.Background()) != nil {
		os.Exit(1)
	}
}

func newRecordCommand() *cobra.Command {
	var options recordOptions
	command := &cobra.Command{
		Use:   "record FILE",
		Short: "Trade on an unused network from `kaldera scenario prepare` or `kaldera devnet --evm`, and write the record to FILE",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return recordNetwork(command.Context(), options, arguments[0])
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.ledgerURLs, "ledger", nil, "URL of every ledger replica or deriver")
	flags.StringVar(&options.kalderaPath, "kaldera", "", "kaldera binary for the snapshot trials; without it they are skipped")
	flags.StringVar(&options.evmURL, "evm-rpc", "", "URL of the EVM endpoint, if the network settles on an EVM chain")
	flags.StringSliceVar(&options.nodeURLs, "nodes", nil, "API URL of every node, including the gateways")
	flags.StringSliceVar(&options.gatewayURLs, "gateways", nil, "API URLs through which the traders send requests and subscribe")
	flags.Uint64Var(&options.burstHeight, "burst-height", 40, "block after which the traders request 5,000 withdrawals at once")
	flags.Uint64Var(&options.seed, "seed", 1, "seed with which the network was prepared")
	flags.IntVar(&options.traderCount, "traders", 600, "number of traders; at most the number in the genesis")
	flags.BoolVar(&options.hasConditions, "conditions", false, "give one operation in eight conditions that often fail")
	flags.BoolVar(&options.isLifecycle, "lifecycle", false, "for run-local lifecycle: also use the other clients, expect one restore, and record until the exchange has closed")
	flags.StringVar(&options.typeScriptURL, "typescript-driver", "", "with --lifecycle, the URL that web/e2e/case-driver.ts has printed")
	flags.DurationVar(&options.duration, "duration", 5*time.Minute, "time during which traders send requests; SIGINT ends it early")
	flags.DurationVar(&options.drainTimeout, "drain-timeout", 3*time.Minute, "further time for requests to become final")
	return command
}

func newCheckCommand() *cobra.Command {
	var rebootCount int
	command := &cobra.Command{
		Use:   "check FILE",
		Short: "Check the record in FILE against each promise",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			loaded, err := loadRecord(arguments[0])
			if err != nil {
				return err
			}
			loaded.rebootCount = rebootCount
			return writeResults(command.OutOrStdout(), runChecks(loaded, allChecks))
		},
	}
	command.Flags().IntVar(&rebootCount, "reboots", 0, "number of times that a majority of the ledger's replicas lost their watermarks")
	return command
}

func newProxyCommand() *cobra.Command {
	var delay time.Duration
	command := &cobra.Command{
		Use:   "proxy LISTEN_ADDRESS TARGET_ADDRESS",
		Short: "Forward TCP connections, and delay the bytes toward TARGET_ADDRESS from SIGUSR1 until SIGUSR2",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runDelayProxy(command.Context(), arguments[0], arguments[1], delay)
		},
	}
	command.Flags().DurationVar(&delay, "delay", 4800*time.Millisecond, "delay of each byte")
	return command
}

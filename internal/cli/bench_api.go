package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/bench/apiload"
	"github.com/kaldera-market/kaldera/internal/node/config"
)

func newBenchAPICommand() *cobra.Command {
	var settings apiload.Config
	command := &cobra.Command{
		Use:   "api",
		Short: "Load your node's API and streams, and check the responses",
		Long: "Sends requests at a fixed rate and holds WebSocket subscribers. Run it on the node's machine: the node\n" +
			"rate-limits other addresses, and stream latency is measured against the ledger's clock.\n\n" +
			"Routes: " + strings.Join(apiload.ListRoutes(), ", "),
		Example: "  kaldera bench api --rate 5000 --subscribers 5000\n  kaldera bench api --routes all --rate 500 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if slices.Equal(settings.Routes, []string{"all"}) {
				settings.Routes = apiload.ListRoutes()
			}
			settings.ReportPhase = func(description string) { command.PrintErrln(description) }
			result, err := apiload.Run(command.Context(), settings)
			if err == nil {
				err = printResult(command, result, func(output io.Writer) { printAPILoad(output, result) })
			}
			if err == nil && result.FailureCount > 0 {
				err = fmt.Errorf("%d requests or subscribers failed; the first: %s", result.FailureCount, result.Failures[0])
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.NodeURL, "node", "http://"+config.NewDefault().API.Listen, "API `URL` of the node")
	flags.DurationVar(&settings.Duration, "duration", 30*time.Second, "length of the run")
	flags.IntVar(&settings.RequestsPerSecond, "rate", 1000, "requests a second")
	flags.StringSliceVar(&settings.Routes, "routes", []string{"book", "balances", "orders", "order"},
		"routes that share the rate equally, or all")
	flags.IntVar(&settings.SubscriberCount, "subscribers", 0, "WebSocket connections, each with four topics")
	flags.Uint64Var(&settings.Seed, "seed", 1, "seed of the choice of accounts and orders")
	return command
}

func printAPILoad(output io.Writer, result apiload.Result) {
	printRow := func(name string, latency apiload.Latency) {
		fmt.Fprintf(output, "%-14s %9d %9.2f %9.2f %9.2f\n",
			name, latency.Count, latency.MsP50, latency.MsP99, latency.MsMax)
	}
	fmt.Fprintf(output, "%-14s %9s %9s %9s %9s\n", "Route", "Count", "p50 ms", "p99 ms", "max ms")
	for _, name := range slices.Sorted(maps.Keys(result.Routes)) {
		printRow(name, result.Routes[name])
	}
	if result.Streams.Count > 0 {
		printRow("streams", result.Streams)
	}
	fmt.Fprintf(output, "%.0f requests/s, %d streamed books verified, %d failures\n",
		result.RequestsPerSecond, result.BookCheckCount, result.FailureCount)
}

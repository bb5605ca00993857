package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/simulation"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const simulationGCPercent = 400

type simulateFlags struct {
	firstSeed, seedCount uint64
	options              simulation.Options
	isVerbose            bool
}

func newSimulateCommand() *cobra.Command {
	var flags simulateFlags
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run whole networks with random faults in one process, from seeds",
		Long: `Run the production controllers and the ledger on a simulated clock and network, inject forks, crashes,
loss, lag and rotations, let operators and traders attack, and audit each run.
The same seed always gives the same run.`,
		Example: "  kaldera simulate --seeds 300\n  kaldera simulate --seed 17 --verbose\n" +
			"  kaldera simulate --seeds 10 --nodes 100",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSimulation(command, flags) },
	}
	command.Flags().Uint64Var(&flags.firstSeed, "seed", 1, "the first seed")
	command.Flags().Uint64Var(&flags.seedCount, "seeds", 1, "the number of consecutive seeds, which run on all cores")
	command.Flags().IntVar(&flags.options.NodeCount, "nodes", 0, "the number of genesis signers (default: 4 to 25, by seed)")
	command.Flags().Uint64Var(&flags.options.RulesVersion, "rules-version", 0,
		"the rules `version` (default: the newest, by an upgrade for some seeds)")
	command.Flags().Uint64Var(&flags.options.CoalitionPercent, "coalition-percent", 0,
		"the largest `percent` of the weight that colludes (default: none, or 35 to 90, by seed)")
	command.Flags().BoolVar(&flags.isVerbose, "verbose", false, "print every block and fault of one seed on standard error")
	addProfileFlag(command, &flags.options.Profile, "of the networks")
	command.MarkFlagsMutuallyExclusive("seeds", "verbose")
	return command
}

func runSimulation(command *cobra.Command, flags simulateFlags) error {
	options := flags.options
	if options.NodeCount != 0 && (options.NodeCount < simulation.NodesMin || options.NodeCount > protocol.SignersMax) {
		return fmt.Errorf("--nodes is %d, expected %d to %d", options.NodeCount, simulation.NodesMin, protocol.SignersMax)
	}
	if flags.seedCount == 0 {
		return fmt.Errorf("--seeds is %d, expected at least 1", flags.seedCount)
	}
	if err := protocol.CheckLaunchRules(options.RulesVersion); err != nil && options.RulesVersion != 0 {
		return fmt.Errorf("--rules-version: %w", err)
	}
	if options.CoalitionPercent > 100 {
		return fmt.Errorf("--coalition-percent is %d, expected at most 100", options.CoalitionPercent)
	}
	if options.Profile == ledger.ProfileFast && options.RulesVersion+options.CoalitionPercent != 0 {
		return errors.New("--profile fast takes neither --rules-version nor --coalition-percent")
	}
	if flags.isVerbose {
		options.Log = command.ErrOrStderr()
	}
	// The live heap is a few MiB for each core, so by default the collector would run almost continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
	progress := newProgressBar(command, int64(flags.seedCount), "simulating")
	summary, err := simulation.RunSeeds(command.Context(), flags.firstSeed,
		flags.seedCount, options, func(simulation.Result) { _ = progress.Add(1) })
	_ = progress.Finish()
	if err := printResult(command, summary, func(output io.Writer) { printSimulationSummary(output, summary) }); err != nil {
		return err
	}
	if summary.FailureCount > 0 {
		return addHint(fmt.Errorf("%d of %d seeds failed", summary.FailureCount, summary.SeedCount),
			fmt.Sprintf("`kaldera simulate --profile %s --seed %d --nodes %d --rules-version %d --coalition-percent %d --verbose` repeats the first",
				options.Profile, summary.Failures[0].Seed, options.NodeCount, options.RulesVersion, options.CoalitionPercent))
	}
	return err
}

func printSimulationSummary(output io.Writer, summary *simulation.Summary) {
	printTable(output, "EVENT\tCOUNT", slices.Sorted(maps.Keys(summary.Counts)), func(name string) []any {
		return []any{name, summary.Counts[name]}
	})
	for _, failure := range summary.Failures {
		for _, violation := range failure.Violations {
			fmt.Fprintf(output, "seed %d: %s\n", failure.Seed, violation)
		}
	}
	fmt.Fprintf(output, "\n%d of %d seeds passed.\n", summary.SeedCount-summary.FailureCount, summary.SeedCount)
}

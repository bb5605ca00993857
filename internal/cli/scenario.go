package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
)

const blockProgressInterval = 10 * time.Second

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scenario",
		Short: "Play workloads and failures against real processes, and audit the result",
		Example: `  kaldera scenario list
  kaldera scenario run refund-storm --dir /tmp/storm
  kaldera scenario verify`,
	}
	command.AddCommand(newScenarioListCommand(), newScenarioGenerateCommand(), newScenarioRunCommand(),
		newScenarioVerifyCommand(), newScenarioPrepareCommand(), newScenarioPlayCommand(), newScenarioNodeCommand())
	return command
}

func newScenarioListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the built-in scenarios",
		Example: "  kaldera scenario list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			builtins := scenario.ListBuiltins()
			return printResult(command, map[string]any{"scenarios": builtins}, func(output io.Writer) {
				printTable(output, "NAME\tNODES\tSUMMARY", builtins, func(builtin scenario.Builtin) []any {
					return []any{builtin.Name, builtin.Shape.Nodes, builtin.Summary}
				})
			})
		},
	}
}

func newScenarioGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate NAME",
		Short: "Print a built-in scenario as a trace",
		Example: `  kaldera scenario generate steady > steady.jsonl
  kaldera scenario generate large --seed 7 --blocks 50 --hot-market-share 0.9 > large.jsonl`,
	}
	source := addTraceFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		trace, err := source.loadTrace(arguments[0])
		if err != nil {
			return err
		}
		return trace.WithContext(command.Context()).Encode(command.OutOrStdout())
	}
	return command
}

// traceSource holds the flags that, with a NAME or TRACE argument, select a trace.
type traceSource struct {
	seed    uint64
	profile ledger.Profile
	flags   *pflag.FlagSet
}

func addTraceFlags(command *cobra.Command) *traceSource {
	source := &traceSource{flags: command.Flags()}
	source.flags.Uint64Var(&source.seed, "seed", 1, "seed of the keys, and of a built-in scenario's traffic and faults")
	addProfileFlag(command, &source.profile, "of a built-in scenario")
	// The defaults differ between scenarios, so these flags only record what the user has set.
	source.flags.AddFlagSet(newShapeFlags(new(workload.Shape)))
	command.Args = cobra.ExactArgs(1)
	for _, builtin := range scenario.ListBuiltins() {
		command.ValidArgs = append(command.ValidArgs, cobra.CompletionWithDesc(builtin.Name, builtin.Summary))
	}
	return source
}

func newShapeFlags(shape *workload.Shape) *pflag.FlagSet {
	flags := pflag.NewFlagSet("shape", pflag.ContinueOnError)
	flags.IntVar(&shape.Nodes, "nodes", shape.Nodes, "shape: number of nodes")
	flags.IntVar(&shape.Traders, "traders", shape.Traders, "shape: number of traders")
	flags.IntVar(&shape.FillerAccounts, "filler-accounts", shape.FillerAccounts, "shape: accounts for kaldera bench filler")
	flags.IntVar(&shape.Blocks, "blocks", shape.Blocks, "shape: blocks of trading after the book is set up")
	flags.IntVar(&shape.RestingOrders, "resting-orders", shape.RestingOrders, "shape: orders in the book")
	flags.IntVar(&shape.OperationsPerBlock, "operations-per-block", shape.OperationsPerBlock,
		"shape: orders and cancels in a block")
	flags.Float64Var(&shape.TransfersPerBlock, "transfers-per-block", shape.TransfersPerBlock,
		"shape: deposits and withdrawals in a block")
	flags.Float64Var(&shape.BurstShare, "burst-share", shape.BurstShare, "shape: fraction of the blocks in bursts")
	flags.Float64Var(&shape.BurstFactor, "burst-factor", shape.BurstFactor,
		"shape: load of a burst block relative to others")
	flags.Float64Var(&shape.ZipfExponent, "zipf-exponent", shape.ZipfExponent,
		"shape: skew of the traders' activity, above 1")
	flags.Float64Var(&shape.HotMarketShare, "hot-market-share", shape.HotMarketShare,
		"shape: fraction of the orders in KAL/COIN")
	flags.Float64Var(&shape.TakerShare, "taker-share", shape.TakerShare,
		"shape: fraction of the orders that cross the spread")
	flags.Float64Var(&shape.SweepShare, "sweep-share", shape.SweepShare,
		"shape: fraction of the takers that sweep many levels")
	flags.Float64Var(&shape.MarketMakerShare, "market-maker-share", shape.MarketMakerShare,
		"shape: fraction of the replacements near the spread")
	flags.Float64Var(&shape.Volatility, "volatility", shape.Volatility, "shape: largest relative price movement")
	flags.Float64Var(&shape.ForkShare, "fork-share", shape.ForkShare, "shape: fraction of the blocks that fork")
	return flags
}

// loadTrace generates the built-in scenario named by argument, or else reads that file.
func (s *traceSource) loadTrace(argument string) (trace *workload.Trace, err error) {
	builtin, isBuiltin := scenario.FindBuiltin(argument)
	if !isBuiltin {
		trace, err = workload.LoadTrace(argument)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%q is neither a file nor a built-in scenario; see kaldera scenario list", argument)
		}
	}
	hasProfile := s.flags.Changed("profile")
	if !isBuiltin && err == nil && hasProfile && s.profile != trace.Genesis.Profile {
		return nil, fmt.Errorf("the genesis of %s has profile %s, not %s; omit --profile", argument, trace.Genesis.Profile, s.profile)
	}
	hasTrading := builtin.HasTrading()
	newShapeFlags(&builtin.Shape).VisitAll(func(flag *pflag.Flag) {
		switch {
		case !s.flags.Changed(flag.Name):
		case hasTrading, isBuiltin && (flag.Name == "nodes" || flag.Name == "traders"):
			err = errors.Join(err, flag.Value.Set(s.flags.Lookup(flag.Name).Value.String()))
		default:
			err = errors.Join(err, fmt.Errorf("--%s does not apply to %s", flag.Name, argument))
		}
	})
	if err != nil || !isBuiltin {
		return trace, err
	}
	if hasProfile {
		return builtin.GenerateFor(s.profile, s.seed)
	}
	return builtin.Generate(s.seed)
}

func newBlockProgress(command *cobra.Command) func(height, lastHeight uint64) {
	throttle := &rate.Sometimes{Interval: blockProgressInterval}
	return func(height, lastHeight uint64) {
		if height == lastHeight {
			printNotice(command, "Block %d of %d; waiting until everything is final", height, lastHeight)
		} else if height < lastHeight {
			throttle.Do(func() { printNotice(command, "Block %d of %d", height, lastHeight) })
		}
	}
}

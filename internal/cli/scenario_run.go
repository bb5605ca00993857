package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/scenario"
)

const lockstepUsage = "produce each block when the healthy nodes are ready for it, instead of on time"

func newScenarioRunCommand() *cobra.Command {
	var options scenario.Options
	command := &cobra.Command{
		Use:   "run NAME|TRACE --dir DIR",
		Short: "Start a network, play a built-in scenario or a trace file, and audit it",
		Long: `Start a ledger and one process for each node, play the trace, wait until its payouts are final,
audit the chain and stop everything. The exit code is 1 if there is a violation.

DIR receives devnet.json, transfers.jsonl, scenario-report.json and the logs. They replace those of an
earlier scenario in DIR.`,
		Example: `  kaldera scenario run steady --dir /tmp/steady
  kaldera scenario run quorum-loss --nodes 10 --block-interval 100ms --dir /tmp/quorum
  kaldera scenario run signer-rotation --evm --nodes 25 --dir /tmp/rotation
  kaldera scenario run trace.jsonl --dir /tmp/trace --json`,
	}
	source := addTraceFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		trace, err := source.loadTrace(arguments[0])
		if err != nil {
			return err
		}
		options.Executable, err = os.Executable()
		if err != nil {
			return err
		}
		options.Seed, options.OnProgress = source.seed, newBlockProgress(command)
		if isEVM, _ := command.Flags().GetBool(evmFlag); isEVM {
			return executeEVMScenario(command, trace, options)
		}
		printNotice(command, "Starting the ledger and %d nodes in %s", len(trace.Genesis.Bonds), options.Directory)
		report, err := scenario.Run(command.Context(), trace, options)
		if err != nil {
			return err
		}
		return errors.Join(printResult(command, report, report.WriteText),
			scenario.CheckViolations(report.ViolationCount, options.Directory))
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory of the network and the results")
	addBlockIntervalFlag(command, &options.BlockInterval)
	flags.BoolVar(&options.WaitForFinality, "wait-for-finality", false, "make the nodes sign only final blocks")
	flags.Bool(evmFlag, false, "settle on geth, under competing traffic, in place of the simulated ledger; needs make build-evm")
	flags.BoolVar(&options.IsLockstep, "lockstep", false, lockstepUsage)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func newScenarioVerifyCommand() *cobra.Command {
	var options scenario.VerifyOptions
	command := &cobra.Command{
		Use:   "verify",
		Short: "Run the steady load and the three failures, and print each promise with its evidence",
		Long: `Run the steady load, a refund storm (F1), lagging nodes (F2) and a signer rotation (F3), one after
another, in about 15 minutes. The exit code is 1 if there is a violation.`,
		Example: `  kaldera scenario verify
  kaldera scenario verify --nodes 25 --block-interval 500ms`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Executable, err = os.Executable()
			if err != nil {
				return err
			}
			options.OnProgress = newBlockProgress(command)
			options.OnStart = func(name, directory string) { printNotice(command, "Running %s in %s", name, directory) }
			result, err := scenario.Verify(command.Context(), options)
			if err != nil {
				return err
			}
			return errors.Join(printResult(command, result, result.WriteText),
				scenario.CheckViolations(result.ViolationCount, result.Directory))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "",
		"directory of the results (default: a temporary one, kept only after a failure)")
	flags.IntVar(&options.NodeCount, "nodes", scenario.SelectNodeCount(),
		"number of nodes; the default is ten for each core, from 25 to 100")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the keys, the traffic and the faults")
	flags.DurationVar(&options.BlockInterval, "block-interval", scenario.VerifyBlockInterval, "time between blocks")
	flags.BoolVar(&options.IsLockstep, "lockstep", false, lockstepUsage)
	return command
}

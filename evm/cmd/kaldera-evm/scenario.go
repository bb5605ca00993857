package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/evm/internal/evmscenario"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
)

const progressInterval = 10 * time.Second

// newScenarioCommand has the flags of "kaldera scenario run", which passes its trace in a temporary file.
func newScenarioCommand() *cobra.Command {
	var options scenario.Options
	var tracePath string
	var isJSON bool
	command := &cobra.Command{
		Use:    "scenario",
		Short:  "The process behind kaldera scenario run --evm",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			encoded, readErr := os.ReadFile(tracePath)
			executables, findErr := findExecutables()
			if err := errors.Join(readErr, findErr, os.Remove(tracePath)); err != nil {
				return err
			}
			trace, err := workload.DecodeTrace("the trace", encoded)
			if err != nil {
				return err
			}
			throttle := rate.Sometimes{Interval: progressInterval}
			options.OpenEVM, options.OnProgress = evmscenario.NewOpener(executables), func(height, lastHeight uint64) {
				throttle.Do(func() { fmt.Fprintf(command.ErrOrStderr(), "Block %d; the trace has %d\n", height, lastHeight) })
			}
			fmt.Fprintf(command.ErrOrStderr(), "Starting geth, and %d derivers and nodes in %s\n", len(trace.Genesis.Bonds), options.Directory)
			report, err := scenario.Run(command.Context(), trace, options)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				report.WriteText(command.OutOrStdout())
			}
			return errors.Join(err, scenario.CheckViolations(report.ViolationCount, options.Directory))
		},
	}
	flags := command.Flags()
	flags.StringVar(&tracePath, "temporary-trace", "", "file of the trace, which this command deletes")
	flags.StringVar(&options.Executable, "kaldera", "kaldera", "path of kaldera")
	flags.StringVar(&options.Directory, "dir", "", "directory of the network and the results")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the keys")
	flags.DurationVar(&options.BlockInterval, "block-interval", 0, "time between blocks")
	flags.BoolVar(&options.WaitForFinality, "wait-for-finality", false, "make the nodes sign only final blocks")
	flags.BoolVar(&options.IsLockstep, "lockstep", false, "produce each block when the healthy nodes are ready for it")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	return command
}

package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
)

const evmFlag = "evm"

// executeEVMDevnet replaces this process by "kaldera-evm devnet", which may link go-ethereum.
func executeEVMDevnet(command *cobra.Command, options devnet.RunOptions) error {
	if options.LedgerReplicaCount > 1 || (options.Profile != nil && *options.Profile != ledger.ProfileStandard) {
		return errors.New("--evm runs one geth with the standard profile; omit --ledger-replicas and --profile")
	}
	return executeEVMCommand(command, options.Executable, "devnet", map[string]any{
		"dir": options.Directory, "nodes": options.NodeCount, "block-interval": options.BlockInterval,
		"fork-probability": options.ForkProbability, "ledger-port": options.LedgerPort, "api-port": options.APIPort, "traffic": options.HasTraffic,
	})
}

// executeEVMScenario replaces this process by "kaldera-evm scenario", which deletes the copy of trace.
func executeEVMScenario(command *cobra.Command, trace *workload.Trace, options scenario.Options) error {
	file, err := os.CreateTemp("", "kaldera-trace")
	if err != nil {
		return err
	}
	if err = errors.Join(trace.WithContext(command.Context()).Encode(file), file.Close()); err == nil {
		err = executeEVMCommand(command, options.Executable, "scenario", map[string]any{
			"temporary-trace": file.Name(), "dir": options.Directory, "seed": options.Seed, "block-interval": options.BlockInterval,
			"wait-for-finality": options.WaitForFinality, "lockstep": options.IsLockstep,
		})
	}
	return errors.Join(err, os.Remove(file.Name()))
}

// executeEVMCommand returns only after a failure.
func executeEVMCommand(command *cobra.Command, executable, name string, flags map[string]any) error {
	flags["kaldera"] = executable
	flags[jsonFlag], _ = command.Flags().GetBool(jsonFlag)
	arguments := []string{filepath.Join(filepath.Dir(executable), "kaldera-evm"), name}
	for flag, value := range flags {
		arguments = append(arguments, fmt.Sprintf("--%s=%v", flag, value))
	}
	err := syscall.Exec(arguments[0], arguments, os.Environ())
	return fmt.Errorf("run %s: %w; --evm needs kaldera-evm and geth beside kaldera, which `make build-evm` builds", arguments[0], err)
}

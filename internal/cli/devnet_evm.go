package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/ledger"
)

const evmFlag = "evm"

// executeEVMDevnet replaces this process by "kaldera-evm devnet", which may link go-ethereum.
func executeEVMDevnet(command *cobra.Command, options devnet.RunOptions) error {
	if options.LedgerReplicaCount > 1 || (options.Profile != nil && *options.Profile != ledger.ProfileStandard) {
		return errors.New("--evm runs one geth with the standard profile; omit --ledger-replicas and --profile")
	}
	isJSON, _ := command.Flags().GetBool(jsonFlag)
	arguments := []string{filepath.Join(filepath.Dir(options.Executable), "kaldera-evm"), "devnet"}
	for name, value := range map[string]any{
		"kaldera": options.Executable, "dir": options.Directory, "nodes": options.NodeCount, "block-interval": options.BlockInterval,
		"fork-probability": options.ForkProbability, "ledger-port": options.LedgerPort, "api-port": options.APIPort,
		"traffic": options.HasTraffic, jsonFlag: isJSON,
	} {
		arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value))
	}
	err := syscall.Exec(arguments[0], arguments, os.Environ())
	return fmt.Errorf("run %s: %w; --evm needs kaldera-evm and geth beside kaldera, which `make build-evm` builds", arguments[0], err)
}

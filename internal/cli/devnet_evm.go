package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/ledger"
)

const evmFlag = "evm"

// executeEVMDevnet replaces this process by "kaldera-evm devnet", which may link go-ethereum.
func executeEVMDevnet(command *cobra.Command, options devnet.RunOptions) error {
	if options.LedgerReplicaCount > 1 || (options.Profile != nil && *options.Profile != ledger.ProfileStandard) {
		return errors.New("--evm runs one geth with the standard profile; omit --ledger-replicas and --profile")
	}
	arguments := []string{filepath.Join(filepath.Dir(options.Executable), "kaldera-evm"), "devnet", "--kaldera=" + options.Executable}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Name != evmFlag && flag.Name != "ledger-replicas" && flag.Name != "profile" {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	err := syscall.Exec(arguments[0], arguments, os.Environ())
	return fmt.Errorf("run %s: %w; --evm needs kaldera-evm and geth beside kaldera, which `make build-evm` builds", arguments[0], err)
}

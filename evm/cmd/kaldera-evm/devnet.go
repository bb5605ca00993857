package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
)

// newDevnetCommand has the flags of "kaldera devnet", which validates and then passes them.
func newDevnetCommand() *cobra.Command {
	var options evmnet.Options
	var isJSON bool
	command := &cobra.Command{
		Use:    "devnet",
		Short:  "The process behind kaldera devnet --evm",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Executables, err = findExecutables(); err != nil {
				return err
			}
			options.OnCrash = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "warning:", err) }
			options.OnReady = func(manifest *devnet.Manifest, _ string) error {
				if isJSON {
					return json.NewEncoder(command.OutOrStdout()).Encode(manifest)
				}
				printGuide(command.OutOrStdout(), manifest, options)
				return nil
			}
			fmt.Fprintf(command.ErrOrStderr(), "Starting geth, the derivers and the nodes in %s ...\n", options.Directory)
			return evmnet.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Executable, "kaldera", "kaldera", "path of kaldera")
	flags.IntVar(&options.NodeCount, "nodes", 0, "number of nodes of a new devnet")
	flags.StringVar(&options.Directory, "dir", "devnet", "directory of the chain, keys and logs")
	flags.DurationVar(&options.BlockInterval, "block-interval", 0, "time between blocks")
	flags.Float64Var(&options.ForkProbability, "fork-probability", 0.01, "share of blocks that start a reorg")
	flags.IntVar(&options.LedgerPort, "ledger-port", 0, "port of node 0's deriver")
	flags.IntVar(&options.APIPort, "api-port", 0, "port of node 0's API and page")
	flags.BoolVar(&options.HasTraffic, "traffic", true, "send demo traffic")
	flags.BoolVar(&isJSON, "json", false, "print devnet.json")
	return command
}

// findExecutables returns this program, and the geth beside it.
func findExecutables() (evmnet.Executables, error) {
	path, err := os.Executable()
	return evmnet.Executables{DeriverExecutable: path, GethExecutable: filepath.Join(filepath.Dir(path), "geth")}, err
}

func printGuide(output io.Writer, manifest *devnet.Manifest, options evmnet.Options) {
	nodeURL := manifest.Nodes[0].APIURL
	fmt.Fprintf(output, `The devnet is running on geth with %d nodes. Ctrl-C stops it.

  Web page and API  %s
  Deriver of node 0 %s
  EVM endpoint      %s
  Custody contract  %s
  A funded wallet   %s
  All URLs and pids %s

Try this in another terminal:

  export KALDERA_NODE=%[2]s KALDERA_EVM_RPC=%[4]s KALDERA_KEY=%[6]s
  %[8]s deposit 100 USD
  %[8]s order buy 10 KAL/USD --market
  %[8]s withdraw 20 USD
  %[8]s balance
`, len(manifest.Nodes), nodeURL, manifest.LedgerURL, manifest.EVM.RPCURL, manifest.EVM.Custody, manifest.EVM.WalletKeyFile,
		filepath.Join(options.Directory, devnet.ManifestFileName), options.Executable)
}

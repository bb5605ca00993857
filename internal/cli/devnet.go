package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/ledger"
)

func newDevnetCommand() *cobra.Command {
	var options devnet.RunOptions
	var profile ledger.Profile
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a local network: a simulated ledger, nodes and demo traders",
		Long: `Run a simulated ledger and one process for each node on loopback, with demo traffic in every market.

DIR/devnet.json lists the URLs and process ids while the network is ready. Ctrl-C stops every process,
and the same directory resumes the same chain.`,
		Example: `  kaldera devnet
  kaldera devnet --nodes 5 --dir /tmp/small --profile fast`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Profile = selectProfile(command, profile)
			return runDevnet(command, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", devnet.DefaultNodeCount, "number of nodes of a new devnet")
	flags.IntVar(&options.LedgerReplicaCount, "ledger-replicas", 1, "number of ledger replicas of a new devnet: 1, 3 or 5")
	flags.StringVar(&options.Directory, "dir", "devnet", "directory of the chain, keys and logs")
	addProfileFlag(command, &profile, "of a new devnet")
	addBlockIntervalFlag(command, &options.BlockInterval)
	flags.Float64Var(&options.ForkProbability, "fork-probability", 0.01, "share of blocks that fork, from 0 to 1")
	flags.IntVar(&options.LedgerPort, "ledger-port", 0, "port of the ledger (default: 8600, or any if that is in use)")
	flags.IntVar(&options.APIPort, "api-port", 0, "port of node 0's API and page (default: 8700, or any if that is in use)")
	flags.Bool(evmFlag, false, "settle on geth in place of the simulated ledger, with 25 nodes by default; needs make build-evm")
	flags.BoolVar(&options.HasTraffic, "traffic", true, "send demo traffic")
	return command
}

func runDevnet(command *cobra.Command, options devnet.RunOptions) (err error) {
	if options.NodeCount < 1 {
		return fmt.Errorf("--nodes is %d, expected at least 1", options.NodeCount)
	}
	if isInRange := options.ForkProbability >= 0 && options.ForkProbability <= 1; !isInRange {
		return fmt.Errorf("--fork-probability is %g, expected 0 to 1", options.ForkProbability)
	}
	if err := replication.ValidateReplicaCount(options.LedgerReplicaCount); err != nil {
		return fmt.Errorf("--ledger-replicas: %w", err)
	}
	if !command.Flags().Changed("ledger-replicas") {
		options.LedgerReplicaCount = 0
	}
	if !command.Flags().Changed("nodes") {
		options.NodeCount = 0
	}
	options.Executable, err = os.Executable()
	if err != nil {
		return err
	}
	if isEVM, _ := command.Flags().GetBool(evmFlag); isEVM {
		return executeEVMDevnet(command, options)
	}
	options.OnCrash = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "warning:", err) }
	options.OnReady = func(manifest *devnet.Manifest, replayOnlyDetail string) error {
		if replayOnlyDetail != "" {
			fmt.Fprintln(command.ErrOrStderr(), "warning: the devnet only serves reads:", replayOnlyDetail)
		}
		return printResult(command, manifest, func(output io.Writer) {
			printDevnetGuide(output, manifest, options.Directory)
		})
	}
	fmt.Fprintf(command.ErrOrStderr(), "Starting the ledger and the nodes in %s ...\n", options.Directory)
	return devnet.Run(command.Context(), options)
}

func printDevnetGuide(output io.Writer, manifest *devnet.Manifest, directory string) {
	nodeURL := manifest.Nodes[0].APIURL
	fmt.Fprintf(output, `The devnet is running with %d nodes. Ctrl-C stops it.

  Web page and API  %s
  Ledger            %s
  Network id        %s
  Custody address   %s
  All URLs and pids %s

Try this in another terminal:

`, len(manifest.Nodes), nodeURL, manifest.LedgerURL, manifest.NetworkID, manifest.CustodyAddress,
		filepath.Join(directory, devnet.ManifestFileName))
	if nodeURL != client.DefaultNodeURL {
		fmt.Fprintf(output, "  export KALDERA_NODE=%s\n", nodeURL)
	}
	for _, arguments := range []string{
		"key new", "faucet", "deposit 100 COIN", "book KAL/COIN", "order buy 10 KAL/COIN --market", "withdraw 20 COIN",
		"balance", "limit", "audit --ledger " + manifest.LedgerURL + " --node " + nodeURL,
	} {
		fmt.Fprintf(output, "  %s %s\n", os.Args[0], arguments)
	}
}

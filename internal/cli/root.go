package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

// Run executes the command in arguments and returns the process exit code. SIGINT and SIGTERM
// cancel the command's context.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return RunContext(ctx, arguments, stdout, stderr)
}

// RunContext is Run with a context in place of the signals.
func RunContext(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root, rejectEmptyArguments(arguments)
	if err == nil {
		command, err = root.ExecuteContextC(ctx)
	}
	if err != nil {
		// Parsing stops at the first invalid argument, which may come before --json.
		if slices.Contains(arguments, "--"+jsonFlag) {
			_ = root.PersistentFlags().Set(jsonFlag, "true") // The flag exists and the value is valid.
		}
		printError(command, err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "kaldera",
		Short: "A token exchange whose coins are held by a bonded multisig",
		Example: `  kaldera devnet                            # a local network; leave it running
  kaldera key new
  kaldera faucet
  kaldera deposit 100 COIN
  kaldera order buy 10 KAL/COIN --market
  kaldera withdraw 20 COIN`,
		Version:       getVersion(),
		Annotations:   map[string]string{},
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool(jsonFlag, false, "print one JSON object on standard output")
	root.AddCommand(requireDirectoryOwner(newLedgerCommand()), newArchiveCommand(), newAuditCommand())
	root.AddCommand(newNodeCommand(), newGatewayCommand())
	root.AddCommand(newDevnetCommand(), newScenarioCommand())
	root.AddCommand(newBenchCommand())
	root.AddCommand(newKeyCommand(), newFaucetCommand(), newDepositCommand(), newWithdrawCommand(), newTransferCommand(), newClaimCommand(), newIssueCommand())
	root.AddCommand(newOrderCommand(), newSwapCommand(), newQuoteCommand(), newCancelCommand(), newOrdersCommand(), newBalanceCommand(), newLookupCommand())
	root.AddCommand(newTradeKeyCommand(), newCancelAfterCommand(), newOfflineCommand(), newStatementCommand(), newConnectCommand())
	root.AddCommand(newMarketsCommand(), newTokensCommand(), newBookCommand(), newTradesCommand(), newLimitCommand(), newReservesCommand())
	root.AddCommand(newGenesisCommand(), newOperatorCommand(), newVersionCommand())

	root.AddCommand(newSimulateCommand())
	groupCommands(root)
	explainUsageErrors(root)
	requireDecimalIntegers(root)
	return root
}

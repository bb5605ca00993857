// Command kaldera-evm connects Kaldera's nodes to an EVM chain. It is separate from kaldera because it links go-ethereum.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "kaldera-evm", Short: "Settle Kaldera on an EVM chain", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newChainIDCommand(), newInitCommand(), newDeployCommand(), newVerifyCommand(), newRunCommand(), newDevnetCommand(), newScenarioCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}

package cli

import "github.com/spf13/cobra"

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Measure the speed of a node"}
	command.AddCommand(newBenchReplayCommand(), newBenchRecordCommand(), newBenchAPICommand())
	return command
}

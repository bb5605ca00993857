package cli

import "github.com/spf13/cobra"

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Measure the speed of a node or a network"}
	command.AddCommand(newBenchReplayCommand(), newBenchRecordCommand(), newBenchAPICommand())
	command.AddCommand(newBenchTradersCommand(), newBenchTradersTraceCommand(), newBenchTradersBidsCommand(),
		newBenchTradersMergeCommand(), newBenchTradersWorkerCommand())
	command.AddCommand(newBenchFillerCommand(), newBenchDownloadCommand())
	return command
}

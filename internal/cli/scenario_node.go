package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/node"
	"github.com/kaldera-market/kaldera/internal/node/config"
)

func newScenarioNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a test network's node with the faults of DIR/faults.json",
		Long: `Run a node like "kaldera node run", and inject the faults that DIR/faults.json lists into its connections.

It refuses every network but those of "kaldera devnet" and "kaldera scenario", whose keys are public.`,
		Example: "  kaldera scenario node --dir net/nodes/0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command, directory, func(settings *config.Config, logger *slog.Logger) (node.Environment, error) {
				injector, err := devnet.NewInjector(directory, settings, logger)
				if err != nil {
					return nil, fmt.Errorf("%s is not a node of a test network: %w", directory, err)
				}
				return injector, nil
			})
		},
	}
	addNodeDirectoryFlag(command, &directory)
	return command
}

package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/node"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/hugepage"
	"github.com/kaldera-market/kaldera/internal/util/memorylimit"
	"github.com/kaldera-market/kaldera/web"
)

// nodeGCPercent is the default of GOGC. The state holds few pointers, so collecting twice as often costs about
// 2% more CPU time and saves a fifth of the memory (journal/snapshots.md).
const nodeGCPercent = 50

// signerGarbageBytes spaces the collections of a small state, each of which scans the stacks of 200 peer goroutines.
const signerGarbageBytes = 32 << 20

// gatewayGarbageBytes spaces a gateway's collections, each of which scans the stacks of all its connections (journal/gateway-cost.md).
// On a saturated gateway, one stalls every request for most of a second (journal/gateway-overload.md).
const gatewayGarbageBytes = 1 << 30

func newNodeRunCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "run",
		Short: "Replay the ledger, co-sign payouts and serve the API",
		Long: `Replay the ledger, co-sign payouts and serve the API until SIGINT or SIGTERM.

The node reports "syncing", and neither signs nor serves state, until it has caught up with the
ledger. It logs to standard error.`,
		Example: "  kaldera node run --dir /var/lib/kaldera",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command, directory, newDefaultEnvironment)
		},
	}
	addNodeDirectoryFlag(command, &directory)
	return command
}

type environmentFactory func(*config.Config, *slog.Logger) (node.Environment, error)

func newDefaultEnvironment(*config.Config, *slog.Logger) (node.Environment, error) {
	return node.DefaultEnvironment{}, nil
}

func runNode(command *cobra.Command, directory string, newEnvironment environmentFactory) error {
	settings, err := config.Load(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; create it with `kaldera node init`, or name its directory with --dir", err)
	}
	if err != nil {
		return err
	}
	return runConfiguredNode(command, settings, newEnvironment)
}

func runConfiguredNode(command *cobra.Command, settings *config.Config, newEnvironment environmentFactory) error {
	defer ignoreBrokenPipes()()
	switch {
	case os.Getenv("GOGC") != "":
	case settings.IsGateway:
		go memorylimit.AllowGarbage(command.Context(), gatewayGarbageBytes, nodeGCPercent)
	default:
		go memorylimit.AllowGarbage(command.Context(), signerGarbageBytes, nodeGCPercent)
	}
	hugepage.AdviseHeap()
	go hugepage.PrefaultHeap(command.Context())
	if os.Getenv("GOMEMLIMIT") == "" {
		go memorylimit.Maintain(command.Context())
	}
	logger, flushLog := node.NewLogger(settings.Log, command.ErrOrStderr())
	defer flushLog()
	environment, err := newEnvironment(settings, logger)
	if err != nil {
		return err
	}
	return node.Run(command.Context(), node.Options{
		Config: settings, Logger: logger, Environment: environment, Page: web.GetPage(), Version: command.Root().Version,
	})
}

// ignoreBrokenPipes keeps a server running after the reader of its log has exited. By default, Go ends a process
// whose write to standard output or standard error raises SIGPIPE.
func ignoreBrokenPipes() (restore func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGPIPE)
	return func() { signal.Stop(signals) }
}

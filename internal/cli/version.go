package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/protocol"
)

// releaseVersion is set by scripts/release, which builds from an export without git metadata.
var releaseVersion string

// getVersion returns the release version, or else the module version that the Go toolchain recorded.
func getVersion() string {
	if info, found := debug.ReadBuildInfo(); found && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version and the newest supported rules version",
		Example: "  kaldera version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]any{
				"version": getVersion(), "rules_version": protocol.SupportedRulesVersion,
				"go_version": runtime.Version(), "platform": platform,
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "kaldera %s (rules version %d, %s, %s)\n", getVersion(), protocol.SupportedRulesVersion,
					runtime.Version(), platform)
			})
		},
	}
}

package cli

import (
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
)

// newProgressBar returns a bar on standard error. A total of -1 means that it is unknown.
func newProgressBar(command *cobra.Command, total int64, description string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total, progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionShowCount(), progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(time.Second), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetSpinnerChangeInterval(0)) // The goroutine of a timed spinner has a data race.
}

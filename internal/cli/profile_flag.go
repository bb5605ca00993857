package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/ledger"
)

func addProfileFlag(command *cobra.Command, profile *ledger.Profile, usage string) {
	command.Flags().TextVar(profile, "profile", ledger.ProfileStandard, "`profile` "+usage+": standard (3s blocks) or fast (250ms)")
	completeFlag(command, "profile", ledger.ProfileStandard.String(), ledger.ProfileFast.String())
}

// selectProfile returns nil unless the user has set --profile.
func selectProfile(command *cobra.Command, profile ledger.Profile) *ledger.Profile {
	if !command.Flags().Changed("profile") {
		return nil
	}
	return &profile
}

// addBlockIntervalFlag leaves interval at 0, which stands for the profile's, unless the user sets it.
func addBlockIntervalFlag(command *cobra.Command, interval *time.Duration) {
	command.Flags().Func("block-interval", "`time` between blocks, for tests; it changes no block count (default: that of the profile)",
		func(text string) (err error) {
			if *interval, err = time.ParseDuration(text); err == nil && *interval < time.Millisecond {
				return errors.New("expected at least 1ms")
			}
			return err
		})
}

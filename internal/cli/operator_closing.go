package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/protocol"
)

func newClosingVoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vote-closing",
		Short: "Vote to close the exchange and pay out every coin",
		Long: `Vote to close the exchange from a future block on. The vote must pass closing_notice_blocks, by default 30 days,
before that block. The exchange then closes all orders, pays every coin to its owner and releases the bonds.
Keep the nodes running until kaldera reserves reports that every coin is paid.`,
		Example: `  kaldera operator vote-closing --activation-in 31d --key owner.key
  kaldera operator vote-closing --key owner.key`,
		Args: cobra.NoArgs,
	}
	isCancellation := command.Flags().Bool("cancel", false, "vote to keep the exchange open, which replaces a closing that has not begun")
	activation := addActivationFlags(command)
	return runVote(command, func(ctx context.Context, owner *client.Trader, _ []string) (*receipt, error) {
		value := uint64(1)
		if *isCancellation {
			value = 0
		}
		return admin.CastVote(ctx, owner, protocol.VenueClosed, value, *activation)
	})
}

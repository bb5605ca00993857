package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const ballotExpiryHelp = "The ballot expires after a day, or when another approval or expulsion passes; then send it again."

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve OWNER_ADDRESS",
		Short: "Approve a candidate or a larger bond",
		Long: `Approve an operator for a total bond. Elections count the bond up to the amount that the threshold
of the elected weight has approved. An operator who leaves needs a new approval.
` + ballotExpiryHelp,
		Example: "  kaldera operator approve ADDRESS --bond 5000 --key owner.key",
		Args:    cobra.ExactArgs(1),
	}
	bond := command.Flags().String("bond", "", "largest total `amount` to approve (default: the operator's present bond)")
	isRevocation := command.Flags().Bool("revoke", false, "take back an approval that has not passed yet")
	command.MarkFlagsMutuallyExclusive("bond", "revoke")
	return runTransaction(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		operator, err := ledger.ParseAddress(arguments[0])
		if err != nil {
			return nil, err
		}
		if *isRevocation {
			return admin.SendBallot(ctx, owner, protocol.ApproveBond{Owner: operator})
		}
		if err := refuseEmptyFlags(command, "bond"); err != nil {
			return nil, err
		}
		return admin.ApproveBond(ctx, owner, operator, *bond)
	})
}

func newExpelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "expel OWNER_ADDRESS",
		Short: "Vote to unseat an operator",
		Long: `Support the expulsion of an operator. With the threshold of the elected weight, it leaves as if it had
asked to: at signers_min, only once a replacement joins. It forfeits nothing. That can lower the limit and evict bids.
` + ballotExpiryHelp,
		Example: "  kaldera operator expel ADDRESS --key owner.key",
		Args:    cobra.ExactArgs(1),
	}
	isRevocation := command.Flags().Bool("revoke", false, "take back the support")
	return runTransaction(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		operator, err := ledger.ParseAddress(arguments[0])
		if err != nil {
			return nil, err
		}
		return admin.SendBallot(ctx, owner, protocol.Expel{Owner: operator, Revoke: *isRevocation})
	})
}

func newVoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vote PARAMETER VALUE",
		Short: "Vote to change a parameter or the rules version",
		Long: `Vote to set PARAMETER to the integer VALUE from a future block on. The change passes if the threshold
casts identical votes within a day, and before that block. A large change, or one that concerns traders'
safety, must pass notice_blocks before it. bond_min, custody_cap and weight_max are in base units of the
bond asset: with 3 decimals, 5000000 means 5000.
Without --activation-height, a vote joins the open proposal with the same PARAMETER and VALUE.`,
		Example: `  kaldera operator vote taker_fee_basis_points 25 --activation-in 28800 --key owner.key
  kaldera operator vote taker_fee_basis_points 25 --key owner.key`,
		Args: cobra.ExactArgs(2),
		ValidArgsFunction: completeArgument(0,
			cobra.FixedCompletions(listParameterNames(), cobra.ShellCompDirectiveNoFileComp)),
	}
	activation := addActivationFlags(command)
	return runVote(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		parameter, value, err := parseParameterValue(arguments[0], arguments[1])
		if err != nil {
			return nil, err
		}
		return admin.CastVote(ctx, owner, parameter, value, *activation)
	})
}

func newMarketVoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vote-market MARKET",
		Short: "Vote to halt or resume a market, or to change its sizes",
		Long: `Vote on the rules of MARKET from a future block on. Rules without a flag keep their present values. The
change passes if the threshold casts identical votes within a day, and before that block.`,
		Example: `  kaldera operator vote-market ORE/USD --halt --activation-in 100 --key owner.key
  kaldera operator vote-market ORE/USD --resume --tick-size 0.01 --key owner.key`,
		Args: cobra.ExactArgs(1),
	}
	var change admin.MarketChange
	isHalt := command.Flags().Bool("halt", false, "stop trading; cancels go on")
	isResumption := command.Flags().Bool("resume", false, "resume trading")
	command.Flags().StringVar(&change.TickSize, "tick-size", "", "`amount` of the coin that divides every price")
	command.Flags().StringVar(&change.LotSize, "lot-size", "", "`amount` of the token that divides every quantity")
	command.Flags().StringVar(&change.OrderValueMin, "order-value-min", "", "smallest `amount` of the coin in an order")
	command.MarkFlagsMutuallyExclusive("halt", "resume")
	command.MarkFlagsOneRequired("halt", "resume", "tick-size", "lot-size", "order-value-min")
	activation := addActivationFlags(command)
	return runVote(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		if err := refuseEmptyFlags(command, "tick-size", "lot-size", "order-value-min"); err != nil {
			return nil, err
		}
		change.Market = arguments[0]
		if command.Flags().Changed("halt") {
			change.IsHalted = isHalt
		} else if command.Flags().Changed("resume") {
			change.IsHalted = new(!*isResumption)
		}
		return admin.CastMarketVote(ctx, owner, change, *activation)
	})
}

// refuseEmptyFlags keeps an unset shell variable from selecting the default of a flag.
func refuseEmptyFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	return nil
}

func addActivationFlags(command *cobra.Command) *admin.Activation {
	activation := new(admin.Activation)
	command.Flags().Uint64Var(&activation.Height, "activation-height", 0,
		"first `block` with the change (default: the open proposal's)")
	command.Flags().Uint32Var(&activation.DelayBlocks, "activation-in", 0,
		"if no such proposal is open, open one that activates after this many `blocks`")
	command.MarkFlagsMutuallyExclusive("activation-height", "activation-in")
	return activation
}

// runVote makes command cast a vote and print the tally.
func runVote(command *cobra.Command, castVote func(context.Context, *client.Trader, []string) (*receipt, error)) *cobra.Command {
	return runWithTrader(command, func(ctx context.Context, owner *client.Trader, arguments []string) error {
		outcome, err := castVote(ctx, owner, arguments)
		if err != nil {
			return err
		}
		return printResult(command, outcome, func(output io.Writer) {
			printOutcome(output, outcome)
			// The vote is cast, so a failure to read the tally must not fail the command.
			if governance, err := admin.GetGovernance(ctx, owner.Client()); err == nil {
				printProposals(output, governance)
			}
		})
	})
}

func listParameterNames() (names []string) {
	for parameter := range protocol.ParameterCount {
		names = append(names, parameter.String())
	}
	return names
}

func parseParameterValue(name, text string) (protocol.Parameter, uint64, error) {
	parameter, err := protocol.ParseParameter(name)
	if err != nil {
		return 0, 0, err
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, 0, fmt.Errorf("value %.40q of %s is not an unsigned integer: %w", text, parameter, errors.Unwrap(err))
	}
	return parameter, value, parameter.ValidateValue(value)
}

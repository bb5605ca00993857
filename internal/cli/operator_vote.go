package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const ballotExpiryHelp = `A ballot expires after a day. When an approval or expulsion passes, it voids the ballots that you sent
in other commands, and you must send those again. So name all operators of one round in one command.`

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve OWNER_ADDRESS...",
		Short: "Approve candidates or larger bonds",
		Long: `Approve each operator for a total bond. Elections count the bond up to the amount that the threshold
of the elected weight has approved. An operator who leaves needs a new approval.
` + ballotExpiryHelp,
		Example: "  kaldera operator approve ADDRESS_1 ADDRESS_2 ADDRESS_3 --bond 5000 --key owner.key",
		Args:    cobra.RangeArgs(1, registry.OperatorsMax),
	}
	bond := command.Flags().String("bond", "", "largest total `amount` to approve for each (default: its present bond)")
	isRevocation := command.Flags().Bool("revoke", false, "take back approvals that have not passed yet")
	command.MarkFlagsMutuallyExclusive("bond", "revoke")
	return runVote(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		operators, err := parseOwnerAddresses(command, arguments)
		if err != nil {
			return nil, err
		}
		if !*isRevocation {
			return admin.ApproveBonds(ctx, owner, operators, *bond)
		}
		var revocations []protocol.Operation
		for _, operator := range operators {
			revocations = append(revocations, protocol.ApproveBond{Owner: operator})
		}
		return admin.SendBallots(ctx, owner, revocations...)
	})
}

func newExpelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "expel OWNER_ADDRESS...",
		Short: "Vote to unseat operators",
		Long: `Support the expulsion of each operator. With the threshold of the elected weight, it loses its seat before
any operator that asked to leave: at signers_min, once a replacement joins. It forfeits nothing.
An expulsion can lower the limit and evict bids.
` + ballotExpiryHelp,
		Example: "  kaldera operator expel ADDRESS --key owner.key",
		Args:    cobra.RangeArgs(1, registry.OperatorsMax),
	}
	isRevocation := command.Flags().Bool("revoke", false, "take back the support")
	return runVote(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		operators, err := parseOwnerAddresses(command, arguments)
		if err != nil {
			return nil, err
		}
		var expulsions []protocol.Operation
		for _, operator := range operators {
			expulsions = append(expulsions, protocol.Expel{Owner: operator, Revoke: *isRevocation})
		}
		return admin.SendBallots(ctx, owner, expulsions...)
	})
}

func parseOwnerAddresses(command *cobra.Command, arguments []string) (owners []ledger.Address, _ error) {
	for index, argument := range arguments {
		owner, err := parseAccount(command, argument)
		if err != nil {
			return nil, fmt.Errorf("argument %d: %w", index+1, err)
		}
		if slices.Contains(owners, owner) {
			return nil, fmt.Errorf("argument %d repeats %s", index+1, owner)
		}
		owners = append(owners, owner)
	}
	return owners, nil
}

func newVoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vote PARAMETER VALUE",
		Short: "Vote to change a parameter or the rules version",
		Long: `Vote to set PARAMETER to the integer VALUE from a future block on. The change passes if the threshold
casts identical votes within a day, and before that block. A large change, or one that concerns traders'
safety, must pass notice_blocks before it. bond_min, custody_cap, weight_max, operation_fee and withdrawal_fee are in
base units of the bond asset: with 3 decimals, 5000000 means 5000. A parameter that counts blocks also takes a time, such as 10m.
Without --activation-height, a vote joins the open proposal with the same PARAMETER and VALUE.`,
		Example: `  kaldera operator vote taker_fee_basis_points 25 --activation-in 1d --key owner.key
  kaldera operator vote taker_fee_basis_points 25 --key owner.key`,
		Args: cobra.ExactArgs(2),
		ValidArgsFunction: completeArgument(0,
			cobra.FixedCompletions(listParameterNames(), cobra.ShellCompDirectiveNoFileComp)),
	}
	activation := addActivationFlags(command)
	return runVote(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		parameter, value, err := parseParameterValue(arguments[0], arguments[1], func() (ledger.Profile, error) {
			return admin.GetProfile(ctx, owner.Client())
		})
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
		Long: `Vote on the rules of MARKET from a future block on. The halt and the sizes are separate votes, and sizes
without a flag keep their present values. A change passes if the threshold casts identical votes within a
day, and before that block. Leave the other owners enough time.`,
		Example: `  kaldera operator vote-market ORE/USD --halt --activation-in 4h --key owner.key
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
		change.Market = arguments[0]
		if command.Flags().Changed("halt") {
			change.IsHalted = isHalt
		} else if command.Flags().Changed("resume") {
			change.IsHalted = new(!*isResumption)
		}
		return admin.CastMarketVote(ctx, owner, change, *activation)
	})
}

func addActivationFlags(command *cobra.Command) *admin.Activation {
	activation := new(admin.Activation)
	command.Flags().Uint64Var(&activation.Height, "activation-height", 0,
		"first `block` with the change (default: the open proposal's)")
	command.Flags().Func("activation-in", "if no such proposal is open, open one that activates after this `period`: "+periodSyntax,
		func(text string) (err error) {
			activation.Delay, err = parsePeriod(text)
			return err
		})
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
		printSuccess(command, outcome.ID, outcome, func(output io.Writer) {
			printOutcome(output, outcome)
			// The vote is cast, so a failure to read the tally must not fail the command.
			if governance, err := admin.GetGovernance(ctx, owner.Client()); err == nil {
				printProposals(output, governance, newOwnBallotDescriber(owner.Address()))
			}
		})
		return nil
	})
}

func listParameterNames() (names []string) {
	for parameter := range protocol.ParameterCount {
		names = append(names, parameter.String())
	}
	return names
}

// parseParameterValue calls getProfile only to convert a time to blocks.
func parseParameterValue(name, text string, getProfile func() (ledger.Profile, error)) (protocol.Parameter, uint64, error) {
	parameter, err := protocol.ParseParameter(name)
	if err != nil {
		return 0, 0, err
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err == nil {
		return parameter, value, nil
	}
	if !parameter.IsPeriod() {
		return 0, 0, fmt.Errorf("value %.40q of %s is not an unsigned integer: %w", text, parameter, errors.Unwrap(err))
	}
	period, err := parsePeriod(text)
	if err != nil {
		return 0, 0, fmt.Errorf("%s: %w", parameter, err)
	}
	profile, err := getProfile()
	return parameter, admin.CountBlocks(period, profile), err
}

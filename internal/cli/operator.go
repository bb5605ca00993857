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
	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const proofFlagUsage = "key proof `file` that the node's machine made with operator key-proof"

func newOperatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "operator",
		Short: "Join, govern and leave the signer set",
		Long: `key-proof, set-price and status run on the node's machine. The commands that take --key run
wherever the owner key is, and can use any node.`,
		Example: "  kaldera operator status\n  kaldera operator claim-fees --key owner.key",
	}
	command.AddCommand(newKeyProofCommand(), newSetPriceCommand(), newOperatorStatusCommand(), newOperatorListCommand())
	command.AddCommand(newBondCommand(), newReplaceKeyCommand(), newApproveCommand(), newVoteCommand())
	command.AddCommand(newLeaveCommand(), newClaimFeesCommand())
	return command
}

func newBondCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bond AMOUNT",
		Short: "Become a candidate or add to a bond",
		Long: `Move AMOUNT of the bond asset from the owner's exchange balance into its bond. A first bond also
registers the node of --proof. A bond withdraws an earlier request to leave.`,
		Example: "  kaldera operator bond 5000 --key owner.key --proof key-proof.json\n" +
			"  kaldera operator bond 250 --key owner.key",
		Args: cobra.ExactArgs(1),
	}
	proofPath := command.Flags().String("proof", "", proofFlagUsage)
	return runTransaction(command, func(ctx context.Context, owner *client.Trader, arguments []string) (_ *receipt, err error) {
		var proof *launch.KeyProof
		if *proofPath != "" {
			if proof, err = launch.LoadKeyProof(*proofPath); err != nil {
				return nil, err
			}
		}
		return launch.Bond(ctx, owner, arguments[0], proof)
	})
}

func newReplaceKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-key",
		Short: "Name a new signing key for the node",
		Long: `Replace the node's signing key by the one in --proof. The old key is not needed. If the new key
has no ledger account, the owner pays it one base unit of a coin to create one.`,
		Example: "  kaldera operator replace-key --key owner.key --proof key-proof.json",
		Args:    cobra.NoArgs,
	}
	proofPath := command.Flags().String("proof", "", proofFlagUsage)
	requireFlags(command, "proof")
	return runTransaction(command, func(ctx context.Context, owner *client.Trader, _ []string) (*receipt, error) {
		proof, err := launch.LoadKeyProof(*proofPath)
		if err != nil {
			return nil, err
		}
		return launch.RegisterKey(ctx, owner, proof)
	})
}

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "approve OWNER_ADDRESS",
		Short:   "Approve a candidate",
		Long:    "Approve a candidate. It is admitted for good once more than half of the signers' weight approves.",
		Example: "  kaldera operator approve ADDRESS --key owner.key",
		Args:    cobra.ExactArgs(1),
	}
	isRevocation := command.Flags().Bool("revoke", false, "take back the approval of a candidate that is not yet admitted")
	return runTransaction(command, func(ctx context.Context, owner *client.Trader, arguments []string) (*receipt, error) {
		candidate, err := ledger.ParseAddress(arguments[0])
		if err != nil {
			return nil, err
		}
		return owner.Execute(ctx, protocol.Approve{Candidate: candidate, Revoke: *isRevocation})
	})
}

func newVoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vote PARAMETER VALUE",
		Short: "Vote to change a parameter or the rules version",
		Long: `Vote to set PARAMETER to the integer VALUE from a future block on. The change passes if the signing
threshold casts identical votes before that block. Without --activation-height, a vote joins the open
proposal with the same PARAMETER and VALUE.`,
		Example: `  kaldera operator vote taker_fee_basis_points 25 --activation-in 28800 --key owner.key
  kaldera operator vote taker_fee_basis_points 25 --key owner.key`,
		Args: cobra.ExactArgs(2),
		ValidArgsFunction: completeArgument(0,
			cobra.FixedCompletions(listParameterNames(), cobra.ShellCompDirectiveNoFileComp)),
	}
	var vote protocol.Vote
	command.Flags().Uint64Var(&vote.ActivationHeight, "activation-height", 0,
		"first `block` with the new value (default: the open proposal's)")
	delayBlocks := command.Flags().Uint32("activation-in", 0,
		"if no such proposal is open, open one that activates after this many `blocks`")
	command.MarkFlagsMutuallyExclusive("activation-height", "activation-in")
	return runWithTrader(command, func(ctx context.Context, owner *client.Trader, arguments []string) (err error) {
		if vote.Parameter, vote.Value, err = parseParameterValue(arguments[0], arguments[1]); err != nil {
			return err
		}
		outcome, err := admin.CastVote(ctx, owner, vote, uint64(*delayBlocks))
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

// runOperation makes command send one operation that has no fields.
func runOperation(operation protocol.Operation, command *cobra.Command) *cobra.Command {
	command.Args = cobra.NoArgs
	return runTransaction(command, func(ctx context.Context, owner *client.Trader, _ []string) (*receipt, error) {
		return owner.Execute(ctx, operation)
	})
}

func newLeaveCommand() *cobra.Command {
	return runOperation(protocol.Unbond{}, &cobra.Command{
		Use:   "leave",
		Short: "Leave the signer set and unbond",
		Long: `Ask to leave. Keep the node running until operator status reports "unbonding". The bond and the
unclaimed fees return to the owner's balance after the unbonding period.`,
		Example: "  kaldera operator leave --key owner.key",
	})
}

func newClaimFeesCommand() *cobra.Command {
	return runOperation(protocol.ClaimFees{}, &cobra.Command{
		Use:     "claim-fees",
		Short:   "Move accrued fees to the owner's exchange balance",
		Example: "  kaldera operator claim-fees --key owner.key",
	})
}

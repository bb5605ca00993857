package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ops/launch"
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
	command.AddCommand(newBondCommand(), newReplaceKeyCommand(), newApproveCommand(), newExpelCommand())
	command.AddCommand(newVoteCommand(), newMarketVoteCommand(), newListingVoteCommand(), newDelistingVoteCommand(), newClosingVoteCommand())
	command.AddCommand(newLeaveCommand(), newClaimFeesCommand())
	return command
}

func newBondCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bond AMOUNT",
		Short: "Become a candidate or add to a bond",
		Long: `Move AMOUNT of the bond asset from the owner's exchange balance into its bond. A first bond also
registers the node of --proof. A bond withdraws an earlier request to leave. Like a first bond, an added
amount gives no weight until the threshold of the owners has approved the new total.`,
		Example: "  kaldera operator bond 5000 --key owner.key --proof key-proof.json\n" +
			"  kaldera operator bond 250 --key owner.key",
		Args: cobra.ExactArgs(1),
	}
	proofPath := command.Flags().String("proof", "", proofFlagUsage)
	return runWithTrader(command, func(ctx context.Context, owner *client.Trader, arguments []string) (err error) {
		var proof *launch.KeyProof
		if *proofPath != "" {
			proof, err = launch.LoadKeyProof(*proofPath)
			if err != nil {
				return err
			}
		}
		outcome, err := launch.Bond(ctx, owner, arguments[0], proof)
		if err != nil {
			return printReceipt(command, outcome, err)
		}
		printSuccess(command, outcome.ID, outcome, func(output io.Writer) {
			printOutcome(output, outcome)
			fmt.Fprintf(output, "The new total counts only once the threshold approves it. "+
				"Ask the signers' owners to run `kaldera operator approve %s`.\n", owner.Address())
		})
		return nil
	})
}

func newReplaceKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-key",
		Short: "Name a new signing key for the node",
		Long: `Replace the node's signing key by the one in --proof. The old key is not needed. The new key signs
from the next block on as the seat's substitute, until a rotation gives it the seat. If it has no ledger
account, the owner pays it one base unit of a coin to create one.`,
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
		if !launch.HasSubstitutes(owner.Network()) {
			printNotice(command, "before rules version 5, the new key signs only after a rotation that a threshold of the present keys has signed")
			return launch.RegisterKey(ctx, owner, proof)
		}
		outcome, err := launch.RegisterKey(ctx, owner, proof)
		if _, isRejected := errors.AsType[*client.RejectedError](err); isRejected && outcome != nil {
			printNotice(command, "the ledger has made %s the substitute key, although the exchange has not made it the signing key", proof.SigningKey)
		}
		return outcome, err
	})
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
unclaimed fees return to the owner's balance after the unbonding period, which starts then. The set never
shrinks below signers_min, so at that size the bond stays locked until a replacement joins.`,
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

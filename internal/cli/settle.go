package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
)

// settlesAnnotation marks the command whose failure leaves an earlier transaction unconfirmed, unless isDecided.
const settlesAnnotation = "settles"

// isDecided reports whether err, the failure of tx settle, is a final outcome of the transaction.
func isDecided(err error) bool {
	return errors.As(err, new(*client.RefusedError)) || errors.As(err, new(*outcomeError))
}

// computeSettleChecksum binds the arguments of tx settle to each other and to the chain. No node can, because none may know
// the transaction, and a no-op on another chain or with another sequence number would prove nothing about it.
// The checksum also carries IsWalletTransfer, which has no flag.
func computeSettleChecksum(unconfirmed *client.UnconfirmedError) string {
	encoded := fmt.Appendln(nil, unconfirmed.ChainID, unconfirmed.TransactionID, unconfirmed.Sender, unconfirmed.Lane, unconfirmed.Sequence)
	if unconfirmed.IsWalletTransfer {
		encoded = append(encoded, "wallet transfer"...)
	}
	digest := sha256.Sum256(encoded)
	return fmt.Sprintf("%x", digest[:4])
}

func formatSettleArguments(unconfirmed *client.UnconfirmedError) string {
	fromFlag := " --from " + unconfirmed.Sender.String()
	if unconfirmed.ChainID.IsEVM() { // api.FormatAccounts would give a trade-only key the form of a recipient.
		fromFlag = ""
	}
	return fmt.Sprintf("tx settle %s%s --lane %d --sequence %d --checksum %s",
		unconfirmed.TransactionID, fromFlag, unconfirmed.Lane, unconfirmed.Sequence, computeSettleChecksum(unconfirmed))
}

func newSettleTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settle TRANSACTION_ID [--from ADDRESS] --lane LANE --sequence NUMBER --checksum CHECKSUM",
		Short: "Decide a transaction whose command ended as unconfirmed",
		Long: `Offer the ledger a no-op with the sequence number of an unconfirmed transaction, and wait until a
final block holds one of the two. The hint of the unconfirmed command has the arguments. Add that
command's --key and --node.

This succeeds if the transaction executed. It fails with sequence_consumed if the transaction can never
execute, and with the exchange's reason if that rejected it. Only then is the first command safe to repeat.
After partially_executed or payment_refused, funds have moved. Every other failure has the code unconfirmed.`,
		Example: "  kaldera tx settle TRANSACTION_ID --from ADDRESS --lane 1 --sequence 17 --checksum 5f1c0a9e",
		Args:    cobra.ExactArgs(1),
	}
	addAnnotation(command, settlesAnnotation)
	var key keyFlag
	var unconfirmed client.UnconfirmedError
	key.register(command)
	key.registerAccount(command)
	addAddressFlag(command, &unconfirmed.Sender, "from", "`address` that sent the transaction, and whose key --key names (default: that of --key)")
	lane := command.Flags().Uint64("lane", 0, "the transaction's `lane`")
	command.Flags().Uint64Var(&unconfirmed.Sequence, "sequence", 0, "the transaction's sequence `number`")
	checksum := command.Flags().String("checksum", "", "the hint's `checksum` of the other arguments")
	requireFlags(command, "lane", "sequence", "checksum")
	waiting := waitFlags{confirmationName: "final"}
	waiting.registerTimeout(command)
	return waiting.runWithOptions(command, func(ctx context.Context, nodes *client.Client, options client.TraderOptions, arguments []string) error {
		if err := unconfirmed.TransactionID.UnmarshalText([]byte(arguments[0])); err != nil {
			return fmt.Errorf("TRANSACTION_ID: %w", err)
		}
		if *lane >= ledger.LaneCount {
			return fmt.Errorf("--lane is %d, expected less than %d", *lane, ledger.LaneCount)
		}
		unconfirmed.Lane = uint8(*lane)
		privateKey, account, err := key.loadKeyWithAccount()
		if err != nil {
			return err
		}
		options.Account = account
		trader, err := connectToNetwork(command, nodes, key.path, func(nodes *client.Client) (*client.Trader, error) {
			return nodes.NewTrader(ctx, privateKey, options)
		})
		if err != nil {
			return addHint(err, "the transaction may still execute; run this command again with a live --node of its network")
		}
		defer trader.Close()
		unconfirmed.ChainID, unconfirmed.Sender = trader.Network().ChainID, cmp.Or(unconfirmed.Sender, privateKey.Address())
		unconfirmed.IsWalletTransfer = *checksum != computeSettleChecksum(&unconfirmed)
		if *checksum != computeSettleChecksum(&unconfirmed) {
			return fmt.Errorf("--checksum does not match TRANSACTION_ID, --from or --key, --lane, --sequence and the node's chain %q; "+
				"copy the arguments from the hint, and add the --node and --key of the unconfirmed command", unconfirmed.ChainID)
		}
		outcome, err := trader.SettleTransaction(ctx, &unconfirmed)
		if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
			return addHint(err, "the transaction can never execute, so you can repeat its command")
		}
		return printReceipt(command, outcome, err)
	})
}

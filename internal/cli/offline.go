package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
)

// unsignedFlags make a command write its transaction to a file instead of signing it.
type unsignedFlags struct {
	outputPath string
	sender     ledger.Address
	sequence   uint64
}

func (f *unsignedFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.outputPath, "unsigned", "", "write the transaction to this new `file` for tx sign; send nothing")
	addAddressFlag(command, &f.sender, "from", "with --unsigned, the `address` of the offline key")
	command.Flags().Uint64Var(&f.sequence, "sequence", 0,
		"with --unsigned, the sequence `number`, to follow a file that is not yet submitted (default: the next)")
	command.MarkFlagsRequiredTogether("unsigned", "from")
	command.MarkFlagsMutuallyExclusive("unsigned", "key")
	command.MarkFlagsMutuallyExclusive("unsigned", "wait")
}

func (f *unsignedFlags) saveTransaction(command *cobra.Command, file *client.TransactionFile) error {
	if command.Flags().Changed("sequence") {
		file.Transaction.Sequence = f.sequence
	}
	// A mistyped path could name a key file.
	if _, err := os.Lstat(f.outputPath); err == nil {
		return fmt.Errorf("--unsigned names %s, which exists; remove it or name another file", f.outputPath)
	}
	return saveTransactionFile(command, f.outputPath, file)
}

func newOfflineCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tx",
		Short: "Sign with an offline key, or settle an unconfirmed transaction",
		Long: `Every command that sends a transaction takes --unsigned FILE --from ADDRESS. It then makes its
checks and writes the transaction to FILE. show and sign use no network.`,
		Example: `  kaldera withdraw 20 COIN --from ADDRESS --unsigned tx.json
  kaldera tx show tx.json --genesis genesis.json                   # on the offline machine
  kaldera tx sign tx.json --genesis genesis.json --key owner.key   # on the offline machine
  kaldera tx submit tx.json`,
	}
	command.AddCommand(newShowTransactionCommand(), newSignTransactionCommand(), newSubmitTransactionCommand(), newSettleTransactionCommand())
	return command
}

func newShowTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show FILE",
		Short:   "Decode a transaction file, with no network",
		Example: "  kaldera tx show tx.json --genesis genesis.json",
	}
	return runWithTransactionFile(command, func(_ string, file *client.TransactionFile) error {
		return printTransactionFile(command, file)
	})
}

func newSignTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sign FILE",
		Short:   "Add the signature to a transaction file, with no network",
		Example: "  kaldera tx sign tx.json --genesis genesis.json --key owner.key",
	}
	var flag keyFlag
	flag.register(command)
	return runWithTransactionFile(command, func(path string, file *client.TransactionFile) error {
		key, _, err := flag.loadKeyWithAccount()
		if err != nil {
			return err
		}
		if err := file.Sign(key); err != nil {
			return err
		}
		return saveTransactionFile(command, path, file)
	})
}

func newSubmitTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "submit FILE",
		Short:             "Send a signed transaction file and wait for its outcome",
		Example:           "  kaldera tx submit tx.json",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}
	var flags waitFlags
	flags.register(command)
	addAllowStalledFlag(command)
	return flags.runWithOptions(command,
		func(ctx context.Context, nodes *client.Client, options client.TraderOptions, arguments []string) error {
			file, err := loadTransactionFile(arguments[0])
			if err != nil {
				return err
			}
			trader, err := connectOfflineTrader(ctx, command, nodes, file.Transaction.Sender, options)
			if err != nil {
				return err
			}
			defer trader.Close()
			outcome, err := trader.SubmitFile(ctx, file)
			return printReceipt(command, outcome, addResigningHint(err))
		})
}

// runWithTransactionFile makes run the action of a command whose argument is a transaction file.
func runWithTransactionFile(command *cobra.Command, run func(path string, file *client.TransactionFile) error) *cobra.Command {
	genesisPath := command.Flags().String("genesis", "",
		"genesis `file` against which to check the transaction file's symbols, decimals and custody address")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		file, err := loadTransactionFile(arguments[0])
		if err != nil {
			return err
		}
		if *genesisPath == "" {
			printNotice(command, "warning: without --genesis, nothing verifies the file's symbols, decimals and custody address")
		} else if err := checkFileNetwork(file, *genesisPath); err != nil {
			return err
		}
		return run(arguments[0], file)
	}
	return command
}

func checkFileNetwork(file *client.TransactionFile, genesisPath string) error {
	genesis, err := config.LoadGenesis(genesisPath)
	if err != nil {
		return err
	}
	if err := file.VerifyExchange(genesis.ChainID, genesis.Custody.Address, &genesis.Catalog); err != nil {
		return fmt.Errorf("according to %s, %w; do not sign it", genesisPath, err)
	}
	return nil
}

func loadTransactionFile(path string) (*client.TransactionFile, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	file, err := client.DecodeTransactionFile(input)
	if err != nil {
		return nil, fmt.Errorf("transaction file %s: %w", path, err)
	}
	return file, nil
}

func saveTransactionFile(command *cobra.Command, path string, file *client.TransactionFile) error {
	encoded, err := file.Encode()
	if err != nil {
		return err
	}
	if err := fileio.Save(path, encoded, 0o600); err != nil {
		return err
	}
	return printTransactionFile(command, file)
}

func printTransactionFile(command *cobra.Command, file *client.TransactionFile) error {
	transaction := &file.Transaction
	isSigned := len(file.Signatures) > 0
	operations := file.DescribeOperations()
	result := map[string]any{
		"id": file.ComputeID(), "chain_id": file.ChainID, "sender": transaction.Sender, "lane": transaction.Lane,
		"sequence": transaction.Sequence, "expiry_height": transaction.ExpiryHeight, "signed": isSigned, "operations": operations,
	}
	expiry := "never"
	if transaction.ExpiryHeight != 0 {
		expiry = fmt.Sprint("after block ", transaction.ExpiryHeight)
	}
	if transaction.ExpiryTimeMs != 0 {
		result["expiry_time_ms"] = transaction.ExpiryTimeMs
		if timeText := "after " + api.FormatTimeMs(transaction.ExpiryTimeMs); transaction.ExpiryHeight == 0 {
			expiry = timeText
		} else {
			expiry += " or " + timeText
		}
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Transaction  %s\nChain        %q\n", file.ComputeID(), file.ChainID)
		fmt.Fprintf(output, "Sender       %s\n", transaction.Sender)
		fmt.Fprintf(output, "Sequence     %d in lane %d\n", transaction.Sequence, transaction.Lane)
		fmt.Fprintf(output, "Expires      %s\nSigned       %t\n", expiry, isSigned)
		for index, line := range operations {
			fmt.Fprintf(output, "%d. %s\n", index+1, line)
		}
	})
}

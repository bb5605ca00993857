package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Create, show, recover or replace a key", Example: "  kaldera key new\n  kaldera key show\n  kaldera key phrase"}
	command.AddCommand(newKeyNewCommand(), newKeyShowCommand(), newKeyPhraseCommand(), newKeyRecoverCommand(), newKeyRotateCommand())
	return command
}

func newKeyNewCommand() *cobra.Command {
	var flag keyFlag
	var isWallet bool
	command := &cobra.Command{
		Use:   "new",
		Short: "Create a key file",
		Long: `Create a key file that only you can read. An existing file is never overwritten.
Back up the file or its recovery phrase, which is shown on a terminal. Whoever has either controls the funds.`,
		Example: "  kaldera key new\n  kaldera key new --key owner.key\n  kaldera key new --evm --key wallet.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := createKeyFile(flag.path, isWallet)
			if err != nil {
				return addExistingKeyHint(err)
			}
			defer printNewPhrase(command, key)
			return printKey(command, flag.path, key, ledger.Address{}, "")
		},
	}
	flag.register(command)
	command.Flags().BoolVar(&isWallet, evmFlag, false, "create the key of an EVM wallet, which an account on an EVM chain needs")
	return command
}

func createKeyFile(path string, isWallet bool) (*ledger.PrivateKey, error) {
	if isWallet {
		return keyfile.CreateWallet(path)
	}
	key := keyfile.Generate()
	return key, keyfile.Save(path, key)
}

// formatKeyAddress returns the address of key in the form of the ledger on which key can spend a payment.
func formatKeyAddress(key *ledger.PrivateKey) string {
	if key.PublicKey().IsEVM() {
		return key.Address().FormatEVM()
	}
	return key.Address().String()
}

func newKeyShowCommand() *cobra.Command {
	var flag keyFlag
	var isAddressOnly, isGrantIDOnly bool
	command := &cobra.Command{
		Use:     "show",
		Short:   "Print a key's address and public key",
		Example: "  kaldera key show\n  kaldera transfer 5 KAL $(kaldera key show --key other.key --address)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, account, err := flag.loadKeyWithAccount()
			if err != nil {
				return err
			}
			if isGrantIDOnly {
				return printGrantID(command, flag.path, keyfile.GrantID{Key: key.Address(), Account: account})
			}
			if isAddressOnly {
				result := map[string]string{"address": formatKeyAddress(key)}
				return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, result["address"]) })
			}
			var accountText string
			if !account.IsZero() {
				if accountText, err = keyfile.LoadAccountText(flag.path); err != nil {
					return err
				}
			}
			return printKey(command, flag.path, key, account, accountText)
		},
	}
	flag.register(command)
	command.Flags().BoolVar(&isAddressOnly, "address", false, "print only the address")
	command.Flags().BoolVar(&isGrantIDOnly, "grant-id", false, "print only the grant id of a trade-only key")
	command.MarkFlagsMutuallyExclusive("address", "grant-id")
	return command
}

func addExistingKeyHint(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return addHint(err, "`kaldera key show` prints the existing key's address; for another key, add --key FILE")
	}
	return err
}

// printKey prints accountText and the grant id too, unless account is zero.
func printKey(command *cobra.Command, path string, key *ledger.PrivateKey, account ledger.Address, accountText string) error {
	result := map[string]any{"address": formatKeyAddress(key), "public_key": key.PublicKey(), "key_file": path}
	grantID := keyfile.GrantID{Key: key.Address(), Account: account}
	if !account.IsZero() {
		result["account"], result["grant_id"] = accountText, grantID.String()
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Address     %s\nPublic key  %s\nKey file    %s\n", result["address"], key.PublicKey(), path)
		if !account.IsZero() {
			fmt.Fprintf(output, "Trades for  %s\nGrant id    %s\n", accountText, grantID)
		}
	})
}

func printGrantID(command *cobra.Command, path string, id keyfile.GrantID) error {
	if id.Account.IsZero() {
		return fmt.Errorf("key file %s names no account; `kaldera trade-key new` creates one that does", path)
	}
	return printResult(command, map[string]string{"grant_id": id.String()}, func(output io.Writer) { fmt.Fprintln(output, id) })
}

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
	command := &cobra.Command{Use: "key", Short: "Create or show a key", Example: "  kaldera key new\n  kaldera key show"}
	command.AddCommand(newKeyNewCommand(), newKeyShowCommand())
	return command
}

func newKeyNewCommand() *cobra.Command {
	var flag keyFlag
	command := &cobra.Command{
		Use:   "new",
		Short: "Create a key file",
		Long: `Create a key file that only you can read. An existing file is never overwritten.
Back it up: whoever has the file controls the funds, and nothing can replace it.`,
		Example: "  kaldera key new\n  kaldera key new --key owner.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key := keyfile.Generate()
			if err := keyfile.Save(flag.path, key); errors.Is(err, fs.ErrExist) {
				return addHint(err, "`kaldera key show` prints the existing key's address; for another key, add --key FILE")
			} else if err != nil {
				return err
			}
			return printKey(command, flag.path, key)
		},
	}
	flag.register(command)
	return command
}

func newKeyShowCommand() *cobra.Command {
	var flag keyFlag
	var isAddressOnly bool
	command := &cobra.Command{
		Use:     "show",
		Short:   "Print a key's address and public key",
		Example: "  kaldera key show\n  kaldera transfer 5 KAL $(kaldera key show --key other.key --address)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := flag.loadKey()
			if err != nil {
				return err
			}
			if isAddressOnly {
				result := map[string]ledger.Address{"address": key.Address()}
				return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, key.Address()) })
			}
			return printKey(command, flag.path, key)
		},
	}
	flag.register(command)
	command.Flags().BoolVar(&isAddressOnly, "address", false, "print only the address")
	return command
}

func printKey(command *cobra.Command, path string, key *ledger.PrivateKey) error {
	result := map[string]any{"address": key.Address(), "public_key": key.PublicKey(), "key_file": path}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Address     %s\nPublic key  %s\nKey file    %s\n", key.Address(), key.PublicKey(), path)
	})
}

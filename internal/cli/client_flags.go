package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	nodeURLVariable = "KALDERA_NODE"
	keyFileVariable = "KALDERA_KEY"
)

// keyFlag is the --key flag.
type keyFlag struct {
	command *cobra.Command
	path    string
	// account is the --account flag, or zero.
	account ledger.Address
}

func (f *keyFlag) register(command *cobra.Command) {
	f.command = command
	defaultPath := os.Getenv(keyFileVariable)
	if directory, err := os.UserConfigDir(); err == nil {
		defaultPath = cmp.Or(defaultPath, filepath.Join(directory, "kaldera", "key.json"))
	}
	command.Flags().StringVar(&f.path, "key", defaultPath, "key `file` (env "+keyFileVariable+")")
}

func (f *keyFlag) registerAccount(command *cobra.Command) {
	addAddressFlag(command, &f.account, "account", "act for the account with this `address`, which granted --key (default: the one that its file names)")
}

// loadKey reads a key that acts for its own address.
func (f *keyFlag) loadKey() (*ledger.PrivateKey, error) {
	key, account, err := f.loadKeyWithAccount()
	if err == nil && !account.IsZero() {
		return nil, fmt.Errorf("key file %s: %w of account %s", f.path, keyfile.ErrTradeKey, account)
	}
	return key, err
}

// loadKeyWithAccount reads any key. The account is zero unless the file or --account names one.
func (f *keyFlag) loadKeyWithAccount() (*ledger.PrivateKey, ledger.Address, error) {
	key, account, err := keyfile.LoadWithAccount(f.path, f.account)
	if err == nil && !account.IsZero() && f.account.IsZero() && getChainID(f.command).IsEVM() {
		err = f.checkAccountForm()
	}
	return key, account, addMissingKeyHint(err)
}

// checkAccountForm refuses a key file whose account belongs to another ledger. The output would show it as a valid recipient.
func (f *keyFlag) checkAccountForm() error {
	text, err := keyfile.LoadAccountText(f.path)
	if err == nil {
		_, err = parseAccount(f.command, text)
	}
	if err != nil {
		return fmt.Errorf("the account of key file %s: %w", f.path, err)
	}
	return nil
}

func addMissingKeyHint(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return addHint(err, "create a key with `kaldera key new`, or name an existing one with --key or "+keyFileVariable)
	}
	return err
}

// resolveAddress returns the address that the optional argument or --account names, or else the key's account.
func (f *keyFlag) resolveAddress(arguments []string) (ledger.Address, error) {
	if len(arguments) > 0 {
		return parseAccount(f.command, arguments[0])
	}
	if !f.account.IsZero() {
		return f.account, nil
	}
	key, account, err := f.loadKeyWithAccount()
	if err != nil {
		return ledger.Address{}, err
	}
	if account.IsZero() && !key.PublicKey().IsEVM() && getChainID(f.command).IsEVM() { // Its address must not be shown in the 0x form.
		return account, fmt.Errorf("%w, and key %s names no account", client.ErrWalletRequired, key.Address())
	}
	return cmp.Or(account, key.Address()), nil
}

// runWithClient adds the --node flag to command and makes run its action.
func runWithClient(command *cobra.Command, run func(nodes *client.Client, arguments []string) error) *cobra.Command {
	defaultURLs := strings.Split(cmp.Or(os.Getenv(nodeURLVariable), client.DefaultNodeURL), ",")
	command.Flags().StringSlice("node", defaultURLs, "API `URL` of a node; repeat it for failover (env "+nodeURLVariable+")")
	if command.ValidArgsFunction == nil {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		nodes, err := newNodeClient(command)
		if err != nil {
			return err
		}
		// If no node answers, run reports that, or waits.
		if status, err := nodes.SelectLiveNode(command.Context()); err == nil {
			if err := selectChain(command, status.ChainID); err != nil {
				return err
			}
			printStatusWarning(command, status)
		}
		return run(nodes, arguments)
	}
	return command
}

func printStatusWarning(command *cobra.Command, status *api.Status) {
	if status.State == api.StateHalted {
		printNotice(command, "warning: the node halted at block %d and shows a frozen state: %s", status.Height, status.Detail)
	} else if problem := client.DescribeSettlement(status.Settlement); problem != "" {
		printNotice(command, "warning: %s", problem)
	}
	if closing := status.Settlement.Closing; closing != nil {
		printNotice(command, "warning: %s", closing.Describe())
	}
}

func newNodeClient(command *cobra.Command) (*client.Client, error) {
	nodeURLs, err := command.Flags().GetStringSlice("node")
	if err != nil {
		return nil, err
	}
	return client.New(nodeURLs...)
}

// requireFlags marks flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addAddressFlag refuses the zero address, which would be read as an absent flag.
func addAddressFlag(command *cobra.Command, address *ledger.Address, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		err := address.UnmarshalText([]byte(text))
		if err == nil && address.IsZero() {
			return errors.New("no key controls the zero address")
		}
		return cmp.Or(err, command.Flags().SetAnnotation(name, addressTextAnnotation, []string{text}))
	})
}

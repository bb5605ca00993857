package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

const phraseWarning = `Whoever has these words controls the funds. Keep them offline.
They are not an EVM wallet's phrase: such a wallet derives an unrelated key from them.`

func newKeyPhraseCommand() *cobra.Command {
	var flag keyFlag
	command := &cobra.Command{
		Use:     "phrase",
		Short:   "Print a key's recovery phrase",
		Long:    "Print the 24 BIP-39 words from which `kaldera key recover` restores the key.\n" + phraseWarning,
		Example: "  kaldera key phrase",
		Args:    refusePhraseArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := flag.loadKey() // The phrase of a trade-only key would lose its account.
			if err != nil {
				return err
			}
			phrase, err := keyfile.EncodePhrase(key)
			if err = cmp.Or(err, checkNoPendingRotation(flag.path, key)); err != nil {
				return err
			}
			result := map[string]any{"address": key.Address(), "phrase": phrase}
			if err := printResult(command, result, func(output io.Writer) { printPhrase(output, phrase) }); err != nil {
				return err
			}
			printPhraseWarning(command, key)
			return nil
		},
	}
	flag.register(command)
	return command
}

// checkNoPendingRotation keeps a key that may have been replaced from being offered as a backup.
func checkNoPendingRotation(path string, key *ledger.PrivateKey) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil //nolint:nilerr // The key has come from a pipe, which no rotation accepts.
	}
	if currentPath, isReplaced := strings.CutSuffix(path, keyfile.FormatReplacedSuffix(key)); isReplaced {
		return addHint(fmt.Errorf("a rotation has replaced the key in %s", path), "back up "+currentPath+" instead")
	}
	if _, err := os.Lstat(path + keyfile.NextSuffix); err == nil {
		return addHint(fmt.Errorf("%s holds an unfinished rotation, which may have replaced this key", path+keyfile.NextSuffix),
			"run `kaldera key rotate` to finish it, and back up both files until then")
	}
	return nil
}

func newKeyRecoverCommand() *cobra.Command {
	var flag keyFlag
	command := &cobra.Command{
		Use:   "recover",
		Short: "Create a key file from a recovery phrase",
		Long: `Create a key file from the 24 words of "kaldera key phrase" or of the web page, which it reads from
standard input. Case, spacing and numbering do not matter. An existing file is never overwritten.
Do not enter an EVM wallet's phrase: it gives an unrelated, empty account.`,
		Example: "  kaldera key recover\n  kaldera key recover --key owner.key < phrase.txt",
		Args:    refusePhraseArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			text, err := readPhrase(command)
			if err != nil {
				return fmt.Errorf("read recovery phrase: %w", err)
			}
			key, err := keyfile.DecodePhrase(text, flag.account)
			if errors.Is(err, keyfile.ErrAccountRequired) {
				return addHint(err, "add --account ADDRESS; the address has not changed, so an earlier key file or any of its payments shows it")
			} else if err != nil {
				return err
			}
			if err := keyfile.Save(flag.path, key); err != nil {
				return addExistingKeyHint(err)
			}
			return printKey(command, flag.path, key, ledger.Address{}, "")
		},
	}
	flag.register(command)
	addAddressFlag(command, &flag.account, "account", "`address` of the key's account, which the phrase of a rotated key needs")
	return command
}

// refusePhraseArguments is cobra.NoArgs with an error that quotes no argument.
func refusePhraseArguments(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return errors.New("the command takes no argument; `kaldera key recover` reads a phrase from standard input, " +
			"because other users and the shell's history can see arguments")
	}
	return nil
}

// getTerminalDescriptor returns false unless stream is a terminal.
func getTerminalDescriptor(stream any) (int, bool) {
	file, isFile := stream.(*os.File)
	if !isFile {
		return 0, false
	}
	return int(file.Fd()), term.IsTerminal(int(file.Fd()))
}

// readPhrase reads all of standard input. From a terminal it reads lines without an echo, until the phrase is complete.
func readPhrase(command *cobra.Command) (string, error) {
	descriptor, isTerminal := getTerminalDescriptor(command.InOrStdin())
	if !isTerminal {
		text, err := fileio.ReadBoundedText(command.InOrStdin(), keyfile.PhraseBytesMax)
		return string(text), err
	}
	// In raw mode no pasted line is echoed, and Ctrl-C ends the read instead of the process, which restores the terminal.
	state, err := term.MakeRaw(descriptor)
	if err != nil {
		return "", err
	}
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{command.InOrStdin(), command.ErrOrStderr()}, "")
	var text, line string
	for wordCount := 0; err == nil && wordCount < keyfile.PhraseWordCount && len(text) <= keyfile.PhraseBytesMax; {
		line, err = terminal.ReadPassword(fmt.Sprintf("Recovery phrase, from word %d of %d (not shown): ", wordCount+1, keyfile.PhraseWordCount))
		text += line + "\n"
		wordCount = len(keyfile.SplitPhrase(text))
	}
	return text, errors.Join(err, term.Restore(descriptor, state))
}

func printPhrase(output io.Writer, phrase string) {
	const wordsPerLine = 4
	var line string
	for index, word := range strings.Fields(phrase) {
		if line += fmt.Sprintf("%2d. %-10s", index+1, word); (index+1)%wordsPerLine == 0 {
			fmt.Fprintln(output, strings.TrimRight(line, " "))
			line = ""
		}
	}
}

func printPhraseWarning(command *cobra.Command, key *ledger.PrivateKey) {
	fmt.Fprintf(command.ErrOrStderr(), "This is the recovery phrase of %s.\n%s\n", key.Address(), phraseWarning)
	if key.IsSuccessor() {
		printNotice(command, "Write down that address too: the recovery of a rotated key asks for it.")
	}
}

// printNewPhrase shows the phrase of a new key on a terminal. Other output may be a log, so it only names the command.
func printNewPhrase(command *cobra.Command, key *ledger.PrivateKey) {
	phrase, err := keyfile.EncodePhrase(key)
	if isJSON, _ := command.Flags().GetBool(jsonFlag); err != nil || isJSON { // A wallet's key has no phrase.
		return
	}
	if _, isTerminal := getTerminalDescriptor(command.OutOrStdout()); !isTerminal {
		printNotice(command, "Back up the key: `kaldera key phrase` prints its recovery phrase.")
		return
	}
	fmt.Fprintln(command.OutOrStdout())
	printPhrase(command.OutOrStdout(), phrase)
	printPhraseWarning(command, key)
}

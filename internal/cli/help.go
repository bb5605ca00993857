package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

var commandGroups = []struct {
	title string
	names []string
}{
	{"Account", []string{"key", "faucet", "deposit", "withdraw", "transfer", "issue", "claim", "balance", "lookup", "statement", "tx"}},
	{"Trading", []string{"order", "swap", "quote", "cancel", "cancel-after", "trade-key", "connect", "orders", "markets", "tokens", "book", "trades", "limit", "reserves"}},
	{"Operating", []string{"node", "gateway", "operator", "genesis", "archive", "audit"}},
	{"Development", []string{"devnet", "ledger", "scenario", "simulate", "bench"}},
}

func groupCommands(root *cobra.Command) {
	for _, group := range commandGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title + ":"})
		for _, command := range root.Commands() {
			if slices.Contains(group.names, command.Name()) {
				command.GroupID = group.title
			}
		}
	}
}

// explainUsageErrors adds the usage line to every error about the arguments or flags of a command
// below parent. It also makes an unknown subcommand an error, which cobra does only at the root.
func explainUsageErrors(parent *cobra.Command) {
	parent.SetFlagErrorFunc(addUsageHint)
	for _, command := range parent.Commands() {
		if !command.Runnable() {
			command.Args, command.SuggestionsMinimumDistance = rejectUnknownSubcommand, 2
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		if validate := command.Args; validate != nil {
			command.Args = func(command *cobra.Command, arguments []string) error {
				return addUsageHint(command, validate(command, arguments))
			}
		}
		explainUsageErrors(command)
	}
}

func rejectUnknownSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
			return fmt.Errorf("unknown command %q; did you mean %s?", arguments[0], strings.Join(suggestions, " or "))
		}
	}
	return cobra.NoArgs(command, arguments)
}

func addUsageHint(command *cobra.Command, err error) error {
	return addHint(err, fmt.Sprintf("the usage is `%s`; `%s --help` has examples", command.UseLine(), command.CommandPath()))
}

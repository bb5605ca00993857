package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func parseCommandLine(arguments ...string) (*cobra.Command, error) {
	command, remaining, err := newRootCommand().Find(arguments)
	if err != nil {
		return nil, err
	}
	if err := command.ParseFlags(remaining); err != nil {
		return nil, err
	}
	return command, command.ValidateArgs(command.Flags().Args())
}

func TestIntegerFlagWithALeadingZeroIsDecimal(t *testing.T) {
	command := require.Value(parseCommandLine("cancel", "1", "--sequence", "010"))
	require.Equal(t, 10, require.Value(command.Flags().GetUint64("sequence")))
	_, err := parseCommandLine("devnet", "--nodes", "1e3")
	require.ErrorContains(t, err, "expected a decimal integer")
}

func TestEmptyValueIsNotReadAsAnAbsentOne(t *testing.T) {
	for _, arguments := range [][]string{
		{"cancel", "--all", ""},
		{"tx", "sign", "tx.json", "--genesis", ""},
		{"genesis", "assemble", "entry.json", "--allocations", ""},
		{"order", "replace", "1", "--quantity", "5", "--price", ""},
		{"operator", "set-price", "KAL/COIN", "", "--dir", t.TempDir()},
		{"withdraw", "1", "COIN", "--memo", "", "--to", ""},
		{"ledger", "init", "--dir", t.TempDir(), "--priority="},
	} {
		var output strings.Builder
		if exitCode := Run(arguments, &output, &output); exitCode != 1 || !strings.Contains(output.String(), "is empty") {
			t.Errorf("%q exits with %d and prints %q, expected a refusal of the empty value", arguments, exitCode, &output)
		}
	}
	require.Equal(t, 0, Run([]string{cobra.ShellCompRequestCmd, "order", ""}, io.Discard, io.Discard))
}

func TestEmptyMemoIsAccepted(t *testing.T) {
	require.NoError(t, rejectEmptyArguments([]string{"withdraw", "1", "COIN", "--memo", ""}))
	require.NoError(t, rejectEmptyArguments([]string{"deposit", "1", "COIN", "--memo="}))
}

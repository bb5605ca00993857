package cli

import (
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
	command := require.Value(parseCommandLine("order", "buy", "1", "KAL/COIN", "--expires-in", "010"))
	require.Equal(t, 10, require.Value(command.Flags().GetUint32("expires-in")))
	_, err := parseCommandLine("devnet", "--nodes", "1e3")
	require.ErrorContains(t, err, "expected a decimal integer")
}

func TestEmptyValueIsNotReadAsAnAbsentOne(t *testing.T) {
	for _, arguments := range [][]string{
		{"cancel", "--all", ""},
		{"tx", "sign", "tx.json", "--genesis", ""},
		{"genesis", "assemble", "entry.json", "--allocations", ""},
		{"order", "replace", "1", "--quantity", "5", "--price", ""},
	} {
		_, err := parseCommandLine(arguments...)
		require.ErrorContains(t, err, "is empty")
	}
	_, err := parseCommandLine("deposit", "1", "COIN", "--memo", "")
	require.NoError(t, err)
}

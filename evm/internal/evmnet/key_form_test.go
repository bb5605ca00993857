package evmnet_test

import (
	"bufio"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkKeyNeverHasWalletForm reads the outputs that name a trade-only key as a sender. Any wallet would pay its 0x form.
func (n *network) checkKeyNeverHasWalletForm(t *testing.T, bot walletUser, key *ledger.PrivateKey) {
	expectNoWalletForm := func(output string, sender *ledger.PrivateKey) {
		t.Helper()
		if strings.Contains(output, sender.Address().FormatEVM()) {
			t.Errorf("output has the 0x form of key %s: %s", sender.Address(), output)
		}
	}
	output := require.Value(bot.run("order", "sell", "10", "KAL/USD", "--price", "1", "--allow-far-price", "--wait", "included", "--json"))
	expectNoWalletForm(output, key)

	var hint []string
	for hint == nil { // The command may end before its interruption.
		output = bot.runUntilInterrupted("cancel", "--all")
		hint = regexp.MustCompile("`kaldera (tx settle .*)`").FindStringSubmatch(output)
	}
	expectNoWalletForm(output, key)
	bot.expectError("--evm-rpc", strings.Fields(hint[1])...)
	output, err := bot.run(append(strings.Fields(hint[1]), "--json", "--evm-rpc", n.GetRPCURL())...)
	if err != nil && !regexp.MustCompile("can never execute|unknown_order").MatchString(err.Error()) {
		t.Errorf("%s has not decided the transaction: %v", hint[1], err)
	}
	expectNoWalletForm(output, key)

	idleKey := ledger.NewPrivateKey(evmtest.DeriveSeed("idle key", 0))
	noOp := evmtest.SignOperations(n.Genesis.ChainID, idleKey, 0, protocol.NoOp{})
	require.Value(n.Derivers[0].SubmitTransactions(t.Context(), noOp))
	waittest.WaitUntil(t, "a block has the no-op", func() bool {
		output, _ = readKalderaOutput(t.Context(), "lookup", noOp.ComputeID().String(), "--json", "--node", n.Nodes()[0].URL)
		return strings.Contains(output, `"no_op"`)
	})
	expectNoWalletForm(output, idleKey)
}

// runUntilInterrupted interrupts the command after its first notice, and returns its standard error.
func (u walletUser) runUntilInterrupted(arguments ...string) string {
	command := newKalderaCommand(u.t.Context(), append(arguments, u.flags...)...)
	notices := bufio.NewReader(require.Value(command.StderrPipe()))
	require.NoError(u.t, command.Start())
	firstLine := require.Value(notices.ReadString('\n'))
	_ = command.Process.Signal(os.Interrupt) // It fails once the command has ended.
	rest := require.Value(io.ReadAll(notices))
	_ = command.Wait() // The caller judges the output.
	if !strings.HasPrefix(firstLine, "sent transaction") {
		u.t.Fatalf("output is %q, expected a sent transaction", firstLine+string(rest))
	}
	return firstLine + string(rest)
}

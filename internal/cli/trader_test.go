package cli_test

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

// traderSession runs commands against a network. The default key is that of trader 0.
type traderSession struct {
	*devnettest.Network
	t *testing.T
}

func startTraderSession(t *testing.T) *traderSession {
	network, keyPath := devnettest.Start(t, 2), filepath.Join(t.TempDir(), "key.json")
	if err := keyfile.Save(keyPath, network.Network.TraderKey(0)); err != nil {
		t.Fatal(err)
	}
	t.Setenv("KALDERA_NODE", network.Nodes()[0].URL+","+network.Nodes()[1].URL)
	t.Setenv("KALDERA_KEY", keyPath)
	t.Setenv("KALDERA_WAIT", "")
	t.Setenv("NEW_KEY", filepath.Join(t.TempDir(), "new.json"))
	t.Setenv("OTHER", network.Network.TraderKey(1).Address().String())
	t.Setenv("CUSTODY", network.Network.Custody.String())
	return &traderSession{network, t}
}

// runLine runs a command whose arguments are separated by spaces; a tilde stands for a space inside one.
func runLine(line string) (exitCode int, stdout, stderr string) {
	arguments := strings.Fields(line)
	for index, argument := range arguments {
		arguments[index] = os.ExpandEnv(strings.ReplaceAll(argument, "~", " "))
	}
	var output, errorOutput strings.Builder
	exitCode = cli.Run(arguments, &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

// requireOutput matches pattern against standard output, or standard error if expectedExitCode is 1.
func (s *traderSession) requireOutput(expectedExitCode int, line, pattern string) (submatches []string) {
	s.t.Helper()
	var exitCode int
	var outputs [2]string
	s.StepDuring(func() { exitCode, outputs[0], outputs[1] = runLine(line) })
	submatches = regexp.MustCompile("(?s)" +
		pattern).FindStringSubmatch(outputs[expectedExitCode])
	if exitCode != expectedExitCode || submatches == nil {
		s.t.Fatalf("kaldera %s: exit code %d, expected %d and %q\nstdout: %s\nstderr: %s", line, exitCode, expectedExitCode,
			pattern, outputs[0], outputs[1])
	}
	if strings.Contains(line, "--json") && json.Unmarshal([]byte(outputs[0]), new(map[string]any)) != nil {
		s.t.Fatalf("kaldera %s: standard output is not one JSON object: %s", line, outputs[0])
	}
	return submatches
}

func TestNewUserDepositsTradesAndWithdraws(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(1, "balance --key $NEW_KEY", "kaldera key new")
	s.requireOutput(0, "key new --key $NEW_KEY", "Address +kal1")
	s.requireOutput(1, "key new --key $NEW_KEY", "file exists")
	s.requireOutput(1, "cancel --all --key $NEW_KEY", "unknown_account.*kaldera faucet")
	s.requireOutput(0, "faucet --key $NEW_KEY", `COIN +[1-9]`)
	s.requireOutput(0, "deposit 100 coin --key $NEW_KEY", `100.000 COIN was credited.*\d, final\)`)
	s.requireOutput(0, "order sell 30 kal-coin --price 4.2 --id 7 --expires-in 5000", "Order 7 .* is open")
	s.requireOutput(0, "order replace 7 --price 4.1", "Order 7 .* is open")
	s.requireOutput(0, "order buy 10 KAL/COIN --market --key $NEW_KEY", "was filled.*buy +4.100 +10.000 +41.000")
	s.requireOutput(0, "book KAL/COIN", "4.100 +20.000")
	s.requireOutput(0, "trades KAL/COIN", "buy +4.100 +10.000")
	s.requireOutput(0, "markets", "KAL/COIN +- +4.100 +4.100 +10.000")
	s.requireOutput(0, "orders", "7 +KAL/COIN +sell +4.100 +30.000 +10.000 +GTC +open")
	s.requireOutput(1, "order buy 1 KAL/COIN --price 4.1 --time-in-force post-only --key $NEW_KEY --json",
		"would_trade.*hint: `kaldera book")
	s.requireOutput(0, "order buy 1 KAL/COIN --price 4 --key $NEW_KEY --wait included --json", `"status": "open"`)
	s.requireOutput(0, "limit", "In open bids +1.000 KAL")
	s.requireOutput(0, "cancel 7", `\d, final\)`)
	s.requireOutput(1, "cancel 7", "unknown_order")
	s.requireOutput(0, "cancel --all ORE/USD", "No order was open")
	s.requireOutput(1, "deposit 5 COIN --memo cancel~7", "deposit refund of 5.000 COIN .* was paid.*unknown_order")
	s.requireOutput(0, "lookup 7", "was cancelled.* 10.000 filled")
	s.requireOutput(0, "transfer 5 KAL $OTHER", "5.000 KAL was transferred")
	transferID := s.requireOutput(0, "transfer 2 USD $OTHER", `transferred on the ledger.*Transaction (\w+)`)[1]
	s.requireOutput(0, "lookup "+transferID, "2.000 USD +"+os.Getenv("OTHER")+`\nIncluded at \d{4}-`)
	s.requireOutput(0, "balance $OTHER", `USD +0.000 +0.000 +1002.000\nKAL +1005.000`)

	ids := s.requireOutput(0, "withdraw 20 COIN --to $OTHER --key $NEW_KEY",
		`paid by ledger transaction (\w+) in block \d+ \(final\).*Transaction (\w+)`)
	page, err := s.Ledger.ListTransfers(t.Context(), s.Network.Network.TraderKey(1).Address(), "", 1)
	if err != nil || page.Transfers[0].TransactionID.String() != ids[1] || page.Transfers[0].Amount != 20_000 {
		t.Fatalf("the recipient's last transfer is %+v, %v; expected 20 COIN by %s", page.Transfers, err, ids[1])
	}
	s.Nodes()[0].Kill()
	s.requireOutput(0, "lookup "+ids[2], ids[1])
	s.requireOutput(0, "lookup "+page.Transfers[0].Memo, ids[1])
	s.requireOutput(0, "lookup --key $NEW_KEY",
		"COIN +35.000 +4.000.*Open orders.*Fills.*100.000 COIN +credited.*20.000 COIN +withdrawal .* paid")
}

func TestMistakesAreCaughtBeforeAnythingIsSent(t *testing.T) {
	s := startTraderSession(t)
	for line, expected := range map[string]string{
		"deposit 100":                                      "usage is `kaldera deposit AMOUNT COIN",
		"deposit 1,000 COIN":                               `"1,000" is not a decimal number`,
		"deposit 0 COIN":                                   "amount is 0",
		"deposit 5 KAL":                                    "KAL is a token",
		"deposit 5 EUR":                                    "expected one of COIN, USD",
		"deposit 1000.001 COIN":                            "has 1000.000 COIN on the ledger",
		"deposit 5 COIN --memo bye~5~KAL":                  "memo",
		"deposit 5 COIN --wait soon":                       "expected final, included or submitted",
		"withdraw 5 COIN":                                  "kaldera deposit 5.000 COIN",
		"withdraw 5 COIN --to $CUSTODY":                    "custody address",
		"withdraw 5 COIN --to ${OTHER}q":                   "43 characters",
		"transfer 5 COIN $CUSTODY":                         "custody address",
		"transfer 1001 KAL $OTHER":                         "has 1000.000 KAL available",
		"order sel 5 KAL/COIN":                             "did you mean sell",
		"order sell 5 KAL/COIN":                            "exactly one of --price",
		"order sell 5 KAL/COIN --price 4 --market":         "exactly one of --price",
		"order sell 5 COIN/KAL --market":                   "expected one of KAL/COIN",
		"order sell 5 KAL/COIN --price 0.4":                "--allow-far-price",
		"order buy 5 KAL/COIN --price 40":                  "--allow-far-price",
		"order sell 5 KAL/COIN --price 4.0001":             "more than 3 decimals",
		"order sell 5 KAL/COIN --price 4 --id 0":           "--id",
		"order sell 5 KAL/COIN --market --time-in-force X": "expected one of GTC",
		"order replace 9 --price 4":                        "order 9",
		"operator bond 100":                                "is not an operator",
		"operator vote taker_fee_basis_points 5000":        "expected 0 to 1000",
		"operator vote taker_fee_basis_points 25":          "--activation-in",
		"lookup \x1b[2J":                                   `"\x1b[2J" is not a transaction id`,
	} {
		// No block is produced, so a command that sent a transaction would not return.
		if exitCode, stdout, stderr := runLine(line); exitCode != 1 || stdout != "" || !strings.Contains(stderr, expected) {
			t.Errorf("kaldera %s: exit code %d, output %q and %q; expected the error %q",
				line, exitCode, stdout, stderr, expected)
		}
	}
	account, err := s.Ledger.GetAccount(t.Context(), s.Network.Network.TraderKey(0).Address())
	if err != nil || account.PendingSequences != [ledger.LaneCount]uint64{} {
		t.Errorf("the trader's account is %+v, %v; expected no transaction", account, err)
	}
	s.requireOutput(0, "__complete deposit 5 $EMPTY", "^COIN\nUSD\n:")
	s.requireOutput(0, "__complete order buy 5 K", "^KAL/COIN\n")
	s.requireOutput(0, "__complete operator vote t", "taker_fee_basis_points")
}

func TestConcurrentAndInterruptedCommandsExecuteOnce(t *testing.T) {
	s := startTraderSession(t)
	s.StepDuring(func() {
		var commands sync.WaitGroup
		for range 8 {
			commands.Go(func() {
				if exitCode, _, stderr := runLine("deposit 1 COIN"); exitCode != 0 {
					t.Error(stderr)
				}
			})
		}
		commands.Wait()
	})
	ctx, interrupt := context.WithCancel(t.Context())
	stderr := &interruptingWriter{interrupt: interrupt}
	exitCode := cli.RunContext(ctx, []string{"deposit", "1", "COIN"}, io.Discard, stderr)
	advice := regexp.MustCompile("may still execute; .*run `kaldera (.*)`").FindStringSubmatch(stderr.text)
	if exitCode != 1 || advice == nil {
		t.Fatalf("an interrupted deposit has exit code %d and printed %q", exitCode, stderr.text)
	}
	s.Step()
	s.requireOutput(0, "balance", "COIN +9.000")
	s.requireOutput(0, advice[1], "was credited")
}

// interruptingWriter interrupts a command when it first reports progress.
type interruptingWriter struct {
	interrupt func()
	text      string
}

func (w *interruptingWriter) Write(text []byte) (int, error) {
	w.text += string(text)
	w.interrupt()
	return len(text), nil
}

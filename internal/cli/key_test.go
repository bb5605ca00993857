package cli_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// setStandardInput makes text the standard input of the next command.
func setStandardInput(t *testing.T, text string) {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	previous, input := os.Stdin, require.Value(os.Open(path))
	os.Stdin = input
	t.Cleanup(func() { os.Stdin, _ = previous, input.Close() })
}

func TestPhraseRecoversTheKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.json")
	t.Setenv("KALDERA_KEY", path)
	_, created, notice := runLine("key new")
	_, phrase, _ := runLine("key phrase")
	if strings.Contains(created+notice, phrase[:30]) || !strings.Contains(notice, "kaldera key phrase") {
		t.Fatalf("key new printed %q and %q, expected a hint and no phrase outside a terminal", created, notice)
	}
	runLine("key new --evm --key $KALDERA_KEY.wallet")
	runLine("trade-key new --key $KALDERA_KEY.trade --account " + strings.Fields(created)[1])
	runLine("key new --key $KALDERA_KEY.rotating")
	require.NoError(t, os.WriteFile(path+".rotating"+keyfile.NextSuffix, nil, 0o600))
	savedPhrase := "\ufeff" + strings.ToUpper(strings.ReplaceAll(phrase, "\n", "\r\n"))
	for line, expectedError := range map[string]string{
		"key phrase --key $KALDERA_KEY.rotating": "unfinished rotation",
		"key recover":                            "file exists",
		"key recover abandon ability":            "standard input",
		"key phrase --key $KALDERA_KEY.wallet":   "EVM wallet",
		"key phrase --key $KALDERA_KEY.trade":    "trade-only",
	} {
		setStandardInput(t, savedPhrase)
		if exitCode, _, stderr := runLine(line); exitCode != 1 || !strings.Contains(stderr, expectedError) || strings.Contains(stderr, "abandon") {
			t.Errorf("%s: exit code %d and %q, expected 1 and %q", line, exitCode, stderr, expectedError)
		}
	}
	setStandardInput(t, savedPhrase)
	if exitCode, _, stderr := runLine("key recover --key $KALDERA_KEY.2"); exitCode != 0 {
		t.Fatal(stderr)
	}
	if string(require.Value(os.ReadFile(path))) != string(require.Value(os.ReadFile(path+".2"))) {
		t.Fatal("the recovered file differs from the original")
	}
}

func TestRotationKeepsTheAccountAndDisablesTheOldKey(t *testing.T) {
	s := startTraderSession(t)
	owner := s.Network.Network.TraderKey(0).Address().String()
	t.Setenv("OWNER", owner)
	grantID := s.requireOutput(0, "trade-key new --key $NEW_KEY --account $OWNER", `Grant id +(\w+)`)[1]
	s.requireOutput(0, "trade-key grant --expires-in 1h "+grantID, "may trade")
	s.requireOutput(0, "order sell 5 KAL/COIN --price 4.2 --key $NEW_KEY", "is open")
	s.requireOutput(0, "cancel-after 1h --key $NEW_KEY", "was scheduled")
	s.requireOutput(1, "key rotate --key $NEW_KEY", "trade-only")

	t.Setenv("OLD_KEY", s.requireOutput(0, "key rotate", `final\).*Address +`+owner+`.*Old key +(\S+)`)[1])
	s.requireOutput(0, "orders --json", `"items": \[\]`)
	controls := s.requireOutput(0, "trade-key list --json", "(?s).+")[0]
	require.Equal(t, false, strings.Contains(controls, "cancel_all_height"))
	s.requireOutput(1, "order sell 5 KAL/COIN --price 4.2 --key $NEW_KEY", "not_authorized")
	s.requireOutput(0, "deposit 10 COIN", "was credited")
	s.requireOutput(1, "order sell 5 KAL/COIN --price 4.2 --key $OLD_KEY", "unauthorized.*has replaced this key")
	s.requireOutput(1, "withdraw 5 COIN --to $OTHER --key $OLD_KEY", "unauthorized.*has replaced this key")
	s.requireOutput(1, "key rotate --key $OLD_KEY", "already has another key")
	s.requireOutput(0, "withdraw 5 COIN --from $OWNER --unsigned $NEW_KEY.tx", "Signed +false")
	s.requireOutput(0, "tx sign $NEW_KEY.tx", "Signed +true")
	s.requireOutput(0, "tx submit $NEW_KEY.tx", "paid")

	phrase := s.requireOutput(0, "key phrase", ".+")[0]
	setStandardInput(t, phrase)
	s.requireOutput(1, "key recover --key $NEW_KEY.2", "needs the address of its account.*--account")
	setStandardInput(t, phrase)
	s.requireOutput(1, "key recover --key $NEW_KEY.2 --account $OTHER", "does not belong to account")
	setStandardInput(t, phrase)
	s.requireOutput(0, "key recover --key $NEW_KEY.2 --account $OWNER", owner)
	s.requireOutput(0, "withdraw 5 COIN --key $NEW_KEY.2", "paid")
}

func TestInterruptedRotationResumes(t *testing.T) {
	s := startTraderSession(t)
	owner := s.Network.Network.TraderKey(0).Address()
	for _, interruption := range []string{"pending", "included", "dropped"} {
		getAccount := func() ledger.Account { return require.Value(s.Ledger.GetAccount(t.Context(), owner)) }
		ctx, interrupt := context.WithCancel(t.Context())
		exitCodes := make(chan int)
		go func() { exitCodes <- cli.RunContext(ctx, []string{"key", "rotate"}, io.Discard, io.Discard) }()
		waittest.WaitUntil(t, "the ledger has the rotation", func() bool {
			account := getAccount()
			return account.PendingSequences != account.Sequences
		})
		interrupt()
		require.Equal(t, 1, <-exitCodes)
		if interruption != "pending" {
			s.Step()
		}
		if interruption == "dropped" {
			s.DropTransactions(owner, 1)
		}
		successor := require.Value(keyfile.Load(os.Getenv("KALDERA_KEY") + keyfile.NextSuffix)).PublicKey()
		s.requireOutput(0, "key rotate", "Public key +"+successor.String())
		require.Equal(t, successor, getAccount().Authority.Keys[0].Key)
		require.Equal(t, successor, require.Value(keyfile.Load(os.Getenv("KALDERA_KEY"))).PublicKey())
	}
}

package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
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
	savedPhrase := "\ufeff" + strings.ToUpper(strings.ReplaceAll(phrase, "\n", "\r\n"))
	for line, expectedError := range map[string]string{
		"key recover":                          "file exists",
		"key recover abandon ability":          "standard input",
		"key phrase --key $KALDERA_KEY.wallet": "EVM wallet",
		"key phrase --key $KALDERA_KEY.trade":  "trade-only",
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

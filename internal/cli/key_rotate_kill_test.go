package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestKilledRotationLeavesAWorkingKeyAndATrueBackup(t *testing.T) {
	s := startTraderSession(t)
	owner, path := s.Network.Network.TraderKey(0).Address(), os.Getenv("KALDERA_KEY")
	getAccount := func() ledger.Account { return require.Value(s.Ledger.GetAccount(t.Context(), owner)) }
	stepToFinality := func() {
		for range ledger.FinalityDepth + 1 {
			s.Step()
		}
	}
	// killRotation sends SIGKILL to a process of "key rotate" once the ledger has admitted its transaction.
	killRotation := func() {
		command := exec.Command(clitest.GetExecutable(t), "key", "rotate")
		require.NoError(t, command.Start())
		waittest.WaitUntil(t, "the ledger has the rotation", func() bool { account := getAccount(); return account.PendingSequences != account.Sequences })
		require.Value(keyfile.Load(path + keyfile.NextSuffix))
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	}
	// No signal can hit the steps between two writes, so those cases leave the files as the command does there.
	for _, step := range []struct {
		name      string
		interrupt func()
	}{
		{"while it creates the new key's file", func() { require.NoError(t, os.WriteFile(path+keyfile.NextSuffix, nil, 0o600)) }},
		{"before it sends", func() { require.Value(keyfile.PrepareSuccessor(path, owner)) }},
		{"in the mempool", killRotation},
		{"in the mempool, and again at its next start", func() { killRotation(); killRotation() }},
		{"in a block that is not final", func() { killRotation(); s.Step() }},
		{"in a block that a fork drops", func() { killRotation(); s.Step(); s.DropTransactions(owner, 1) }},
		{"in a final block", func() { killRotation(); stepToFinality() }},
		{"after it has copied the old key", func() {
			killRotation()
			stepToFinality()
			oldKey := require.Value(keyfile.Load(path))
			require.NoError(t, keyfile.Save(path+keyfile.FormatReplacedSuffix(oldKey), oldKey))
		}},
		{"after it has installed the new key", func() { killRotation(); stepToFinality(); require.Value(keyfile.InstallSuccessor(path)) }},
	} {
		t.Log("the rotation is killed", step.name)
		oldPhrase := s.requireOutput(0, "key phrase", ".+")[0]
		step.interrupt()
		if _, err := os.Stat(path + keyfile.NextSuffix); err == nil {
			s.requireOutput(1, "key phrase", "unfinished rotation")
			s.requireOutput(0, "key rotate", "has a new key")
		}
		stepToFinality()
		require.Equal(t, require.Value(keyfile.Load(path)).PublicKey(), getAccount().Authority.Keys[0].Key)

		t.Setenv("BACKUP", filepath.Join(t.TempDir(), "key.json"))
		phrase := s.requireOutput(0, "key phrase", ".+")[0]
		require.Equal(t, false, strings.Contains(phrase, oldPhrase))
		for _, replacedPath := range require.Value(filepath.Glob(path + ".replaced-*")) {
			s.requireOutput(1, "key phrase --key "+replacedPath, "rotation has replaced")
		}
		setStandardInput(t, phrase)
		s.requireOutput(0, "key recover --key $BACKUP --account "+owner.String(), owner.String())
		s.requireOutput(0, "cancel --all --key $BACKUP", "No order was open")
	}
}

func TestExpectedFailureRecoveryRefusesReplacedWords(t *testing.T) {
	s := startTraderSession(t)
	oldPhrase := s.requireOutput(0, "key phrase", ".+")[0]
	s.requireOutput(0, "key rotate", "has a new key")
	setStandardInput(t, oldPhrase)
	exitCode, _, _ := runLine("key recover --key $NEW_KEY")
	require.ExpectedFailure(t, "CALL-711", exitCode == 0)
	s.requireOutput(1, "cancel --all --key $NEW_KEY", "has replaced this key")
}

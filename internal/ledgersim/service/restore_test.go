package service_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// lostLedger is a stopped ledger with payments and a fork, and the directory of its stopped mirror.
type lostLedger struct {
	*servicetest.Fixture
	mirrorDirectory string
	head            ledger.BlockRef
	heads           ledgerapi.SignedHeads
	// custodyHistory holds account 0 after each block.
	custodyHistory []ledger.Account
}

func createLostLedger(t *testing.T) lostLedger {
	lost := lostLedger{Fixture: servicetest.NewFixture(t, 3, service.Config{IsManual: true}), mirrorDirectory: t.TempDir()}
	running := lost.StartMirror(lost.mirrorDirectory, lost.URL)
	for _, payment := range lost.SignPayments(4) {
		lost.SubmitTransactions(lost.Client, payment)
		lost.ProduceBlocks(1)
	}
	require.Value(lost.Fork(2, ledgerapi.ForkReorder))
	lost.head = lost.ProduceBlocks(2)
	for height := range lost.head.Height + 1 {
		lost.custodyHistory = append(lost.custodyHistory, require.Value(lost.Client.GetAccountAt(t.Context(), lost.Keys[0].Address(), height)))
	}
	lost.heads = require.Value(lost.Client.GetHeads(t.Context(), lost.head.Height))
	running.WaitForBlock(lost.head.Height)
	waittest.WaitUntil(t, "the mirror has the genesis state", func() bool {
		_, err := os.Stat(filepath.Join(lost.mirrorDirectory, datadir.GenesisStateFileName))
		return err == nil
	})
	running.Stop()
	require.NoError(t, lost.Close())
	return lost
}

func createKeyDirectory(t *testing.T, key *ledger.PrivateKey) string {
	directory := t.TempDir()
	require.NoError(t, keyfile.Save(filepath.Join(directory, datadir.ProducerKeyFileName), key))
	return directory
}

// expectRestoredLedger starts directory beside two empty replicas.
func (l lostLedger) expectRestoredLedger(t *testing.T, directory string) {
	replicas := ledgertest.NewReplicaSet(t, directory, 3, service.Config{IsManual: true})
	replicas.Start(0, 1, 2)
	// Only one replica proposes, and each passes the reports on to it.
	for index, server := range replicas.Servers {
		signers := l.Keys[:index/2] // Only the last report is signed, so the proposal stays open until then.
		waittest.WaitUntil(t, "the replica has taken a report", func() bool {
			status, err := server.Client.GetResumeStatus(t.Context())
			if err != nil {
				return false
			}
			require.Equal(t, l.head, status.Proposal.Head)
			return server.Client.SendReport(t.Context(), require.Value(ledgerapi.SignReport(ledgertest.ChainID, status.Proposal.Nonce, l.heads, signers))) == nil
		})
	}
	leader := replicas.Servers[replicas.WaitForLeader(0, 1, 2)]
	require.Equal(t, l.head, require.Value(leader.Client.GetInfo(t.Context())).Head)
	for height, expected := range l.custodyHistory {
		require.Equal(t, expected, require.Value(leader.Client.GetAccountAt(t.Context(), expected.Address, uint64(height))))
	}
	require.Equal(t, "attached", string(require.Value(leader.Client.GetAttachment(t.Context()))))
	l.SubmitTransactions(leader.Client, l.SignPayments(5)[4])
	require.Equal(t, l.head.Height+1, require.Value(leader.Step()).Height)
	require.Equal(t, 5, require.Value(leader.Client.GetAccount(t.Context(), servicetest.Recipient)).Balances[ledgertest.Coin])
}

func TestMirrorRestoresEveryBlockAfterAllReplicasAreLost(t *testing.T) {
	lost, directory := createLostLedger(t), createKeyDirectory(t, ledgertest.NewProducerKey())
	require.Equal(t, lost.head, require.Value(service.Restore(t.Context(), directory, service.RestoreOptions{MirrorDirectory: lost.mirrorDirectory, WatermarkDirectory: t.TempDir()})))
	lost.expectRestoredLedger(t, directory)
}

func TestBackupSuppliesTheGenesisStateThatAMirrorLacks(t *testing.T) {
	lost, directory := createLostLedger(t), createKeyDirectory(t, ledgertest.NewProducerKey())
	for _, source := range []string{lost.mirrorDirectory, lost.Directory} {
		require.NoError(t, os.WriteFile(filepath.Join(source, datadir.GenesisStateFileName), []byte("damaged"), 0o600))
	}
	options := service.RestoreOptions{MirrorDirectory: lost.mirrorDirectory, WatermarkDirectory: t.TempDir()}
	_, err := service.Restore(t.Context(), directory, options)
	require.ErrorContains(t, err, "pass --backup")
	options.BackupDirectory = lost.Directory
	require.Equal(t, lost.head, require.Value(service.Restore(t.Context(), directory, options)))
	lost.expectRestoredLedger(t, directory)
}

func TestRestoreRefusesAnotherKeyAnExistingLedgerAndAnotherBackup(t *testing.T) {
	lost, other := createLostLedger(t), servicetest.NewFixture(t, 4, service.Config{IsManual: true})
	require.NoError(t, other.Close())
	for expected, test := range map[string]struct{ directory, backupDirectory string }{
		"the blocks have key":    {createKeyDirectory(t, lost.Keys[0]), ""},
		"already holds a ledger": {lost.Directory, ""},
		"needs a copy":           {t.TempDir(), ""},
		"different ledgers":      {createKeyDirectory(t, ledgertest.NewProducerKey()), other.Directory},
	} {
		_, err := service.Restore(t.Context(), test.directory, service.RestoreOptions{MirrorDirectory: lost.mirrorDirectory, BackupDirectory: test.backupDirectory})
		require.ErrorContains(t, err, expected)
	}
}

// RESTORE-1: the recovery succeeded, and the replica could not start.
func TestRecoveryRefusesAMirrorsChain(t *testing.T) {
	lost := createLostLedger(t)
	chainPath := filepath.Join(lost.Directory, datadir.ChainDirectoryName)
	require.NoError(t, os.RemoveAll(chainPath))
	require.NoError(t, os.Rename(filepath.Join(lost.mirrorDirectory, datadir.ChainDirectoryName), chainPath))
	_, err := service.Recover(lost.Directory, service.RecoverOptions{WatermarkDirectory: t.TempDir()})
	require.ErrorContains(t, err, "kaldera ledger restore")
}

// RESTORE-1: a replica's older backup replaced blocks that only the mirror had.
func TestMirrorObjectsToABackupThatLacksItsBlocks(t *testing.T) {
	lost, directory := createLostLedger(t), createKeyDirectory(t, ledgertest.NewProducerKey())
	config := service.Config{IsManual: true, WatermarkDirectory: t.TempDir()}
	require.Value(service.Restore(t.Context(), directory, service.RestoreOptions{MirrorDirectory: lost.mirrorDirectory, WatermarkDirectory: config.WatermarkDirectory}))
	lost.RestartServer()
	running := lost.StartMirror(lost.mirrorDirectory, lost.URL)
	running.WaitForBlock(lost.ProduceBlocks(1).Height)
	running.Stop()

	// The mirror's first upstream never answers.
	outdated := ledgertest.Open(t, directory, config)
	silentURL := lost.StartFaultyUpstream(map[string]http.HandlerFunc{"/v1/": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }})
	running = lost.StartMirror(lost.mirrorDirectory, silentURL, outdated.URL)
	waittest.WaitUntil(t, "the mirror has objected, and shows that to its own clients", func() bool {
		status, _ := running.Client.GetResumeStatus(t.Context()) // It fails until the proposal is open.
		return strings.Contains(status.Objection, "lacks published blocks")
	})
}

func TestRestoreThatFailsAfterItHasWrittenTheChainCanBeRepeated(t *testing.T) {
	lost, directory := createLostLedger(t), createKeyDirectory(t, ledgertest.NewProducerKey())
	options := service.RestoreOptions{MirrorDirectory: lost.mirrorDirectory, WatermarkDirectory: t.TempDir()}
	unwritablePath := filepath.Join(directory, datadir.GenesisStateFileName)
	require.NoError(t, os.MkdirAll(filepath.Join(unwritablePath, "entry"), 0o700))
	_, err := service.Restore(t.Context(), directory, options)
	require.ErrorContains(t, err, datadir.GenesisStateFileName)
	require.NoError(t, os.RemoveAll(unwritablePath))
	require.Equal(t, lost.head, require.Value(service.Restore(t.Context(), directory, options)))
	_, err = service.Restore(t.Context(), directory, options)
	require.ErrorContains(t, err, "already holds a ledger")
}

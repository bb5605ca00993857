package service_test

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// restoredLedger is a single replica with two signers and a block interval of 1 s. It must be used in a synctest bubble.
type restoredLedger struct {
	*service.Producer
	directory string
	// initialDirectory is a backup of block 0.
	initialDirectory string
	config           service.Config
	signerKeys       []*ledger.PrivateKey
	// keptHeads end at the head, block 3. lostHeads end at block 8.
	keptHeads, lostHeads ledgerapi.SignedHeads
}

// startRestoredLedger recovers a backup after a reboot, and runs it until the test ends.
func startRestoredLedger(t *testing.T, options service.RecoverOptions) *restoredLedger {
	restored := createRestoredLedger(t)
	restored.recoverBackup(t, options)
	restored.startProducer(t)
	return restored
}

// createRestoredLedger returns a backup that is not recovered yet. Each of otherSigners controls a further priority account.
func createRestoredLedger(t *testing.T, otherSigners ...*ledger.PrivateKey) *restoredLedger {
	genesis, keys := ledgertest.NewGenesis(2)
	genesis.TimestampMs, genesis.Accounts[0].Authority = uint64(time.Now().UnixMilli()), ledgertest.NewAuthority(1, keys...)
	for _, key := range otherSigners {
		genesis.Accounts = append(genesis.Accounts,
			ledgersim.GenesisAccount{Address: key.Address(), Balances: []uint64{1}, IsPriority: true, Authority: ledgertest.NewAuthority(1, key)})
	}
	original, config := t.TempDir(), service.Config{BlockInterval: time.Second, WatermarkDirectory: t.TempDir()}
	require.NoError(t, service.Init(original, genesis,
		service.InitOptions{ProducerKey: ledgertest.NewProducerKey(), WatermarkDirectory: config.WatermarkDirectory}))
	restored := &restoredLedger{signerKeys: keys, initialDirectory: copyDirectory(t, original), config: config}
	restored.keptHeads = require.Value(runTimedLedger(t, original, config, 3*time.Second, ledgerapi.SignedHeads{}))
	restored.directory = copyDirectory(t, original)
	restored.lostHeads = require.Value(runTimedLedger(t, original, config, 5*time.Second, ledgerapi.SignedHeads{}))
	return restored
}

// recoverBackup recovers l.directory after a reboot.
func (l *restoredLedger) recoverBackup(t *testing.T, options service.RecoverOptions) service.Recovery {
	l.config.WatermarkDirectory = t.TempDir()
	options.WatermarkDirectory = l.config.WatermarkDirectory
	return require.Value(service.Recover(l.directory, options))
}

func (l *restoredLedger) startProducer(t *testing.T) {
	l.Producer = require.Value(service.Open(t.Context(), l.directory, l.config))
	var running sync.WaitGroup
	running.Go(func() { _ = l.Run(t.Context()) }) // hasLostHeads reports an exit.
	t.Cleanup(func() {
		running.Wait()
		require.NoError(t, l.Close())
	})
	synctest.Wait()
}

func (l *restoredLedger) showHeads(heads ledgerapi.SignedHeads, keys ...*ledger.PrivateKey) (statusCode int) {
	return servicetest.RecordResponse(l.Handler(), servicetest.NewHeadsRequest(heads, keys...)).Code
}

func (l *restoredLedger) hasNewBlock() bool {
	synctest.Wait()
	return servicetest.RecordResponse(l.Handler(), servicetest.NewLocalRequest("GET /v1/blocks/4", "")).Code == http.StatusOK
}

func (l *restoredLedger) hasLostHeads() bool {
	_, err := os.Stat(filepath.Join(l.directory, "lost-heads.json"))
	return err == nil
}

func TestLastSignerStopsARestoredLedgerAfterTheHeadCheckDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := startRestoredLedger(t, service.RecoverOptions{})
		require.Equal(t, http.StatusOK, restored.showHeads(restored.keptHeads, restored.signerKeys[0]))
		require.Equal(t, http.StatusOK, restored.showHeads(restored.keptHeads))
		require.Equal(t, http.StatusOK, restored.showHeads(restored.keptHeads, ledgertest.NewKey(2)))
		time.Sleep(service.SignerHeadsTimeout - time.Second)
		require.Equal(t, false, restored.hasNewBlock())
		restored.showHeads(restored.lostHeads, restored.signerKeys[1])
		require.Equal(t, true, restored.hasLostHeads())
	})
}

func TestRestoredLedgerResumesWithEverySignerOrAtTheTimeout(t *testing.T) {
	const margin, lateDelay = 100 * time.Millisecond, 2 * service.HeadCheckDuration
	for name, test := range map[string]struct {
		options service.RecoverOptions
		// signerCount signers show their heads after showDelay.
		signerCount              int
		showDelay, expectedDelay time.Duration
	}{
		"punctual signers": {signerCount: 2, expectedDelay: service.HeadCheckDuration},
		"late signers":     {signerCount: 2, showDelay: lateDelay, expectedDelay: lateDelay},
		"missing signer":   {signerCount: 1, expectedDelay: service.SignerHeadsTimeout},
		"accepted loss":    {options: service.RecoverOptions{AcceptsLoss: true}, expectedDelay: service.HeadCheckDuration},
		"abandoned blocks": {options: service.RecoverOptions{AbandonsLostBlocks: true}, expectedDelay: service.HeadCheckDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				restored := startRestoredLedger(t, test.options)
				time.AfterFunc(test.showDelay, func() {
					for _, key := range restored.signerKeys[:test.signerCount] {
						restored.showHeads(restored.keptHeads, key)
					}
				})
				time.Sleep(test.expectedDelay - margin)
				require.Equal(t, false, restored.hasNewBlock())
				time.Sleep(2 * margin)
				require.Equal(t, true, restored.hasNewBlock())
			})
		})
	}
}

// LEDGER-232: the second priority account stands for the custody account before a relaunch, whose keys run no node.
func TestExpectedFailureRebootAwaitsNoKeyOfAnAbandonedPriorityAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := createRestoredLedger(t, ledgertest.NewKey(2))
		restored.recoverBackup(t, service.RecoverOptions{})
		restored.startProducer(t)
		for _, key := range restored.signerKeys {
			require.Equal(t, http.StatusOK, restored.showHeads(restored.keptHeads, key))
		}
		time.Sleep(service.SignerHeadsTimeout - time.Second)
		if restored.hasNewBlock() {
			t.Fatal("LEDGER-232 no longer shows; make this a regression test, and remove its row from README.md")
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, true, restored.hasNewBlock())
		t.Log("expected failure LEDGER-232: blocks resumed only after SignerHeadsTimeout")
	})
}

func TestRebootedReplicasWithholdTheirChainUntilTheSignersHaveShownTheirHeads(t *testing.T) {
	f := startReplicas(t, 3, service.Config{BlockInterval: time.Hour})
	f.waitForRoles()
	f.ProduceBlocks(3)
	heads := f.FetchHeads(1, 2, 3)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes...)
	for _, directory := range f.Directories {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "development")))
	}
	f.Start(f.indexes...)
	_, followers := f.waitForRoles()
	for _, server := range f.Servers {
		require.Equal(t, true, server.BeginHeadCheck(t.Context()))
		server.SetHeadCheckEnd(time.Now())
		expectWithheldChain(t, server)
	}
	require.Equal(t, false, f.MayProduceBlock())
	require.NoError(t, f.Servers[followers[0]].Client.ShowHeads(ledgerhttp.WithSigningKeys(t.Context(), f.Keys[:1]), heads))
	require.Equal(t, true, f.MayProduceBlock())
}

func TestLeaderProducesNoBlockWhileItDecidesOnHeadsFromTheHeadCheck(t *testing.T) {
	t.Parallel()
	f, backup := newBackedUpFixture(t)
	lostHeads := f.FetchHeads(5, 6, 7)
	f.Directory = backup
	require.NoError(t, recoverDirectory(f, service.RecoverOptions{AbandonsLostBlocks: true}))
	f.RestartServer()
	f.BeginHeadCheck(t.Context())
	path := filepath.Join(backup, "accepted-losses.json")
	losses := require.Value(os.ReadFile(path))
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))

	for _, isWithinCheck := range []bool{true, false} {
		if isWithinCheck {
			f.SetHeadCheckEnd(time.Now().Add(time.Hour))
		}
		results := make(chan error, 1)
		go func() { results <- f.Client.ShowHeads(t.Context(), lostHeads) }()
		pipe := require.Value(os.OpenFile(path, os.O_WRONLY, 0)) // It returns once the decision reads the file.
		f.SetHeadCheckEnd(time.Now().Add(-time.Hour))
		mayProduceBlock := f.MayProduceBlock()
		require.Value(pipe.Write(losses))
		require.NoError(t, pipe.Close())
		servicetest.ExpectStatusCode(t, <-results, http.StatusConflict)
		require.Equal(t, !isWithinCheck, mayProduceBlock)
		require.Equal(t, true, f.MayProduceBlock())
	}
}

func TestFollowerAllowsForTheLeadersDecisionOnLostHeads(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{5 * time.Second: true, 7 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			restored := startRestoredLedger(t, service.RecoverOptions{AcceptsLoss: true})
			restored.SetHeadCheckEnd(time.Now().Add(-delay))
			require.NoError(t, restored.PostLostHeads(servicetest.NewHeadsRequest(restored.lostHeads)))
			require.Equal(t, expected, restored.hasLostHeads())
		})
	}
}

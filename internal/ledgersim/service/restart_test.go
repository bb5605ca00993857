package service_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func (f *fixture) fetchHeads(heights ...uint64) (heads ledgerapi.SignedHeads) {
	for _, height := range heights {
		heads.Headers = append(heads.Headers, ledger.CutSignedHeader(require.Value(f.Client.GetBlock(f.t.Context(), height))))
	}
	return heads
}

// newBackedUpFixture returns a ledger at block 7, and a copy of its directory at block 2.
func newBackedUpFixture(t *testing.T) (f *fixture, backup string) {
	f = newFixture(t, 2, service.Config{WatermarkDirectory: t.TempDir()})
	f.produceBlocks(2)
	require.NoError(t, f.Close())
	backup = copyDirectory(t, f.directory)
	f.restartServer()
	f.submitTransactions(f.Client, f.signPayments(1)...)
	f.produceBlocks(5)
	return f, backup
}

func (f *fixture) expectOpenError(expected string) {
	f.t.Helper()
	require.NoError(f.t, f.Close())
	_, err := service.Open(f.t.Context(), f.directory, f.config)
	require.ErrorContains(f.t, err, expected)
}

func (f *fixture) recoverDirectory(options service.RecoverOptions) error {
	require.NoError(f.t, f.Close())
	options.WatermarkDirectory = f.config.WatermarkDirectory
	_, err := service.Recover(f.directory, options)
	return err
}

func TestSingleReplicaRefusesAnOldCopyAndNeedsRecoveryAfterAReboot(t *testing.T) {
	f, backup := newBackedUpFixture(t)
	newest, withHeads := f.directory, service.RecoverOptions{Heads: []ledgerapi.SignedHeads{f.fetchHeads(5, 6, 7)}}
	f.directory = backup
	f.expectOpenError("the directory is old or damaged")
	require.ErrorContains(t, f.recoverDirectory(service.RecoverOptions{}), "has published Raft entry")

	f.config.WatermarkDirectory = t.TempDir()
	f.expectOpenError("kaldera ledger recover")
	require.ErrorContains(t, f.recoverDirectory(withHeads), "block 7 is signed, and the chain ends at 2")
	require.ErrorContains(t, f.recoverDirectory(service.RecoverOptions{HeightMin: 3}), "a node has block 3")
	f.directory = newest
	f.expectOpenError("kaldera ledger recover")
	require.NoError(t, f.recoverDirectory(withHeads))
	f.restartServer()
	require.Equal(t, 8, f.produceBlocks(1).Height)
}

func TestTruncatedChainIsRestoredFromTheRaftLog(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		f, _ := newBackedUpFixture(t)
		heads := f.fetchHeads(5, 6, 7)
		require.NoError(t, f.Close())
		require.NoError(t, os.Truncate(slices.Max(require.Value(filepath.Glob(filepath.Join(f.directory, "chain", "*.log")))), 100))
		if isRebooted {
			f.config.WatermarkDirectory = t.TempDir()
			require.NoError(t, f.recoverDirectory(service.RecoverOptions{Heads: []ledgerapi.SignedHeads{heads}}))
		}
		f.restartServer()
		require.Equal(t, heads, f.fetchHeads(5, 6, 7))
	}
}

func TestLeaderStopsWhenShownThatItLostBlocks(t *testing.T) {
	for expected, newBlockCount := range map[string]int{"block 7 is signed": 0, "another block 5 is signed and final": 9} {
		f, backup := newBackedUpFixture(t)
		heads := f.fetchHeads(5, 6, 7)
		f.directory = backup
		require.NoError(t, f.recoverDirectory(service.RecoverOptions{DiscardsWatermark: true}))
		f.restartServer()
		f.produceBlocks(newBlockCount)
		if f.Client.ShowHeads(t.Context(), heads) == nil {
			t.Fatal("the leader accepted the heads")
		}
		require.ErrorContains(t, f.Run(t.Context()), expected)
		f.expectOpenError("lost-heads.json")
		require.ErrorContains(t, f.recoverDirectory(service.RecoverOptions{}), expected)
	}
}

func TestOrphanedForgedAndUnlinkedHeadsDoNotStopTheLeader(t *testing.T) {
	f, _ := newBackedUpFixture(t)
	orphaned, forged := f.fetchHeads(5, 6, 7), f.fetchHeads(7)
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	for offset := range orphaned.Headers {
		require.NoError(t, f.Client.ShowHeads(t.Context(), ledgerapi.SignedHeads{Headers: orphaned.Headers[offset:]}))
	}
	forged.Headers[0][1] += 50
	unlinked := ledgerapi.SignedHeads{Headers: slices.Concat(orphaned.Headers[1:], f.fetchHeads(8).Headers)}
	for _, invalid := range []ledgerapi.SignedHeads{forged, unlinked, {}, f.fetchHeads(1, 2, 3, 4)} {
		expectStatusCode(t, f.Client.ShowHeads(t.Context(), invalid), http.StatusBadRequest)
	}
	require.Equal(t, 9, f.produceBlocks(1).Height)
}

func TestStreamedBlockThatIsNotStoredYetCausesNoStopAndNoStaleAnswer(t *testing.T) {
	f := newFixture(t, 2, service.Config{})
	blocks, resumeStorage := subscribeToBlocks(t, f.Client, 1), f.PauseStorage()
	var requests sync.WaitGroup
	requests.Go(func() { f.produceBlocks(1) })
	heads := ledgerapi.SignedHeads{Headers: [][]byte{ledger.CutSignedHeader((<-blocks.updates).Encoded)}}
	info, infoErr := f.Client.GetInfo(t.Context())
	var account ledger.Account
	var headsErr, accountErr error
	requests.Go(func() { headsErr = f.Client.ShowHeads(t.Context(), heads) })
	requests.Go(func() { account, accountErr = f.Client.GetAccount(t.Context(), recipient) })
	time.AfterFunc(100*time.Millisecond, resumeStorage) // The expected answers do not depend on this delay.
	requests.Wait()
	require.NoError(t, errors.Join(infoErr, headsErr, accountErr))
	require.Equal(t, []uint64{1, 1, 2}, []uint64{info.Head.Height, account.Height, f.produceBlocks(1).Height})
}

func TestTwoRestoredBackupsAndALaggingReplicaSignNoSecondHistory(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.Stop(f.indexes...)
	newest, backups := f.Directories[0], []string{copyDirectory(t, f.Directories[0]), copyDirectory(t, f.Directories[1])}
	f.Start(0, 1)
	f.useReplica(f.WaitForLeader(0, 1))
	published := f.produceBlocks(5)
	f.Stop(0, 1)
	copy(f.Directories, backups)
	f.Start(f.indexes...)
	f.expectNoService(f.indexes...)

	f.Stop(0)
	f.Directories[0] = newest
	f.Start(0)
	f.waitForRoles()
	f.expectHead(published, f.indexes...)
}

func TestRebootedReplicasResumeTogetherOrAfterRecovery(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	published := f.produceBlocks(3)
	heads := f.fetchHeads(1, 2, 3)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes...)
	f.Start(f.indexes...)
	f.waitForRoles()
	f.expectHead(published, f.indexes...)

	f.Stop(f.indexes...)
	f.Reboot(1)
	f.Start(0, 1)
	f.expectNoService(0, 1)
	require.Equal(t, true, strings.Contains(fetchMetrics(t, f.Servers[1]), "kaldera_replica_voting 0"))
	f.Stop(0, 1)
	_, err := service.Recover(f.Directories[1], service.RecoverOptions{})
	require.ErrorContains(t, err, "--replica-index")
	require.Value(f.recoverReplica(1, heads))
	f.Start(0, 1)
	f.WaitForLeader(0, 1)
	f.expectHead(published, 0, 1)
}

// The request arrives before any timeout tells the leader that it is cut off, as it does after a pause.
func TestLeaderThatCannotReachAMajorityAnswersNoRead(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, _ := f.waitForRoles()
	f.SetIsolated(leader, true)
	_, err := f.Client.GetAccount(t.Context(), recipient)
	expectStatusCode(t, err, http.StatusServiceUnavailable)
}

func TestUnrepeatableRequestWaitsForTheSuccessorOfASilentLeader(t *testing.T) {
	f := startReplicasSerially(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	f.SetIsolated(leader, true)
	require.Equal(t, ledger.SubmitAccepted, require.Value(f.Servers[followers[0]].Client.RequestFunds(t.Context(), recipient)).Code)
}

func TestStepFarIntoTheFutureIsRefused(t *testing.T) {
	f := newFixture(t, 2, service.Config{IsManual: true, EnableAdmin: true})
	url := fmt.Sprint(f.URL, "/v1/admin/step?timestamp_ms_min=", time.Now().AddDate(1, 0, 0).UnixMilli())
	response := require.Value(http.Post(url, "application/json", bytes.NewBufferString("{}"))) //nolint:bodyclose // The next line closes it.
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
}

func fetchMetrics(t *testing.T, server *ledgertest.Server) string {
	response, err := http.Get(server.URL + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	return string(require.Value(io.ReadAll(response.Body)))
}

func TestMetricsShowADeadReplicaAndCoverTheAlertRules(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	_, followers := f.waitForRoles()
	waitForPeerGauge := func(value int) {
		sample := fmt.Sprintf(`kaldera_replica_peer_connected{address="replica%d.invalid:1"} %d`, followers[0], value)
		waittest.WaitUntil(t, sample, func() bool { return strings.Contains(fetchMetrics(t, f.Server), sample) })
	}
	waitForPeerGauge(1)
	f.Stop(followers[0])
	waitForPeerGauge(0)
	metrics := fetchMetrics(t, f.Server)
	for _, path := range []string{"../../../deploy/ledger-alerts.yml", "../../../docs/ledger-replicas.md"} {
		for _, name := range regexp.MustCompile(`kaldera_\w+`).FindAllString(string(require.Value(os.ReadFile(path))), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s names %s, which a replica does not expose", path, name)
			}
		}
	}
}

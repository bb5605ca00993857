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
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var (
	discardedWatermark = consensus.Waivers{Reports: true, Watermarks: true}
	abandonment        = consensus.Waivers{Reports: true, Watermarks: true, Objections: true}
)

// newBackedUpFixture returns a ledger at block 7, and a copy of its directory at block 2.
func newBackedUpFixture(t *testing.T) (f *servicetest.Fixture, backup string) {
	f = servicetest.NewFixture(t, 2, service.Config{WatermarkDirectory: t.TempDir()})
	f.ProduceBlocks(2)
	require.NoError(t, f.Close())
	backup = copyDirectory(t, f.Directory)
	f.RestartServer()
	f.SubmitTransactions(f.Client, f.SignPayments(1)...)
	f.ProduceBlocks(5)
	return f, backup
}

func expectOpenError(f *servicetest.Fixture, expected string) {
	f.T.Helper()
	require.NoError(f.T, f.Close())
	_, err := service.Open(f.T.Context(), f.Directory, f.Config)
	require.ErrorContains(f.T, err, expected)
}

func recoverDirectory(f *servicetest.Fixture, options service.RecoverOptions) error {
	require.NoError(f.T, f.Close())
	options.WatermarkDirectory = f.Config.WatermarkDirectory
	_, err := service.Recover(f.Directory, options)
	return err
}

func TestSingleReplicaRefusesAnOldCopyAndNeedsRecoveryAfterAReboot(t *testing.T) {
	f, backup := newBackedUpFixture(t)
	newest, withHeads := f.Directory, service.RecoverOptions{Heads: []ledgerapi.SignedHeads{f.FetchHeads(5, 6, 7)}}
	f.Directory = backup
	expectOpenError(f, "the directory is old or damaged")
	require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{}), "has published Raft entry")

	f.Config.WatermarkDirectory = t.TempDir()
	expectOpenError(f, "kaldera ledger recover")
	require.ErrorContains(t, recoverDirectory(f, withHeads), "a node has block 7, and the chain ends at 2; abandoning the missing blocks loses at least 3 of the final ones")
	require.ErrorContains(t, recoverDirectory(f, service.RecoverOptions{HeightMin: 3}), "a node has block 3")
	f.Directory = newest
	expectOpenError(f, "kaldera ledger recover")
	require.NoError(t, recoverDirectory(f, withHeads))
	f.RestartServer()
	require.Equal(t, 8, f.ProduceBlocks(1).Height)
}

func TestTruncatedChainIsRestoredFromTheRaftLog(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		f, _ := newBackedUpFixture(t)
		heads := f.FetchHeads(5, 6, 7)
		require.NoError(t, f.Close())
		require.NoError(t, os.Truncate(slices.Max(require.Value(filepath.Glob(filepath.Join(f.Directory, "chain", "*.log")))), 100))
		if isRebooted {
			f.Config.WatermarkDirectory = t.TempDir()
			require.NoError(t, recoverDirectory(f, service.RecoverOptions{Heads: []ledgerapi.SignedHeads{heads}}))
		}
		f.RestartServer()
		require.Equal(t, heads, f.FetchHeads(5, 6, 7))
	}
}

func TestOrphanedForgedAndUnlinkedHeadsDoNotStopTheLeader(t *testing.T) {
	f, _ := newBackedUpFixture(t)
	orphaned, forged := f.FetchHeads(5, 6, 7), f.FetchHeads(7)
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	for offset := range orphaned.Headers {
		require.NoError(t, f.Client.ShowHeads(t.Context(), ledgerapi.SignedHeads{Headers: orphaned.Headers[offset:]}))
	}
	forged.Headers[0][1] += 50
	unlinked := ledgerapi.SignedHeads{Headers: slices.Concat(orphaned.Headers[1:], f.FetchHeads(8).Headers)}
	for _, invalid := range []ledgerapi.SignedHeads{forged, unlinked, {}, f.FetchHeads(1, 2, 3, 4)} {
		servicetest.ExpectStatusCode(t, f.Client.ShowHeads(t.Context(), invalid), http.StatusBadRequest)
	}
	require.Equal(t, 9, f.ProduceBlocks(1).Height)
}

func TestStreamedBlockThatIsNotStoredYetCausesNoStopAndNoStaleAnswer(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	blocks, resumeStorage := servicetest.SubscribeToBlocks(t, f.Client, 1), f.PauseStorage()
	var requests sync.WaitGroup
	requests.Go(func() { f.ProduceBlocks(1) })
	heads := ledgerapi.SignedHeads{Headers: [][]byte{ledger.CutSignedHeader((<-blocks.Updates).Encoded)}}
	info, infoErr := f.Client.GetInfo(t.Context())
	var account ledger.Account
	var headsErr, accountErr error
	requests.Go(func() { headsErr = f.Client.ShowHeads(t.Context(), heads) })
	requests.Go(func() { account, accountErr = f.Client.GetAccount(t.Context(), servicetest.Recipient) })
	time.AfterFunc(100*time.Millisecond, resumeStorage) // The expected answers do not depend on this delay.
	requests.Wait()
	require.NoError(t, errors.Join(infoErr, headsErr, accountErr))
	require.Equal(t, []uint64{1, 1, 2}, []uint64{info.Head.Height, account.Height, f.ProduceBlocks(1).Height})
}

func TestRebootedReplicasResumeTogetherOrAfterRecovery(t *testing.T) {
	f := startReplicas(t, 3, refusingConfig)
	f.waitForRoles()
	published := f.ProduceBlocks(3)
	heads := f.FetchHeads(1, 2, 3)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes...)
	f.Start(f.indexes...)
	f.waitForRoles()
	f.expectHead(published, f.indexes...)

	f.Stop(f.indexes...)
	f.Reboot(1)
	f.Start(0, 1)
	f.waitForJoinError(1, "an answer from every replica")
	require.Equal(t, true, strings.Contains(fetchMetrics(t, f.Servers[1]), "kaldera_replica_voting 0"))
	f.Stop(0, 1)
	_, err := service.Recover(f.Directories[1], service.RecoverOptions{})
	require.ErrorContains(t, err, "--replica-index")
	require.Value(f.recoverReplica(0, heads))
	require.Value(f.recoverReplica(1, heads))
	f.Start(0, 1)
	f.WaitForLeader(0, 1)
	f.expectHead(published, 0, 1)
}

// The request arrives before any timeout tells the leader that it is cut off, as it does after a pause.
func TestLeaderThatCannotReachAMajorityAnswersNoRead(t *testing.T) {
	f := startReplicas(t, 3, refusingConfig)
	leader, _ := f.waitForRoles()
	f.SetIsolated(leader, true)
	_, err := f.Client.GetAccount(t.Context(), servicetest.Recipient)
	servicetest.ExpectStatusCode(t, err, http.StatusServiceUnavailable)
}

func TestUnrepeatableRequestWaitsForTheSuccessorOfASilentLeader(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	f.SetIsolated(leader, true)
	require.Equal(t, ledger.SubmitAccepted, require.Value(f.Servers[followers[0]].Client.RequestFunds(t.Context(), servicetest.Recipient)).Code)
}

func TestStepFarIntoTheFutureIsRefused(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{IsManual: true, EnableAdmin: true})
	url := fmt.Sprint(f.URL, "/v1/admin/step?timestamp_ms_min=", time.Now().AddDate(1, 0, 0).UnixMilli())
	response := require.Value(http.Post(url, "application/json", bytes.NewBufferString("{}"))) //nolint:bodyclose // The next line closes it.
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
}

func TestStepGapMaxBoundsTheTimestampsOfStepsAndForks(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{IsManual: true, StepGapMax: time.Millisecond})
	getTimestampMs := func() uint64 {
		return require.Value(ledger.DecodeHeader(require.Value(f.Client.GetInfo(t.Context())).SignedHead)).TimestampMs
	}
	require.Value(f.Step())
	startMs := getTimestampMs()
	if startMs < ledger.DayMs {
		t.Fatalf("the first timestamp is %d, expected the current time", startMs)
	}
	time.Sleep(5 * time.Millisecond)
	require.Value(f.Step())
	require.Value(f.Fork(1, ledgerapi.ForkReorder))
	require.Equal(t, startMs+2, getTimestampMs())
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

func TestRecoveryChecksTheWatermarkOfEachIndexBeforeItChangesTheDirectory(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.Stop(1)
	backup := copyDirectory(t, f.Directories[1])
	f.Start(1)
	f.waitForRoles()
	f.waitForHead(f.ProduceBlocks(5), 1)
	f.Stop(f.indexes...)
	require.NoError(t, os.RemoveAll(f.Directories[1]))
	require.NoError(t, os.Rename(backup, f.Directories[1]))
	for _, options := range []service.RecoverOptions{{ResetsMembers: true}, {ReplicaIndex: new(2)}, {ReplicaIndex: new(1)}} {
		options.WatermarkDirectory = f.WatermarkDirectories[1]
		_, err := service.Recover(f.Directories[1], options)
		require.ErrorContains(t, err, "replica 1 has published Raft entry")
	}
	_, err := service.Recover(f.Directories[1], service.RecoverOptions{WatermarkDirectory: t.TempDir()})
	require.ErrorContains(t, err, "replica count is at most 3") // The refused reset has kept raft/.
}

func TestReplicasOfAnyIndexRecoverWithoutTheirRaftLogs(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	head := f.ProduceBlocks(3)
	f.waitForHead(head, f.indexes...)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes...)
	for _, index := range []int{1, 2} {
		require.NoError(t, os.RemoveAll(filepath.Join(f.Directories[index], "raft")))
		require.Value(f.recoverReplica(index))
		require.Value(f.recoverReplica(index))
	}
	f.Start(1, 2)
	f.WaitForLeader(1, 2)
	f.expectHead(head, 1, 2)
}

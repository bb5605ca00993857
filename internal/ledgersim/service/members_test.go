package service_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func (f *replicaFixture) changeReplicas(key *ledger.PrivateKey, change ledgerapi.ReplicaChange, indexes ...int) (ledgerapi.Replicas, error) {
	var urls []string
	for _, index := range indexes {
		urls = append(urls, f.Servers[index].URL)
	}
	return require.Value(ledgerhttp.NewFailoverClient(urls...)).ChangeReplicas(f.T.Context(), ledgertest.ChainID, key, change, func(string) {})
}

func (f *replicaFixture) moveReplica(oldIndex int) (connectURL func()) {
	return f.MoveReplica(oldIndex, ledgertest.NewProducerKey())
}

func TestAllReplicasMoveAndAMirrorFollowsThemAlsoAfterARestart(t *testing.T) {
	f := startReplicasSerially(t, 3, service.Config{})
	f.waitForRoles()
	f.SubmitTransactions(f.Client, f.SignPayments(1)...)
	head := f.ProduceBlocks(3)
	mirrorDirectory, firstURL := t.TempDir(), f.Servers[0].URL
	running := f.StartMirror(mirrorDirectory, firstURL)
	connectURLs := []func(){f.moveReplica(0), f.moveReplica(1), f.moveReplica(2)}
	f.waitForJoinError(0, "has been removed")
	f.indexes = []int{3, 4, 5}
	f.waitForRoles()
	f.expectHead(head, f.indexes...)
	running.WaitForBlock(f.ProduceBlocks(1).Height)
	path := filepath.Join(mirrorDirectory, ledgerhttp.DiscoveryFileName)
	waittest.WaitUntil(t, "the mirror has stored the last list", func() bool {
		stored, _ := os.ReadFile(path)
		return strings.Count(string(stored), `"url"`) == 3 && !strings.Contains(string(stored), "is_learner")
	})
	running.Stop()
	f.Stop(0, 1, 2)

	f.Stop(f.indexes...)
	f.Reboot(f.indexes...)
	f.Start(f.indexes...)
	for _, connectURL := range connectURLs {
		connectURL()
	}
	f.waitForRoles()
	f.StartMirror(mirrorDirectory, firstURL).WaitForBlock(f.ProduceBlocks(1).Height)
	require.Equal(t, 1, require.Value(f.Client.GetAccount(t.Context(), servicetest.Recipient)).Balances[ledgertest.Coin])

	f.Stop(f.indexes...)
	_, err := service.Open(t.Context(), f.Directories[3], service.Config{WatermarkDirectory: f.WatermarkDirectories[3]})
	require.ErrorContains(t, err, "second history")
	_, err = f.recoverReplica(3)
	require.NoError(t, err)
	f.Config.WatermarkDirectory, f.Directory = t.TempDir(), f.Directories[3]
	require.Value(service.Recover(f.Directory, service.RecoverOptions{ResetsMembers: true, WatermarkDirectory: f.Config.WatermarkDirectory}))
	f.RestartServer()
	require.Equal(t, head.Height+3, f.ProduceBlocks(1).Height)
}

func TestInvalidChangesAreRefused(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	producer := ledgertest.NewProducerKey()
	for expected, change := range map[string]ledgerapi.ReplicaChange{
		"would leave 2 voters": {Remove: f.GetAddress(0)},
		"must differ":          {},
		"not a host and port":  {Add: "delta", URL: "http://delta:8600"},
		"not a public http":    {Add: "delta.invalid:1", URL: "http://user:secret@delta.invalid"},
		"is a member with URL": {Add: f.GetAddress(1), URL: "http://delta.invalid"},
	} {
		_, err := f.changeReplicas(producer, change, f.indexes...)
		require.ErrorContains(t, err, expected)
	}
	_, err := f.changeReplicas(f.Keys[0], ledgerapi.ReplicaChange{Add: "delta.invalid:1", URL: "http://delta.invalid"}, f.indexes...)
	servicetest.ExpectStatusCode(t, err, http.StatusForbidden)
	require.Equal(t, ledgerapi.ReplicasVersion{}, require.Value(f.Client.GetReplicas(t.Context())).Version)
}

func TestRemovalCompletesThroughTheRemovedReplica(t *testing.T) {
	f := startReplicas(t, 5, refusingConfig)
	_, followers := f.waitForRoles()
	ctx, cancel := context.WithTimeout(t.Context(), servicetest.HangTimeout)
	defer cancel()
	change := ledgerapi.ReplicaChange{Remove: f.GetAddress(followers[0])}
	listed, err := f.Servers[followers[0]].Client.ChangeReplicas(ctx, ledgertest.ChainID, ledgertest.NewProducerKey(), change, func(string) {})
	require.NoError(t, err)
	require.Equal(t, 4, len(listed.Replicas))
	_, err = f.Servers[followers[0]].Client.ChangeReplicas(ctx, ledgertest.ChainID, ledgertest.NewProducerKey(), change, func(string) {})
	require.ErrorContains(t, err, "pass a member's URL")
}

func TestEmptiedReplicaRejoinsAfterAllThatItsFlagsNameHaveMoved(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	head := f.ProduceBlocks(3)
	f.moveReplica(0)
	f.moveReplica(1)
	f.Stop(0, 1, 2)
	f.ReplaceDisk(2)
	f.Start(2)
	f.indexes = []int{2, 3, 4}
	f.waitForRoles()
	f.waitForHead(head, 2)
}

func TestRemovedReplicaThatReturnsWithABackupLearnsOfItsRemoval(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	f.ProduceBlocks(3)
	f.Stop(0)
	backup := copyDirectory(t, f.Directories[0])
	f.Start(0)
	for index := range 3 {
		f.moveReplica(index)
	}
	f.Stop(0, 1, 2)
	f.Directories[0] = backup
	f.Reboot(0)
	f.Start(0)
	waittest.WaitUntil(t, "the replica knows of its removal", func() bool {
		return require.Value(f.Servers[0].Client.GetReplicaStatus(t.Context())).IsRemoved
	})
}

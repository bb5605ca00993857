package service_test

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// replicaFixture is a replicated ledger. The Server of its fixture is the one that useReplica selected.
type replicaFixture struct {
	*servicetest.Fixture
	*ledgertest.ReplicaSet
	indexes []int
}

// refusingConfig is for a test that expects a replica without a leader to refuse a request.
var refusingConfig = service.Config{Membership: replication.Membership{ElectionWaitTimeout: time.Millisecond}}

// startReplicas lets a request wait through an election of any length, unless config sets a timeout.
func startReplicas(t *testing.T, count int, config service.Config) *replicaFixture {
	t.Parallel()
	return startReplicasSerially(t, count, config)
}

// startReplicasSerially is for a test whose mirror waits through an election. That wait has a wall-clock timeout, so the
// election must not compete with the replicas of all parallel tests.
func startReplicasSerially(t *testing.T, count int, config service.Config) *replicaFixture {
	config.Membership.ElectionWaitTimeout = cmp.Or(config.Membership.ElectionWaitTimeout, servicetest.HangTimeout)
	config.EnableAdmin, config.IsManual = true, config.BlockInterval == 0
	single := servicetest.NewFixture(t, 3, config)
	require.NoError(t, single.Close())
	f := &replicaFixture{single, ledgertest.NewReplicaSet(t, single.Directory, count, config), []int{0, 1, 2, 3, 4}[:count]}
	f.Start(f.indexes...)
	return f
}

func (f *replicaFixture) useReplica(index int) { f.Server = f.Servers[index] }

// waitForRoles returns the leader and the followers once every replica serves.
func (f *replicaFixture) waitForRoles() (leader int, followers []int) {
	leader = f.WaitForLeader(f.indexes...)
	f.useReplica(leader)
	return leader, slices.DeleteFunc(slices.Clone(f.indexes), func(index int) bool { return index == leader })
}

func (f *replicaFixture) expectHead(expected ledger.BlockRef, indexes ...int) {
	f.T.Helper()
	for _, index := range indexes {
		require.Equal(f.T, expected, require.Value(f.Servers[index].Client.GetInfo(f.T.Context())).Head)
	}
}

// waitForHead is expectHead for followers that may not have applied the commit yet.
func (f *replicaFixture) waitForHead(expected ledger.BlockRef, indexes ...int) {
	f.T.Helper()
	for _, index := range indexes {
		waittest.WaitUntil(f.T, "the replica has the head", func() bool { return require.Value(f.Servers[index].Client.GetInfo(f.T.Context())).Head == expected })
	}
}

// expectNoService needs refusingConfig. The simulation of package consensus shows that a refusal lasts.
func (f *replicaFixture) expectNoService(indexes ...int) {
	f.T.Helper()
	for _, index := range indexes {
		_, err := f.Servers[index].Client.GetInfo(f.T.Context())
		servicetest.ExpectStatusCode(f.T, err, http.StatusServiceUnavailable)
	}
}

// waitForJoinError returns once the replica at index says why it does not take part.
func (f *replicaFixture) waitForJoinError(index int, expected string) {
	f.T.Helper()
	waittest.WaitUntil(f.T, "the replica reports: "+expected, func() bool {
		return strings.Contains(require.Value(f.Servers[index].Client.GetReplicaStatus(f.T.Context())).Waiting, expected)
	})
	f.expectNoService(index)
}

func (f *replicaFixture) recoverReplica(index int, heads ...ledgerapi.SignedHeads) (service.Recovery, error) {
	return service.Recover(f.Directories[index],
		service.RecoverOptions{ReplicaIndex: &index, WatermarkDirectory: f.WatermarkDirectories[index], Heads: heads})
}

func copyDirectory(t testing.TB, source string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(source)))
	for _, path := range require.Value(filepath.Glob(filepath.Join(copied, "*.key"))) {
		require.NoError(t, os.Chmod(path, 0o600))
	}
	return copied
}

func TestFollowerServesEveryCallAndReadsItsOwnWrites(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	_, followers := f.waitForRoles()
	f.useReplica(followers[0])
	payment := f.SignPayments(1)[0]
	f.SubmitTransactions(f.Client, payment)
	require.NoError(t, f.Client.SetHold(t.Context(), payment.Transaction.Sender, true))
	f.expectHead(require.Value(f.Client.Step(t.Context())), followers[0])
	f.ExpectStatus(payment, ledgerapi.StatePending, 0)
	require.NoError(t, f.Client.SetHold(t.Context(), payment.Transaction.Sender, false))
	require.Equal(t, ledger.SubmitAccepted, require.Value(f.Client.RequestFunds(t.Context(), servicetest.Recipient)).Code)
	fork := require.Value(f.Client.Fork(t.Context(), 1, ledgerapi.ForkReorder))
	require.Equal(t, []ledgerapi.Fork{fork}, require.Value(f.Client.ListForks(t.Context())))
	require.Equal(t, 1, len(require.Value(f.Client.ListHolds(t.Context()))))
	require.Equal(t, 1, require.Value(f.Client.GetAccountAt(t.Context(), payment.Transaction.Sender, 2)).Sequences[0])
	require.Equal(t, 2, len(require.Value(f.Client.ListTransfers(t.Context(), servicetest.Recipient, "", 0)).Transfers))
	require.Equal(t, "attached", string(require.Value(f.Servers[2].Client.GetAttachment(t.Context()))))
	for _, path := range []string{"/replica/files", "/raft/status", "/v1/admin/../../replica/files", "/v1/admin/%2e%2e/%2e%2e/replica/files"} {
		response := require.Value(http.Get(f.URL + path)) //nolint:bodyclose // The next line closes it.
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotFound, response.StatusCode)
	}
}

func TestDestroyedLeadersAreReplacedAndNothingPublishedIsLost(t *testing.T) {
	for _, count := range []int{3, 5} {
		t.Run(fmt.Sprint(count, " replicas"), func(t *testing.T) {
			f := startReplicas(t, count, service.Config{})
			for round, payment := range f.SignPayments(2) {
				leader, followers := f.waitForRoles()
				f.SubmitTransactions(f.Client, payment)
				published := f.ProduceBlocks(3)
				survivors := followers[:count/2+1]
				destroyed := append([]int{leader}, followers[count/2+1:]...)
				stream := servicetest.SubscribeToBlocks(t, f.Servers[survivors[0]].Client, 0)
				<-stream.Updates
				f.Stop(destroyed...)
				f.useReplica(f.WaitForLeader(survivors...))
				f.expectHead(published, survivors...)
				head := f.ProduceBlocks(1)
				for update := range stream.Updates {
					if update.HeadHeight > published.Height {
						t.Fatal("a stream outlived the leader, so its subscriber would not resubmit")
					}
				}
				for _, index := range destroyed {
					f.ReplaceDisk(index)
				}
				f.Start(destroyed...)
				f.waitForRoles()
				f.expectHead(head, f.indexes...)
				page := require.Value(f.Servers[leader].Client.ListTransfers(t.Context(), servicetest.Recipient, "", 0))
				require.Equal(t, round+1, len(page.Transfers))
			}
		})
	}
}

func TestIsolatedLeaderPublishesNothingAndDiscardsItsBlock(t *testing.T) {
	f := startReplicas(t, 3, refusingConfig)
	leader, followers := f.waitForRoles()
	f.ProduceBlocks(1)
	stream := servicetest.SubscribeToBlocks(t, f.Client, 1)
	stream.ExpectBlocks(0, 1, 1)
	f.SubmitTransactions(f.Client, f.SignPayments(1)...)
	f.SetIsolated(leader, true)
	_, err := f.Client.Step(t.Context())
	servicetest.ExpectStatusCode(t, err, http.StatusServiceUnavailable)
	for range stream.Updates {
		t.Error("the isolated leader published a block")
	}
	f.expectNoService(leader)

	f.useReplica(f.WaitForLeader(followers...))
	head := f.ProduceBlocks(4)
	f.SetIsolated(leader, false)
	f.waitForRoles()
	f.expectHead(head, f.indexes...)
	custody := require.Value(f.Servers[leader].Client.GetAccountAt(t.Context(), f.Keys[0].Address(), head.Height))
	require.Equal(t, 0, custody.Sequences[0])
}

func TestReadThatALeaderChangeInterruptsIsRepeated(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	f.SetIsolated(leader, true)
	require.Equal(t, "attached", string(require.Value(f.Servers[followers[0]].Client.GetAttachment(t.Context()))))
}

func TestMovedDirectoriesResumeTogetherButNeverAlone(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	published := f.ProduceBlocks(3)
	f.Stop(f.indexes...)
	for index, directory := range f.Directories {
		f.Directories[index] = copyDirectory(t, directory)
	}
	_, err := service.Open(t.Context(), f.Directories[0], service.Config{})
	require.ErrorContains(t, err, "one of 3 replicas")
	f.Start(f.indexes...)
	f.waitForRoles()
	f.expectHead(published, f.indexes...)
}

func TestLostMajorityResumesOnlyAfterTheSurvivorIsRecovered(t *testing.T) {
	f := startReplicas(t, 3, refusingConfig)
	survivor, lost := f.waitForRoles()
	published := f.ProduceBlocks(3)
	f.Stop(f.indexes...)
	f.ReplaceDisk(lost[0])
	f.ReplaceDisk(lost[1])
	f.Start(survivor, lost[0], lost[1])
	f.waitForJoinError(0, "some directories are empty")

	f.Stop(survivor)
	require.Equal(t, published, require.Value(f.recoverReplica(survivor)).Head)
	f.Start(survivor)
	f.waitForRoles()
	f.expectHead(published, f.indexes...)
}

func TestFollowerBehindTheRetainedLogCopiesTheChain(t *testing.T) {
	t.Run("healed at once", func(t *testing.T) { checkFollowerCopiesTheChain(t, false) })
	t.Run("healed after its timeout", func(t *testing.T) { checkFollowerCopiesTheChain(t, true) })
}

func checkFollowerCopiesTheChain(t *testing.T, waitsForTimeout bool) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	isolated := followers[0]
	getStatus := func() ledgerapi.ReplicaStatus {
		return require.Value(f.Servers[isolated].Client.GetReplicaStatus(t.Context()))
	}
	require.Value(f.Servers[isolated].Client.Step(t.Context()))
	loaded := f.Servers[isolated].GetLedger()
	f.SetIsolated(isolated, true)
	if waitsForTimeout {
		waittest.WaitUntil(t, "the isolated follower stops serving", func() bool { return !getStatus().IsServing })
	}
	f.useReplica(f.WaitForLeader(leader, followers[1]))
	f.SubmitTransactions(f.Client, f.SignPayments(1)...)
	require.Value(f.Fork(1, ledgerapi.ForkReorder))
	published := f.ProduceBlocks(270)
	f.SetIsolated(isolated, false)
	waittest.WaitUntil(t, "the follower has the leader's head", func() bool { return getStatus().Height == published.Height })
	f.waitForRoles()
	f.expectHead(published, isolated)
	// Under full blocks, a replay from the snapshot after each copy would take longer than the leader retains its entries.
	require.Equal(t, true, loaded != nil && loaded == f.Servers[isolated].GetLedger())
	f.useReplica(isolated)
	f.expectHead(require.Value(f.Client.Step(t.Context())), isolated)
	servicetest.SubscribeToBlocks(t, f.Client, 1).ExpectBlocks(1, 273, 1, 2, 3)
	require.Equal(t, 1, len(require.Value(f.Client.ListTransfers(t.Context(), servicetest.Recipient, "", 0)).Transfers))
}

func TestSplitShowsEachBranchToHalfOfAFollowersStreams(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	_, followers := f.waitForRoles()
	f.useReplica(followers[0])
	var streams [2]*servicetest.Subscription
	for index := range streams {
		streams[index] = servicetest.SubscribeToBlocks(t, f.Client, 0)
		streams[index].ExpectBlocks(0, 0, 0)
	}
	require.NoError(t, f.Client.StartSplit(t.Context(), 2))
	for range 2 {
		height := require.Value(f.Client.Step(t.Context())).Height
		streams[0].ExpectBlocks(0, height, height)
		streams[1].ExpectBlocks(1, height, height)
	}
	require.Value(f.Client.Step(t.Context()))
	streams[0].ExpectBlocks(1, 3, 1, 2, 3)
	streams[1].ExpectBlocks(1, 3, 3)
}

// testdata/v1 was written by release 979d1d4: a faucet payment, 3 blocks and a fork of depth 1.
func TestVersion1DirectoryBecomesAReplica(t *testing.T) {
	t.Parallel()
	set := ledgertest.NewReplicaSet(t, copyDirectory(t, "testdata/v1"), 3, service.Config{IsManual: true, EnableAdmin: true})
	set.Start(0, 1, 2)
	set.WaitForLeader(0, 1, 2)
	set.Stop(0)
	client := set.Servers[set.WaitForLeader(1, 2)].Client
	require.Equal(t, "d6e76c28d61353908b19a89c3af7827a3098c7ad28b89cc18c592ef3fe0a3238", require.Value(client.GetInfo(t.Context())).Head.Hash.String())
	for range 2 { // A fork replaces only blocks of the new epoch.
		require.Value(client.Step(t.Context()))
	}
	require.Value(client.Fork(t.Context(), 2, ledgerapi.ForkReorder))
	require.Equal(t, 2, len(require.Value(client.ListForks(t.Context()))))
	funded := require.Value(ledger.ParseAddress("kal1kurmddkl22ezqa5ksw0fxk5hpudyl2jcn966je"))
	require.Equal(t, 1_000_000, require.Value(client.GetAccount(t.Context(), funded)).Balances["COIN"])
}

func TestEmptyReplicaRetriesUntilAnotherOneListens(t *testing.T) {
	t.Parallel()
	set := ledgertest.NewReplicaSet(t, copyDirectory(t, "testdata/v1"), 3, service.Config{IsManual: true})
	var starting sync.WaitGroup
	starting.Go(func() { set.Start(1) })
	waittest.WaitUntil(t, "both other replicas were unreachable", func() bool { return set.FailedDialCount.Load() >= 2 })
	set.Start(0, 2)
	starting.Wait()
	set.WaitForLeader(0, 1, 2)
}

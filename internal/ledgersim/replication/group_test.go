package replication

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// electLeader returns the leader and the followers of three new replicas. It needs synctest's clock.
func electLeader(t *testing.T) (leader *Group, followers []*Group) {
	groups := startGroups(t, &pipeNetwork{listeners: map[string]*pipeListener{}}, 3)
	time.Sleep(2 * electionWaitTimeout)
	index := require.Value(groups[0].WaitForLeadership(t.Context())).LeaderIndex
	return groups[index], slices.Concat(groups[:index], groups[index+1:])
}

// openSingleGroup returns a new ledger's only replica, which has not been started.
func openSingleGroup(t testing.TB, watermarks consensus.WatermarkStore) *Group {
	machine := &positionStateMachine{positions: make([]wait.Value[store.Position], 1)}
	machine.positions[0].Store(store.Position{Index: 1, Term: 1})
	group := require.Value(Open(Config{
		Directory: t.TempDir(), Peers: require.Value(NewPeers(Membership{}, ledger.NewPrivateKey(ledger.Seed{1}))),
		StateMachine: machine, Watermarks: watermarks, IsFirstStart: true, Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(func() { require.NoError(t, group.Close()) })
	return group
}

// faultyWatermarks stores nothing. Each save returns err.
type faultyWatermarks struct{ err error }

func (*faultyWatermarks) LoadWatermark() (consensus.Watermark, error) {
	return consensus.Watermark{}, nil
}
func (w *faultyWatermarks) SaveWatermark(consensus.Watermark) error { return w.err }

func TestSingleReplicaHasNoElectionTimeoutAndStopsAtAFailedWrite(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		watermarks := new(faultyWatermarks)
		group := openSingleGroup(t, watermarks)
		require.Equal(t, 1, group.GetAppliedIndex())
		watermarks.err = io.ErrShortWrite
		time.AfterFunc(2*electionWaitTimeout, func() { group.Start(nil) })
		_, err := group.WaitForLeadership(t.Context())
		require.ErrorContains(t, err, "the ledger has stopped: short write")
	})
}

func TestSessionDiscardsTheMessagesThatPrecedeIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		group := openSingleGroup(t, new(faultyWatermarks))
		for range 2 { // Each contradicts the applied entry, so it would stop the replica.
			group.inbox <- &raftpb.Message{Type: new(raftpb.MsgApp), From: new(uint64(2)), Term: new(uint64(9)), Index: new(uint64(1)), LogTerm: new(uint64(9))}
		}
		group.Start(nil)
		synctest.Wait()
		require.NoError(t, context.Cause(group.Lifetime()))
		require.Equal(t, 2, require.Value(group.WaitForLeadership(t.Context())).Term)
	})
}

func TestFailedWriteOfAnEntryStopsTheReplicaAndCommitsNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		watermarks := new(faultyWatermarks)
		group := openSingleGroup(t, watermarks)
		group.Start(nil)
		leadership := require.Value(group.WaitForLeadership(t.Context()))
		synctest.Wait()
		watermarks.err = io.ErrShortWrite
		require.ErrorContains(t, group.Commit(leadership, nil, nil), ErrLeadershipEnded.Error())
		<-group.Lifetime().Done()
		require.ErrorContains(t, context.Cause(group.Lifetime()), "short write")
		require.Equal(t, false, group.IsVoting() || group.storage.GetStatus().IsLeader)
	})
}

func TestCommitReportsAnApplicationThatBeganBeforeTheLeadershipEnded(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		group := openSingleGroup(t, new(faultyWatermarks))
		group.Start(nil)
		leadership := require.Value(group.WaitForLeadership(t.Context()))
		require.NoError(t, group.Commit(leadership, nil, func(store.Position) error {
			group.Fail(io.EOF)
			synctest.Wait()
			return nil
		}))
	})
}

func TestLeaderWithoutAMajorityConfirmsNoReadAndThenRefusesAtOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leader, followers := electLeader(t)
		leadership := require.Value(leader.WaitForLeadership(t.Context()))
		require.NoError(t, leader.ConfirmRead(leadership.Lifetime, 0))
		for _, follower := range followers {
			follower.Fail(io.EOF)
		}
		synctest.Wait()
		require.NoError(t, leader.ConfirmRead(leadership.Lifetime, ReadAgeUsual))
		require.ErrorContains(t, leader.ConfirmRead(leadership.Lifetime, 0), ErrLeadershipEnded.Error())
		lossTime := time.Now()
		for range 2 {
			_, err := leader.WaitForLeadership(t.Context())
			require.ErrorContains(t, err, ErrNoLeader.Error())
			require.Equal(t, electionWaitTimeout, time.Since(lossTime))
		}
		_, err := remoteReplicas{followers[0]}.CommitBarrier(t.Context(), leader.Peers.Index)
		require.ErrorContains(t, err, "leader changed")
	})
}

func TestFollowerAbandonsALeaderWhoseConnectionClosesWithinOneTick(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leader, followers := electLeader(t)
		leadership := require.Value(followers[0].WaitForLeadership(t.Context()))
		leader.Fail(io.EOF)
		time.Sleep(TickInterval)
		synctest.Wait()
		require.ErrorContains(t, context.Cause(leadership.Lifetime), ErrLeadershipEnded.Error())
	})
}

func TestBarrierAndTailRoutesReturnTheirEntriesOrAnError(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leader, followers := electLeader(t)
		remote, previous := remoteReplicas{followers[0]}, leader.storage.GetStatus().Last
		_, err := remote.CommitBarrier(t.Context(), followers[1].Peers.Index)
		require.ErrorContains(t, err, "leader changed")
		barrier := require.Value(remote.CommitBarrier(t.Context(), leader.Peers.Index))
		require.Equal(t, store.Position{Index: previous.Index + 1, Term: previous.Term}, barrier)
		require.Equal(t, barrier, store.GetPosition(require.Value(remote.FetchTail(t.Context(), leader.Peers.Index, previous))[0]))
		_, err = remote.FetchTail(t.Context(), leader.Peers.Index, store.Position{Index: 99})
		require.ErrorContains(t, err, "lacks entry 99")
	})
}

func TestClocksAreSampledPeriodically(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leader, _ := electLeader(t)
		for _, index := range leader.Peers.ListOtherVoters() {
			leader.clock.recordPeerTime(index, wrongTime.UnixMilli(), 0)
		}
		time.Sleep(clockSampleInterval)
		require.Equal(t, time.Now().UnixMilli(), leader.GetAgreedTime().UnixMilli())

		single := openSingleGroup(t, new(faultyWatermarks))
		single.clock = newAgreedClock(wrongTime)
		time.Sleep(time.Minute)
		single.sampleClocks(t.Context())
		require.Equal(t, time.Now().UnixMilli(), single.GetAgreedTime().UnixMilli())
	})
}

func FuzzTailQuery(f *testing.F) {
	group := openSingleGroup(f, new(faultyWatermarks))
	f.Add("index=1&term=1")
	f.Add("index=18446744073709551615&term=1")
	f.Add("index=1")
	f.Fuzz(func(t *testing.T, query string) {
		if encoded, err := group.encodeTail(query); err == nil {
			require.Equal(t, true, len(encoded) == 0 && strings.Contains(query, "1&term="))
		}
	})
}

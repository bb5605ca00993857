package consensus_test

import (
	"io"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The entries of a storedReplica, which has applied only the first.
var appliedEntry, lastEntry = store.Position{Index: 5, Term: 3}, store.Position{Index: 6, Term: 3}

// storedReplica is the directory and the watermark of replica 0 of 3, which has voted for Raft id 2 in term 3.
type storedReplica struct {
	scriptedPeers
	log          *store.RaftLog
	watermark    consensus.Watermark
	watermarkErr error
	isFast       bool
}

func newStoredReplica(t *testing.T) *storedReplica {
	r := &storedReplica{
		scriptedPeers: scriptedPeers{applied: appliedEntry}, log: require.Value(store.OpenRaftLog(newDisk().fileSystem, raftDirectory)),
		watermark: consensus.Watermark{ReplicaCount: 3, Term: 3, Vote: 2, Last: lastEntry, Committed: appliedEntry},
	}
	t.Cleanup(func() { require.NoError(t, r.log.Close()) })
	r.log.State = store.RaftState{Term: 3, Vote: 2, ReplicaCount: 3, HasHadLeader: true}
	require.NoError(t, r.log.ResumeAt(appliedEntry, []*raftpb.Entry{{Index: new(lastEntry.Index), Term: new(lastEntry.Term)}}))
	return r
}

func (r *storedReplica) LoadWatermark() (consensus.Watermark, error) {
	return r.watermark, r.watermarkErr
}

func (r *storedReplica) SaveWatermark(watermark consensus.Watermark) error {
	r.watermark = watermark
	return r.watermarkErr
}

func (r *storedReplica) ApplyCommand(position store.Position, _ []byte) error {
	r.applied = position
	return nil
}

func (r *storedReplica) openStorage() *consensus.Storage {
	return require.Value(consensus.OpenStorage(consensus.Config{
		ReplicaCount: 3, Log: r.log, Watermarks: r, StateMachine: r, GetTime: getStartTime, IsFast: r.isFast,
	}))
}

func TestDirectoryIsConfirmedOnlyIfItHoldsItsWatermark(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(*storedReplica)
		isConfirmed bool
	}{
		"unchanged":                  {func(*storedReplica) {}, true},
		"vote after the watermark":   {func(r *storedReplica) { r.watermark.Vote = 0 }, true},
		"term after the watermark":   {func(r *storedReplica) { r.log.State.Term, r.log.State.Vote = 4, 0 }, true},
		"chain ahead of the log":     {func(r *storedReplica) { r.watermark.Last.Index, r.applied.Index = 9, 9 }, true},
		"term of another group":      {func(r *storedReplica) { r.log.State.Term = 1 << 46 }, false},
		"lost term":                  {func(r *storedReplica) { r.watermark.Term++ }, false},
		"lost vote":                  {func(r *storedReplica) { r.log.State.Vote = 0 }, false},
		"lost entry":                 {func(r *storedReplica) { r.watermark.Last.Index++ }, false},
		"chain before the log start": {func(r *storedReplica) { r.applied.Index-- }, false},
	} {
		r := newStoredReplica(t)
		test.change(r)
		if actual := r.openStorage().GetStatus().IsConfirmed; actual != test.isConfirmed {
			t.Errorf("%s: IsConfirmed is %t, expected %t", name, actual, test.isConfirmed)
		}
	}
}

func TestStatusReportsTheUnappliedTail(t *testing.T) {
	require.Equal(t, consensus.Status{
		Memberships:  []consensus.Members{consensus.NewMembers(3, nil)},
		AppliedIndex: appliedEntry.Index, IsConfirmed: true, HasHadLeader: true, Term: 3, Last: lastEntry, Committed: appliedEntry,
	}, newStoredReplica(t).openStorage().GetStatus())
}

func TestOnlyASingleReplicaWithoutAWatermarkStartsAsNew(t *testing.T) {
	isConfirmed := func(replicaCount int, watermark consensus.Watermark) bool {
		r := newStoredReplica(t)
		r.log.State.ReplicaCount, r.watermark = 0, watermark
		config := consensus.Config{ReplicaCount: replicaCount, Log: r.log, Watermarks: r, StateMachine: r, IsFirstStart: true}
		return require.Value(consensus.OpenStorage(config)).CheckConfirmed() == nil
	}
	require.Equal(t, true, isConfirmed(1, consensus.Watermark{}))
	require.Equal(t, false, isConfirmed(3, consensus.Watermark{}))
	require.Equal(t, false, isConfirmed(1, consensus.Watermark{ReplicaCount: 1, Term: 4}))
}

func TestRecoveryNeedsAWaiverIfAPublishedEntryIsMissing(t *testing.T) {
	for _, committed := range []store.Position{{Index: lastEntry.Index + 1, Term: 3}, {Index: appliedEntry.Index - 1, Term: 4}} {
		r := newStoredReplica(t)
		r.watermark = consensus.Watermark{Committed: committed}
		require.ErrorContains(t, r.openStorage().Recover(consensus.Waivers{Reports: true}), "has published Raft entry")
		require.Equal(t, consensus.Watermark{Committed: committed}, r.watermark)

		require.NoError(t, r.openStorage().Recover(consensus.Waivers{Watermarks: true}))
		require.Equal(t, consensus.Recovery{Last: lastEntry, Waivers: consensus.Waivers{Watermarks: true}}, r.openStorage().GetStatus().Recovery)
	}
}

func TestWatermarkOfRelease5461ec3ConfirmsNothingDuringItsHeadCheck(t *testing.T) {
	r := newStoredReplica(t)
	r.watermark.AwaitsHeads = true
	require.ErrorContains(t, r.openStorage().CheckConfirmed(), "no watermark")
}

func TestUnreadableStateOrAnotherReplicaCountPreventsAStart(t *testing.T) {
	for expected, change := range map[string]func(*storedReplica){
		"one of 5 replicas": func(r *storedReplica) { r.log.State.ReplicaCount = 5 },
		"crash point":       func(r *storedReplica) { r.watermarkErr = errCrash },
		"EOF":               func(r *storedReplica) { r.positionErr = io.EOF },
	} {
		r := newStoredReplica(t)
		r.watermark = consensus.Watermark{}
		change(r)
		_, err := consensus.OpenStorage(consensus.Config{ReplicaCount: 3, Log: r.log, Watermarks: r, StateMachine: r, GetTime: getStartTime})
		require.ErrorContains(t, err, expected)
	}
}

func TestAppendKeepsTheVoteAndMarksOnlyAReplicatedDirectoryAsUsed(t *testing.T) {
	for replicaCount, expected := range map[int]bool{1: false, 3: true} {
		r := newStoredReplica(t)
		r.log.State.ReplicaCount, r.log.State.HasHadLeader = 1, false
		storage := require.Value(consensus.OpenStorage(consensus.Config{ReplicaCount: replicaCount, Log: r.log, Watermarks: r, StateMachine: r, GetTime: getStartTime}))
		require.Value(storage.SaveLog(&raftpb.Message{Entries: []*raftpb.Entry{{Index: new(lastEntry.Index + 1), Term: new(lastEntry.Term)}}}))
		require.Equal(t, store.RaftState{Term: 3, Vote: 2, Compacted: appliedEntry, ReplicaCount: replicaCount, HasHadLeader: expected}, r.log.State)
	}
}

func TestEntryIsNotPublishedWithoutItsWatermark(t *testing.T) {
	r := newStoredReplica(t)
	storage := r.openStorage()
	r.watermarkErr = errCrash
	_, err := storage.ApplyEntries(&raftpb.Message{Entries: require.Value(storage.ExportTail(appliedEntry))})
	require.ErrorContains(t, err, "apply Raft entry 6")
	require.Equal(t, appliedEntry, r.applied)
}

func TestChainThatIsAheadOfTheLogHasAnEmptyTail(t *testing.T) {
	r := newStoredReplica(t)
	r.applied.Index, r.watermark = 9, consensus.Watermark{}
	require.Equal(t, 0, len(require.Value(r.openStorage().ExportTail(r.applied))))
}

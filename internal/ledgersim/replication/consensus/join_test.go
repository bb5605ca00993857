package consensus_test

import (
	"context"
	"errors"
	"io"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// scriptedPeers is the Remote and the StateMachine of replica 0 of 3.
type scriptedPeers struct {
	consensus.StateMachine
	// rounds holds the answers to each query. The last one is repeated.
	rounds                        [][]consensus.Status
	barrier, copied, applied      store.Position
	tail                          []*raftpb.Entry
	queryErr, barrierErr, copyErr error
	positionErr, exchangeErr      error
	copySourceIndex               int
}

func (s *scriptedPeers) QueryStatuses(context.Context) ([]consensus.Status, error) {
	statuses := s.rounds[0]
	s.rounds = s.rounds[min(1, len(s.rounds)-1):]
	return statuses, s.queryErr
}

func (s *scriptedPeers) ExchangeIncarnations(context.Context) error { return s.exchangeErr }

func (s *scriptedPeers) CommitBarrier(context.Context, int) (store.Position, error) {
	return s.barrier, s.barrierErr
}

func (s *scriptedPeers) FetchTail(context.Context, int, store.Position) ([]*raftpb.Entry, error) {
	return s.tail, nil
}

func (s *scriptedPeers) LoadPosition() (store.Position, error) { return s.applied, s.positionErr }

func (s *scriptedPeers) CopyState(_ context.Context, index int) error {
	s.applied, s.copySourceIndex = s.copied, index
	return s.copyErr
}

func (s *scriptedPeers) joinReplica(t *testing.T) (*store.RaftLog, error) {
	s.applied = genesisBlock.position
	log := require.Value(store.OpenRaftLog(newDisk().fileSystem, raftDirectory))
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	storage := require.Value(consensus.OpenStorage(consensus.Config{ReplicaCount: 3, Log: log, Watermarks: &replica{}, StateMachine: s}))
	return log, storage.Join(t.Context(), s, nil)
}

// describeFollowers returns two replicas in term 7 that have applied nothing. The log of the second ends at last.
func describeFollowers(last store.Position) []consensus.Status {
	return []consensus.Status{
		{Index: 1, AppliedIndex: 1, Term: 7, Last: genesisBlock.position}, {Index: 2, AppliedIndex: 1, Term: 7, Last: last},
	}
}

func TestReplicaThatJoinsThroughABarrierHasNoVoteLeftInItsTerm(t *testing.T) {
	barrier := store.Position{Index: 9, Term: 4}
	peers := &scriptedPeers{rounds: [][]consensus.Status{{{Index: 1, IsLeader: true}}}, barrier: barrier, copied: barrier}
	log := require.Value(peers.joinReplica(t))
	require.Equal(t, store.RaftState{Term: 4, Vote: 1, Compacted: barrier, ReplicaCount: 3, HasHadLeader: true}, log.State)

	peers.copied.Index-- // The leader has restarted from an old disk between the two requests.
	_, err := peers.joinReplica(t)
	require.ErrorContains(t, err, "supplied entry 8, expected at least 9")
}

func TestAdoptionIncludesAnEntryThatWasCommittedDuringTheFirstQuery(t *testing.T) {
	last := store.Position{Index: 2, Term: 7}
	peers := &scriptedPeers{
		rounds: [][]consensus.Status{describeFollowers(genesisBlock.position), describeFollowers(last)},
		tail:   []*raftpb.Entry{{Index: &last.Index, Term: &last.Term}},
	}
	log := require.Value(peers.joinReplica(t))
	require.Equal(t, last, log.GetLastPosition())
	require.Equal(t, store.RaftState{Term: 8, Vote: 1, Compacted: genesisBlock.position, ReplicaCount: 3}, log.State)
}

func TestAdoptionIsRefusedIfAPublishedEntryMayBeMissing(t *testing.T) {
	for expected, change := range map[string]func(*consensus.Status){
		"older release":              func(status *consensus.Status) { status.Last = store.Position{} },
		"some directories are empty": func(status *consensus.Status) { status.HasHadLeader = true },
		"has published Raft entry 5": func(status *consensus.Status) { status.Committed = store.Position{Index: 5, Term: 7} },
		"no longer reaches entry 5":  func(status *consensus.Status) { status.Last = store.Position{Index: 5, Term: 7} },
	} {
		statuses := describeFollowers(genesisBlock.position)
		change(&statuses[1])
		_, err := (&scriptedPeers{rounds: [][]consensus.Status{statuses}}).joinReplica(t)
		require.ErrorContains(t, err, expected)
	}
}

func TestReplicaWhoseWatermarkIsOldTooRejoinsAtTheFirstHeartbeat(t *testing.T) {
	c := newContinentalCluster(t, 0, 3)
	follower := c.replicas[(c.findLeader().index+1)%3]
	backup, watermark := follower.disk.cloneSynced(), follower.watermark
	c.runFor(20_000)
	follower.replaceDisk(backup)
	follower.watermark = watermark
	follower.startProcess()
	require.Equal(t, true, c.runUntil(1000, func() bool { return follower.process.storage.CheckConfirmed() != nil }))
	c.expectProgress("the leader can confirm the follower")
}

func TestAnyFailedRequestPreventsAJoin(t *testing.T) {
	withLeader, withNewerChain := []consensus.Status{{Index: 1, IsLeader: true}}, describeFollowers(store.Position{Index: 2, Term: 7})
	withNewerChain[1].AppliedIndex = 2
	for name, peers := range map[string]*scriptedPeers{
		"query":              {rounds: [][]consensus.Status{describeFollowers(genesisBlock.position)[:1]}, queryErr: io.EOF},
		"barrier":            {rounds: [][]consensus.Status{withLeader}, barrierErr: io.EOF},
		"copy from leader":   {rounds: [][]consensus.Status{withLeader}, copyErr: io.EOF},
		"copy from follower": {rounds: [][]consensus.Status{withNewerChain}, copyErr: io.EOF},
	} {
		peers.copied = withNewerChain[1].Last
		if _, err := peers.joinReplica(t); !errors.Is(err, consensus.ErrNotJoined) || !errors.Is(err, io.EOF) {
			t.Errorf("%s: error is %v, expected ErrNotJoined with its cause", name, err)
		}
	}
}

func TestAdoptionCopiesANewerChainAndExceedsEveryTerm(t *testing.T) {
	last := store.Position{Index: 400, Term: 7}
	statuses := describeFollowers(last)
	statuses[0].Term, statuses[1].AppliedIndex = 20, last.Index
	log := require.Value((&scriptedPeers{rounds: [][]consensus.Status{statuses}, copied: last}).joinReplica(t))
	require.Equal(t, store.RaftState{Term: 21, Vote: 1, Compacted: last, ReplicaCount: 3}, log.State)
}

func TestAdoptionAwaitsHeadsUnlessAMajorityIsConfirmed(t *testing.T) {
	for _, test := range []struct{ isConfirmed, awaitsHeads, expected bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
		statuses := describeFollowers(genesisBlock.position)
		statuses[0].IsConfirmed, statuses[1].IsConfirmed, statuses[1].AwaitsHeads = true, test.isConfirmed, test.awaitsHeads
		peers := &scriptedPeers{rounds: [][]consensus.Status{statuses}, applied: genesisBlock.position}
		log := require.Value(store.OpenRaftLog(newDisk().fileSystem, raftDirectory))
		storage := require.Value(consensus.OpenStorage(consensus.Config{ReplicaCount: 3, Log: log, Watermarks: &replica{}, StateMachine: peers}))
		require.NoError(t, errors.Join(storage.Join(t.Context(), peers, nil), log.Close()))
		require.Equal(t, test.expected, storage.GetStatus().AwaitsHeads)
	}
}

func TestReplicaOnItsFormerMachineConfirmsNoOther(t *testing.T) {
	for _, reported := range []uint64{4, 5} {
		replica := newStoredReplica(t)
		replica.watermark.Incarnations[1] = 5
		err := replica.openStorage().CheckIncarnation(0, []consensus.Status{{Index: 1, IsConfirmed: true, Incarnations: consensus.Incarnations{1: reported}}})
		require.Equal(t, reported < 5, errors.Is(err, consensus.ErrNotJoined))
	}
}

func TestOlderReleaseThatIsAheadConfirmsNoWatermarkWithoutABarrier(t *testing.T) {
	ahead := consensus.Status{Index: 1, IsConfirmed: true, AppliedIndex: lastEntry.Index + 1}
	for name, test := range map[string]struct {
		statuses   []consensus.Status
		barrierErr error
		isRefused  bool
	}{
		"later index":        {[]consensus.Status{ahead}, nil, true},
		"later term":         {[]consensus.Status{{Index: 1, IsConfirmed: true, Committed: store.Position{Index: lastEntry.Index, Term: 4}}}, nil, true},
		"two older replicas": {[]consensus.Status{ahead, {Index: 2, IsConfirmed: true}}, nil, true},
		"upgraded majority":  {[]consensus.Status{ahead, {Index: 2, IsConfirmed: true, HasAppliedEntry: true}}, nil, false},
		"recovered replica":  {[]consensus.Status{{Index: 1, IsConfirmed: true, AppliedIndex: ahead.AppliedIndex, Incarnations: consensus.Incarnations{1: 5}}}, nil, false},
		"leader":             {[]consensus.Status{ahead, {Index: 2, IsConfirmed: true, IsLeader: true}}, nil, false},
		"deposed leader":     {[]consensus.Status{ahead, {Index: 2, IsConfirmed: true, IsLeader: true}}, io.EOF, true},
		"uncommitted entry": {[]consensus.Status{{
			Index: 1, IsConfirmed: true, AppliedIndex: lastEntry.Index, Committed: lastEntry, Last: store.Position{Index: lastEntry.Index + 1, Term: 3},
		}}, nil, false},
	} {
		replica := newStoredReplica(t)
		storage := replica.openStorage()
		replica.exchangeErr, replica.barrierErr = storage.CheckIncarnation(0, test.statuses), test.barrierErr
		err := storage.Join(t.Context(), replica, nil)
		if errors.Is(err, consensus.ErrNotJoined) != test.isRefused {
			t.Errorf("%s: error is %v, expected ErrNotJoined: %t", name, err, test.isRefused)
		}
	}
}

func TestStatusReportsAnAppliedEntryAfterARestart(t *testing.T) {
	replica := newStoredReplica(t)
	storage := replica.openStorage()
	require.Equal(t, false, storage.GetStatus().HasAppliedEntry)
	require.Value(storage.ApplyEntries(&raftpb.Message{Entries: require.Value(storage.ExportTail(appliedEntry))}))
	require.Equal(t, true, replica.openStorage().GetStatus().HasAppliedEntry)
}

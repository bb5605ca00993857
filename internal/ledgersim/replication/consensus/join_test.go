package consensus_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// scriptedPeers is the Remote and the StateMachine of replica 0 of 3.
type scriptedPeers struct {
	consensus.StateMachine
	// rounds holds the answers to each query. The last one is repeated.
	rounds                        [][]consensus.Status
	barrier, copied, applied      store.Position
	tail                          []*raftpb.Entry
	queryErr, barrierErr, copyErr error
	positionErr                   error
	copySourceIndex               int
}

func (s *scriptedPeers) QueryStatuses(context.Context, []ledgerapi.Replica, consensus.Announcement) ([]consensus.Status, error) {
	statuses := slices.Clone(s.rounds[0])
	for index := range statuses {
		if len(statuses[index].Memberships) == 0 {
			statuses[index].Memberships = append(statuses[index].Memberships, consensus.NewMembers(3, nil))
		}
	}
	s.rounds = s.rounds[min(1, len(s.rounds)-1):]
	return statuses, s.queryErr
}

func (*scriptedPeers) LoadMembers() (consensus.Members, error) { return consensus.Members{}, nil }

func (*scriptedPeers) ListHeads() consensus.Heads { return nil }

func (*scriptedPeers) LoadChain([]*raftpb.Entry) (consensus.Chain, error) {
	return consensus.Chain{}, nil
}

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
	storage := require.Value(consensus.OpenStorage(consensus.Config{ReplicaCount: 3, Log: log, Watermarks: &replica{}, StateMachine: s, GetTime: getStartTime}))
	const roundsMax = 5
	err := consensus.ErrNotJoined
	for round := 0; round < roundsMax && errors.Is(err, consensus.ErrNotJoined); round++ {
		err = storage.Join(t.Context(), s, nil)
	}
	return log, err
}

func getStartTime() time.Time { return time.UnixMilli(0) }

// describeFollowers returns two unconfirmed replicas in term 7 that have applied nothing. The log of the second ends at last.
func describeFollowers(last store.Position) []consensus.Status {
	return []consensus.Status{
		{Index: 1, AppliedIndex: 1, Term: 7, Last: genesisBlock.position, Nonce: 1}, {Index: 2, AppliedIndex: 1, Term: 7, Last: last, Nonce: 2},
	}
}

func TestReplicaThatJoinsThroughABarrierHasNoVoteLeftInItsTerm(t *testing.T) {
	barrier := store.Position{Index: 9, Term: 4}
	peers := &scriptedPeers{rounds: [][]consensus.Status{{{Index: 1, IsLeader: true}, {Index: 2}}}, barrier: barrier, copied: barrier}
	log := require.Value(peers.joinReplica(t))
	require.Equal(t, store.RaftState{Term: 4, Vote: 1, Compacted: barrier, ReplicaCount: 3, HasHadLeader: true}, log.State)

	peers.copied.Index-- // The leader has restarted from an old disk between the two requests.
	_, err := peers.joinReplica(t)
	require.ErrorContains(t, err, "supplied entry 8, expected at least 9")
}

func TestProposalPassesOnlyInARoundAfterItsFirst(t *testing.T) {
	last := store.Position{Index: 2, Term: 7}
	peers := &scriptedPeers{
		rounds: [][]consensus.Status{describeFollowers(genesisBlock.position), describeFollowers(last)},
		tail:   []*raftpb.Entry{{Index: &last.Index, Term: &last.Term}},
	}
	log := require.Value(peers.joinReplica(t))
	require.Equal(t, last, log.GetLastPosition())
}

func TestNoLogIsProposedIfAPublishedEntryMayBeMissing(t *testing.T) {
	for expected, change := range map[string]func(*consensus.Status){
		"some directories are empty":      func(status *consensus.Status) { status.HasHadLeader = true },
		"replica 2 has not yet noticed":   func(status *consensus.Status) { status.InfersCommits = true },
		"has published Raft entry 5":      func(status *consensus.Status) { status.Committed = store.Position{Index: 5, Term: 7} },
		"copies the newer log of replica": func(status *consensus.Status) { status.Last = store.Position{Index: 5, Term: 7} },
		"block 9 of epoch 0 is signed":    func(status *consensus.Status) { status.Heads = consensus.Heads{{BlockRef: ledger.BlockRef{Height: 9}}} },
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

func TestResumeCopiesANewerChainAndExceedsEveryEpoch(t *testing.T) {
	last := store.Position{Index: 400, Term: 7}
	statuses := describeFollowers(last)
	statuses[0].Term, statuses[1].AppliedIndex = 20<<46, last.Index
	log := require.Value((&scriptedPeers{rounds: [][]consensus.Status{statuses}, copied: last}).joinReplica(t))
	require.Equal(t, 21, consensus.GetEpoch(log.State.Term))
	require.Equal(t, last, log.GetLastPosition())
}

func TestReplicaOnItsFormerMachineConfirmsNoOther(t *testing.T) {
	for _, reported := range []uint64{4, 5} {
		replica := newStoredReplica(t)
		replica.watermark.Incarnations[1] = 5
		replica.rounds = [][]consensus.Status{{{Index: 1, IsConfirmed: true, Incarnations: consensus.Incarnations{1: reported}}}}
		err := replica.openStorage().Join(t.Context(), replica, nil)
		require.Equal(t, reported < 5, errors.Is(err, consensus.ErrNotJoined))
	}
}

// The old group may have run since the proposal, with the votes of this replica.
func TestRestartedMemberOfAProposalDoesNotEnterItsGroup(t *testing.T) {
	r := newStoredReplica(t)
	r.watermark, r.queryErr = consensus.Watermark{}, io.EOF
	member := r.openStorage()
	proposer := consensus.Status{Index: 1, IsConfirmed: true, Term: 1 << 46, Last: lastEntry}
	proposer.Resumption.Term, proposer.Resumption.Last, proposer.Resumption.Members[0] = proposer.Term, lastEntry, member.GetStatus().Nonce
	r.rounds = [][]consensus.Status{{proposer}}
	require.ErrorContains(t, r.openStorage().Join(t.Context(), r, nil), "an answer from every replica")
	require.NoError(t, member.Join(t.Context(), r, nil))
	require.Equal(t, proposer.Term, r.log.State.Term)
}

package consensus_test

import (
	"errors"
	"io"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func newSnapshotMessage(term, index uint64) *raftpb.Message {
	message := newMessage(raftpb.MsgSnap, 2, term)
	message.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}
	return message
}

func (n *drivenNode) requireRejoin(message *raftpb.Message) *consensus.RejoinError {
	rejoin, found := errors.AsType[*consensus.RejoinError](n.Step(message))
	require.Equal(n.t, true, found)
	return rejoin
}

func TestFollowerCopiesTheStateOnlyForDiscardedEntriesOfTheCurrentLeader(t *testing.T) {
	n := newDrivenNode(t)
	n.receiveMessage(newSnapshotMessage(2, 900))
	n.receiveMessage(newSnapshotMessage(3, appliedEntry.Index))
	copied := store.Position{Index: 900, Term: 4}
	n.stored.copied = copied
	require.NoError(t, n.storage.Join(t.Context(), nil, n.requireRejoin(newSnapshotMessage(4, 900))))
	require.Equal(t, 1, n.stored.copySourceIndex)
	require.Equal(t, consensus.Watermark{ReplicaCount: 3, Term: 4, Vote: 1, Last: copied, Committed: copied}, n.stored.watermark)
}

func TestRollbackThatAHeartbeatRevealsOutlastsARestart(t *testing.T) {
	n, heartbeat := newDrivenNode(t), newMessage(raftpb.MsgHeartbeat, 2, 3)
	heartbeat.Commit = new(lastEntry.Index + 1)
	rejoin := n.requireRejoin(heartbeat)
	n.stored.rounds, n.stored.queryErr, n.stored.watermarkErr = [][]consensus.Status{nil}, io.EOF, errCrash
	require.ErrorContains(t, n.storage.Join(t.Context(), n.stored, rejoin), errCrash.Error())
	n.stored.watermarkErr = nil
	require.ErrorContains(t, n.storage.Join(t.Context(), n.stored, rejoin), "lacks entry 7")

	restarted := n.stored.openStorage()
	require.Equal(t, false, restarted.GetStatus().IsConfirmed)
	n.stored.rounds, n.stored.copied = [][]consensus.Status{{{Index: 1, IsLeader: true}, {Index: 2}}}, lastEntry
	require.NoError(t, restarted.Join(t.Context(), n.stored, nil))
	require.Equal(t, true, restarted.GetStatus().IsConfirmed)
}

func TestLeaderDiscardsAppliedEntriesAndKeepsTellingALaggingFollowerToCopy(t *testing.T) {
	n := newDrivenNode(t)
	n.winElection()
	for range 300 {
		n.acknowledgeEntry(n.stored.log.GetLastIndex())
		require.NoError(t, n.Propose(4, nil))
		n.completeWork()
	}
	for range 2 {
		n.receiveMessage(newMessage(raftpb.MsgHeartbeatResp, 3, 4))
		require.Equal(t, n.stored.log.State.Compacted.Index, n.takeSent(raftpb.MsgSnap).GetSnapshot().GetMetadata().GetIndex())
	}
}

func TestUnreadablePositionAfterACopyChangesNothing(t *testing.T) {
	n := newDrivenNode(t)
	n.stored.positionErr = io.EOF
	require.NoError(t, n.storage.Join(t.Context(), nil, n.requireRejoin(newSnapshotMessage(3, 900))))
	require.Equal(t, lastEntry, n.storage.GetStatus().Last)
}

func TestFollowerAcknowledgesNothingToALeaderThatLacksItsAppliedEntry(t *testing.T) {
	shorter, otherTerm := newMessage(raftpb.MsgApp, 2, 1004), newMessage(raftpb.MsgApp, 2, 1004)
	shorter.Index, shorter.Entries = new(uint64(2)), []*raftpb.Entry{{Index: new(uint64(3)), Term: new(uint64(1004))}}
	otherTerm.Index, otherTerm.LogTerm = new(appliedEntry.Index), new(appliedEntry.Term-1)
	for _, message := range []*raftpb.Message{shorter, otherTerm, newSnapshotMessage(1004, appliedEntry.Index-1)} {
		n := newDrivenNode(t)
		require.ErrorContains(t, n.Step(message), "lacks this directory's published Raft entry 5")
		n.completeWork()
		require.Equal(t, 0, len(n.sent))
	}
}

func TestLeaderThatStepsDownRejoinsWithoutACopy(t *testing.T) {
	n := newDrivenNode(t)
	n.winElection()
	rejoin, found := errors.AsType[*consensus.RejoinError](n.StepDown(4))
	require.Equal(t, true, found)
	expected := n.storage.GetStatus()
	n.stored.copied = store.Position{Index: 900, Term: 4}
	require.NoError(t, n.storage.Join(t.Context(), nil, rejoin))
	require.Equal(t, expected, n.storage.GetStatus())
}

func TestMessagesOfAnotherGroupChangeNothing(t *testing.T) {
	const otherGroupTerm = 1 << 46
	n := newDrivenNode(t)
	for _, kind := range []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgVote, raftpb.MsgAppResp} {
		n.receiveMessage(newMessage(kind, 2, otherGroupTerm))
	}
	require.Equal(t, 3, n.storage.GetStatus().Term)
	require.Equal(t, 0, len(n.sent))
}

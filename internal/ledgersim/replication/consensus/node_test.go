package consensus_test

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// drivenNode is the Node of a storedReplica. The test supplies the messages of Raft ids 2 and 3.
type drivenNode struct {
	*consensus.Node
	t            *testing.T
	stored       *storedReplica
	storage      *consensus.Storage
	isDiskPaused bool
	sent         []*raftpb.Message
}

func newDrivenNode(t *testing.T) *drivenNode { return newDrivenNodeOfProfile(t, false) }

func newDrivenNodeOfProfile(t *testing.T, isFast bool) *drivenNode {
	n := &drivenNode{t: t, stored: newStoredReplica(t)}
	n.stored.isFast = isFast
	n.storage = n.stored.openStorage()
	n.Node = require.Value(consensus.NewNode(n.storage, 1))
	return n
}

func (n *drivenNode) completeWork() {
	ready := n.TakeReady()
	n.sent = append(n.sent, ready.Messages...)
	if n.isDiskPaused || len(ready.Appends)+len(ready.Applies) == 0 {
		return
	}
	for _, message := range ready.Appends {
		n.CompleteWrite(require.Value(n.storage.SaveLog(message)))
	}
	for _, message := range ready.Applies {
		n.CompleteWrite(require.Value(n.storage.ApplyEntries(message)))
	}
	n.completeWork()
}

// newMessage returns a message whose sender's log ends with lastEntry.
func newMessage(kind raftpb.MessageType, senderID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: &kind, From: &senderID, To: new(uint64(1)), Term: &term, Index: new(lastEntry.Index), LogTerm: new(lastEntry.Term)}
}

func (n *drivenNode) receiveMessage(message *raftpb.Message) {
	require.NoError(n.t, n.Step(message))
	n.completeWork()
}

func (n *drivenNode) advanceTicks(count int) (err error) {
	for ; count > 0 && err == nil; count-- {
		err = n.Tick()
		n.completeWork()
	}
	return err
}

// takeSent returns the first message of kind since the last call, or nil.
func (n *drivenNode) takeSent(kind raftpb.MessageType) *raftpb.Message {
	sent := n.sent
	n.sent = nil
	if index := slices.IndexFunc(sent, func(message *raftpb.Message) bool { return message.GetType() == kind }); index >= 0 {
		return sent[index]
	}
	return nil
}

func (n *drivenNode) countTicksUntilPreVote() (count int) {
	for ; n.takeSent(raftpb.MsgPreVote) == nil && count <= 2*consensus.ElectionTicks; count++ {
		require.NoError(n.t, n.advanceTicks(1))
	}
	return count
}

func (n *drivenNode) winElection() {
	n.countTicksUntilPreVote()
	n.receiveMessage(newMessage(raftpb.MsgPreVoteResp, 2, 4))
	n.receiveMessage(newMessage(raftpb.MsgVoteResp, 2, 4))
}

func (n *drivenNode) acknowledgeEntry(index uint64) {
	message := newMessage(raftpb.MsgAppResp, 2, 4)
	message.Index = &index
	n.receiveMessage(message)
}

func (n *drivenNode) leadForOneMinute() (err error) {
	for tickCount := 0; tickCount < 60_000/tickMs && err == nil; tickCount++ {
		n.receiveMessage(newMessage(raftpb.MsgHeartbeatResp, 2, 4))
		err = n.advanceTicks(1)
	}
	return err
}

func (n *drivenNode) hasContact() bool {
	_, found := n.GetContact()
	return found
}

func TestFollowerCampaignsAfterOneToOneAndAHalfElectionTimeouts(t *testing.T) {
	for range 20 {
		n := newDrivenNode(t)
		n.receiveMessage(newMessage(raftpb.MsgHeartbeat, 2, 3))
		first, second := n.countTicksUntilPreVote(), n.countTicksUntilPreVote()
		if first < consensus.ElectionTicks || first > consensus.ElectionTicks*3/2 || second > consensus.ElectionTicks {
			t.Fatalf("the first pre-vote took %d ticks and the second %d, with ElectionTicks %d", first, second, consensus.ElectionTicks)
		}
	}
}

func TestLateAppendWaitsForAHeartbeatAndDoesNotBlockAVote(t *testing.T) {
	for next, expected := range map[*raftpb.Message]raftpb.MessageType{
		newMessage(raftpb.MsgHeartbeat, 2, 3): raftpb.MsgAppResp, newMessage(raftpb.MsgVote, 3, 4): raftpb.MsgVoteResp,
	} {
		n := newDrivenNode(t)
		n.receiveMessage(newMessage(raftpb.MsgHeartbeat, 2, 3))
		require.NoError(t, n.advanceTicks(consensus.ElectionTicks))
		n.receiveMessage(newMessage(raftpb.MsgApp, 2, 3))
		require.Equal(t, true, n.takeSent(raftpb.MsgAppResp) == nil)
		n.receiveMessage(next)
		response := n.takeSent(expected)
		require.Equal(t, true, response != nil && !response.GetReject())
	}
}

func TestPreCandidateYieldsOnlyToARequestThatOutranksItsOwn(t *testing.T) {
	for extraEntryCount, expectsCampaign := range []bool{true, false} {
		n, request := newDrivenNode(t), newMessage(raftpb.MsgPreVote, 3, 4)
		*request.Index += uint64(extraEntryCount)
		request.RejectHint = new(uint64(1)) // Both have the rank of a round trip of 0.
		n.SetPaths(consensus.Paths{1: {IsAnswering: true}})
		n.countTicksUntilPreVote()
		n.receiveMessage(request)
		n.receiveMessage(newMessage(raftpb.MsgPreVoteResp, 2, 4))
		require.Equal(t, expectsCampaign, n.takeSent(raftpb.MsgVote) != nil)
	}
}

func TestGrantThatLeavesAfterItsSendersOwnRequestDoesNotEndItsCampaign(t *testing.T) {
	n := newDrivenNode(t)
	require.NoError(t, n.Step(newMessage(raftpb.MsgPreVote, 3, 4)))
	grant := require.Value(n.storage.SaveLog(n.TakeReady().Appends[0]))
	n.countTicksUntilPreVote()
	n.CompleteWrite(grant)
	n.receiveMessage(newMessage(raftpb.MsgPreVoteResp, 2, 4))
	require.Equal(t, true, n.takeSent(raftpb.MsgVote) != nil)
}

func TestFollowerConfirmsOnlyItsOwnReadAndOnlyOnceItIsApplied(t *testing.T) {
	n := newDrivenNode(t)
	n.RequestRead(7)
	heartbeat, answer := newMessage(raftpb.MsgHeartbeat, 2, 3), newMessage(raftpb.MsgReadIndexResp, 2, 3)
	n.receiveMessage(heartbeat)
	answer.Entries = n.takeSent(raftpb.MsgReadIndex).GetEntries()

	forEarlierNode := newMessage(raftpb.MsgReadIndexResp, 2, 3)
	forEarlierNode.Index, forEarlierNode.Entries = new(appliedEntry.Index), []*raftpb.Entry{{Data: make([]byte, len(answer.Entries[0].Data))}}
	n.receiveMessage(forEarlierNode)
	n.receiveMessage(answer)
	require.Equal(t, false, n.hasContact())

	heartbeat.Commit = new(lastEntry.Index)
	n.receiveMessage(heartbeat)
	contact, _ := n.GetContact()
	require.Equal(t, consensus.Contact{Term: 3, LeaderIndex: 1, ConfirmedReadID: 7}, contact)
	require.Equal(t, consensus.Watermark{ReplicaCount: 3, Term: 3, Vote: 2, Last: lastEntry, Committed: lastEntry}, n.stored.watermark)
	require.Equal(t, lastEntry.Index, n.storage.GetStatus().AppliedIndex)
}

func TestLeaderServesAfterItsFirstEntryAndStopsWhenItsDiskHangs(t *testing.T) {
	n := newDrivenNode(t)
	require.NoError(t, n.Propose(3, []byte("as a follower")))
	n.winElection()
	require.Equal(t, false, n.hasContact())
	n.acknowledgeEntry(lastEntry.Index + 1)
	require.Equal(t, true, n.hasContact())
	require.NoError(t, n.Propose(3, []byte("for an earlier term")))
	require.NoError(t, n.leadForOneMinute())
	require.Equal(t, lastEntry.Index+1, n.stored.log.GetLastIndex())

	n.isDiskPaused = true
	require.NoError(t, n.Propose(4, []byte("block")))
	require.ErrorContains(t, n.leadForOneMinute(), "was not applied")
	n.Stop()
	require.Equal(t, false, n.storage.GetStatus().IsLeader)
}

func TestLeaderWhoseFirstEntryIsNeverAppliedStops(t *testing.T) {
	n := newDrivenNode(t)
	n.winElection()
	require.ErrorContains(t, n.leadForOneMinute(), "was not applied")
}

func TestIdleFollowerContinuesAndReportsANewTermOfTheSameLeaderBeforeItsWrite(t *testing.T) {
	n := newDrivenNode(t)
	n.receiveMessage(newMessage(raftpb.MsgHeartbeat, 2, 3))
	n.isDiskPaused = true
	n.receiveMessage(newMessage(raftpb.MsgHeartbeat, 2, 4))
	require.Equal(t, 4, n.storage.GetStatus().Term)
	for range 60 {
		require.NoError(t, n.advanceTicks(consensus.ElectionTicks-1))
		n.receiveMessage(newMessage(raftpb.MsgHeartbeat, 2, 4))
	}
	require.ErrorContains(t, n.advanceTicks(60_000/tickMs), "no replica has led")
}

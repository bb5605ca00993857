package consensus_test

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The leader's notice would arrive 110, 145 and 105 ms after the block. The simulation also checks each read.
func TestFollowersPublishABlockAsSoonAsItReachesThem(t *testing.T) {
	c := newFastCluster(t, 0, regionA)
	c.syncMsMax = 1
	for range 40 {
		c.runFor(c.blockIntervalMs)
		for index, expectedMs := range map[int]int{regionB: 40, regionC: 75, regionD: 35} {
			const writesMs = 2
			require.Equal(t, expectedMs+writesMs, c.replicas[index].process.applyDelayMs)
		}
	}
}

func TestFollowerCommitsOnlyWithAMajorityOfThePresentTerm(t *testing.T) {
	newAppend := func(term uint64, entryCount int) *raftpb.Message {
		message := newMessage(raftpb.MsgApp, 2, term)
		message.Entries = []*raftpb.Entry{{Index: new(lastEntry.Index + 1), Term: &term}}[:entryCount]
		return message
	}
	newAcknowledgement := func(term, index uint64, isRejected bool) *raftpb.Message {
		message := newMessage(raftpb.MsgAppResp, 3, term)
		message.Index, message.Reject = &index, &isRejected
		return message
	}
	next := lastEntry.Index + 1
	for name, test := range map[string]struct {
		isFast        bool
		messages      []*raftpb.Message
		expectedIndex uint64
	}{
		"a majority":                  {true, []*raftpb.Message{newAppend(3, 1), newAcknowledgement(3, next, false)}, next},
		"an early acknowledgement":    {true, []*raftpb.Message{newAcknowledgement(3, next, false), newAppend(3, 1)}, next},
		"the standard profile":        {false, []*raftpb.Message{newAppend(3, 1), newAcknowledgement(3, next, false)}, appliedEntry.Index},
		"only the own":                {true, []*raftpb.Message{newAppend(3, 1)}, appliedEntry.Index},
		"a rejection":                 {true, []*raftpb.Message{newAppend(3, 1), newAcknowledgement(3, next, true)}, appliedEntry.Index},
		"one of an earlier term":      {true, []*raftpb.Message{newAcknowledgement(3, next, false), newAppend(4, 1)}, appliedEntry.Index},
		"an entry of an earlier term": {true, []*raftpb.Message{newAppend(4, 0), newAcknowledgement(4, lastEntry.Index, false)}, appliedEntry.Index},
	} {
		t.Run(name, func(t *testing.T) {
			n := newDrivenNodeOfProfile(t, test.isFast)
			for _, message := range test.messages {
				n.receiveMessage(message)
			}
			require.Equal(t, test.expectedIndex, n.stored.applied.Index)
		})
	}
}

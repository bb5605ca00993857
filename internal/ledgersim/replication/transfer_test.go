package replication

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/coder/websocket"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

const commandBytes = 2 << 20

// measureReplication returns the time until a large command is applied by leader and followers, in units of the time that one copy
// takes at the least pacing rate. It does not count delayCount one-way delays.
func measureReplication(t *testing.T, leadership *Leadership, leader *emulatedReplica, followers []*emulatedReplica, delayCount int) float64 {
	command := make([]byte, commandBytes)
	require.Value(rand.NewChaCha8([32]byte{}).Read(command))
	startTime := time.Now()
	require.NoError(t, leader.commitCommand(leadership, command))
	for _, follower := range followers {
		require.NoError(t, follower.group.WaitUntilApplied(t.Context(), leader.group.GetAppliedIndex()))
	}
	return (time.Since(startTime) - time.Duration(delayCount)*emulatedDelay).Seconds() * emulatedBytesPerSecond / commandBytes
}

func TestLargeEntryReachesAllFollowersInTheTimeOfOneCopy(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runInBubble(t, func(t *testing.T) {
			leadership, leader, followers := startEmulatedNetwork(t, replicaCount).getRoles()
			if copyCount := measureReplication(t, leadership, leader, followers, 2+replicaCount/2); copyCount < 0.5 || copyCount > 1 {
				t.Errorf("%d replicas took the time of %.2f copies, expected 0.5 to 1", replicaCount, copyCount)
			}
		})
	}
}

func TestUndetectedFailureOfAFollowerOrItsLinkCostsAtMostOneMoreCopy(t *testing.T) {
	for failedIndex := range 3 {
		t.Run(fmt.Sprint(failedIndex), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
				for index, follower := range followers {
					follower.isCutFrom[followers[1-index].group.Peers.Index].Store(true)
				}
				if failedIndex < len(followers) {
					followers[failedIndex].stallConnections(time.Hour)
					followers = followers[1-failedIndex:][:1]
				}
				if copyCount := measureReplication(t, leadership, leader, followers, 3); copyCount > 2 {
					t.Errorf("replication took the time of %.2f copies, expected at most 2", copyCount)
				}
			})
		})
	}
}

func newAppendFrame(kind frameKind, id payloadID, index uint64) frame {
	return frame{kind: kind, payloadID: id, data: require.Value(proto.Marshal(&raftpb.Message{Index: &index}))}
}

func TestReceiverKeepsTheOrderOfAppendsAndDropsAnAbandonedOne(t *testing.T) {
	inbox, leader, follower := make(chan *raftpb.Message, queuedMessagesMax), new(websocket.Conn), new(websocket.Conn)
	r, id := newReceiver(nil, inbox), payloadID{1}
	payload := require.Value(new(payloadCache).compressEntries(&raftpb.Message{Entries: []*raftpb.Entry{{Data: []byte("block")}}}, nil, nil)).payload
	lastChunk := frame{kind: kindChunk, payloadID: id, chunkIndex: 1, chunkCount: 2, data: payload[4:]}
	for _, step := range []struct {
		connection *websocket.Conn
		frame      frame
		expected   string
	}{
		{leader, newAppendFrame(kindTransferStart, id, 1), ""},
		{leader, lastChunk, ""},
		{follower, lastChunk, ""},
		{leader, newAppendFrame(kindMessage, payloadID{}, 2), ""},
		{follower, newAppendFrame(kindMessage, payloadID{}, 9), "9 "},
		{leader, newAppendFrame(kindTransferStart, payloadID{2}, 3), ""},
		{follower, frame{kind: kindChunk, payloadID: id, chunkCount: 2, data: payload[:4]}, "1 block 2 "},
		{leader, frame{kind: kindTransferEnd, payloadID: id}, ""},
		{leader, newAppendFrame(kindMessage, payloadID{}, 4), ""},
		{leader, frame{kind: kindTransferEnd, payloadID: payloadID{2}}, "4 "},
	} {
		require.NoError(t, r.handleFrame(step.connection, step.frame))
		var delivered []byte
		for range len(inbox) {
			message := <-inbox
			delivered = fmt.Append(delivered, message.GetIndex(), " ")
			for _, entry := range message.Entries {
				delivered = fmt.Appendf(delivered, "%s ", entry.Data)
			}
		}
		require.Equal(t, step.expected, string(delivered))
	}
}

func FuzzFrames(f *testing.F) {
	chunk := frame{kind: kindChunk, payloadID: payloadID{1}, chunkCount: 1, route: []byte{7, 0}, data: compression.Compress(nil)}
	f.Add(newAppendFrame(kindTransferStart, chunk.payloadID, 1).encode(), chunk.encode())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := newReceiver(make([]*link, 3), nil)
		for _, encoded := range [][]byte{first, second} {
			if decoded, err := decodeFrame(encoded); err == nil {
				require.Equal(t, true, bytes.Equal(encoded, decoded.encode()))
				_ = r.handleFrame(nil, decoded) // It may refuse the frame, but must not panic.
			}
		}
	})
}

func TestFollowerPreparesALargeCommandBeforeItsCommit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		follower, command := followers[0].group, bytes.Repeat([]byte{1}, transferBytesMin)
		appliedIndex, isPrepared := follower.GetAppliedIndex(), make(chan bool, 1)
		follower.receiver.mutex.Lock()
		follower.receiver.prepareCommand = func(prepared []byte) {
			isPrepared <- bytes.Equal(command, prepared) && follower.GetAppliedIndex() == appliedIndex
		}
		follower.receiver.mutex.Unlock()
		require.NoError(t, leader.commitCommand(leadership, command))
		require.NoError(t, follower.WaitUntilApplied(t.Context(), leader.group.GetAppliedIndex()))
		require.Equal(t, true, len(isPrepared) == 1 && <-isPrepared)
	})
}

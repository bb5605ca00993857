package replication

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

func newConnectedLinks() []*link {
	links := make([]*link, 5)
	for index := 1; index < len(links); index++ {
		links[index] = newLink(nil, nil, links, index)
		links[index].isConnected.Store(true)
		links[index].timelyPongTime.Store(new(time.Now()))
	}
	return links
}

func TestDatagramIsBoundToItsContentAndToTheProducerKey(t *testing.T) {
	deriveKey := func(seed byte) datagramKey {
		return require.Value(NewPeers(Membership{}, ledger.NewPrivateKey(ledger.Seed{seed}))).getDatagramKey()
	}
	datagram := require.Value(deriveKey(1).encodeDatagram(&raftpb.Message{Term: new(uint64(2))}, 1))
	_, _, err := deriveKey(2).decodeDatagram(datagram)
	require.ErrorContains(t, err, "no valid tag")
	datagram[len(datagram)-1]++
	_, _, err = deriveKey(1).decodeDatagram(datagram)
	require.ErrorContains(t, err, "no valid tag")
}

func TestOnlyADatagramFromAnotherReplicaToThisOneIsAKeepalive(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		socket := &emulatedReplica{network: &emulatedNetwork{t: t}, datagrams: make(chan []byte)}
		socket.stallConnections(0)
		group := &Group{receiver: newReceiver(newConnectedLinks(), nil), keepalives: make(chan *raftpb.Message, 9)}
		group.Peers = require.Value(NewPeers(Membership{Datagrams: socket}, ledger.NewPrivateKey(ledger.Seed{1})))
		go func() { _ = group.receiveDatagrams(t.Context()) }()
		for _, ids := range [][2]uint64{{2, 1}, {3, 2}, {0, 1}, {1, 1}, {replicaCountMax + 1, 1}} {
			socket.datagrams <- require.Value(group.Peers.getDatagramKey().encodeDatagram(&raftpb.Message{From: &ids[0], To: &ids[1]}, 1))
		}
		synctest.Wait()
		require.Equal(t, 1, len(group.keepalives))
	})
}

func TestSilenceIsThatOfTheLastReplicaOfAMajority(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		group := &Group{links: newConnectedLinks()}
		group.Peers = &Peers{Membership: Membership{Addresses: make([]string, 5)}}
		for index, silence := range []time.Duration{4, 3, 1, 2} {
			group.links[1+index].timelyPongTime.Store(new(time.Now().Add(-silence)))
		}
		require.Equal(t, 2, group.measureMajoritySilence())
	})
}

func TestFrameOutsideItsLimitsIsRefused(t *testing.T) {
	for _, invalid := range []frame{{kind: kindPadding + 1}, {kind: kindChunk, chunkIndex: 1, chunkCount: 1}, {kind: kindChunk, chunkCount: chunkCountMax + 1}} {
		_, err := decodeFrame(invalid.encode())
		require.ErrorContains(t, err, "is invalid")
	}
	for _, valid := range []frame{{kind: kindPadding}, {kind: kindChunk, chunkCount: chunkCountMax}} {
		require.Equal(t, valid.kind, require.Value(decodeFrame(valid.encode())).kind)
	}
}

func TestReceiverBoundsItsQueueAndDeliversNothingMalformed(t *testing.T) {
	inbox, connection := make(chan *raftpb.Message, 1), new(websocket.Conn)
	r, id, malformed := newReceiver(nil, inbox), payloadID{1}, []byte{0xff}
	require.ErrorContains(t, r.handleEncoded(connection, malformed), "")
	require.ErrorContains(t, r.handleFrame(connection, frame{data: malformed}), "")
	for range queuedMessagesMax + 1 {
		require.NoError(t, r.handleFrame(connection, newAppendFrame(kindTransferStart, id, 1)))
	}
	require.Equal(t, queuedMessagesMax, len(r.queues[connection]))
	require.NoError(t, r.handleFrame(connection, frame{kind: kindChunk, payloadID: id, chunkCount: 2, data: malformed}))
	require.ErrorContains(t, r.handleFrame(connection, frame{kind: kindChunk, payloadID: id, chunkCount: 1, data: malformed}), "")
	r.removeQueue(connection)
	require.Equal(t, 0, len(inbox)+len(r.queues))
}

func TestChunkFollowsTheConnectedReplicasInTheOrderOfTheirDistance(t *testing.T) {
	links := newConnectedLinks()
	for index, roundTrip := range []int64{30, 10, 20, 5} {
		links[1+index].roundTripMin.Store(roundTrip)
	}
	links[4].isConnected.Store(false)
	require.Equal(t, []byte{2, 3, 1}, links[1].listRoute())
	newReceiver(links, nil).forwardChunk(frame{route: []byte{4, 3, 1}})
	require.Equal(t, 1, len(links[3].forwardedChunks))
	require.Equal(t, []byte{1}, (<-links[3].forwardedChunks).route)
}

func TestOneFollowerForwardsALargeEntryToTheOther(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		countSentBytes := func() int64 { return followers[0].sentBytes.Swap(0) + followers[1].sentBytes.Swap(0) }
		countSentBytes()
		measureReplication(t, leadership, leader, followers, 0)
		time.Sleep(2 * TickInterval) // The leader's redundant copy can deliver the last chunk before it has been forwarded.
		require.Equal(t, 1, countSentBytes()/commandBytes)
	})
}

func TestOnlyAnAcknowledgementOfItsLastEntryEndsATransfer(t *testing.T) {
	links, acknowledgedCount := newConnectedLinks(), 0
	links[1].currentTransfer.Store(&transfer{term: 3, lastIndex: 7, acknowledge: func() { acknowledgedCount++ }})
	for _, changeField := range []func(*raftpb.Message){
		func(*raftpb.Message) {}, func(m *raftpb.Message) { *m.Index-- }, func(m *raftpb.Message) { *m.Term-- }, func(m *raftpb.Message) { *m.From-- },
		func(m *raftpb.Message) { m.Reject = new(true) }, func(m *raftpb.Message) { m.Type = raftpb.MsgPreVote.Enum() },
	} {
		message := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), Term: new(uint64(3)), Index: new(uint64(7))}
		changeField(message)
		require.NoError(t, newReceiver(links, nil).handleEncoded(new(websocket.Conn), require.Value(proto.Marshal(message))))
		require.Equal(t, 1, acknowledgedCount)
	}
}

func TestOnlyARecentRepetitionOfTheSameEntriesIsSkipped(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		write := new(link).skipRepetitions(func(context.Context, *websocket.Conn, *raftpb.Message) error { return io.EOF })
		isWritten := func(term, index uint64, entryCount int) bool {
			return write(t.Context(), nil, &raftpb.Message{Term: &term, Index: &index, Entries: make([]*raftpb.Entry, entryCount)}) != nil
		}
		require.Equal(t, []bool{true, true, false, true, true}, []bool{isWritten(1, 1, 1), isWritten(1, 1, 0), isWritten(1, 1, 1), isWritten(2, 1, 1), isWritten(2, 2, 1)})
		time.Sleep(retransmissionDelay)
		require.Equal(t, true, isWritten(2, 2, 1))
	})
}

func TestOnlyTheLeaderAnswersAndOnlyAFollowersKeepalive(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, followers := startEmulatedNetwork(t, 3).getRoles()
		stopped := followers[0].group
		stopped.Fail(io.EOF)
		synctest.Wait()
		for _, recipient := range []*emulatedReplica{leader, followers[1]} {
			for _, kind := range []raftpb.MessageType{raftpb.MsgHeartbeatResp, raftpb.MsgHeartbeat} {
				recipient.group.keepalives <- &raftpb.Message{Type: &kind, From: new(uint64(stopped.Peers.Index + 1)), Term: new(leadership.Term - 1)}
				time.Sleep(time.Millisecond)
				require.Equal(t, 1, len(stopped.keepalives))
			}
		}
	})
}

func TestMalformedFrameEndsItsConnectionAndFreesItsQueue(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leader, followers := electLeader(t)
		connection := require.Value(followers[0].links[leader.Peers.Index].dialConnection(t.Context(), framedProtocol))
		closed := connection.CloseRead(t.Context())
		require.NoError(t, writeBinary(t.Context(), connection, newAppendFrame(kindTransferStart, payloadID{1}, 1).encode()))
		require.NoError(t, writeBinary(t.Context(), connection, []byte{0xff}))
		time.Sleep(time.Second)
		require.ErrorContains(t, closed.Err(), "canceled")
		leader.receiver.mutex.Lock()
		defer leader.receiver.mutex.Unlock()
		require.Equal(t, 0, len(leader.receiver.queues))
	})
}

func TestOpenReportsItsFirstFailure(t *testing.T) {
	openGroup := func(address, directory string, replicaCount int) (*Group, error) {
		machine := &positionStateMachine{positions: make([]wait.Value[store.Position], 1)}
		machine.positions[0].Store(store.Position{})
		peers := require.Value(NewPeers(Membership{Addresses: slices.Repeat([]string{address}, replicaCount)}, ledger.NewPrivateKey(ledger.Seed{1})))
		return Open(Config{Directory: directory, Peers: peers, StateMachine: machine, Watermarks: new(faultyWatermarks)})
	}
	usedSocket := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	address, directory := usedSocket.Addr().String(), t.TempDir()
	defer usedSocket.Close()
	_, err := openGroup(address, directory, 3)
	require.ErrorContains(t, err, "address already in use")
	_, err = openGroup(address, directory, 5)
	require.ErrorContains(t, err, "belongs to one of 3 replicas")
	_, err = openGroup(address, os.DevNull, 3)
	require.ErrorContains(t, err, "open database")
}

func TestCongestionEndsAlthoughTheFloodContinues(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		leadership, leader, _ := startEmulatedNetwork(t, 3).getRoles()
		startBursts(time.Hour, leader)
		time.Sleep(congestionDurationMax + congestionHoldTime + 2*electionTimeout)
		require.ErrorContains(t, context.Cause(leadership.Lifetime), ErrLeadershipEnded.Error())
	})
}

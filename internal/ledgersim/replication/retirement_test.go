package replication

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/coder/websocket"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestKeyRetirementDelaysNeitherTheReconnectionNorARepeatedAppend(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		network := startEmulatedNetwork(t, 3)
		leadership, leader, followers := network.getRoles()
		followerLink := leader.group.links[followers[0].group.Peers.Index]
		write := followerLink.skipRepetitions(func(context.Context, *websocket.Conn, *raftpb.Message) error { return io.EOF })
		isWritten := func() bool { return write(t.Context(), nil, &raftpb.Message{Entries: make([]*raftpb.Entry, 1)}) != nil }
		require.Equal(t, []bool{true, false}, []bool{isWritten(), isWritten()})

		oldKey, newKey := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})
		for _, heldKeys := range [][]*ledger.PrivateKey{{oldKey, newKey}, {newKey}} {
			for _, replica := range network.replicas {
				require.NoError(t, replica.group.Peers.SetKeys(heldKeys...))
			}
		}
		time.Sleep(redialDelay - emulatedDelay)
		require.Equal(t, true, followerLink.isConnected.Load())
		require.NoError(t, leader.commitCommand(leadership, []byte("block")))
		time.Sleep(2 * TickInterval)
		require.Equal(t, []bool{true, false}, []bool{isWritten(), isWritten()})
	})
}

package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestHeartbeatDoesNotQueueBehindAppends(t *testing.T) {
	sender := newLink(nil, nil, nil, 0)
	sender.isConnected.Store(true)
	for range queuedMessagesMax + 1 {
		sender.sendMessage(&raftpb.Message{Type: raftpb.MsgApp.Enum()})
	}
	sender.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
	require.Equal(t, []int{queuedMessagesMax, 1}, []int{len(sender.appends), len(sender.controls)})
}

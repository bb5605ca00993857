package peer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

// KNOWN-15.
func TestRefusedKeyPushesOnlyWhileBothSidesAgreeAndBecomesNoPeer(t *testing.T) {
	var shouldSend, shouldReceive, hasReceived atomic.Bool
	var refusalCount, sendCount atomic.Int32
	push := &PushConfig{
		ShouldSend:    func(ledger.PublicKey) bool { return refusalCount.Add(1) > 0 && shouldSend.Load() },
		ShouldReceive: shouldReceive.Load,
		Send: func(_ context.Context, connection net.Conn) error {
			defer sendCount.Add(1)
			_, err := connection.Write(AppendFrame(nil, []byte("block")))
			return err
		},
		Receive: func(_ context.Context, connection net.Conn) error {
			frame, err := ReadFrame(connection, testMessageBytesMax)
			hasReceived.Store(hasReceived.Load() || string(frame) == "block")
			return err
		},
	}
	sender, recipient := startPushingNode(t, 1, push), startPushingNode(t, 2, push)
	sender.SetPeers(map[ledger.PublicKey]string{recipient.key: recipient.endpoint})
	waittest.WaitUntil(t, "two dials were refused", func() bool { return refusalCount.Load() >= 2 })
	require.Equal(t, 0, sendCount.Load())
	shouldSend.Store(true)
	waittest.WaitUntil(t, "a push has ended", func() bool { return sendCount.Load() > 0 })
	require.Equal(t, false, hasReceived.Load())
	shouldReceive.Store(true)
	waittest.WaitUntil(t, "the frame has arrived", hasReceived.Load)

	stranger := createCredentials(t, 3, ledger.Hash{})
	for _, protocol := range []string{stranger.messageProtocols[0], stranger.streamProtocol} {
		_, err := dialRaw(t, recipient, stranger, protocol)
		require.Equal(t, true, isRefusal(err))
	}
	require.Equal(t, 0, recipient.changeCount.Load())
}

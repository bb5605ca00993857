package tcpsocket

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestRestartSelectsBBRAgainUntilTheSocketIsClosed(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := require.Value(net.Dial("tcp", listener.Addr().String()))
	defer socket.Close()
	if err := SelectCongestionControl(socket); err != nil {
		t.Skipf("the kernel refuses BBR: %v", err)
	}
	require.NoError(t, restartCongestionControl(socket))
	require.NoError(t, useDescriptor(socket, func(descriptor int) error {
		name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.Equal(t, "bbr", name)
		return err
	}))
	require.NoError(t, socket.Close())
	require.ErrorContains(t, restartCongestionControl(socket), "closed")
}

func TestGrownReceiveBufferStillDeliversSingleBytes(t *testing.T) {
	const sizeBytes = 1 << 20
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := require.Value(net.Dial("tcp", listener.Addr().String()))
	defer socket.Close()
	require.NoError(t, GrowReceiveBuffer(socket, sizeBytes))
	require.NoError(t, useDescriptor(socket, func(descriptor int) error {
		require.Equal(t, true, require.Value(unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)) >= sizeBytes)
		require.Equal(t, 1, require.Value(unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT)))
		return nil
	}))
}

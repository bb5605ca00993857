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

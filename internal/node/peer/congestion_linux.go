package peer

import (
	"errors"
	"net"
	"syscall"
)

// selectCongestionControl asks for BBR. Linux restarts the loss-based algorithms in slow start after an idle
// period, so each block's shards would take several round trips to a distant peer.
func selectCongestionControl(socket net.Conn) error {
	systemSocket, isSystem := socket.(syscall.Conn)
	if !isSystem {
		return errors.ErrUnsupported
	}
	raw, err := systemSocket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "bbr")
	})
	return errors.Join(controlErr, err)
}

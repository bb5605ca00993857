package tcpsocket

import (
	"errors"
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytesMax keeps a 1 Gbit/s link busy for half a millisecond, which is enough for the next write to arrive.
const unsentBytesMax = 64 << 10

// LimitUnsentBytes makes a write block until the kernel has sent nearly all of it. Otherwise megabytes wait in
// the socket, where no more urgent data can overtake them.
func LimitUnsentBytes(socket io.Closer) error {
	return useDescriptor(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytesMax)
	})
}

// GrowReceiveBuffer makes room for sizeBytes, up to half of the kernel's limit. It must precede the first read. Linux grows the buffer
// to fit a low-water mark, which unlike SO_RCVBUF leaves its automatic tuning on. Elsewhere it may fail or do nothing.
func GrowReceiveBuffer(socket io.Closer, sizeBytes int) error {
	return useDescriptor(socket, func(descriptor int) error {
		return errors.Join(
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes),
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
	})
}

func useDescriptor(socket io.Closer, use func(descriptor int) error) error {
	systemSocket, isSystem := socket.(syscall.Conn)
	if !isSystem {
		return errors.ErrUnsupported
	}
	raw, err := systemSocket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(controlErr, err)
}

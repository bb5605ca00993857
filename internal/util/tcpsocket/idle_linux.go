package tcpsocket

import (
	"io"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// GetReceiveIdleTime returns the time since the peer's last segment, or 0 if socket is not a TCP connection. For a
// connection that was just accepted, it is about the time in the accept queue.
func GetReceiveIdleTime(socket io.Closer) (idleTime time.Duration) {
	_ = useDescriptor(socket, func(descriptor int) error { // A failure leaves idleTime 0.
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			idleTime = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
		return err
	})
	return idleTime
}

// GetRoundTripMin returns the shortest round trip that the kernel has recently measured on socket, if that is a TCP connection.
func GetRoundTripMin(socket io.Closer) (roundTrip time.Duration, found bool) {
	_ = useDescriptor(socket, func(descriptor int) error { // A failure leaves found false.
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			roundTrip, found = time.Duration(info.Min_rtt)*time.Microsecond, info.Min_rtt != math.MaxUint32 // That value means no sample.
		}
		return err
	})
	return roundTrip, found
}

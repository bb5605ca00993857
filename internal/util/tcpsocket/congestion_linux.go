package tcpsocket

import (
	"io"
	"time"

	"golang.org/x/sys/unix"
)

// restartInterval is half of the age at which BBR replaces its shortest round trip.
const restartInterval = 5 * time.Second

// SelectCongestionControl asks for BBR. Linux restarts the loss-based algorithms in slow start after an idle
// period, so each burst would take several round trips.
func SelectCongestionControl(socket io.Closer) error { return setCongestionControl(socket, "bbr") }

// SkipRoundTripProbes restarts BBR on socket until that is closed. It follows a successful SelectCongestionControl. Otherwise BBR
// allows only four packets in flight for over 200 ms in every 10 s, to measure the round trip without its own queue. A restart keeps
// the congestion window, so it suits only a sender that limits its own rate. See journal/round-trip-probes.md.
func SkipRoundTripProbes(socket io.Closer) {
	time.AfterFunc(restartInterval, func() {
		if restartCongestionControl(socket) == nil {
			SkipRoundTripProbes(socket)
		}
	})
}

// restartCongestionControl passes through Reno, which every kernel allows, because selecting the current algorithm does nothing.
func restartCongestionControl(socket io.Closer) error {
	if err := setCongestionControl(socket, "reno"); err != nil {
		return err
	}
	return SelectCongestionControl(socket)
}

func setCongestionControl(socket io.Closer, name string) error {
	return useDescriptor(socket, func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
}

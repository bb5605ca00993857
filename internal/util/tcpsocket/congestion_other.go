//go:build !linux

package tcpsocket

import "io"

// SelectCongestionControl does nothing outside Linux.
func SelectCongestionControl(io.Closer) error { return nil }

// SkipRoundTripProbes does nothing outside Linux.
func SkipRoundTripProbes(io.Closer) {}

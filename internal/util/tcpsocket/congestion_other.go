//go:build !linux

package tcpsocket

import "io"

// SelectCongestionControl does nothing outside Linux.
func SelectCongestionControl(io.Closer) error { return nil }

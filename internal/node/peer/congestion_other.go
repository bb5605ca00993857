//go:build !linux

package peer

import "net"

func selectCongestionControl(net.Conn) error { return nil }

//go:build !linux

package batchpoll

import "net"

type connectionSet struct{}

// Adopt returns socket outside Linux.
func (p *Poller) Adopt(socket net.Conn) (net.Conn, error) { return socket, nil }

package devnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

const (
	loopbackHost = "127.0.0.1"

	preferredLedgerPort = 8600
	preferredAPIPort    = 8700
	preferredPeerPort   = 8900

	// Other ports come from below the ephemeral ranges of Linux (32768) and macOS (49152), so the
	// kernel never gives the port of a stopped node to an outgoing connection.
	portMin   = 10_000
	portCount = 22_000
)

// portClaims reserves TCP ports against other clusters, also while no process listens on them.
// A claim is a UDP socket with the same port number, which the kernel releases when its holder dies.
type portClaims struct {
	sockets []net.PacketConn
}

// claimPort claims the first free port among preferred, ignoring zeros, or else any free port.
func (c *portClaims) claimPort(preferred ...int) (int, error) {
	for _, port := range preferred {
		if port != 0 && c.tryPort(port) == nil {
			return port, nil
		}
	}
	var err error
	start := rand.IntN(portCount)
	for offset := range portCount {
		port := portMin + (start+offset)%portCount
		if err = c.tryPort(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("no port from %d to %d is free: %w", portMin, portMin+portCount-1, err)
}

func (c *portClaims) tryPort(port int) error {
	address := formatAddress(loopbackHost, port)
	// The claim comes first, so that the probe below never occupies another cluster's port.
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	c.sockets = append(c.sockets, socket)
	return listener.Close()
}

func (c *portClaims) releaseAll() (err error) {
	for _, socket := range c.sockets {
		err = errors.Join(err, socket.Close())
	}
	c.sockets = nil
	return err
}

func formatURL(port int) string { return "http://" + formatAddress(loopbackHost, port) }
